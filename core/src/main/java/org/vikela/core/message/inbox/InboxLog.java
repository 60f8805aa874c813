package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.FacilityEvent;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.api.InboxCounts;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.InboxFilter;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.RetainedLog;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;

/**
 * The inbox: an append-only list of positions, each of which points to the record of a note or a
 * gap. It is read from flash on demand. {@link Inbox} decides what is appended when.
 */
public final class InboxLog {
  private final Kernel kernel;
  private final Membership membership;
  private final RecordTable records;
  private final NotePayloads payloads;
  private final NoteResolver resolver;
  private final InboxSummaries summaries;
  private final RecordWriter writer;
  private final RestoredNotes restored;
  private final InboxView view;
  private final InboxEditor editor;
  private final StatusEditor statuses;
  private final UnseenNotes unseenNotes;
  private final OnwardFacts onward;
  private final Forwarders forwarders;
  private final AwaitedAttachments awaitedAttachments;
  private final FacilityNotes facilityNotes;
  private final CancelledNotes cancelledNotes;
  private final List<Consumer<AppendedNote>> appendListeners = new ArrayList<>();

  InboxLog(Kernel kernel, Membership membership, ChangeLog changeLog) {
    this.kernel = kernel;
    this.membership = membership;
    Transaction transaction = kernel.getTransaction();
    summaries = new InboxSummaries(transaction);
    records = new RecordTable(transaction, summaries.getLastIndex());
    payloads = new NotePayloads(transaction);
    SenderStandings standings = new SenderStandings(membership);
    resolver =
        new NoteResolver(
            records,
            standings::isSuspect,
            membership.getOwnIndexes(),
            index -> Correspondents.resolveAddressIndex(membership, index));
    writer = new RecordWriter(kernel, membership, changeLog, records, resolver, summaries);
    restored = new RestoredNotes(kernel);
    view =
        new InboxView(kernel.getIncarnation(), membership, standings, records, payloads, resolver);
    forwarders = new Forwarders(transaction, payloads, resolver, membership, changeLog);
    awaitedAttachments = new AwaitedAttachments(membership);
    editor = new InboxEditor(transaction, membership, this);
    statuses = new StatusEditor(kernel, membership, this);
    unseenNotes = new UnseenNotes(membership, this);
    facilityNotes = new FacilityNotes(transaction, records);
    cancelledNotes = new CancelledNotes(transaction, records, writer);
    onward = new OnwardFacts(this);
    editor.addDeletionListener(
        entry -> facilityNotes.packNote(Objects.requireNonNull(entry.messageId())));
    InboxRepair.repairDamage(kernel, records, payloads, writer.getFeed());
  }

  RecordTable getRecords() {
    return records;
  }

  NotePayloads getPayloads() {
    return payloads;
  }

  NoteResolver getResolver() {
    return resolver;
  }

  InboxSummaries getSummaries() {
    return summaries;
  }

  RecordWriter getWriter() {
    return writer;
  }

  RestoredNotes getRestoredNotes() {
    return restored;
  }

  FacilityNotes getFacilityNotes() {
    return facilityNotes;
  }

  CancelledNotes getCancelledNotes() {
    return cancelledNotes;
  }

  public long getAgeMicros() {
    return kernel.getClock().getAgeMicros();
  }

  public InboxView getView() {
    return view;
  }

  public InboxEditor getEditor() {
    return editor;
  }

  public StatusEditor getStatuses() {
    return statuses;
  }

  public UnseenNotes getUnseenNotes() {
    return unseenNotes;
  }

  public OnwardFacts getOnward() {
    return onward;
  }

  public Forwarders getForwarders() {
    return forwarders;
  }

  public AwaitedAttachments getAwaitedAttachments() {
    return awaitedAttachments;
  }

  public InboxQuery createQuery(InboxFilter filter, InboxFilter.@Nullable TermTest termTest) {
    return new InboxQuery(membership, this, filter, termTest);
  }

  public InboxCounts getCounts() {
    return summaries.getCounts();
  }

  public SearchIndex getSearchIndex() {
    return writer.getSearchIndex();
  }

  public boolean canIndexPage(long pageIndex) {
    return pageIndex < SearchIndex.getPageIndex(getEntryCount() + 1) && kernel.hasSpareSpace();
  }

