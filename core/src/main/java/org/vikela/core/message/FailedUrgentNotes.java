package org.vikela.core.message;

import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/** Indexes the urgent notes that ended without a receipt, so that counting scans no outbox. */
final class FailedUrgentNotes {
  /** The outbox index of each such note, with an empty value. */
  private static final Table TABLE = new Table(1051, "failed_urgent_note");

  /** How long after the end of its time to live a note is counted. */
  static final long PERIOD_MICROS = 30 * Micros.DAY;

  private final Transaction transaction;
  private final OutboxLog log;
  private final SentCorrections corrections;
  private final TreeSet<Long> indexes = new TreeSet<>();

  FailedUrgentNotes(Transaction transaction, OutboxLog log, SentCorrections corrections) {
    this.transaction = transaction;
    this.log = log;
    this.corrections = corrections;
    transaction
        .getCommitted()
        .scan(TABLE, (key, row) -> indexes.add(new ByteReader(key).readLong()));
    log.addStateListener(this::recordState);
  }

  /** A resend or a correction counts in place of its original. A dismissal changes nothing. */
  int countUnresolved() {
    return (int)
        indexes.stream()
            .map(log::findEntryByIndex)
            .filter(
                note ->
                    note != null
                        && isRecentFailure(note)
                        && note.retractionId() == null
                        && !isSentAgain(note)
                        && corrections.findCorrectionId(note.messageId()) == null)
            .count();
  }

  private boolean isSentAgain(OutboxEntry note) {
    return log.listResends(note).stream().anyMatch(next -> next.state() != OutboxState.CANCELLED);
  }

  private void recordState(long messageId, OutboxState state) {
    OutboxEntry note = isFailure(state) ? log.findEntry(messageId) : null;
    if (note == null || note.priority() != Priority.URGENT) {
      return;
    }
    while (!indexes.isEmpty() && !isRecentFailure(log.findEntryByIndex(indexes.first()))) {
      transaction.delete(TABLE, MessageTables.encodeKey(indexes.first()));
      indexes.remove(indexes.first());
    }
    indexes.add(note.index());
    transaction.put(TABLE, MessageTables.encodeKey(note.index()), new byte[0]);
  }

  private static boolean isRecentFailure(@Nullable OutboxEntry note) {
    return note != null
        && isFailure(note.state())
        && note.age().minimumMicros() < note.ttlMicros() + PERIOD_MICROS;
  }

  private static boolean isFailure(OutboxState state) {
    return state == OutboxState.EXPIRED_UNCONFIRMED || state == OutboxState.UNDELIVERABLE;
  }
}
