package org.vikela.core.identity;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * One signed operation of the roster: the whole state of one index, and the entries at that index
 * which it supersedes. It can thus travel on its own. It is stored and relayed as the bytes that
 * were signed, so tagged fields that a later release adds before the signature survive.
 */
public final class RosterEntry {
  /** The index of settings, cuts and delegations. No device has it. */
  static final int SETTINGS_INDEX = Member.MAX_VERSION;

  /** A total order in which parents come first, and that every holder of the entries shares. */
  static final Comparator<RosterEntry> ORDER =
      Comparator.<RosterEntry>comparingInt(entry -> entry.member.version())
          .thenComparingLong(RosterEntry::getId);

  static final int FACILITY_TAG = 1;
  static final int WRAPPED_SEEDS_TAG = 2;
  static final int SETTINGS_TAG = 3;
  static final int SIGNING_TIME_TAG = 4;

  /** Release 0.5.0 used tags 5 and 6. */
  static final int HANDSETS_TAG = 7;

  static final int CUT_PART_TAG = 8;
  static final int PARENTS_TAG = 9;
  static final int HANDSET_VERSION_TAG = 10;
  static final int DELEGATION_TAG = 13;
  static final int DELEGATION_CUT_TAG = 14;

  /** Marks an entry that only fills a version, and states nothing. */
  static final int PADDING_TAG = 15;

  /** Marks an entry by which a coordinator confirms the handset that it names. */
  static final int CONFIRMATION_TAG = 16;

  static final int FORMER_INDEX_TAG = 17;

  /** The void entries of a facility whose keys this entry's key opens. */
  static final int VOID_KEYS_TAG = 18;

  /** The void entry that has enrolled the handset which this entry revokes. */
  static final int VOID_ENROLMENT_TAG = 19;

  /** Marks a facility's entry that only removes members whom void entries have added. */
  static final int VOID_MEMBERS_TAG = 20;

  static final int VILLAGE_INDEX_CHANGE_TAG = 25;

  private static final int DISTRICT_TAG = 11;
  private static final int SIGNER_TAG = 12;
  private static final int READS_COMPRESSED_NOTES_TAG = 40;
  private static final String PURPOSE = "vikela roster entry";

  private final Member member;
  private final PublicKeys keys;
  private final FieldReader fields;
  private final byte[] encoded;

  /** Null until it is needed. Threads that race compute equal values. */
  private @Nullable Long id;

  private RosterEntry(Member member, PublicKeys keys, FieldReader fields, byte[] encoded) {
    this.member = member;
    this.keys = keys;
    this.fields = fields;
    this.encoded = encoded;
  }

  /** Signs a device's entry that follows all entries at its index with a lower version. */
  public static RosterEntry sign(Member member, PublicKeys keys, PrivateKeys programKeys) {
    return signWithFields(member, keys, new FieldWriter(), programKeys);
  }

  /** As {@link #sign}, with the facility's first key wrapped for each of {@code memberKeys}. */
  public static RosterEntry signFacility(
      Member member, List<PublicKeys> memberKeys, PrivateKeys programKeys) {
    FacilityKeys keys = FacilityKeys.createKeys(programKeys, member, memberKeys, List.of());
    return signFacility(member, keys, memberKeys, new FieldWriter(), programKeys);
  }

  static RosterEntry signFacility(
      Member member,
      FacilityKeys keys,
      List<PublicKeys> recipients,
      FieldWriter fields,
      PrivateKeys signerKeys) {
    fields
        .writeFields(FACILITY_TAG, Objects.requireNonNull(member.facility()).encode())
        .writeFields(WRAPPED_SEEDS_TAG, keys.wrapSeeds(recipients));
    return signWithFields(member, keys.getPublicKeys(), fields, signerKeys);
  }

  /** As {@link #sign}, for the settings. */
  public static RosterEntry signSettings(
      int version, ProgramSettings settings, PrivateKeys programKeys) {
    return signProgramEntry(version, settings, new FieldWriter(), programKeys);
  }

  /** Every entry at {@link #SETTINGS_INDEX} has the settings, since release 0.5.0 reads them. */
  static RosterEntry signProgramEntry(
      int version, ProgramSettings settings, FieldWriter fields, PrivateKeys programKeys) {
    byte[] noKey = new byte[PublicKeys.KEY_BYTES];
    return signWithFields(
        new Member(version, SETTINGS_INDEX, 0, 0, false, new Enrolment("-", "-", "-", false)),
        new PublicKeys(noKey, noKey, Curves.DEFAULT),
        fields.writeFields(SETTINGS_TAG, settings.encode()),
        programKeys);
  }

  static RosterEntry signWithFields(
      Member member, PublicKeys keys, FieldWriter fields, PrivateKeys signerKeys) {
    Enrolment enrolment = member.enrolment();
    ByteWriter writer = new ByteWriter().writeVarint(member.version()).writeVarint(member.index());
    writer.writeVarint(member.villageIndex()).writeVarint(member.generation());
    writer.writeBoolean(member.revoked()).writeString(enrolment.deviceId());
    writer.writeString(enrolment.name()).writeString(enrolment.village());
    keys.write(writer.writeBoolean(enrolment.publisher()));
    if (!enrolment.district().isEmpty()) {
      fields.writeString(DISTRICT_TAG, enrolment.district());
    }
    if (member.isDelegated()) {
      fields.writeLong(SIGNER_TAG, member.delegationId());
    }
    fields.writeBoolean(READS_COMPRESSED_NOTES_TAG, keys.readsCompressedNotes());
    writer.writeRaw(fields.toByteArray());
    return decode(signerKeys.appendSignature(PURPOSE, writer));
  }

