package org.vikela.core.discovery;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The advert format: a programme tag, the sender's roster index and its hints. */
final class AdvertCodec {
  private static final int TAG_BYTES = 3;
  private static final int INDEX_BYTES = 3;
  private static final int HINT_BYTES = 7;

  record Content(Member sender, long hints) {}

  private final Membership membership;
  private final long programTag;

  AdvertCodec(Membership membership) {
    this.membership = membership;
    programTag =
        new ByteReader(membership.getBaseRoster().getProgramKeys().signingKey())
            .readFixed(TAG_BYTES);
  }

  byte[] seal(long hints) {
    return new ByteWriter()
        .writeFixed(programTag, TAG_BYTES)
        .writeFixed(membership.getSelf().index(), INDEX_BYTES)
        .writeFixed(hints, HINT_BYTES)
        .toByteArray();
  }

  @Nullable Content open(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    if (payload.length != TAG_BYTES + INDEX_BYTES + HINT_BYTES
        || reader.readFixed(TAG_BYTES) != programTag) {
      return null;
    }
    Member member = membership.findMember((int) reader.readFixed(INDEX_BYTES));
    return member == null || member.revoked() || member.index() == membership.getSelf().index()
        ? null
        : new Content(member, reader.readFixed(HINT_BYTES));
  }
}
