package org.vikela.core.identity;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * A member and its keys, signed by the programme, so that it can travel on its own. It is stored
 * and relayed as the bytes that were signed, so tagged fields that a later release adds between the
 * keys and the signature survive.
 */
public final class RosterEntry {
  /** The index of settings and cuts. No device has it, because an index is below its version. */
  static final int SETTINGS_INDEX = Member.MAX_VERSION;

  private static final String PURPOSE = "vikela roster entry";
  private static final int FACILITY_TAG = 1;
  private static final int WRAPPED_SEEDS_TAG = 2;
  private static final int SETTINGS_TAG = 3;
  private static final int SIGNING_TIME_TAG = 4;

  /** Release 0.5.0 used tags 5 and 6. */
  private static final int HANDSETS_TAG = 7;

  private static final int CUT_PART_TAG = 8;

  private final Member member;
  private final PublicKeys keys;
  private final byte[] encoded;

  private RosterEntry(Member member, PublicKeys keys, byte[] encoded) {
    this.member = member;
    this.keys = keys;
    this.encoded = encoded;
  }

  public static RosterEntry sign(Member member, PublicKeys keys, PrivateKeys programKeys) {
    return signWithFields(member, keys, new FieldWriter(), programKeys);
  }

  /** Signs a device's entry that replaces, revokes or retires handsets. */
  static RosterEntry signWithdrawal(
      Member member,
      PublicKeys keys,
      HandsetStatement handsets,
      @Nullable Long wallMillis,
      PrivateKeys programKeys) {
    FieldWriter fields =
        new FieldWriter()
            .writeFields(HANDSETS_TAG, handsets.encode())
            .writeOptionalLong(SIGNING_TIME_TAG, wallMillis);
    return signWithFields(member, keys, fields, programKeys);
  }

  /**
   * Signs a facility's entry, with its key wrapped for each of {@code memberKeys}. {@code previous}
   * is the entry that it follows, or null for a new facility.
   */
  public static RosterEntry signFacility(
      Member member,
      List<PublicKeys> memberKeys,
      @Nullable RosterEntry previous,
      PrivateKeys programKeys) {
    FacilityKeys keys = FacilityKeys.deriveKeys(programKeys, member, memberKeys, previous);
    FieldWriter fields =
        new FieldWriter()
            .writeFields(FACILITY_TAG, Objects.requireNonNull(member.facility()).encode())
            .writeFields(WRAPPED_SEEDS_TAG, keys.wrapSeeds(memberKeys));
    return signWithFields(member, keys.getPublicKeys(), fields, programKeys);
  }

  public static RosterEntry signSettings(
      int version, ProgramSettings settings, PrivateKeys programKeys) {
    return signProgramEntry(version, settings, new FieldWriter(), programKeys);
  }

  /** The entry repeats {@code settings}, since release 0.5.0 reads them from it. */
  static RosterEntry signCutPart(
      int version, CutPart part, ProgramSettings settings, PrivateKeys programKeys) {
    return signProgramEntry(
        version, settings, new FieldWriter().writeFields(CUT_PART_TAG, part.encode()), programKeys);
  }

  private static RosterEntry signProgramEntry(
      int version, ProgramSettings settings, FieldWriter fields, PrivateKeys programKeys) {
    byte[] noKey = new byte[PublicKeys.KEY_BYTES];
    return signWithFields(
        new Member(version, SETTINGS_INDEX, 0, 0, false, new Enrolment("-", "-", "-", false)),
        new PublicKeys(noKey, noKey, Curves.DEFAULT),
        fields.writeFields(SETTINGS_TAG, settings.encode()),
        programKeys);
  }

  private static RosterEntry signWithFields(
      Member member, PublicKeys keys, FieldWriter fields, PrivateKeys programKeys) {
    Enrolment enrolment = member.enrolment();
    ByteWriter writer = new ByteWriter().writeVarint(member.version()).writeVarint(member.index());
    writer.writeVarint(member.villageIndex()).writeVarint(member.generation());
    writer.writeBoolean(member.revoked()).writeString(enrolment.deviceId());
    writer.writeString(enrolment.name()).writeString(enrolment.village());
    keys.write(writer.writeBoolean(enrolment.publisher()));
    writer.writeRaw(fields.toByteArray());
    return new RosterEntry(member, keys, programKeys.appendSignature(PURPOSE, writer));
  }

