package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.runtime.http.Json;

/** The JSON form of a roster and its members. */
public final class RosterJson {
  private RosterJson() {}

  public static ObjectNode encodeRoster(int version, List<Member> members) {
    ObjectNode json = Json.createObject().put("version", version);
    ArrayNode devices = json.putArray("devices");
    members.forEach(member -> devices.add(encodeMember(member)));
    return json;
  }

  static ObjectNode encodeMember(Member member) {
    Enrolment enrolment = member.enrolment();
    return Json.createObject()
        .put("device_id", enrolment.deviceId())
        .put("name", enrolment.name())
        .put("village", enrolment.village())
        .put("publisher", enrolment.publisher())
        .put("revoked", member.revoked());
  }
}
