package org.vikela.core.session;

import java.util.Map;
import java.util.TreeMap;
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
 * @param revocationDigest of the sender's revoked handsets; 0 if none
 * @param keyGeneration the generation of the sender's newest group key
 * @param channels the sender's version range for each channel code
 * @param entry the sender's own entry, for a peer whose roster is older
 */
record Hello(
    int index,
    long incarnation,
    int rosterVersion,
    boolean rosterInDoubt,
    long revocationDigest,
    int keyGeneration,
    Map<Long, VersionRange> channels,
    @Nullable RosterEntry entry) {
  /** In place of a hello: the entry that revoked or replaced the receiver. */
  static final int WITHDRAWAL_TAG = 8;

  private static final int INDEX_TAG = 1;
  private static final int INCARNATION_TAG = 2;
  private static final int ROSTER_VERSION_TAG = 3;
  private static final int ROSTER_IN_DOUBT_TAG = 4;
  private static final int KEY_GENERATION_TAG = 5;
  private static final int CHANNELS_TAG = 6;
  private static final int ENTRY_TAG = 7;
  private static final int REVOCATION_DIGEST_TAG = 9;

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
        fields.getLong(REVOCATION_DIGEST_TAG, 0),
        fields.getBounded(KEY_GENERATION_TAG, Integer.MAX_VALUE),
        channels,
        fields.hasField(ENTRY_TAG) ? RosterEntry.decode(fields.getBytes(ENTRY_TAG)) : null);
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
    if (revocationDigest != 0) {
      fields.writeLong(REVOCATION_DIGEST_TAG, revocationDigest);
    }
    return (entry == null ? fields : fields.writeBytes(ENTRY_TAG, entry.getEncoded()))
        .toByteArray();
  }

  /** Returns the highest version of {@code channel} that the sender and this release speak. */
  int selectVersion(Channel channel) {
    VersionRange range = channels.get(channel.getCode());
    return range == null ? VersionRange.NO_VERSION : range.selectVersion(channel.getVersions());
  }
}
