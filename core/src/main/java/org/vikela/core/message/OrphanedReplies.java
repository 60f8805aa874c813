package org.vikela.core.message;

import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/**
 * Erases this device's replies to a facility's note that a member has deleted for all. A reply that
 * is not finished stays until it is, so that its destination still gets it.
 */
final class OrphanedReplies {
  /** A reply's message id: the id of the erased note. */
  private static final Table TABLE = new Table(1061, "orphaned_reply");

  /** Attachments, second receipts and follow-ups finish a reply without changing its state. */
  private static final long RETRY_MICROS = Micros.HOUR;

  private final Transaction transaction;
  private final InboxLog inbox;
  private final SentNoteEraser eraser;
  private final Timers.Timer timer;
  private final Map<Long, Long> noteIdsByReplyId = new TreeMap<>();

  OrphanedReplies(Kernel kernel, InboxLog inbox, SentNoteEraser eraser) {
    transaction = kernel.getTransaction();
    this.inbox = inbox;
    this.eraser = eraser;
    timer = kernel.getTimers().createTimer(this::eraseFinishedReplies);
  }

  void start(Relay relay) {
    transaction
        .getCommitted()
        .scan(
            TABLE,
            (key, row) ->
                noteIdsByReplyId.put(
                    new ByteReader(key).readLong(), new ByteReader(row).readLong()));
    if (!noteIdsByReplyId.isEmpty()) {
      timer.scheduleAfter(Micros.MINUTE);
    }
    relay.shared().replies().setOrphanListener(this::addReply);
    relay
        .outbox()
        .getLog()
        .addStateListener(
            (messageId, state) -> {
              if (noteIdsByReplyId.containsKey(messageId)) {
                timer.scheduleAfter(Micros.MINUTE);
              }
            });
  }

  private void addReply(long noteId, long replyId) {
    noteIdsByReplyId.put(replyId, noteId);
    transaction.put(TABLE, MessageTables.encodeKey(replyId), MessageTables.encodeKey(noteId));
    timer.scheduleAfter(0);
  }

  /** Retention erases a note only here, and a reply by the reply's own age. */
  private void eraseFinishedReplies() {
    for (Map.Entry<Long, Long> row : new TreeMap<>(noteIdsByReplyId).entrySet()) {
      if (!inbox.isDeletedForAll(row.getValue()) || eraser.deleteIfFinished(row.getKey())) {
        noteIdsByReplyId.remove(row.getKey());
        transaction.writeDeferred(TABLE, MessageTables.encodeKey(row.getKey()), null);
      }
    }
    if (!noteIdsByReplyId.isEmpty()) {
      timer.scheduleAfter(RETRY_MICROS);
    }
  }
}