  /**
   * {@code attachmentAge} maps a sender and a message id to the age of those attachments. {@code
   * isNoteSpared} tests the index of a note that is otherwise due.
   */
  public RetainedLog getRetainedLog(
      ToLongBiFunction<Integer, Long> attachmentAge, LongPredicate isNoteSpared) {
    return new InboxRetention(kernel, this, attachmentAge, isNoteSpared);
  }

  public long getEntryCount() {
    return records.getCount();
  }

  public long getChangeCount() {
    return writer.getFeed().getChangeCount();
  }

  public InboxChanges listChanges(String cursor, int limit) {
    return writer.getFeed().listChanges(cursor, limit, records, view);
  }

  /** Lists the note of {@code sender} with {@code messageId} as changed, if the inbox has it. */
  public void recordNoteChange(int sender, long messageId) {
    StoredRecord stored = records.findNote(sender, messageId);
    if (stored != null) {
      editor.clearAwaitedMark(stored);
      writer.reportChange(stored);
    }
  }

  /** Returns the entries with the {@code limit} indexes after {@code afterIndex}, but lost ones. */
  public List<InboxEntry> readEntries(long afterIndex, int limit) {
    List<InboxEntry> entries = new ArrayList<>();
    long startIndex = Math.max(0, afterIndex);
    for (long index = startIndex; index < getEntryCount() && index - startIndex < limit; ) {
      StoredRecord stored = records.findAt(++index);
      if (stored != null) {
        entries.add(view.createEntry(stored, index));
      }
    }
    return entries;
  }

  /** Returns the latest entry of the note with {@code messageId}, unless it has been erased. */
  public @Nullable InboxEntry findEntryById(long messageId) {
    InboxEntry entry = findEntryOrTombstone(messageId);
    return entry == null || entry.deleted() ? null : entry;
  }

  public @Nullable InboxEntry findEntryOrTombstone(long messageId) {
    StoredRecord stored = records.findNote(messageId);
    return stored == null ? null : view.createLatestEntry(stored);
  }

  /** Returns the id of the note or tombstone at {@code index}. It reads no payload. */
  public @Nullable Long findMessageId(long index) {
    StoredRecord stored = records.findAt(index);
    return stored == null || stored.record.note() == null ? null : stored.record.messageId();
  }

  /** Returns the epoch in which entry {@code index} was appended, or {@link Epochs#NONE}. */
  public long findEpoch(long index) {
    StoredRecord stored = records.findAt(index);
    return stored == null ? Epochs.NONE : stored.positions.get(stored.findOffset(index)).epoch();
  }

  /** Returns whether the inbox shows the note of {@code sender} with {@code messageId}. */
  public boolean hasNote(int sender, long messageId) {
    InboxRecord record = records.findRecord(sender, messageId);
    return record != null && !record.erased();
  }

  /** Returns whether the inbox has the tombstone of the note of {@code sender}. */
  public boolean hasTombstone(int sender, long messageId) {
    InboxRecord record = records.findRecord(sender, messageId);
    return record != null && record.isTombstone();
  }

  /** Returns whether the inbox has the tombstone of the facility note with {@code messageId}. */
  public boolean isFacilityNoteErased(long messageId) {
    StoredRecord stored = records.findNote(messageId);
    return stored != null && stored.record.erased() && isShared(stored.record.stream());
  }

  public boolean isDeletedForAll(long messageId) {
    StoredRecord stored = records.findNote(messageId);
    return stored != null && stored.record.facts().isSet(Fact.DELETED);
  }

  /** Returns whether the note with {@code messageId} is a tombstone that no colleague gets. */
  boolean isDeletedOnlyLocally(long messageId) {
    StoredRecord stored = records.findNote(messageId);
    return stored != null && stored.isUnshared();
  }

  public void addAppendListener(Consumer<AppendedNote> listener) {
    appendListeners.add(listener);
  }

  /** Passes each record to {@code listener} after it has changed, here or on another member. */
  public void addChangeListener(Consumer<InboxRecord> listener) {
    writer.addChangeListener(listener);
  }

