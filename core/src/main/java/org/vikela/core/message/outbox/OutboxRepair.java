package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;

/** Makes the outbox consistent at a load after flash damage, and names the notes that it hit. */
final class OutboxRepair {
  /** Seals a note again in its position, and returns whether that is possible. */
  @FunctionalInterface
  interface Resealer {
    boolean resealNote(SentNote note, @Nullable NoteContent content, int tokenCount);
  }

  private final Kernel kernel;
  private final Transaction transaction;
  private final LostRows lostRows;
  private final CopyBuffer buffer;
  private final OutboxLog log;
  private final PendingNotes pending;

  OutboxRepair(Kernel kernel, CopyBuffer buffer, OutboxLog log, PendingNotes pending) {
    this.kernel = kernel;
    this.buffer = buffer;
    this.log = log;
    this.pending = pending;
    transaction = kernel.getTransaction();
    lostRows = transaction.getLostRows();
  }

  /** Reads every outbox row, but only if one of the outbox's tables has lost any. */
  void repairDamage(Resealer resealer) {
    if (!lostRows.affectsAny(
        MessageTables.OUTBOX,
        MessageTables.OUTBOX_TOMBSTONE,
        MessageTables.OUTBOX_INDEX,
        MessageTables.OUTBOX_CONTENT,
        MessageTables.OUTBOUND_STREAM,
        MessageTables.COPY,
        MessageTables.SEALED_NOTE)) {
      return;
    }
    if (lostRows.affectsAny(MessageTables.OUTBOX)) {
      for (Table table : List.of(MessageTables.OUTBOX_INDEX, MessageTables.IDEMPOTENCY_KEY)) {
        transaction
            .getCommitted()
            .scan(table, (key, row) -> log.reserveIndex(new ByteReader(row).readLong()));
      }
    }
    Predicate<byte[]> isBodyLost =
        MessageTables.createLossTest(transaction, MessageTables.SEALED_NOTE);
    Predicate<byte[]> isIndexLost =
        MessageTables.createLossTest(transaction, MessageTables.OUTBOX_INDEX);
    Predicate<byte[]> isContentLost =
        MessageTables.createLossTest(transaction, MessageTables.OUTBOX_CONTENT);
    Map<Integer, OutboundStream> streams = new TreeMap<>();
    Set<Long> lostIndexes = new HashSet<>();
    List<SentNote> unsealedNotes = new ArrayList<>();
    for (long index = 1; index <= log.getEntryCount(); index++) {
      SentNote note = log.findByIndex(index);
      if (note == null) {
        lostIndexes.add(index);
        continue;
      }
      kernel.getClock().observeStamp(note.getSavedMicros());
      OutboundStream.replayNote(streams, note);
      if (note.submission().erased()) {
        continue;
      }
      byte[] sealedKey = MessageTables.encodeKey(note.hash().messageId());
      if (isIndexLost.test(sealedKey)) {
        note.saveWithIndex(transaction::put);
      }
      boolean saved = note.state() == OutboxState.SAVED;
      boolean held = buffer.findCopy(note.hash().messageId()) != null;
      // A delivered note has a copy only while it awaits a facility's second receipt.
      boolean needed =
          saved || (note.state() == OutboxState.DELIVERED && !isContentLost.test(note.encodeKey()));
      if ((saved && !held) || (needed && held && isBodyLost.test(sealedKey))) {
        unsealedNotes.add(note);
      } else if (isContentLost.test(note.encodeKey())
          // Release 0.3.0 deleted the content of a delivered note.
          && (note.state() != OutboxState.DELIVERED || !lostRows.hasUnknownRows())) {
        reportNote(note, saved);
      }
    }
    if (!lostIndexes.isEmpty()) {
      reportLostNotes(lostIndexes);
    }
    if (lostRows.affectsAny(MessageTables.OUTBOUND_STREAM)) {
      streams.values().forEach(stream -> stream.save(transaction::put));
    }
    unsealedNotes.forEach(note -> replaceSealedForm(note, resealer));
    buffer
        .listCopies(
            copy ->
                buffer.isOwn(copy) && isBodyLost.test(MessageTables.encodeKey(copy.getMessageId())))
        .forEach(copy -> pending.discardCopy(copy.getHash()));
  }

  /** Both sealed forms are deliverable, so the new one gets only the tokens that are still here. */
  private void replaceSealedForm(SentNote note, Resealer resealer) {
    Copy copy = buffer.findCopy(note.hash().messageId());
    int tokenCount = copy == null ? 1 : copy.getTokenCount();
    NoteContent content = log.readContent(note);
    if (content == null
        && tokenCount < note.header().priority().getCopyLimit(kernel.getSettings())) {
      // Carriers may have the whole note, which the empty one should not overtake.
      tokenCount = 1;
    }
    boolean recovered = resealer.resealNote(note, content, tokenCount) && content != null;
    if (!recovered && note.state() == OutboxState.SAVED) {
      log.setState(note, OutboxState.UNDELIVERABLE, UndeliverableReason.DAMAGED);
    }
    reportNote(note, recovered);
  }

  /** Names each note by the ids of its sealed forms, of which the first is its id in the API. */
  private void reportLostNotes(Set<Long> lostIndexes) {
    Set<Long> unnamedIndexes = new HashSet<>(lostIndexes);
    transaction
        .getCommitted()
        .scan(
            MessageTables.OUTBOX_INDEX,
            (key, row) -> {
              long index = new ByteReader(row).readLong();
              if (lostIndexes.contains(index)) {
                unnamedIndexes.remove(index);
                String messageId = MessageIds.format(new ByteReader(key).readLong());
                lostRows.reportItem(DamagedItem.Kind.OUTBOX_NOTE, messageId, false);
              }
            });
    if (!unnamedIndexes.isEmpty()) {
      lostRows.reportItem(DamagedItem.Kind.OUTBOX_NOTE, "", false);
    }
  }

  private void reportNote(SentNote note, boolean recoverable) {
    lostRows.reportItem(
        DamagedItem.Kind.OUTBOX_NOTE, MessageIds.format(note.getMessageId()), recoverable);
  }
}
