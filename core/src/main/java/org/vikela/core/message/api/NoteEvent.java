package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.LastSavedNotes;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.wire.ByteReader;

/**
 * The committed changes that the promises about notes depend on. Devices are roster indexes. Notes
 * are ordered within one (sender, incarnation, destination, destination incarnation); when only the
 * last of these changes, sequence numbers continue, and the earlier ones get no gap.
 */
public sealed interface NoteEvent extends AuditEvent {
  /** Returns the first 8 bytes of the SHA-256 of {@code body}, big-endian. */
  static long computeBodyDigest(byte[] body) {
    return new ByteReader(Hashes.computeSha256(body)).readLong();
  }

  /** The sender saved a note. A {@link CopyHeld} follows in the same commit. */
  record NoteSaved(
      long messageId,
      int destination,
      long destinationIncarnation,
      long incarnation,
      long sequence,
      Priority priority,
      long ttlMicros,
      int copyLimit,
      long bodyDigest)
      implements NoteEvent, LastSavedNotes.Event {}

  /**
   * The device now holds {@code tokenCount} tokens; 0 means that it deleted its copy. A destination
   * reports 1 while it holds a note back, and nothing for a note that it appends at once.
   *
   * @param peer the other end of a handover; {@link #NO_PEER} for any other change
   * @param fragment whether the copy is a part of an attachment, which has no other event
   */
  record CopyHeld(long messageId, int tokenCount, Cause cause, int peer, boolean fragment)
      implements NoteEvent {
    public static final int NO_PEER = -1;

    public CopyHeld(long messageId, int tokenCount, Cause cause, int peer) {
      this(messageId, tokenCount, cause, peer, false);
    }

    /** Why the count changed. {@code KEPT} states what survives fencing. */
    public enum Cause {
      CREATED,
      GIVEN,
      RECEIVED,
      REFUNDED,
      DROPPED,
      KEPT
    }
  }

  /**
   * The sender sealed a saved note again, for a new incarnation of its destination or after damage.
   * Copies of the new form have {@code sealedId}; the other events keep {@code messageId}.
   */
  record NoteResealed(long messageId, long sealedId, long destinationIncarnation, long sequence)
      implements NoteEvent {}

  /** The destination appended a note to its inbox, and states its age as {@code delay}. */
  record MessageAppended(
      long index,
      long messageId,
      int sender,
      long incarnation,
      long sequence,
      long bodyDigest,
      Age delay)
      implements NoteEvent {}

  /** The destination released the notes from {@code sequence} to {@code lastSequence} as a gap. */
  record GapAppended(long index, int sender, long incarnation, long sequence, long lastSequence)
      implements NoteEvent {}

  /** The sender's app can now see {@code state}. */
  record OutboxStateChanged(long messageId, OutboxState state, @Nullable UndeliverableReason reason)
      implements NoteEvent {}

  /**
   * Position {@code index} is no first showing: it repeats an entry that was accepted or repaired,
   * or quarantines a personal note that was held back at a fence.
   */
  record EntryAccepted(long index) implements NoteEvent {}
}
