package org.vikela.core.message.inbox;

import org.vikela.core.message.note.Revision;
import org.vikela.core.message.note.StreamId;

/** Applies the retractions and corrections that a sender states again without their notes. */
public record RestatedRevisions(InboxLog log) {
  /**
   * Marks the revised note of the sender of {@code stream}. A retracted note that arrives later is
   * marked then.
   */
  public void markNote(StreamId stream, Revision revision) {
    RecordTable records = log.getRecords();
    StoredRecord stored = records.findNote(stream.sender(), revision.noteId());
    Fact fact = revision.isRetraction() ? Fact.RETRACTED_BY : Fact.CORRECTED_BY;
    if (stored == null && revision.isRetraction()) {
      records.addLink(
          NoteResolver.Link.RETRACTS, stream.sender(), revision.noteId(), revision.revisingId());
    } else if (stored != null
        && stored.record.facts().getVersion(fact, revision.revisingId()) == 0) {
      long version = revision.isRetraction() ? stream.senderIncarnation() : 1;
      log.getEditor()
          .mergeFacts(stored, Facts.NONE.withVersion(fact, revision.revisingId(), version));
    }
  }
}
