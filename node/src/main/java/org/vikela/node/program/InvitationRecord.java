package org.vikela.node.program;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What laptops know about one code. A merge takes each field from the side that has changed it more
 * often, and of equal counts the lower value, which grants less. No clock decides anything.
 *
 * @param invitation its facilities are in order of id, and in its own village
 * @param rank orders the invitations by their issue
 * @param changeCounts by field, for those that were changed
 */
record InvitationRecord(Invitation invitation, int rank, Map<String, Integer> changeCounts) {
  private static final String FACILITY_PREFIX = "facility:";

  /** A field that has only a count, which is odd while {@link #isFacilityNew}. */
  private static final String NEW_FACILITY_PREFIX = "new_facility:";

  /** Fields that have only a count, which is the roster index plus 1 of what a field names. */
  private static final String INDEX_PREFIX = "index:";

  /** A field that has only a count, which is {@link #getBaseVersion}. */
  private static final String BASE_VERSION_FIELD = "base_version";

  private static final String VILLAGE_FIELD = "village";

  /** The value of a flag that is set. Any other is the empty string. */
  private static final String SET = "1";

  static InvitationRecord createRecord(Invitation invitation, int rank) {
    return new InvitationRecord(
        decodeFields(invitation.symbols(), encodeFields(invitation)), rank, Map.of());
  }

  static InvitationRecord decode(ByteReader reader) {
    String symbols = reader.readString();
    Enrolment enrolment =
        new Enrolment(
            reader.readString(),
            reader.readString(),
            reader.readString(),
            reader.readBoolean(),
            reader.readString());
    List<Enrolment> facilities = new ArrayList<>();
    for (long count = reader.readVarint(); count > 0; count--) {
      facilities.add(createFacility(reader.readString(), enrolment));
    }
    Invitation invitation =
        new Invitation(
            symbols,
            enrolment,
            (int) reader.readVarint(),
            reader.readBoolean(),
            List.copyOf(facilities),
            reader.readVarint(),
            reader.readBoolean());
    int rank = (int) reader.readVarint();
    Map<String, Integer> changeCounts = new HashMap<>();
    for (long count = reader.readVarint(); count > 0; count--) {
      changeCounts.put(reader.readString(), (int) reader.readVarint());
    }
    return new InvitationRecord(invitation, rank, Map.copyOf(changeCounts));
  }

  void encode(ByteWriter writer) {
    Enrolment enrolment = invitation.enrolment();
    writer.writeString(invitation.symbols()).writeString(enrolment.deviceId());
    writer.writeString(enrolment.name()).writeString(enrolment.village());
    writer.writeBoolean(enrolment.publisher()).writeString(enrolment.district());
    writer.writeVarint(invitation.facilities().size());
    invitation.facilities().forEach(facility -> writer.writeString(facility.deviceId()));
    writer.writeVarint(invitation.generation()).writeBoolean(invitation.predecessorRevoked());
    writer.writeVarint(invitation.expiryEpochSeconds()).writeBoolean(invitation.used());
    writer.writeVarint(rank).writeVarint(changeCounts.size());
    new TreeMap<>(changeCounts)
        .forEach((field, count) -> writer.writeString(field).writeVarint(count));
  }

  String getDeviceId() {
    return invitation.enrolment().deviceId();
  }

  /**
   * Returns whether this laptop's key lacked the facility at the issue, and has not created it, or
   * its id has come to name another one too.
   */
  boolean isFacilityNew(String facilityId) {
    return changeCounts.getOrDefault(NEW_FACILITY_PREFIX + facilityId, 0) % 2 == 1;
  }

  /** Sets {@link #isFacilityNew} for those of its facilities that {@code idFilter} accepts. */
  InvitationRecord setFacilitiesNew(Predicate<String> idFilter, boolean isNew) {
    Map<String, Integer> counts = new HashMap<>(changeCounts);
    invitation.facilities().stream()
        .map(Enrolment::deviceId)
        .filter(id -> idFilter.test(id) && isFacilityNew(id) != isNew)
        .forEach(id -> counts.merge(NEW_FACILITY_PREFIX + id, 1, Integer::sum));
    return new InvitationRecord(invitation, rank, Map.copyOf(counts));
  }

  @Nullable Integer findFacilityIndex(String facilityId) {
    return findIndex(FACILITY_PREFIX + facilityId);
  }

  InvitationRecord withFacilityIndex(String facilityId, int index) {
    return raiseCount(getIndexField(FACILITY_PREFIX + facilityId), index + 1);
  }

  @Nullable Integer findVillageIndex() {
    return findIndex(VILLAGE_FIELD);
  }

  InvitationRecord withVillageIndex(int index) {
    return raiseCount(getIndexField(VILLAGE_FIELD), index + 1);
  }

