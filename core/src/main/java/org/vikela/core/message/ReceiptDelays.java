package org.vikela.core.message;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.ReceiptDelay;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Records, for each destination, how long the latest notes waited for their receipts. A note that
 * expires without one is recorded too, so that a broken route does not keep its last good delays.
 */
final class ReceiptDelays {
  private static final int MAX_COUNT = 5;

  private static final Table TABLE = new Table(1020, "recent_receipt_delays");
  private static final int NOTE_TAG = 1;
  private static final int INDEX_TAG = 1;
  private static final int DELAY_TAG = 2;

  private final Transaction transaction;
  private final OutboxLog log;

  ReceiptDelays(Transaction transaction, OutboxLog log) {
    this.transaction = transaction;
    this.log = log;
    log.addStateListener(this::recordOutcome);
  }

  /** Returns the outcomes of the last notes to {@code destination} with one, the last first. */
  List<ReceiptDelay> listDelays(int destination) {
    byte[] row = transaction.get(TABLE, MessageTables.encodeKey(destination));
    List<ReceiptDelay> delays = new ArrayList<>();
    if (row != null) {
      for (FieldReader note : new FieldReader(row).listFields(NOTE_TAG)) {
        delays.add(new ReceiptDelay(note.getVarint(INDEX_TAG), note.findLong(DELAY_TAG)));
      }
    }
    return delays;
  }

  private void recordOutcome(long messageId, OutboxState state) {
    boolean delivered = state == OutboxState.DELIVERED;
    OutboxEntry entry =
        delivered || state == OutboxState.EXPIRED_UNCONFIRMED ? log.findEntry(messageId) : null;
    if (entry == null) {
      return;
    }
    List<ReceiptDelay> delays = listDelays(entry.destination().index());
    delays.removeIf(delay -> delay.outboxIndex() == entry.index());
    delays.add(new ReceiptDelay(entry.index(), delivered ? entry.age().estimateMicros() : null));
    delays.sort((first, second) -> Long.compare(second.outboxIndex(), first.outboxIndex()));
    FieldWriter row = new FieldWriter();
    for (ReceiptDelay delay : delays.subList(0, Math.min(MAX_COUNT, delays.size()))) {
      FieldWriter note = new FieldWriter().writeVarint(INDEX_TAG, delay.outboxIndex());
      note.writeOptionalLong(DELAY_TAG, delay.delayMicros());
      row.writeFields(NOTE_TAG, note);
    }
    transaction.put(TABLE, MessageTables.encodeKey(entry.destination().index()), row.toByteArray());
  }
}
