package org.vikela.runtime.odk;

import org.jspecify.annotations.Nullable;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;

/**
 * The present attempt to deliver one part of a submission.
 *
 * @param attemptIndex how many of the part's notes have expired or were undeliverable
 * @param earlier the note of this attempt, if it has been saved
 */
record PartNote(String idempotencyKey, int attemptIndex, @Nullable OutboxEntry earlier) {
  static PartNote findAttempt(Messages messages, String partKey) {
    for (int attemptIndex = 0; ; attemptIndex++) {
      String key = attemptIndex == 0 ? partKey : partKey + ":" + attemptIndex;
      OutboxEntry answer = messages.findFirstAnswer(key);
      OutboxEntry entry = answer == null ? null : messages.findOutboxEntry(answer.messageId());
      if (entry == null
          || entry.state() == OutboxState.SAVED
          || entry.state() == OutboxState.DELIVERED) {
        return new PartNote(key, attemptIndex, entry);
      }
    }
  }

  /** Saves the note, or returns the earlier one and refuses if that has other content. */
  OutboxEntry sendNote(
      Messages messages, String destination, Priority requested, String contentType, byte[] body) {
    // An encrypted form's priority depends on the catalog, which may have changed since.
    Priority priority = earlier == null ? requested : earlier.priority();
    return messages.send(
        new NoteRequest(
            destination,
            body,
            priority,
            priority.getDefaultTtlMicros(),
            contentType,
            idempotencyKey));
  }
}