  /** Returns the version of the replaced device's state whose edits the code has, or 0. */
  int getBaseVersion() {
    return changeCounts.getOrDefault(BASE_VERSION_FIELD, 0);
  }

  InvitationRecord withBaseVersion(int version) {
    return raiseCount(BASE_VERSION_FIELD, version);
  }

  private @Nullable Integer findIndex(String field) {
    Integer count = changeCounts.get(getIndexField(field));
    return count == null ? null : count - 1;
  }

  /** The result has the change count of {@code field}, so a new value of that has no index. */
  private String getIndexField(String field) {
    return INDEX_PREFIX + changeCounts.getOrDefault(field, 0) + ":" + field;
  }

  private InvitationRecord raiseCount(String field, int count) {
    Map<String, Integer> counts = new HashMap<>(changeCounts);
    counts.merge(field, count, Math::max);
    return new InvitationRecord(invitation, rank, Map.copyOf(counts));
  }

  /** Applies the fields in which {@code edited} differs from {@code previous}. */
  InvitationRecord applyEdit(Invitation previous, Invitation edited) {
    if (previous.equals(edited)) {
      return this;
    }
    Map<String, String> previousFields = encodeFields(previous);
    Map<String, String> editedFields = encodeFields(edited);
    Map<String, String> fields = encodeFields(invitation);
    Map<String, Integer> counts = new HashMap<>(changeCounts);
    for (String field : joinKeys(previousFields, editedFields)) {
      String value = editedFields.getOrDefault(field, "");
      if (!value.equals(previousFields.getOrDefault(field, ""))) {
        fields.put(field, value);
        counts.merge(field, 1, Integer::sum);
      }
    }
    return new InvitationRecord(
        decodeFields(invitation.symbols(), fields), rank, Map.copyOf(counts));
  }

  /** Is commutative, associative and idempotent. {@code other} must have the same code. */
  InvitationRecord mergeWith(InvitationRecord other) {
    if (equals(other)) {
      return this;
    }
    Map<String, String> fields = encodeFields(invitation);
    Map<String, String> otherFields = encodeFields(other.invitation);
    for (String field : joinKeys(fields, otherFields)) {
      String otherValue = otherFields.getOrDefault(field, "");
      int order = other.changeCounts.getOrDefault(field, 0) - changeCounts.getOrDefault(field, 0);
      if (order > 0 || (order == 0 && otherValue.compareTo(fields.getOrDefault(field, "")) < 0)) {
        fields.put(field, otherValue);
      }
    }
    Map<String, Integer> counts = new HashMap<>(changeCounts);
    other.changeCounts.forEach((field, count) -> counts.merge(field, count, Math::max));
    return new InvitationRecord(
        decodeFields(invitation.symbols(), fields), Math.min(rank, other.rank), Map.copyOf(counts));
  }

  private static Map<String, String> encodeFields(Invitation invitation) {
    Enrolment enrolment = invitation.enrolment();
    Map<String, String> fields = new TreeMap<>();
    fields.put("id", enrolment.deviceId());
    fields.put("name", enrolment.name());
    fields.put(VILLAGE_FIELD, enrolment.village());
    fields.put("district", enrolment.district());
    fields.put("publisher", enrolment.publisher() ? SET : "");
    fields.put("generation", Integer.toString(invitation.generation()));
    fields.put("predecessor_revoked", invitation.predecessorRevoked() ? SET : "");
    fields.put("expiry", Long.toString(invitation.expiryEpochSeconds()));
    fields.put("used", invitation.used() ? SET : "");
    invitation
        .facilities()
        .forEach(facility -> fields.put(FACILITY_PREFIX + facility.deviceId(), SET));
    return fields;
  }

  private static Invitation decodeFields(String symbols, Map<String, String> fields) {
    Enrolment enrolment =
        new Enrolment(
            fields.getOrDefault("id", ""),
            fields.getOrDefault("name", ""),
            fields.getOrDefault(VILLAGE_FIELD, ""),
            SET.equals(fields.get("publisher")),
            fields.getOrDefault("district", ""));
    return new Invitation(
        symbols,
        enrolment,
        Integer.parseInt(fields.getOrDefault("generation", "")),
        SET.equals(fields.get("predecessor_revoked")),
        fields.keySet().stream()
            .filter(field -> field.startsWith(FACILITY_PREFIX) && SET.equals(fields.get(field)))
            .map(field -> createFacility(field.substring(FACILITY_PREFIX.length()), enrolment))
            .toList(),
        Long.parseLong(fields.getOrDefault("expiry", "")),
        SET.equals(fields.get("used")));
  }

  private static Enrolment createFacility(String facilityId, Enrolment member) {
    return new Enrolment(facilityId, facilityId, member.village(), false);
  }

  private static Set<String> joinKeys(Map<String, String> first, Map<String, String> second) {
    Set<String> keys = new HashSet<>(first.keySet());
    keys.addAll(second.keySet());
    return keys;
  }
}
