package org.vikela.core.message.inbox;

import org.vikela.core.message.note.StreamId;

/** Applies the retractions that a sender states again, whose own notes this inbox may lack. */
public record RestatedRetractions(InboxLog log) {
  /**
   * Records that {@code retractionId} retracts the note {@code messageId} of the sender of {@code
   * stream}. If that note arrives later, it is marked then.
   */
  public void markRetracted(StreamId stream, long messageId, long retractionId) {
    RecordTable records = log.getRecords();
    StoredRecord stored = records.findNote(stream.sender(), messageId);
    if (stored == null) {
      records.addLink(NoteResolver.Link.RETRACTS, stream.sender(), messageId, retractionId);
    } else if (stored.record.facts().getVersion(Fact.RETRACTED_BY, retractionId) == 0) {
      log.getEditor()
          .mergeFacts(
              stored,
              Facts.NONE.withVersion(Fact.RETRACTED_BY, retractionId, stream.senderIncarnation()));
    }
  }
}
