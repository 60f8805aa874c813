package org.vikela.runtime.api.common;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.Standing;
import org.vikela.runtime.http.Json;

/** The JSON form of a roster and its members. */
public final class RosterJson {
  private RosterJson() {}

  /** Returns an object whose {@code devices} are {@code members} of {@code roster}. */
  public static ObjectNode encodeEntries(Roster roster, List<Member> members) {
    ObjectNode json = Json.createObject();
    ArrayNode devices = json.putArray("devices");
    members.forEach(member -> devices.add(encodeEntry(roster, member)));
    return json;
  }

  private static ObjectNode encodeEntry(Roster roster, Member member) {
    Facility facility = member.facility();
    ObjectNode json = encodeMember(member).put("kind", facility == null ? "device" : "facility");
    if (facility != null) {
      addIds(json.putArray("members"), roster, facility.memberIndexes());
      addIds(json.putArray("aliases"), roster, facility.aliasIndexes());
    } else {
      json.put(
          "retired",
          member.revoked()
              && roster.getStanding(member.index(), member.generation()) == Standing.RETIRED);
    }
    return json;
  }

  private static void addIds(ArrayNode ids, Roster roster, List<Integer> indexes) {
    for (int index : indexes) {
      Member device = roster.findMember(index);
      if (device != null) {
        ids.add(device.enrolment().deviceId());
      }
    }
  }

  public static ObjectNode encodeMember(Member member) {
    Enrolment enrolment = member.enrolment();
    return Json.createObject()
        .put("device_id", enrolment.deviceId())
        .put("name", enrolment.name())
        .put("village", enrolment.village())
        .put("publisher", enrolment.publisher())
        .put("revoked", member.revoked());
  }
}
