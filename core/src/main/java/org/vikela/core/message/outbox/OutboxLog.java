package org.vikela.core.message.outbox;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.ContentMatch;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The stored outbox, read from flash on demand, and what an app sees of it. */
public final class OutboxLog {
  /** The age at which an unconfirmed urgent note needs escalation by other means. */
  public static final Parameter OVERDUE_SECONDS =
      new Parameter("message.overdue_s", 86_400, 0, 31_536_000);

  /** The row before the first entry holds the number of entries. */
  private static final byte[] COUNT_KEY = MessageTables.encodeKey(0);

  private BiPredicate<OutboxEntry, OutboxEntry> outstandingTest = (note, resend) -> false;
  private final Kernel kernel;
  private final Transaction transaction;
  private final Membership membership;
  private final OverdueRule overdueRule;
  private final TieredTable notes;
  private final TieredTable indexesById;
  private final TieredTable indexesByKey;

  private final List<BiConsumer<Long, OutboxState>> stateListeners = new ArrayList<>();

  private long entryCount;

  OutboxLog(Kernel kernel, Membership membership, SentAttachments attachments) {
    this.kernel = kernel;
    overdueRule = new OverdueRule(kernel, attachments);
    this.membership = membership;
    transaction = kernel.getTransaction();
    notes = TieredTable.forLog(transaction, MessageTables.OUTBOX, MessageTables.OUTBOX_TOMBSTONE);
    indexesById =
        TieredTable.forIndex(
            transaction, MessageTables.OUTBOX_INDEX, MessageTables.PACKED_OUTBOX_INDEX);
    indexesByKey =
        TieredTable.forIndex(
            transaction, MessageTables.IDEMPOTENCY_KEY, MessageTables.PACKED_IDEMPOTENCY_KEY);
    entryCount = MessageTables.loadEntryCount(transaction, MessageTables.OUTBOX);
    if (transaction.getLostRows().affectsAny(MessageTables.OUTBOX)) {
      notes.scanPackedKeys(key -> reserveIndex(new ByteReader(key).readLong()));
    }
  }

  public long getEntryCount() {
    return entryCount;
  }

  /** Passes the id and the new state of each note whose state changes to {@code listener}. */
  public void addStateListener(BiConsumer<Long, OutboxState> listener) {
    stateListeners.add(listener);
  }

  public OverdueRule getOverdueRule() {
    return overdueRule;
  }

  public @Nullable OutboxEntry findEntry(long messageId) {
    SentNote note = findById(messageId);
    return note == null ? null : toEntry(note);
  }

  /** Returns the answer that the first request with {@code idempotencyKey} got. */
  public @Nullable OutboxEntry findFirstAnswer(String idempotencyKey) {
    SentNote note = findByIdempotencyKey(idempotencyKey);
    return note == null ? null : toFirstAnswer(note);
  }

  /** Returns entry {@code index} even if it is erased, unless damage destroyed it. */
  public @Nullable OutboxEntry findEntryByIndex(long index) {
    SentNote note = findByIndex(index);
    return note == null ? null : toEntry(note);
  }

  /** Sets or clears the {@code dismissed} mark, and returns null if there is no such note. */
  public @Nullable OutboxEntry setDismissed(long messageId, boolean dismissed) {
    SentNote note = findById(messageId);
    return note == null
        ? null
        : toEntry(
            saveMarks(
                note,
                new SentNote.Marks(
                    dismissed, note.marks().resentAs(), note.marks().retractionId())));
  }

  /** Records that the note with {@code retractionId} retracts that of {@code entry}. */
  public void markRetracted(OutboxEntry entry, long retractionId) {
    saveMarks(
        Objects.requireNonNull(findByIndex(entry.index())),
        new SentNote.Marks(entry.dismissed(), entry.resentAs(), retractionId));
  }

  /** Returns the id of the note's latest sealed form, by which the buffer knows its copy. */
  public @Nullable Long findSealedId(long messageId) {
    SentNote note = findById(messageId);
    return note == null ? null : note.hash().messageId();
  }

  public @Nullable NoteContent findContent(long messageId) {
    SentNote note = findById(messageId);
    return note == null ? null : readContent(note);
  }

  /**
   * Returns the entries with the {@code limit} indexes after {@code afterIndex}, but lost and
   * erased ones.
   */
  public List<OutboxEntry> listEntries(long afterIndex, int limit) {
    List<OutboxEntry> entries = listRange(afterIndex, limit, index -> true);
    entries.removeIf(OutboxEntry::deleted);
    return entries;
  }

