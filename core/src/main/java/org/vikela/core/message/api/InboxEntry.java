package org.vikela.core.message.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Age;

/**
 * One entry of the append-only inbox.
 *
 * @param index the position in the inbox, from 1
 * @param sender the present roster entry, with the name and village that it had for this note
 * @param destination this device, or a facility that it serves
 * @param incarnation the sender's incarnation
 * @param epoch the sender's epoch; a sequence is unique within it. It is 0 in an {@code ELSEWHERE}
 *     entry whose epoch is unknown.
 * @param lastSequence equal to {@code sequence}, except in a gap for several notes, which replaces
 *     more than {@link #MAX_SEPARATE_GAPS} entries
 * @param destinationIncarnation this device's incarnation when it appended the entry
 * @param destinationEpoch this device's epoch at that time. A restored or wiped disk reuses
 *     indexes, but never within an epoch.
 * @param recovered whether the entry is {@code outOfOrder}, or the device has been fenced since it
 *     appended the entry
 * @param outOfOrder whether the note arrived after its gap or {@code ELSEWHERE} entry, or the gap
 *     after its {@code ELSEWHERE} entry
 * @param acceptedFromIndex the quarantined, set-aside or damaged entry that this one repeats, or 0
 * @param successorIndex the entry that was appended when this one was accepted, or when its missing
 *     note arrived; otherwise 0
 * @param accepted whether the successor repeats this entry
 * @param mayHaveBeenMessage whether a client may have read this {@code QUARANTINED} entry as a
 *     message before its successor was appended
 * @param deleted whether the entry is deleted. A gap then keeps its kind, and takes no marks.
 * @param status what the destination has stated about the note; a tombstone keeps its states
 * @param messageId null for a gap or an {@code ELSEWHERE} entry
 * @param message null unless the kind is {@code MESSAGE} or {@code QUARANTINED}
 * @param retractedId set only in the tombstone of a retraction that applies: the note that it
 *     retracts
 * @param correctedId the note that this one names as its original; a tombstone keeps it
 * @param replacedIds every earlier version that this note replaces, the latest first, and then
 *     those that are quarantined or absent; a tombstone keeps them
 * @param repeatedMessageId as in {@link Message}; a tombstone keeps it
 * @param dispute null unless a retraction of the note is disputed or decided; a tombstone keeps it
 * @param undecided whether the entry is the tombstone of a correction that awaits a decision
 */
public record InboxEntry(
    long index,
    Kind kind,
    Member sender,
    Standing senderStatus,
    Member destination,
    long incarnation,
    long epoch,
    long sequence,
    long lastSequence,
    long destinationIncarnation,
    long destinationEpoch,
    boolean recovered,
    boolean outOfOrder,
    long appendedWallMillis,
    long acceptedFromIndex,
    long successorIndex,
    boolean accepted,
    boolean mayHaveBeenMessage,
    boolean deleted,
    InboxMarks marks,
    NoteStatus status,
    @Nullable Long messageId,
    @Nullable Message message,
    @Nullable Long retractedId,
    @Nullable Long correctedId,
    List<Long> replacedIds,
    @Nullable Long repeatedMessageId,
    @Nullable Dispute dispute,
    boolean undecided) {
  public static final int MAX_SEPARATE_GAPS = 256;

  /**
   * A revoked handset's retraction of a note.
   *
   * @param decision the number of the last decision, or 0. It is equal on every member; an odd one
   *     accepts, and an even one rejects.
   */
  public record Dispute(long retractionId, long decision) {}

  /** What an entry stands for. */
  public enum Kind {
    MESSAGE,
    /** Notes that expired on the way. */
    GAP,
    /** A note whose content was destroyed by flash damage, here or at its sender. */
    DAMAGED,
    /**
     * A note from a handset that is revoked, or whose revocation this device may have forgotten, or
     * the last copy of a note that was held back at a fence. If a person accepts it, it is appended
     * again as a message.
     */
    QUARANTINED,
    /** Notes that another member of the facility has shown, and that this one lacked. */
    ELSEWHERE,
    /** The tombstone of a note that a person or the retention period has erased. */
    DELETED
  }

  /**
   * A note that has arrived.
   *
   * @param delay its age when it was first appended
   * @param sentWallMillis the best estimate of when it was written
   * @param senderWallMillis what its sender's wall clock showed then, if that is known
   * @param late whether the lower bound of {@code delay} proves that its time to live had passed
   * @param possiblyLate whether the estimate of {@code delay} exceeds its time to live
   * @param repeatedMessageId an earlier note with the same idempotency key and content, which the
   *     sender forgot in a restore
   * @param repeatIndexes the repeats that precede this entry, so that a client may have taken them
   *     for originals
   * @param retractionId the note by which its sender has retracted it
   * @param disputedRetractionId a retraction of it by a revoked handset, which no person has
   *     accepted or rejected; null if {@code retractionId} is set. The note must be shown with a
   *     warning, and not be forwarded.
   * @param rejectedRetractionId a retraction of it that a person has rejected; null if either of
   *     those is set
   * @param correctionId the latest note by which its sender has replaced it
   * @param disputedCorrectionId a later correction that is quarantined, and that no person has
   *     accepted or rejected. The note must be shown with a warning.
   * @param missingCorrectionId a correction of it that a member has held back or a restore has
   *     lost, and this inbox lacks; null if either of those is set. The note must be shown with a
   *     warning.
   * @param rejected whether a person has rejected this quarantined note
   */
  public record Message(
      long messageId,
      Priority priority,
      Age delay,
      long sentWallMillis,
      @Nullable Long senderWallMillis,
      boolean late,
      boolean possiblyLate,
      @Nullable Long repeatedMessageId,
      List<Long> repeatIndexes,
      @Nullable Long retractionId,
      @Nullable Long disputedRetractionId,
      @Nullable Long rejectedRetractionId,
      @Nullable Long correctionId,
      @Nullable Long disputedCorrectionId,
      @Nullable Long missingCorrectionId,
      boolean rejected,
      NoteContent content) {}
}
