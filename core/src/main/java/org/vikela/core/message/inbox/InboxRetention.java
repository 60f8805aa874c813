package org.vikela.core.message.inbox;

import java.util.function.LongPredicate;
import java.util.function.ToLongBiFunction;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.RetainedLog;
import org.vikela.core.wire.ByteReader;

/** Decides which inbox entries have outlived the retention period. */
record InboxRetention(
    Kernel kernel,
    InboxLog log,
    ToLongBiFunction<Integer, Long> attachmentAge,
    LongPredicate isNoteSpared)
    implements RetainedLog {
  private static final byte[] UNDATED_KEY = {1};
  private static final int SPARED_FLAGS =
      InboxSummaries.UNREAD | InboxSummaries.SET_ASIDE | InboxSummaries.UNDECIDED;

  @Override
  public long getEntryCount() {
    return log.getEntryCount();
  }

  @Override
  public boolean mayExpire(long index) {
    return (log.getSummaries().getSummary(index) & (InboxSummaries.LISTED | SPARED_FLAGS))
        == InboxSummaries.LISTED;
  }

  @Override
  public boolean isRecent(long index, long periodMicros) {
    StoredRecord stored = log.getRecords().findAt(index);
    return stored != null
        && stored.arrivedMicros != 0
        && !hasPassed(stored.arrivedMicros, periodMicros);
  }

  @Override
  public boolean deleteIfExpired(long index, long periodMicros) {
    StoredRecord stored = mayExpire(index) ? log.getRecords().findAt(index) : null;
    if (stored == null || !hasPassed(ensureDate(stored), periodMicros)) {
      return false;
    }
    InboxRecord record = stored.record;
    if (log.getForwarders().isAwaited(record, index, log.getAgeMicros())
        || log.getAwaitedAttachments().isAwaitedByColleague(record)
        || (record.isNote()
            && (attachmentAge.applyAsLong(record.stream().sender(), record.messageId())
                    < periodMicros
                || isNoteSpared.test(index)))) {
      return false;
    }
    log.getEditor().eraseRecord(stored, log.getPayloads().isLost(record));
    return true;
  }

  private boolean hasPassed(long startMicros, long periodMicros) {
    return kernel.getClock().getAgeSince(startMicros).minimumMicros() >= periodMicros;
  }

  /** Returns the start of a retention period. All undated records share that of the first call. */
  private long ensureDate(StoredRecord stored) {
    if (stored.changedMicros != 0) {
      return stored.changedMicros;
    }
    byte[] row = kernel.getTransaction().get(MessageTables.RETENTION, UNDATED_KEY);
    if (row == null) {
      row = MessageTables.encodeKey(kernel.getClock().getAgeMicros());
      kernel.getTransaction().put(MessageTables.RETENTION, UNDATED_KEY, row);
    }
    return new ByteReader(row).readLong();
  }
}