  /** Decodes an entry without verifying its signature. */
  public static RosterEntry decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    Member member = readMember(reader);
    PublicKeys keys = PublicKeys.read(reader);
    FieldReader fields = readFields(reader);
    if (fields.hasField(FACILITY_TAG)) {
      member =
          new Member(
              member.version(),
              member.index(),
              member.villageIndex(),
              0,
              member.revoked(),
              member.enrolment(),
              Facility.decode(fields.getFields(FACILITY_TAG)));
    }
    return new RosterEntry(member, keys, encoded);
  }

  public Member getMember() {
    return member;
  }

  public PublicKeys getKeys() {
    return keys;
  }

  /** Returns the signed bytes and their signature, which the caller must not modify. */
  public byte[] getEncoded() {
    return encoded;
  }

  /** Returns the date of a withdrawal, or {@link Long#MAX_VALUE}. No device's verdict uses it. */
  long getSigningWallMillis() {
    return getFields().getLong(SIGNING_TIME_TAG, Long.MAX_VALUE);
  }

  /** Returns the generations that this entry revokes. One of release 0.5.0 names only its own. */
  Set<Integer> listRevokedGenerations() {
    if (statesHandsets() || !member.isDeviceRevocation()) {
      return getHandsets().revokedGenerations();
    }
    return Collections.singleton(member.generation());
  }

  Set<Integer> listRetiredGenerations() {
    return getHandsets().retiredGenerations();
  }

  /** Returns false for every entry of release 0.5.0, and true for a withdrawal of a later one. */
  boolean statesHandsets() {
    return getFields().hasField(HANDSETS_TAG);
  }

  @Nullable CutPart findCutPart() {
    FieldReader fields = getFields();
    return fields.hasField(CUT_PART_TAG) ? CutPart.decode(fields.getFields(CUT_PART_TAG)) : null;
  }

  private HandsetStatement getHandsets() {
    FieldReader fields = getFields();
    return fields.hasField(HANDSETS_TAG)
        ? HandsetStatement.decode(fields.getFields(HANDSETS_TAG))
        : HandsetStatement.EMPTY;
  }

  /** Ignores the signing time, so that a change can be repeated in a restored roster. */
  boolean isSameChange(RosterEntry other) {
    return member.equals(other.member)
        && Arrays.equals(keys.signingKey(), other.keys.signingKey())
        && listRevokedGenerations().equals(other.listRevokedGenerations())
        && listRetiredGenerations().equals(other.listRetiredGenerations())
        && Objects.equals(findCutPart(), other.findCutPart())
        && (member.index() != SETTINGS_INDEX || getSettings().equals(other.getSettings()));
  }

  boolean isSignedBy(PublicKeys programKeys) {
    return programKeys.verifyAppendedSignature(PURPOSE, encoded);
  }

  FieldReader getWrappedSeeds() {
    return getFields().getFields(WRAPPED_SEEDS_TAG);
  }

  ProgramSettings getSettings() {
    return ProgramSettings.decode(getFields().getFields(SETTINGS_TAG));
  }

  private FieldReader getFields() {
    ByteReader reader = new ByteReader(encoded);
    readMember(reader);
    reader.skipBytes(2 * PublicKeys.KEY_BYTES);
    return readFields(reader);
  }

  private static FieldReader readFields(ByteReader reader) {
    int fieldBytes = Math.max(0, reader.getRemainingBytes() - PublicKeys.SIGNATURE_BYTES);
    FieldReader fields = new FieldReader(reader.readSlice(fieldBytes));
    reader.skipBytes(PublicKeys.SIGNATURE_BYTES);
    return fields;
  }

  /** Reads the part of an entry that precedes its keys, and so omits a facility's fields. */
  static Member readMember(ByteReader reader) {
    return new Member(
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_VERSION),
        reader.readBounded(Member.MAX_GENERATION),
        reader.readBoolean(),
        new Enrolment(
            reader.readString(), reader.readString(), reader.readString(), reader.readBoolean()));
  }
}
