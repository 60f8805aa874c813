package org.vikela.core.message.inbox;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.app.OdkHeader;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Passes each stored ODK submission once to {@link SharedForms}: a new one in the commit that
 * appends it, and those of a backlog in later steps.
 */
public final class SubmissionIndexer {
  /** One row, while there is a backlog: its next position and its last one. */
  private static final Table BACKLOG = new Table(1058, "submission_backlog");

  private static final byte[] KEY = {0};
  private static final int POSITIONS_PER_STEP = 64;
  private static final long STEP_INTERVAL_MICROS = 250 * Micros.MILLISECOND;

  private final Transaction transaction;
  private final InboxLog log;
  private final SharedForms forms;
  private final Timers.Timer timer;
  private Runnable backlogListener = () -> {};
  private long nextIndex = 1;
  private long lastIndex;

  SubmissionIndexer(Kernel kernel, InboxLog log, SharedForms forms) {
    this.log = log;
    this.forms = forms;
    transaction = kernel.getTransaction();
    timer = kernel.getTimers().createTimer(this::indexBacklog);
  }

  /** {@code backlogListener} runs in the first step of a backlog. */
  void start(Runnable backlogListener) {
    this.backlogListener = backlogListener;
    log.addAppendListener(note -> indexNote(note.index(), note.content()));
    log.addDeletionListener(this::onNoteErased);
    byte[] row = transaction.get(BACKLOG, KEY);
    if (row != null) {
      ByteReader reader = new ByteReader(row);
      nextIndex = reader.readVarint();
      lastIndex = reader.readVarint();
      timer.scheduleAfter(0);
    }
  }

  /** Makes the positions from {@code firstIndex} to {@code lastIndex} the backlog. */
  public static void saveBacklog(Transaction transaction, long firstIndex, long lastIndex) {
    transaction.put(
        BACKLOG,
        KEY,
        new ByteWriter().writeVarint(firstIndex).writeVarint(lastIndex).toByteArray());
  }

  private void indexBacklog() {
    if (nextIndex == 1) {
      backlogListener.run();
    }
    long endIndex = Math.min(lastIndex, nextIndex + POSITIONS_PER_STEP - 1);
    for (; nextIndex <= endIndex; nextIndex++) {
      StoredRecord stored = log.getRecords().findAt(nextIndex);
      if (stored != null && stored.getFirstIndex() == nextIndex) {
        indexNote(nextIndex, log.getPayloads().findContent(stored.record));
      }
    }
    if (nextIndex > lastIndex) {
      transaction.delete(BACKLOG, KEY);
    } else {
      saveBacklog(transaction, nextIndex, lastIndex);
      timer.scheduleAfter(STEP_INTERVAL_MICROS);
    }
  }

  private void indexNote(long index, @Nullable NoteContent content) {
    OdkHeader header = FormIds.findHeader(content);
    if (header != null) {
      StoredRecord stored = log.getRecords().requireAt(index);
      changeUseCount(stored, header, 1);
    }
  }

  private void onNoteErased(InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    OdkHeader header = FormIds.findHeader(message == null ? null : message.content());
    if (header != null) {
      StoredRecord stored = Objects.requireNonNull(log.getRecords().findAt(entry.index()));
      if (stored.getFirstIndex() < nextIndex || stored.getFirstIndex() > lastIndex) {
        changeUseCount(stored, header, -1);
      }
    }
  }

  private void changeUseCount(StoredRecord stored, OdkHeader header, int difference) {
    int destination = stored.record.stream().destination();
    if (!log.getResolver().ownIndexes().contains(destination)) {
      forms.changeUseCount(destination, header.contentKey(), difference);
    }
  }
}