  /** Passes each note to {@code listener} just before it is erased. */
  public void addDeletionListener(Consumer<InboxEntry> listener) {
    editor.addDeletionListener(listener);
  }

  /** Returns the present age of a note. That of a tombstone does not advance. */
  Age getAge(StoredRecord stored) {
    Age delay = stored.record.requireNote().delay();
    return stored.record.erased()
        ? delay
        : delay.add(kernel.getClock().getAgeSince(stored.arrivedMicros));
  }

  /** A tombstone has no age stamp, so its estimate uses the date. */
  long estimateAgeMicros(StoredRecord stored) {
    long elapsedMillis = kernel.getClock().getReading().wallMillis() - stored.wallMillis;
    return getAge(stored).estimateMicros()
        + (stored.record.erased() ? Math.max(0, elapsedMillis) * Micros.MILLISECOND : 0);
  }

  /** Returns whether the note in a position is held back, is in the inbox or has a tombstone. */
  boolean hasArrived(EpochStream source, long sequence) {
    byte[] key = source.encodeNoteKey(sequence);
    return payloads.containsKey(key) && !restored.containsKey(key);
  }

  public boolean isCancelled(NoteHeader header) {
    return getCancelledNotes().readRow(header.stream()).containsNote(header);
  }

  void saveContent(NoteHeader header, NoteCipher.Plaintext plaintext) {
    ByteWriter row = new ByteWriter(ReceiptHash.RECEIPT_BYTES + plaintext.encoded().length);
    byte[] key = header.getSource().encodeNoteKey(header.sequence());
    restored.removeNote(key);
    payloads.savePayload(
        key, row.writeRaw(plaintext.receipt()).writeRaw(plaintext.encoded()).toByteArray());
  }

  /**
   * Returns the receipt of the note that arrived in the position of {@code header}: null if none
   * did, and empty if damage destroyed it.
   */
  byte @Nullable [] findReceipt(NoteHeader header) {
    byte[] key = header.getSource().encodeNoteKey(header.sequence());
    return restored.containsKey(key) ? null : payloads.findReceipt(key);
  }

  /**
   * Appends a note whose payload is saved, and returns its index. A {@code recovered} one follows
   * its placeholder.
   */
  long appendMessage(ArrivedNote note, boolean recovered) {
    NoteHeader header = note.header();
    NoteMetadata metadata =
        new NoteMetadata(
            note.messageId(),
            header.priority() == Priority.URGENT,
            header.ttlSeconds(),
            note.getAge(kernel.getClock()),
            null,
            List.of(),
            null,
            FormIds.NONE);
    Facts facts = Facts.NONE.withMark(Fact.RECEIVED, !restored.removeNote(note.encodeKey()));
    if (metadata.urgent()) {
      facts = StatusFacts.addArrival(facts, metadata.delay());
    }
    long sequence = header.sequence();
    return appendNote(
        new InboxRecord(header.getSource(), sequence, sequence, metadata, false, false, facts),
        recovered,
        false);
  }

  /** Appends another member's note or tombstone, and returns its index. */
  long appendCopy(CopiedNote copy, boolean recovered) {
    InboxRecord record = copy.record();
    restored.removeNote(record.encodePayloadKey());
    if (record.isNote()) {
      payloads.savePayload(record.encodePayloadKey(), copy.content());
    } else {
      if (hasArrived(record.source(), record.sequence())) {
        kernel.getTransaction().requireErasure();
      }
      payloads.keepOnlyReceipt(record.encodePayloadKey());
    }
    return appendNote(record, recovered, true);
  }

  /** Appends a gap; one that is {@code outOfOrder} replaces {@code elsewhere} entries. */
  void appendGap(EpochStream source, long sequence, long lastSequence, boolean outOfOrder) {
    auditRange(
        appendRecord(InboxRecord.ofGap(source, sequence, lastSequence), outOfOrder),
        FacilityEvent.RangeAppended.Kind.GAP);
  }

  /** Returns whether a gap with exactly this range is listed. */
  boolean hasGap(EpochStream source, long sequence, long lastSequence) {
    StoredRecord stored = records.findRange(source, sequence, lastSequence);
    return stored != null && stored.record.isGap();
  }

