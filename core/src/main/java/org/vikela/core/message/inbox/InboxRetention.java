package org.vikela.core.message.inbox;

import java.util.function.LongPredicate;
import java.util.function.ToLongBiFunction;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.RetainedLog;
import org.vikela.core.wire.ByteReader;

/** Decides which inbox entries have outlived the retention period. */
final class InboxRetention implements RetainedLog {
  private static final byte[] UNDATED_KEY = {1};

  private final Kernel kernel;
  private final InboxRows rows;
  private final InboxEditor editor;
  private final Forwarders forwarders;
  private final ToLongBiFunction<Integer, Long> attachmentAge;
  private final LongPredicate isNoteSpared;

  InboxRetention(
      Kernel kernel,
      InboxRows rows,
      InboxEditor editor,
      Forwarders forwarders,
      ToLongBiFunction<Integer, Long> attachmentAge,
      LongPredicate isNoteSpared) {
    this.kernel = kernel;
    this.rows = rows;
    this.editor = editor;
    this.forwarders = forwarders;
    this.attachmentAge = attachmentAge;
    this.isNoteSpared = isNoteSpared;
  }

  @Override
  public long getEntryCount() {
    return rows.getCount();
  }

  @Override
  public boolean mayExpire(long index) {
    return (rows.getSummaries().getSummary(index) & (InboxSummaries.LISTED | InboxSummaries.UNREAD))
        == InboxSummaries.LISTED;
  }

  @Override
  public boolean isRecent(long index, long periodMicros) {
    InboxRow row = rows.findRow(index);
    return row != null
        && row.origin().ageMicros() != InboxRow.UNDATED
        && kernel.getClock().getAgeSince(row.origin().ageMicros()).minimumMicros() < periodMicros;
  }

  @Override
  public boolean deleteIfExpired(long index, long periodMicros) {
    InboxRow row = mayExpire(index) ? rows.findRow(index) : null;
    if (row == null
        || kernel.getClock().getAgeSince(ensureDate(row)).minimumMicros() < periodMicros
        || row.entry().needsAcceptance()
        || forwarders.isAwaited(row)
        || (row.entry().isNote()
            && (attachmentAge.applyAsLong(row.source().stream().sender(), row.entry().messageId())
                    < periodMicros
                || isNoteSpared.test(index)))) {
      return false;
    }
    editor.eraseExpiredRow(row);
    return true;
  }

  /**
   * Returns the start of a row's retention period. All undated rows share that of the first call.
   */
  private long ensureDate(InboxRow row) {
    if (row.changedMicros() != InboxRow.UNDATED) {
      return row.changedMicros();
    }
    byte[] stored = kernel.getTransaction().get(MessageTables.RETENTION, UNDATED_KEY);
    if (stored == null) {
      stored = MessageTables.encodeKey(kernel.getClock().getAgeMicros());
      kernel.getTransaction().put(MessageTables.RETENTION, UNDATED_KEY, stored);
    }
    return new ByteReader(stored).readLong();
  }
}