  /** Deletes the content of note {@code index}, which had {@code files}, and packs the rest. */
  public void eraseNote(long index, List<AttachmentDescriptor> files) {
    SentNote note = Objects.requireNonNull(findByIndex(index));
    NoteContent content = readContent(note);
    PartDigests digests = content == null ? PartDigests.NONE : PartDigests.compute(content, files);
    notes.putPacked(
        note.encodeKey(),
        note.toTombstone(
                false, readFieldMask(note), digests, readSummary(note), readRequestDigest(note))
            .encode());
    transaction.delete(MessageTables.OUTBOX_CONTENT, note.encodeKey());
    indexesByKey.packRow(note.submission().idempotencyKey().getBytes(StandardCharsets.UTF_8));
    // Every receipt in the network is looked up, so that reads only live rows.
    if (note.state() == OutboxState.DELIVERED) {
      indexesById.packRow(MessageTables.encodeKey(note.getMessageId()));
      indexesById.packRow(MessageTables.encodeKey(note.hash().messageId()));
    }
  }

  /** Records that an attachment of the erased note with {@code messageId} had no receipt. */
  public void markIncomplete(long messageId) {
    SentNote note = Objects.requireNonNull(findById(messageId));
    notes.putPacked(
        note.encodeKey(),
        note.toTombstone(
                true,
                readFieldMask(note),
                note.submission().partDigests(),
                readSummary(note),
                readRequestDigest(note))
            .encode());
  }

  /** Returns false if this device had another roster index when it sent the note. */
  public boolean hasPresentSenderIndex(long messageId) {
    SentNote note = findById(messageId);
    return note == null || note.header().stream().sender() == membership.getSelf().index();
  }

  /** Returns whether the note with {@code messageId}, which may be erased, is a retraction. */
  public boolean isRetraction(long messageId) {
    SentNote note = findById(messageId);
    return note != null && InheritedField.RETRACTS.isSetIn(readFieldMask(note));
  }

  /**
   * Returns the token count with which the sealed form with {@code sealedId} was created, or 0 if
   * there is none.
   */
  public int findCopyLimit(long sealedId) {
    SentNote note = findById(sealedId);
    if (note == null) {
      return 0;
    }
    int savedLimit = note.submission().copyLimit();
    // A later sealed form may have had either limit.
    return savedLimit > 0 && sealedId == note.getMessageId()
        ? savedLimit
        : Math.max(savedLimit, note.header().priority().getCopyLimit(kernel.getSettings()));
  }

  /**
   * Returns whether {@code deviceIndex} has been a member of the destination facility since the
   * note with {@code messageId} was saved.
   */
  public boolean wasFacilityMember(long messageId, int deviceIndex) {
    SentNote note = findById(messageId);
    return note != null
        && note.submission().destinationVersion() > 0
        && membership
            .getRoster()
            .wasMemberSince(
                deviceIndex,
                note.header().stream().destination(),
                note.submission().destinationVersion());
  }

  /** Returns the id that the note with {@code messageId}, which may be erased, answers. */
  public @Nullable Long findInReplyTo(long messageId) {
    SentNote note = findById(messageId);
    ContentSummary summary = note == null ? null : readSummary(note);
    return summary == null ? null : summary.inReplyTo();
  }

  /** Returns the entry, even if erased, that was sent again as {@code resend}. Scans backwards. */
  public @Nullable OutboxEntry findResentEntry(OutboxEntry resend) {
    for (long index = resend.index() - 1; index > 0; index--) {
      SentNote note = findByIndex(index);
      if (note != null && Objects.equals(note.marks().resentAs(), resend.messageId())) {
        return toEntry(note);
      }
    }
    return null;
  }

  /**
   * Returns the resends of {@code entry}, in order, up to the first that is not cancelled. The note
   * has been sent again only if there is such a one. Omits those that leave it outstanding.
   */
  public List<OutboxEntry> listResends(OutboxEntry entry) {
    List<OutboxEntry> resends = new ArrayList<>();
    OutboxEntry resend = entry.resentAs() == null ? null : findEntry(entry.resentAs());
    while (resend != null) {
      boolean omitted = outstandingTest.test(entry, resend);
      if (!omitted) {
        resends.add(resend);
      }
      Long nextId = omitted || resend.state() == OutboxState.CANCELLED ? resend.resentAs() : null;
      resend = nextId == null ? null : findEntry(nextId);
    }
    return resends;
  }