  /** Decodes an entry without verifying its signature. */
  public static RosterEntry decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    Member member = readMember(reader);
    PublicKeys keys = PublicKeys.read(reader);
    int fieldBytes = Math.max(0, reader.getRemainingBytes() - PublicKeys.SIGNATURE_BYTES);
    FieldReader fields = new FieldReader(reader.readSlice(fieldBytes));
    reader.skipBytes(PublicKeys.SIGNATURE_BYTES);
    if (fieldBytes > 0) {
      keys = keys.withReadsCompressedNotes(fields.getBoolean(READS_COMPRESSED_NOTES_TAG));
      boolean isFacility = fields.hasField(FACILITY_TAG);
      member =
          new Member(
              member.version(),
              member.index(),
              member.villageIndex(),
              isFacility ? 0 : member.generation(),
              member.revoked(),
              member.enrolment().withDistrict(fields.getString(DISTRICT_TAG, "")),
              isFacility ? Facility.decode(fields.getFields(FACILITY_TAG)) : null,
              fields.getLong(SIGNER_TAG, 0));
    }
    return new RosterEntry(member, keys, fields, encoded);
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

  /** Returns the first 8 bytes of the SHA-256 of {@link #getEncoded}. */
  public long getId() {
    Long known = id;
    if (known == null) {
      known = Hashes.computeId(encoded);
      id = known;
    }
    return known;
  }

  /** Returns null for an entry that names none, as all of release 0.5.0 do. */
  @Nullable List<Long> findParentIds() {
    return fields.hasField(PARENTS_TAG) ? EntryIds.read(fields.getSection(PARENTS_TAG)) : null;
  }

  /** Returns the signer's date of a withdrawal, or {@link Long#MAX_VALUE}. No verdict uses it. */
  long getSigningWallMillis() {
    return fields.getLong(SIGNING_TIME_TAG, Long.MAX_VALUE);
  }

  /** Returns the version at which this replacement handset was enrolled, or else 0. */
  long getHandsetVersion() {
    return fields.getVarint(HANDSET_VERSION_TAG, 0);
  }

  /** Returns whether this entry moves its handset here from the shared {@code index}. */
  boolean isMoveFrom(int index) {
    return fields.getVarint(FORMER_INDEX_TAG, -1) == index;
  }

  List<Long> listVoidKeyEntryIds() {
    return fields.hasField(VOID_KEYS_TAG)
        ? EntryIds.read(fields.getSection(VOID_KEYS_TAG))
        : List.of();
  }

  /**
   * Returns null unless this entry's revocation is conditional: it lapses once a later cut keeps
   * the entry with this id. Releases up to 0.6.0 take it for a final one.
   */
  @Nullable Long findVoidEnrolmentId() {
    return fields.hasField(VOID_ENROLMENT_TAG) ? fields.getLong(VOID_ENROLMENT_TAG) : null;
  }

  boolean removesVoidMembers() {
    return fields.getBoolean(VOID_MEMBERS_TAG);
  }

  boolean isConfirmation() {
    return fields.getBoolean(CONFIRMATION_TAG);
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
    return fields.hasField(HANDSETS_TAG);
  }

  boolean isPadding() {
    return fields.getBoolean(PADDING_TAG);
  }

  @Nullable CutPart findCutPart() {
    return fields.hasField(CUT_PART_TAG) ? CutPart.decode(fields.getFields(CUT_PART_TAG)) : null;
  }

  @Nullable Delegation findDelegation() {
    return fields.hasField(DELEGATION_TAG)
        ? Delegation.decode(fields.getFields(DELEGATION_TAG))
        : null;
  }

  @Nullable DelegationCut findDelegationCut() {
    return fields.hasField(DELEGATION_CUT_TAG)
        ? DelegationCut.decode(fields.getFields(DELEGATION_CUT_TAG))
        : null;
  }

  @Nullable FieldReader findVillageIndexChange() {
    return fields.hasField(VILLAGE_INDEX_CHANGE_TAG)
        ? fields.getFields(VILLAGE_INDEX_CHANGE_TAG)
        : null;
  }

  private HandsetStatement getHandsets() {
    return fields.hasField(HANDSETS_TAG)
        ? HandsetStatement.decode(fields.getFields(HANDSETS_TAG))
        : HandsetStatement.EMPTY;
  }

  boolean isSignedBy(PublicKeys signerKeys) {
    return signerKeys.verifyAppendedSignature(PURPOSE, encoded);
  }

  FieldReader getWrappedSeeds() {
    return fields.getFields(WRAPPED_SEEDS_TAG);
  }

  ProgramSettings getSettings() {
    return ProgramSettings.decode(fields.getFields(SETTINGS_TAG));
  }

  /** Reads the part of an entry that precedes its keys, and so omits its tagged fields. */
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
