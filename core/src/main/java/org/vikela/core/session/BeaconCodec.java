package org.vikela.core.session;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The beacon format: a programme tag, the sender's index, then each section with its length. */
final class BeaconCodec {
  private static final int TAG_BYTES = 3;
  private static final byte[] EMPTY_SECTION = {};

  private BeaconCodec() {}

  static byte[] encode(Membership membership, Map<BeaconSection, byte[]> sections) {
    ByteWriter writer = new ByteWriter().writeFixed(getProgramTag(membership), TAG_BYTES);
    writer.writeVarint(membership.getSelf().index());
    byte[] crowd = sections.getOrDefault(BeaconSection.CROWD, EMPTY_SECTION);
    writer.writeBytes(
        crowd.length > 0
            ? EMPTY_SECTION
            : sections.getOrDefault(BeaconSection.INVITATIONS, EMPTY_SECTION));
    writer.writeBytes(crowd);
    if (writer.size() > Frame.MAX_BEACON_BYTES) {
      throw new IllegalStateException(
          "a beacon of " + writer.size() + " bytes exceeds " + Frame.MAX_BEACON_BYTES);
    }
    return writer.toByteArray();
  }

  /** Returns the sender, or null if it is of another programme, unknown or revoked. */
  static @Nullable Member findSender(byte[] payload, Membership membership) {
    ByteReader reader = new ByteReader(payload);
    if (reader.readFixed(TAG_BYTES) != getProgramTag(membership)) {
      return null;
    }
    Member member = membership.findMember(reader.readBounded(Member.MAX_VERSION));
    return member == null || member.revoked() || member.index() == membership.getSelf().index()
        ? null
        : member;
  }

  static ByteReader readSection(byte[] payload, BeaconSection section) {
    ByteReader reader = new ByteReader(payload);
    reader.readFixed(TAG_BYTES);
    reader.readVarint();
    for (int index = 0; index < section.ordinal(); index++) {
      reader.readSection();
    }
    return reader.readSection();
  }

  private static long getProgramTag(Membership membership) {
    return new ByteReader(membership.getBaseRoster().getProgramKeys().signingKey())
        .readFixed(TAG_BYTES);
  }
}
