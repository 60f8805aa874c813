package org.vikela.core.message.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;

/**
 * What a sender knows about the copies of a note that has no outcome yet.
 *
 * @param takers the devices that confirmed a stored copy to the sender, the latest first
 * @param exportedWallMillis the wall clock at the note's first export to a file, for display only
 */
public record Whereabouts(
    Location location, List<Taker> takers, @Nullable Long exportedWallMillis) {
  /** The strongest evidence of a copy elsewhere. */
  public enum Location {
    /** The sender holds every token, and no transfer to the destination was cut. */
    ONLY_HERE,
    /** Tokens or a body have left, but no device has confirmed a copy. */
    UNCONFIRMED,
    /** The note is in a file, and no device has confirmed a copy. */
    EXPORTED,
    CARRIED
  }

  /** A device, and the sender's wall clock at its latest confirmation. */
  public record Taker(Member member, long wallMillis) {}
}
