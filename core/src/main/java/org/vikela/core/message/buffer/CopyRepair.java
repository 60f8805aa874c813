package org.vikela.core.message.buffer;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.NoteEvent.CopyHeld.Cause;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/** Reconciles the stored copies after flash damage. */
final class CopyRepair {
  private CopyRepair() {}

  /**
   * Destroys what is left of each copy that lost its row or its body; no token is revived. An own
   * copy keeps its row, as the outbox replaces its body.
   */
  static void dropIncompleteCopies(
      Transaction transaction, List<Copy> stored, Predicate<Copy> isOwn) {
    LostRows lostRows = transaction.getLostRows();
    if (!lostRows.affectsAny(MessageTables.COPY, MessageTables.SEALED_NOTE)) {
      return;
    }
    Set<Long> incompleteIds = new TreeSet<>();
    if (lostRows.hasUnknownRows()) {
      transaction
          .getCommitted()
          .scan(MessageTables.SEALED_NOTE, (key, row) -> incompleteIds.add(decodeKey(key)));
      for (Copy copy : stored) {
        if (!incompleteIds.remove(copy.getMessageId())) {
          incompleteIds.add(copy.getMessageId());
        }
      }
    }
    for (Table table : List.of(MessageTables.COPY, MessageTables.SEALED_NOTE)) {
      lostRows.listKeys(table).forEach(key -> incompleteIds.add(decodeKey(key)));
    }
    stored.stream().filter(isOwn).forEach(copy -> incompleteIds.remove(copy.getMessageId()));
    for (long messageId : incompleteIds) {
      transaction.delete(MessageTables.COPY, MessageTables.encodeKey(messageId));
      transaction.delete(MessageTables.SEALED_NOTE, MessageTables.encodeKey(messageId));
      transaction.audit(new CopyHeld(messageId, 0, Cause.DROPPED, CopyHeld.NO_PEER));
    }
    for (Copy copy : stored) {
      if (incompleteIds.contains(copy.getMessageId())) {
        lostRows.reportItem(
            DamagedItem.Kind.RELAYED_NOTE, MessageIds.format(copy.getMessageId()), true);
      }
    }
    stored.removeIf(copy -> incompleteIds.contains(copy.getMessageId()));
  }

  private static long decodeKey(byte[] key) {
    return new ByteReader(key).readLong();
  }
}