  /** States that another member of the facility has shown the notes in a range. */
  void appendElsewhere(EpochStream source, long sequence, long lastSequence) {
    auditRange(
        appendRecord(InboxRecord.ofElsewhere(source, sequence, lastSequence), false),
        FacilityEvent.RangeAppended.Kind.ELSEWHERE);
  }

  /** Returns the highest sequence of {@code stream} that has an entry, or 0. Reads every record. */
  long findLastSequence(StreamId stream) {
    AtomicLong lastSequence = new AtomicLong();
    records.scanRecords(
        stored -> {
          if (stored.record.stream().equals(stream)) {
            lastSequence.accumulateAndGet(stored.record.lastSequence(), Math::max);
          }
        });
    return lastSequence.get();
  }

  private long appendNote(InboxRecord received, boolean recovered, boolean copied) {
    NoteEnvelope envelope = payloads.findEnvelope(received);
    NoteMetadata note =
        envelope == null ? received.requireNote() : received.requireNote().withEnvelope(envelope);
    StreamId stream = received.stream();
    Facts facts = SenderNames.addEntry(received.facts(), membership, stream, envelope);
    InboxRecord record = received.withNote(note).withFacts(facts);
    // A new member copies old notes too, whose senders no longer wait.
    boolean recent = note.delay().minimumMicros() < note.ttlSeconds() * Micros.SECOND;
    StoredRecord stored =
        appendRecord(recent ? statuses.addImpliedStatement(record) : record, recovered);
    long index = stored.getFirstIndex();
    if (received.erased()) {
      auditRange(stored, FacilityEvent.RangeAppended.Kind.DELETED);
      editor.notifyDeletionListeners(stored);
      return index;
    }
    NoteContent content = envelope == null ? null : envelope.content();
    if (content != null) {
      long remainingMicros = note.ttlSeconds() * Micros.SECOND - note.delay().minimumMicros();
      AppendedNote appended =
          new AppendedNote(index, stream, note.messageId(), remainingMicros, content, copied);
      appendListeners.forEach(listener -> listener.accept(appended));
    }
    if (!isShared(stream) && !facts.isSet(Fact.RECEIVED)) {
      kernel.getTransaction().audit(new NoteEvent.EntryAccepted(index));
      return index;
    }
    NoteEvent.MessageAppended event =
        new NoteEvent.MessageAppended(
            index,
            note.messageId(),
            stream.sender(),
            stream.senderIncarnation(),
            received.sequence(),
            content == null ? 0 : NoteEvent.computeBodyDigest(content.body()),
            note.delay());
    kernel
        .getTransaction()
        .audit(
            isShared(stream)
                ? new FacilityEvent.NoteAppended(stream.destination(), event, recovered, copied)
                : event);
    return index;
  }

  private void auditRange(StoredRecord stored, FacilityEvent.RangeAppended.Kind kind) {
    StreamId stream = stored.record.stream();
    NoteEvent.GapAppended event =
        new NoteEvent.GapAppended(
            stored.getFirstIndex(),
            stream.sender(),
            stream.senderIncarnation(),
            stored.record.sequence(),
            stored.record.lastSequence());
    kernel
        .getTransaction()
        .audit(
            isShared(stream)
                ? new FacilityEvent.RangeAppended(stream.destination(), event, kind)
                : event);
  }

  private boolean isShared(StreamId stream) {
    return !membership.getOwnIndexes().contains(stream.destination());
  }

  /** An {@code outOfOrder} record unlists the entries for its single positions. */
  private StoredRecord appendRecord(InboxRecord record, boolean outOfOrder) {
    EpochStream unknownEpoch = new EpochStream(record.stream(), Epochs.NONE);
    long lastSequence =
        Math.min(record.lastSequence(), record.sequence() + InboxEntry.MAX_SEPARATE_GAPS);
    for (long sequence = record.sequence(); outOfOrder && sequence <= lastSequence; sequence++) {
      StoredRecord placeholder = records.findRange(record.source(), sequence, sequence);
      if (placeholder == null) {
        placeholder = records.findRange(unknownEpoch, sequence, sequence);
      }
      if (placeholder != null) {
        writer.unlistRange(placeholder, record.isGap() ? 0 : getEntryCount() + 1);
      }
    }
    return writer.appendRecord(record, outOfOrder);
  }
}
