package org.vikela.core.message.inbox;

import java.util.function.Predicate;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.wire.ByteReader;

/** Reports the inbox entries that damage destroyed, and marks their positions as used. */
final class InboxRepair {
  private static final byte[] DAMAGE_AGE_KEY = {3};

  private InboxRepair() {}

  /** Returns a lower bound on the time since the content of a note was last found lost. */
  static long getMicrosSinceDamage(Kernel kernel) {
    byte[] row = kernel.getTransaction().get(MessageTables.RETENTION, DAMAGE_AGE_KEY);
    long damageMicros = row == null ? 0 : new ByteReader(row).readLong();
    return kernel.getClock().getAgeSince(damageMicros).minimumMicros();
  }

  static void repairDamage(
      Kernel kernel, RecordTable records, NotePayloads payloads, ChangeFeed feed) {
    Transaction transaction = kernel.getTransaction();
    LostRows lostRows = transaction.getLostRows();
    if (!lostRows.affectsAny(
        MessageTables.INBOX,
        MessageTables.INBOX_CONTENT,
        MessageTables.INBOX_TOMBSTONE,
        MessageTables.ERASED_RECEIPT)) {
      return;
    }
    Predicate<byte[]> isContentLost =
        MessageTables.createLossTest(transaction, MessageTables.INBOX_CONTENT);
    boolean receiptsLost = lostRows.affectsAny(MessageTables.ERASED_RECEIPT);
    for (long index = 1; index <= records.getCount(); index++) {
      StoredRecord stored = records.findAt(index);
      InboxRecord record = stored == null ? null : stored.record;
      if (record == null || (record.isNote() && isContentLost.test(record.encodePayloadKey()))) {
        lostRows.reportItem(DamagedItem.Kind.INBOX_ENTRY, Long.toString(index), false);
        if (record != null) {
          payloads.markLost(record.encodePayloadKey());
          feed.appendChange(index);
          transaction.put(
              MessageTables.RETENTION,
              DAMAGE_AGE_KEY,
              MessageTables.encodeKey(kernel.getClock().getAgeMicros()));
        }
      } else if (receiptsLost
          && record.isTombstone()
          && !payloads.containsKey(record.encodePayloadKey())) {
        payloads.keepOnlyReceipt(record.encodePayloadKey());
      }
    }
  }
}
