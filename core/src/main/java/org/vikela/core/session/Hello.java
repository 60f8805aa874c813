package org.vikela.core.session;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * What each end states about itself, encrypted, in the handshake.
 *
 * @param rosterVersion the version up to which the sender has every entry
 * @param rosterInDoubt whether the sender lost its store and has not received a roster since
 * @param rosterDigest of all the sender's entries; null if it is of release 0.5.0
 * @param withdrawalDigest what release 0.5.0 sends instead; see {@link WithdrawalSync}
 * @param keyGeneration the generation of the sender's newest group key
 * @param channels the sender's version range for each channel code
 * @param entries the sender's own entry and its proofs, for a peer that may lack them
 */
record Hello(
    int index,
    long incarnation,
    int rosterVersion,
    boolean rosterInDoubt,
    @Nullable Long rosterDigest,
    long withdrawalDigest,
    int keyGeneration,
    Map<Long, VersionRange> channels,
    List<RosterEntry> entries) {
  /** In place of a hello: the entry that revoked or replaced the receiver. */
  static final int WITHDRAWAL_TAG = 8;

  /** After a responder's hello: it is retired or replaced, and accepts a recovery session. */
  static final int RECOVERY_OFFER_TAG = 12;

  /** After an initiator's hello: it opens that session. See {@link Recoveries}. */
  static final int RECOVERY_REQUEST_TAG = 13;

  private static final int INDEX_TAG = 1;
  private static final int INCARNATION_TAG = 2;
  private static final int ROSTER_VERSION_TAG = 3;
  private static final int ROSTER_IN_DOUBT_TAG = 4;
  private static final int KEY_GENERATION_TAG = 5;
  private static final int CHANNELS_TAG = 6;
  private static final int ENTRY_TAG = 7;
  private static final int WITHDRAWAL_DIGEST_TAG = 9;
  private static final int ROSTER_DIGEST_TAG = 10;

  /** Repeated: an entry beside that of another tag, or one that release 0.5.0 cannot verify. */
  private static final int FURTHER_ENTRY_TAG = 11;

  static Hello decode(FieldReader fields) {
    Map<Long, VersionRange> channels = new TreeMap<>();
    for (ByteReader list = fields.getSection(CHANNELS_TAG); list.hasRemaining(); ) {
      channels.put(list.readVarint(), VersionRange.read(list));
    }
    return new Hello(
        fields.getBounded(INDEX_TAG, Member.MAX_VERSION),
        fields.getVarint(INCARNATION_TAG),
        fields.getBounded(ROSTER_VERSION_TAG, Member.MAX_VERSION),
        fields.getBoolean(ROSTER_IN_DOUBT_TAG),
        fields.findLong(ROSTER_DIGEST_TAG),
        fields.getLong(WITHDRAWAL_DIGEST_TAG, 0),
        fields.getBounded(KEY_GENERATION_TAG, Integer.MAX_VALUE),
        channels,
        readEntries(fields, ENTRY_TAG));
  }

  /** Returns the entry of {@code firstTag}, if any, and then the further ones. */
  static List<RosterEntry> readEntries(FieldReader fields, int firstTag) {
    return Stream.concat(
            fields.listBytes(firstTag).stream(), fields.listBytes(FURTHER_ENTRY_TAG).stream())
        .map(RosterEntry::decode)
        .collect(Collectors.toList());
  }

  /** Encodes what replaces a hello for a withdrawn receiver. {@code proof} is not empty. */
  static byte[] encodeWithdrawal(List<RosterEntry> proof) {
    FieldWriter fields = new FieldWriter();
    for (int offset = 0; offset < proof.size(); offset++) {
      fields.writeBytes(
          offset == 0 ? WITHDRAWAL_TAG : FURTHER_ENTRY_TAG, proof.get(offset).getEncoded());
    }
    return fields.toByteArray();
  }

  byte[] encode() {
    ByteWriter list = new ByteWriter();
    channels.forEach((code, range) -> range.write(list.writeVarint(code)));
    FieldWriter fields =
        new FieldWriter()
            .writeVarint(INDEX_TAG, index)
            .writeVarint(INCARNATION_TAG, incarnation)
            .writeVarint(ROSTER_VERSION_TAG, rosterVersion)
            .writeBoolean(ROSTER_IN_DOUBT_TAG, rosterInDoubt)
            .writeVarint(KEY_GENERATION_TAG, keyGeneration)
            .writeBytes(CHANNELS_TAG, list.toByteArray());
    fields.writeOptionalLong(ROSTER_DIGEST_TAG, rosterDigest);
    for (int offset = 0; offset < entries.size(); offset++) {
      RosterEntry entry = entries.get(offset);
      boolean isFurther = offset > 0 || entry.getMember().isDelegated();
      fields.writeBytes(isFurther ? FURTHER_ENTRY_TAG : ENTRY_TAG, entry.getEncoded());
    }
    return fields.toByteArray();
  }

  /** Returns the highest version of {@code channel} that the sender and this release speak. */
  int selectVersion(Channel channel) {
    VersionRange range = channels.get(channel.getCode());
    return range == null ? VersionRange.NO_VERSION : range.selectVersion(channel.getVersions());
  }
}
