package org.vikela.core.message.outbox;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The stored outbox, read from flash on demand, and what an app sees of it. */
public final class OutboxLog {
  /** The age at which an unconfirmed urgent note needs escalation by other means. */
  public static final Parameter OVERDUE_SECONDS =
      new Parameter("message.overdue_s", 86_400, 0, 31_536_000);

  /** The row before the first entry holds the number of entries. */
  private static final byte[] COUNT_KEY = MessageTables.encodeKey(0);

  private final Kernel kernel;
  private final Transaction transaction;
  private final Membership membership;
  private long entryCount;

  public OutboxLog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    transaction = kernel.getTransaction();
    byte[] row = transaction.get(MessageTables.OUTBOX, COUNT_KEY);
    entryCount = row == null ? 0 : new ByteReader(row).readLong();
  }

  public long getEntryCount() {
    return entryCount;
  }

  public @Nullable OutboxEntry findEntry(long messageId) {
    SentNote note = findById(messageId);
    return note == null ? null : toEntry(note);
  }

  public @Nullable NoteContent findContent(long messageId) {
    SentNote note = findById(messageId);
    byte[] row =
        note == null ? null : transaction.get(MessageTables.OUTBOX_CONTENT, encodeKey(note));
    return row == null ? null : NoteContent.decode(row);
  }

  public List<OutboxEntry> listEntries(long afterIndex, int limit) {
    List<OutboxEntry> entries = new ArrayList<>();
    for (long index = Math.max(0, afterIndex); index < entryCount && entries.size() < limit; ) {
      entries.add(toEntry(readNote(++index)));
    }
    return entries;
  }

  @Nullable SentNote findById(long messageId) {
    return findIndexed(MessageTables.OUTBOX_INDEX, MessageTables.encodeKey(messageId));
  }

  @Nullable SentNote findByIdempotencyKey(String key) {
    byte[] row = findIdempotencyRow(key);
    return row == null ? null : readNote(new ByteReader(row).readLong());
  }

  /** Returns the time to live that the first request with this idempotency key stated. */
  long readRequestedTtlSeconds(NoteRequest repeated) {
    byte[] row = findIdempotencyRow(Objects.requireNonNull(repeated.idempotencyKey()));
    ByteReader reader = new ByteReader(Objects.requireNonNull(row));
    reader.readLong();
    return reader.readVarint();
  }

  private byte @Nullable [] findIdempotencyRow(String key) {
    return transaction.get(MessageTables.IDEMPOTENCY_KEY, key.getBytes(StandardCharsets.UTF_8));
  }

  SentNote append(NoteRequest request, SealedNote sealed, byte[] content) {
    NoteHeader header = sealed.header();
    SentNote note =
        new SentNote(
            ++entryCount,
            sealed.hash(),
            header,
            request.body().length,
            request.idempotencyKey() == null ? 0 : NoteEvent.computeBodyDigest(content),
            kernel.getClock().getReading().wallMillis(),
            kernel.getClock().getAgeMicros(),
            OutboxState.SAVED,
            null);
    byte[] key = encodeKey(note);
    transaction.put(MessageTables.OUTBOX, COUNT_KEY, key);
    transaction.put(MessageTables.OUTBOX, key, note.encode());
    transaction.put(MessageTables.OUTBOX_CONTENT, key, content);
    transaction.put(
        MessageTables.OUTBOX_INDEX, MessageTables.encodeKey(sealed.getMessageId()), key);
    long requestedSeconds = OutboundStream.roundUpToSeconds(request.ttlMicros());
    if (request.idempotencyKey() != null) {
      byte[] idempotencyKey = request.idempotencyKey().getBytes(StandardCharsets.UTF_8);
      transaction.put(
          MessageTables.IDEMPOTENCY_KEY,
          idempotencyKey,
          new ByteWriter().writeLong(entryCount).writeVarint(requestedSeconds).toByteArray());
    }
    transaction.audit(
        new NoteEvent.NoteSaved(
            sealed.getMessageId(),
            header.stream().destination(),
            header.stream().destinationIncarnation(),
            header.stream().senderIncarnation(),
            header.sequence(),
            header.priority(),
            request.ttlMicros() + (header.ttlSeconds() - requestedSeconds) * Micros.SECOND,
            header.priority().getCopyLimit(kernel.getSettings()),
            NoteEvent.computeBodyDigest(request.body())));
    return note;
  }

  void setState(SentNote note, OutboxState state, @Nullable UndeliverableReason reason) {
    transaction.put(MessageTables.OUTBOX, encodeKey(note), note.withState(state, reason).encode());
    if (state == OutboxState.DELIVERED) {
      transaction.delete(MessageTables.OUTBOX_CONTENT, encodeKey(note));
    }
    transaction.audit(new NoteEvent.OutboxStateChanged(note.hash().messageId(), state, reason));
  }

  OutboxEntry toEntry(SentNote note) {
    NoteHeader header = note.header();
    long ageMicros = kernel.getClock().getAgeMicros() - note.savedMicros();
    boolean late = ageMicros >= kernel.getPolicies().getValue(OVERDUE_SECONDS) * Micros.SECOND;
    boolean overdue =
        header.priority() == Priority.URGENT
            && (note.state() == OutboxState.SAVED ? late : note.state() != OutboxState.DELIVERED);
    return new OutboxEntry(
        note.index(),
        note.hash().messageId(),
        Objects.requireNonNull(membership.findMember(header.stream().destination())),
        header.stream().senderIncarnation(),
        header.sequence(),
        header.priority(),
        header.ttlSeconds() * Micros.SECOND,
        note.sizeBytes(),
        note.savedWallMillis(),
        ageMicros,
        note.state(),
        note.reason(),
        overdue);
  }

  private @Nullable SentNote findIndexed(Table table, byte[] key) {
    byte[] row = transaction.get(table, key);
    return row == null ? null : readNote(new ByteReader(row).readLong());
  }

  private SentNote readNote(long index) {
    byte[] row = transaction.get(MessageTables.OUTBOX, MessageTables.encodeKey(index));
    return SentNote.decode(index, Objects.requireNonNull(row));
  }

  private static byte[] encodeKey(SentNote note) {
    return MessageTables.encodeKey(note.index());
  }
}
