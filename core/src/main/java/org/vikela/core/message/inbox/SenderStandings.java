package org.vikela.core.message.inbox;

import java.util.HashMap;
import java.util.Map;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.OtherOwners;
import org.vikela.core.identity.Standing;
import org.vikela.core.message.note.StreamId;

/**
 * The standings of the inbox's senders. It caches the enrolled ones, as a lookup decodes the
 * roster.
 */
final class SenderStandings {
  private static final int MAX_CACHED_COUNT = 4_096;

  private final Membership membership;

  /** By sender, the generation of its enrolled handset. */
  private final Map<Integer, Long> enrolledGenerations = new HashMap<>();

  /** Create this before any other listener that reads it. */
  SenderStandings(Membership membership) {
    this.membership = membership;
    membership.addStandingListener(enrolledGenerations::remove);
  }

  /** {@code facts} are those of a note of {@code stream}. */
  Standing getStanding(StreamId stream, Facts facts) {
    Member owner = SenderNames.findOtherOwner(membership, stream, facts);
    if (owner != null) {
      return new OtherOwners(membership.getRoster()).getStanding(owner, stream.senderIncarnation());
    }
    Long generation = Member.getGenerationOf(stream.senderIncarnation());
    if (generation.equals(enrolledGenerations.get(stream.sender()))) {
      return Standing.ENROLLED;
    }
    Standing standing = membership.getStanding(stream.sender(), stream.senderIncarnation());
    if (standing == Standing.ENROLLED && enrolledGenerations.size() < MAX_CACHED_COUNT) {
      enrolledGenerations.put(stream.sender(), generation);
    }
    return standing;
  }

  /**
   * Returns whether the handset that wrote {@code stream} is revoked, or may be a forgotten one.
   */
  boolean isSuspect(StreamId stream, Facts facts) {
    Standing standing = getStanding(stream, facts);
    return standing == Standing.REVOKED
        || (standing == Standing.UNVERIFIED
            && membership.getRevokedHandsets().isRevocationMissing(stream.sender()));
  }
}
