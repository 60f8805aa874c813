package org.vikela.runtime.api.common;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Facility;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterConflict;
import org.vikela.core.identity.Standing;
import org.vikela.runtime.http.Json;

/** The JSON form of a roster and its members. */
public final class RosterJson {
  private static final int MAX_CONFLICT_COUNT = 100;

  private RosterJson() {}

  /**
   * Returns an object whose {@code devices} are {@code members}, less the ended enrolments of an id
   * that has another.
   */
  public static ObjectNode encodeEntries(Roster roster, List<Member> members) {
    ObjectNode json = Json.createObject();
    ArrayNode devices = json.putArray("devices");
    members.stream()
        .filter(
            member ->
                !member.revoked()
                    || member.equals(roster.findMember(member.enrolment().deviceId())))
        .forEach(member -> devices.add(encodeEntry(roster, member)));
    return json;
  }

  /** Returns 16 hexadecimal digits that are equal for rosters with the same entries. */
  public static String formatDigest(Roster roster) {
    return String.format(Locale.ROOT, "%016x", roster.getEntrySet().getDigest());
  }

  /** Returns the first {@link #MAX_CONFLICT_COUNT} conflicts, each with what resolves it. */
  public static ArrayNode encodeConflicts(Roster roster) {
    ArrayNode conflicts = Json.createObject().putArray("conflicts");
    roster.listConflicts().stream()
        .limit(MAX_CONFLICT_COUNT)
        .forEach(
            conflict ->
                conflicts
                    .addObject()
                    .put("kind", Json.formatEnum(conflict.kind()))
                    .put("device_id", conflict.deviceId())
                    .put(
                        "message",
                        describeKind(conflict.kind()).replace("ID", conflict.deviceId())));
    return conflicts;
  }

  private static String describeKind(RosterConflict.Kind kind) {
    return switch (kind) {
      case SHARED_INDEX ->
          "ID got the same number as another device, so its handset has stopped. Run 'vikela program push' on the laptop that enrolled it, which gives it another.";
      case AMBIGUOUS_ID ->
          "ID is enrolled for two workers or facilities, so notes to it are refused. Choose one with 'vikela program keep', and enrol the other under a new id.";
      case DUPLICATE_ID ->
          "ID is enrolled twice, and only one enrolment gets its notes. Choose one with 'vikela program keep'.";
      case SIMILAR_ID ->
          "ID differs only in case from another id, so senders can confuse them. Retire one, or accept both with 'vikela program keep'.";
      case MERGED_FACILITY ->
          "Two laptops each created facility ID, and the members of both get its notes. Remove any who belong elsewhere, and run 'vikela program keep'.";
      case CONCURRENT_WITHDRAWAL ->
          "One laptop revoked or retired ID while another gave it a new handset, which WORKS. Revoke it again, or confirm it with 'vikela program keep'.";
      case CONCURRENT_REPLACEMENT ->
          "Two laptops each gave ID a new handset, and one of those has stopped. If the worker has that one, enrol it again with --replace; if not, run 'vikela program keep'.";
      case EMPTY_FACILITY ->
          "Facility ID has no working member, so its notes expire. Add one with 'vikela program facility add', or revoke it.";
      case VOID_WITHDRAWAL ->
          "A revoked laptop withdrew the handset of ID, which is void. Revoke or replace it, or confirm it with 'vikela program keep'.";
      case VOID_REMOVAL ->
          "A revoked laptop removed a member of facility ID, which is void, so that member READS its notes. Repeat 'vikela program facility remove', or confirm the members with 'vikela program keep'.";
      case WITHDRAWN_REPLACEMENT ->
          "One laptop gave ID a new handset, which has stopped because another revoked or retired a different one. Enrol it again with --replace, or repeat that withdrawal.";
      case FACILITY_KEY ->
          "Facility ID needs a new key: a member may lack the present one, or a former member have it. Run 'vikela program push' at headquarters.";
    };
  }

  private static ObjectNode encodeEntry(Roster roster, Member member) {
    Facility facility = member.facility();
    ObjectNode json = encodeMember(member).put("kind", facility == null ? "device" : "facility");
    if (!member.enrolment().district().isEmpty()) {
      json.put("district", member.enrolment().district());
    }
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