  /** Sets the test of whether a note's destination still needs it, despite a resend. */
  public void setOutstandingTest(BiPredicate<OutboxEntry, OutboxEntry> test) {
    outstandingTest = test;
  }

  /** Returns whether one note is known to repeat another's content. Either may be erased. */
  public boolean isRepeat(long earlierIndex, long laterIndex) {
    SentNote earlier = Objects.requireNonNull(findByIndex(earlierIndex));
    SentNote later = Objects.requireNonNull(findByIndex(laterIndex));
    ContentSummary earlierSummary = readSummary(earlier);
    ContentSummary laterSummary = readSummary(later);
    if (earlierSummary == null || laterSummary == null) {
      return earlierIndex == laterIndex || later.hasSameDigest(earlier);
    }
    return laterSummary.isRepeatOf(earlierSummary);
  }

  public boolean isIncomplete(long messageId) {
    SentNote note = findById(messageId);
    return note != null && note.submission().incomplete();
  }

  /** Compares {@code content} with that of the request that saved {@code messageId}. */
  public ContentMatch compareContent(long messageId, NoteContent content) {
    SentNote note = findById(messageId);
    return note == null ? ContentMatch.UNKNOWN : note.compareContent(content);
  }

  /** Returns no digest unless the note is an erased submission. */
  public PartDigests getErasedParts(long messageId) {
    SentNote note = findById(messageId);
    return note == null ? PartDigests.NONE : note.submission().partDigests();
  }

  @Nullable SentNote findByIndex(long index) {
    byte[] row = notes.findRow(MessageTables.encodeKey(index));
    return row == null ? null : SentNote.decode(index, row);
  }

  /** Finds a note by the id of any of its sealed forms, the first of which is its id in the API. */
  @Nullable SentNote findById(long sealedId) {
    return findIndexed(indexesById.findRow(MessageTables.encodeKey(sealedId)));
  }

  /** Finds the note with a sealed form whose receipt has {@code hash}. */
  @Nullable SentNote findByHash(ReceiptHash hash) {
    byte[] row =
        transaction.get(MessageTables.OUTBOX_INDEX, MessageTables.encodeKey(hash.messageId()));
    return row != null && ByteBuffer.wrap(row).getLong(Long.BYTES) == hash.suffix()
        ? findIndexed(row)
        : null;
  }

  @Nullable SentNote findByIdempotencyKey(String key) {
    return findIndexed(findIdempotencyRow(key));
  }

  @Nullable NoteContent readContent(SentNote note) {
    NoteEnvelope envelope = readEnvelope(note);
    return envelope == null ? null : envelope.content();
  }

  @Nullable NoteEnvelope readEnvelope(SentNote note) {
    byte[] row = transaction.get(MessageTables.OUTBOX_CONTENT, note.encodeKey());
    return row == null ? null : NoteEnvelope.decode(new ByteReader(row));
  }

  /**
   * Returns the digest by which an inbox links the repeats of {@code note}, which may be erased.
   */
  @Nullable Long readRequestDigest(SentNote note) {
    NoteEnvelope envelope = readEnvelope(note);
    return envelope == null ? note.submission().erasedRequestDigest() : envelope.requestDigest();
  }

  /** Returns the time to live that the first request with this idempotency key stated. */
  long readRequestedTtlSeconds(NoteRequest repeated) {
    byte[] row = findIdempotencyRow(Objects.requireNonNull(repeated.idempotencyKey()));
    ByteReader reader = new ByteReader(Objects.requireNonNull(row));
    reader.readLong();
    return reader.readVarint();
  }

  /** Returns whether the first request with this key named the same alias as its destination. */
  boolean hasSameAlias(NoteRequest repeated) {
    byte[] row = findIdempotencyRow(Objects.requireNonNull(repeated.idempotencyKey()));
    ByteReader reader = new ByteReader(Objects.requireNonNull(row));
    reader.readLong();
    reader.readVarint();
    return reader.getRemainingBytes() > 0 && reader.readString().equals(repeated.destination());
  }

