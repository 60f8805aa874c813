package org.vikela.core.message;

import java.util.Objects;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.SharedReplies;

/** Clears the {@code answered} mark of a note whose replies are all cancelled or retracted. */
record AnsweredMarks(
    InboxLog inbox, OutboxLog outbox, Conversations conversations, SharedReplies sharedReplies) {
  /** Call this after the sent note with {@code messageId} was cancelled or retracted. */
  void onNoteRecalled(long messageId) {
    Long answeredId = outbox.findInReplyTo(messageId);
    if (answeredId != null && !hasValidReply(answeredId)) {
      setAnswered(answeredId, false);
    }
  }

  /**
   * Corrects the mark that an own recall left without knowing a colleague's reply or retraction.
   */
  void onReplyImported(long answeredId) {
    if (hasOwnReply(answeredId, true)) {
      setAnswered(answeredId, hasValidReply(answeredId));
    }
  }

  private boolean hasValidReply(long answeredId) {
    return hasOwnReply(answeredId, false) || sharedReplies.hasValidReply(answeredId);
  }

  private void setAnswered(long answeredId, boolean isAnswered) {
    InboxEntry answered = inbox.findEntryById(answeredId);
    if (answered != null) {
      inbox
          .getEditor()
          .markEntry(answered.index(), new InboxMarks.Update(null, isAnswered, null, null));
    }
  }

  private boolean hasOwnReply(long answeredId, boolean recalled) {
    int positionCount = conversations.countPositions(answeredId);
    for (int position = 1; position < positionCount; position++) {
      NoteRef note = conversations.findNote(answeredId, position);
      OutboxEntry entry =
          note == null || note.incoming() ? null : outbox.findEntryByIndex(note.index());
      if (entry != null
          && entry.isRecalled() == recalled
          && (recalled || !entry.deleted() || entry.state() == OutboxState.DELIVERED)
          && Objects.equals(outbox.findInReplyTo(entry.messageId()), answeredId)) {
        return true;
      }
    }
    return false;
  }
}
