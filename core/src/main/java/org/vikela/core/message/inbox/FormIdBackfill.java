package org.vikela.core.message.inbox;

import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Adds {@link FormIds} to the records that an earlier release stored without them. */
final class FormIdBackfill {
  /** One row: the highest position that is left, or 0. Without it, all positions are left. */
  private static final Table TABLE = new Table(1060, "form_id_backfill");

  private static final byte[] KEY = {0};
  private static final int POSITIONS_PER_STEP = 64;
  private static final long STEP_INTERVAL_MICROS = 250 * Micros.MILLISECOND;

  private final Transaction transaction;
  private final InboxLog log;
  private final Timers.Timer timer;
  private long nextIndex;
  private boolean saved;

  FormIdBackfill(Kernel kernel, InboxLog log) {
    this.log = log;
    transaction = kernel.getTransaction();
    timer = kernel.getTimers().createTimer(this::processBatch);
  }

  void start() {
    byte[] row = transaction.get(TABLE, KEY);
    saved = row != null;
    nextIndex = row == null ? log.getEntryCount() : new ByteReader(row).readVarint();
    if (nextIndex > 0) {
      timer.scheduleAfter(0);
    } else if (!saved) {
      log.addChangeListener(
          record -> {
            if (!saved) {
              saveProgress();
            }
          });
    }
  }

  /** Starts with the latest records, which are the likeliest to be edited. */
  private void processBatch() {
    for (int count = 0; count < POSITIONS_PER_STEP && nextIndex > 0; count++, nextIndex--) {
      StoredRecord stored = log.getRecords().findAt(nextIndex);
      if (stored != null && stored.record.isNote()) {
        NoteMetadata note = stored.record.requireNote();
        NoteMetadata completed =
            note.withMissingFormIds(
                FormIds.parseContent(log.getPayloads().findContent(stored.record)));
        if (!completed.equals(note)) {
          stored.record = stored.record.withNote(completed);
          log.getWriter().saveLinks(stored);
        }
      }
    }
    saveProgress();
    if (nextIndex > 0) {
      timer.scheduleAfter(STEP_INTERVAL_MICROS);
    }
  }

  private void saveProgress() {
    saved = true;
    transaction.put(TABLE, KEY, new ByteWriter().writeVarint(nextIndex).toByteArray());
  }
}