  SentNote append(NoteRequest request, SealedNote sealed, byte[] envelope) {
    NoteHeader header = sealed.header();
    String idempotencyKey = request.idempotencyKey();
    SentNote.Submission submission =
        new SentNote.Submission(
            sealed.getMessageId(),
            header.sequence(),
            request.body().length,
            idempotencyKey == null ? 0 : request.getContent().computeDigest(),
            kernel.getClock().getReading().wallMillis(),
            kernel.getClock().getAgeMicros(),
            Objects.requireNonNullElse(idempotencyKey, ""),
            false,
            false,
            0,
            header.priority().getCopyLimit(kernel.getSettings()),
            Correspondents.describeMember(membership, header.stream().destination()).version(),
            PartDigests.NONE,
            null,
            null);
    SentNote note =
        new SentNote(
            ++entryCount,
            submission,
            sealed.hash(),
            header.withExtension(HeaderExtension.NONE),
            OutboxState.SAVED,
            null);
    transaction.put(MessageTables.OUTBOX, COUNT_KEY, note.encodeKey());
    note.saveWithIndex(transaction::put);
    transaction.put(MessageTables.OUTBOX_CONTENT, note.encodeKey(), envelope);
    long requestedSeconds = Micros.roundUpToSeconds(request.ttlMicros());
    if (idempotencyKey != null) {
      ByteWriter row = new ByteWriter().writeLong(entryCount).writeVarint(requestedSeconds);
      if (!Objects.equals(
          membership.findMember(request.destination()),
          membership.findDestination(request.destination()))) {
        // The destination is an alias, which may be removed before a retry.
        row.writeString(request.destination());
      }
      transaction.put(
          MessageTables.IDEMPOTENCY_KEY,
          idempotencyKey.getBytes(StandardCharsets.UTF_8),
          row.toByteArray());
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

  /** Makes sure that no later note takes {@code index}, to which a row of another table refers. */
  void reserveIndex(long index) {
    if (index > entryCount) {
      entryCount = index;
      transaction.put(MessageTables.OUTBOX, COUNT_KEY, MessageTables.encodeKey(index));
    }
  }

  void setState(SentNote note, OutboxState state, @Nullable UndeliverableReason reason) {
    transaction.put(MessageTables.OUTBOX, note.encodeKey(), note.withState(state, reason).encode());

    transaction.audit(new NoteEvent.OutboxStateChanged(note.getMessageId(), state, reason));
    stateListeners.forEach(listener -> listener.accept(note.getMessageId(), state));
  }

  SentNote saveMarks(SentNote note, SentNote.Marks marks) {
    SentNote marked = note.withMarks(marks);
    transaction.put(MessageTables.OUTBOX, marked.encodeKey(), marked.encode());
    return marked;
  }

  OutboxEntry toEntry(SentNote note) {
    return createEntry(note, note.header().sequence());
  }

  /** Returns the note with the state and sequence that it was saved with. */
  OutboxEntry toFirstAnswer(SentNote note) {
    return createEntry(note.withState(OutboxState.SAVED, null), note.submission().sequence());
  }

  private @Nullable ContentSummary readSummary(SentNote note) {
    NoteContent content = readContent(note);
    return content == null
        ? note.submission().erasedSummary()
        : ContentSummary.summarizeContent(content);
  }

  private int readFieldMask(SentNote note) {
    NoteContent content = readContent(note);
    return content == null
        ? note.submission().erasedFieldMask()
        : InheritedField.computeMask(content);
  }

  private OutboxEntry createEntry(SentNote note, long sequence) {
    NoteHeader header = note.header();
    Age age = kernel.getClock().getAgeSince(note.getSavedMicros());
    return new OutboxEntry(
        note.index(),
        note.getMessageId(),
        Correspondents.describeMember(membership, header.stream().destination()),
        header.stream().senderIncarnation(),
        sequence,
        header.priority(),
        header.ttlSeconds() * Micros.SECOND,
        note.submission().sizeBytes(),
        note.submission().savedWallMillis(),
        age,
        note.state(),
        note.reason(),
        overdueRule.isOverdue(note, age),
        note.marks().dismissed(),
        note.marks().resentAs(),
        note.marks().retractionId(),
        note.submission().erased());
  }

  /** Returns the entries of the range that pass {@code indexFilter}, erased ones included. */
  List<OutboxEntry> listRange(long afterIndex, int limit, LongPredicate indexFilter) {
    List<OutboxEntry> entries = new ArrayList<>();
    long startIndex = Math.max(0, afterIndex);
    for (long index = startIndex; index < entryCount && index - startIndex < limit; ) {
      SentNote note = indexFilter.test(++index) ? findByIndex(index) : null;
      if (note != null) {
        entries.add(toEntry(note));
      }
    }
    return entries;
  }

  private byte @Nullable [] findIdempotencyRow(String key) {
    return indexesByKey.findRow(key.getBytes(StandardCharsets.UTF_8));
  }

  private @Nullable SentNote findIndexed(byte @Nullable [] indexRow) {
    return indexRow == null ? null : findByIndex(new ByteReader(indexRow).readLong());
  }
}
