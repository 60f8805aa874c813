package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Age;

/**
 * One entry of the append-only inbox.
 *
 * @param index the position in the inbox, from 1
 * @param incarnation the sender's incarnation
 * @param epoch the sender's epoch; a sequence is unique within it
 * @param lastSequence equal to {@code sequence}, except in a gap for several notes, which replaces
 *     more than {@link #MAX_SEPARATE_GAPS} entries
 * @param destinationIncarnation this device's incarnation when it appended the entry
 * @param destinationEpoch this device's epoch at that time. A restored or wiped disk reuses
 *     indexes, but never within an epoch.
 * @param recovered whether the device has been fenced since it appended the entry
 * @param message null for a gap or a damaged note
 */
public record InboxEntry(
    long index,
    Kind kind,
    Member sender,
    SenderStatus senderStatus,
    long incarnation,
    long epoch,
    long sequence,
    long lastSequence,
    long destinationIncarnation,
    long destinationEpoch,
    boolean recovered,
    long appendedWallMillis,
    @Nullable Message message) {
  public static final int MAX_SEPARATE_GAPS = 256;

  /** What an entry stands for. */
  public enum Kind {
    MESSAGE,
    /** Notes that expired on the way. */
    GAP,
    /** A note whose content was destroyed by flash damage, here or at its sender. */
    DAMAGED,
    /**
     * A note from a handset that is revoked, or whose revocation this device may have forgotten. If
     * a person accepts it, it is appended again as a message.
     */
    QUARANTINED
  }

  /**
   * A note that has arrived.
   *
   * @param delay its age when it was first appended
   * @param sentWallMillis the best estimate of when it was written
   * @param late whether its time to live had probably passed
   * @param linkedIndex the other entry of a quarantined note that was accepted, or 0
   * @param repeatedMessageId an earlier note with the same idempotency key and content, which the
   *     sender forgot in a restore
   */
  public record Message(
      long messageId,
      Priority priority,
      Age delay,
      long sentWallMillis,
      boolean late,
      long linkedIndex,
      @Nullable Long repeatedMessageId,
      NoteContent content) {}
}
