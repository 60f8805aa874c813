package org.vikela.core.message;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.outbox.Outbox;
import org.vikela.core.platform.CounterRecord;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The ids of the latest cancelled notes. They are in the commit counter, because a restored store
 * may have those notes as saved (journal/bugs/restore-sends-cancelled-note.md).
 */
final class CancellationRecord {
  private static final int MAX_IDS = 128;

  private final Kernel kernel;

  /** Oldest first. */
  private final List<Long> messageIds = new ArrayList<>();

  private boolean unsaved;

  CancellationRecord(Kernel kernel) {
    this.kernel = kernel;
    ByteReader reader = new ByteReader(kernel.readCounterRecord(CounterRecord.CANCELLED_NOTES));
    while (reader.hasRemaining()) {
      messageIds.add(reader.readLong());
    }
    kernel.addCommitListener(this::saveIds);
  }

  /** Cancels again the notes that a restore has revived, and returns their ids. */
  List<Long> repeatCancellations(Outbox outbox, CopyBuffer buffer) {
    List<Long> cancelledIds = new ArrayList<>();
    for (long messageId : kernel.isFencedAtBoot() ? messageIds : List.<Long>of()) {
      OutboxEntry entry = outbox.getLog().findEntry(messageId);
      if (entry != null
          && entry.state() == OutboxState.SAVED
          && buffer.findCopy(messageId) != null) {
        outbox.getCanceller().cancelNote(entry);
        cancelledIds.add(messageId);
      }
    }
    return cancelledIds;
  }

  /** Records a cancellation after its commit, and so before the app gets its answer. */
  void addCancellation(long messageId) {
    if (!messageIds.contains(messageId)) {
      messageIds.add(messageId);
      if (messageIds.size() > MAX_IDS) {
        messageIds.remove(0);
      }
      unsaved = true;
      kernel.getTransaction().requireCommit();
    }
  }

  private void saveIds() {
    if (unsaved) {
      ByteWriter writer = new ByteWriter();
      messageIds.forEach(writer::writeLong);
      kernel.writeCounterRecord(CounterRecord.CANCELLED_NOTES, writer.toByteArray());
      unsaved = false;
    }
  }
}
