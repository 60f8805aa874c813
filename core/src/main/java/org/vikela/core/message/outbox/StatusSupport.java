package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.Holder;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.wire.ByteReader;

/** What statuses need from the outbox: own copies that have no row, and the receipts. */
public final class StatusSupport {
  private final Kernel kernel;
  private final OutboxLog log;
  private final PendingNotes pending;
  private final List<BiConsumer<ReceiptHash, @Nullable Holder>> receiptListeners =
      new ArrayList<>();

  StatusSupport(Kernel kernel, OutboxLog log, PendingNotes pending) {
    this.kernel = kernel;
    this.log = log;
    this.pending = pending;
  }

  /** Passes the arguments of each {@link Outbox#reportDelivered} to {@code listener}. */
  public void addReceiptListener(BiConsumer<ReceiptHash, @Nullable Holder> listener) {
    receiptListeners.add(listener);
  }

  /** Holds {@code status} with the routine copy limit, and discards the one that it subsumes. */
  public void replaceCopy(@Nullable ReceiptHash subsumed, SealedNote status) {
    Optional.ofNullable(subsumed).ifPresent(pending::discardCopy);
    int tokenCount = Priority.ROUTINE.getCopyLimit(kernel.getSettings());
    pending.addCopy(status, kernel.getClock().getAgeMicros(), tokenCount);
  }

  /** Returns the urgent note with a sealed form whose receipt has {@code hash}. */
  public @Nullable OutboxEntry findUrgentEntry(ReceiptHash hash) {
    SentNote note = log.findByHash(hash);
    return note == null || note.header().priority() != Priority.URGENT ? null : log.toEntry(note);
  }

  /** Returns false for a retraction, and a note that is erased or was saved by release 0.5.0. */
  public boolean isStatusRequested(OutboxEntry entry) {
    NoteEnvelope envelope =
        log.readEnvelope(Objects.requireNonNull(log.findByIndex(entry.index())));
    NoteContent content = envelope == null ? null : envelope.content();
    return envelope != null
        && envelope.senderStamp() != 0
        && content != null
        && !content.retraction();
  }

  /** Returns the indexes of the destinations that committed notes have had. */
  public List<Integer> listDestinations() {
    List<Integer> indexes = new ArrayList<>();
    kernel
        .getTransaction()
        .getCommitted()
        .scan(
            MessageTables.OUTBOUND_STREAM,
            (key, row) -> indexes.add((int) new ByteReader(key).readLong()));
    return indexes;
  }

  void notifyReceiptListeners(ReceiptHash hash, @Nullable Holder holder) {
    receiptListeners.forEach(listener -> listener.accept(hash, holder));
  }
}
