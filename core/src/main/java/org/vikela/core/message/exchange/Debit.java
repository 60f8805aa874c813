package org.vikela.core.message.exchange;

import org.jspecify.annotations.Nullable;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.relay.NoteIntake;

/**
 * Tokens that were debited for a peer, with what a refund needs.
 *
 * @param note the body if the tokens were the copy's last, so that a refund can restore it
 */
record Debit(Copy copy, int tokenCount, @Nullable SealedNote note) {
  /** An estimate of the heap that a debit retains apart from its note. */
  private static final int OVERHEAD_BYTES = 128;

  void refundTokens(NoteIntake intake, int peerIndex) {
    if (tokenCount > 0) {
      intake.refundTokens(copy, note, tokenCount, peerIndex);
    }
  }

  int getRetainedBytes() {
    return OVERHEAD_BYTES + (note == null ? 0 : note.bytes().length);
  }
}
