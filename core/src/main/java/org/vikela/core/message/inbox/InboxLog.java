package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.FacilityEvent;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.SenderStatus;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.RetainedLog;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteWriter;

/** The append-only inbox, read from flash on demand. */
public final class InboxLog {
  private final Kernel kernel;
  private final Membership membership;
  private final ChangeFeed feed;
  private final InboxRows rows;
  private final InboxContents contents;
  private final RestoredNotes restored;
  private final InboxView view;
  private final InboxEditor editor;
  private final Forwarders forwarders;
  private final FacilityNotes facilityNotes;
  private final CancelledNotes cancelledNotes;
  private final List<Consumer<AppendedNote>> appendListeners = new ArrayList<>();

  InboxLog(Kernel kernel, Membership membership, ChangeLog changeLog) {
    this.kernel = kernel;
    this.membership = membership;
    Transaction transaction = kernel.getTransaction();
    feed = new ChangeFeed(kernel, changeLog, membership.getSelf().index());
    rows =
        new InboxRows(
            transaction,
            kernel.getClock(),
            membership.getSelf().index(),
            row -> recordChange(changeLog, row));
    contents = new InboxContents(transaction);
    restored = new RestoredNotes(kernel);
    view = new InboxView(kernel.getIncarnation(), membership, rows, contents);
    forwarders = new Forwarders(transaction, contents, membership, changeLog);
    editor = new InboxEditor(kernel, membership, rows, contents, view, forwarders);
    facilityNotes = new FacilityNotes(transaction, rows);
    cancelledNotes = new CancelledNotes(transaction, rows);
    editor.addDeletionListener(
        entry -> facilityNotes.packNote(Objects.requireNonNull(entry.messageId())));
    membership.addRevocationListener(
        member -> {
          kernel.recordRevocation(member.version());
          editor.quarantineUnhandledNotes(
              member,
              membership.getRoster().getSignedEntry(member).getSigningWallMillis(),
              Objects.requireNonNull(
                  membership.findCutoff(member.index(), member.getFirstIncarnation())));
        });
    InboxRepair.repairDamage(kernel, rows, contents);
    membership.notifyRestoredRevocations();
  }

  InboxContents getContents() {
    return contents;
  }

  InboxRows getRows() {
    return rows;
  }

  RestoredNotes getRestoredNotes() {
    return restored;
  }

  public InboxView getView() {
    return view;
  }

  public SearchIndex getSearchIndex() {
    return rows.getSearchIndex();
  }

  public boolean canIndexPage(long pageIndex) {
    return pageIndex < SearchIndex.getPageIndex(rows.getCount() + 1) && kernel.hasSpareSpace();
  }

  public InboxEditor getEditor() {
    return editor;
  }

  FacilityNotes getFacilityNotes() {
    return facilityNotes;
  }

  CancelledNotes getCancelledNotes() {
    return cancelledNotes;
  }

  public Forwarders getForwarders() {
    return forwarders;
  }

  /**
   * {@code attachmentAge} maps a sender and a message id to the age of those attachments. {@code
   * isNoteSpared} tests the index of a note that is otherwise due.
   */
  public RetainedLog getRetainedLog(
      ToLongBiFunction<Integer, Long> attachmentAge, LongPredicate isNoteSpared) {
    return new InboxRetention(kernel, rows, editor, forwarders, attachmentAge, isNoteSpared);
  }

  public long getChangeCount() {
    return feed.getChangeCount();
  }

  public InboxChanges listChanges(String cursor, int limit) {
    return feed.listChanges(
        cursor,
        limit,
        rows.getCount(),
        index -> {
          InboxRow row = rows.findRow(index);
          return row == null ? null : view.createEntry(rows.findLatest(row));
        });
  }

  /** Lists the note of {@code sender} with {@code messageId} as changed, if the inbox has it. */
  public void recordNoteChange(int sender, long messageId) {
    InboxRow row = rows.findByIdentity(MessageTables.encodeKey(messageId));
    if (row != null && row.source().stream().sender() == sender) {
      feed.appendChange(row.index());
    }
  }

  public long getEntryCount() {
    return rows.getCount();
  }

  /** Returns the entries with the {@code limit} indexes after {@code afterIndex}, but lost ones. */
  public List<InboxEntry> readEntries(long afterIndex, int limit) {
    List<InboxEntry> entries = new ArrayList<>();
    long startIndex = Math.max(0, afterIndex);
    for (long index = startIndex; index < rows.getCount() && index - startIndex < limit; ) {
      InboxRow row = rows.findRow(++index);
      if (row != null) {
        entries.add(view.createEntry(row));
      }
    }
    return entries;
  }

  /** Returns the latest entry of the note with {@code messageId}, unless it has been erased. */
  public @Nullable InboxEntry findEntryById(long messageId) {
    InboxRow row = rows.findByIdentity(MessageTables.encodeKey(messageId));
    return row == null ? null : view.createEntry(row);
  }

  /** Returns the epoch in which entry {@code index} was appended, or {@link Epochs#NONE}. */
  public long findEpoch(long index) {
    InboxRow row = rows.findRow(index);
    return row == null ? Epochs.NONE : row.origin().epoch();
  }

  /** Marks the note with {@code messageId} as read and answered, if the inbox has it intact. */
  public void markAnswered(long messageId) {
    InboxRow row = rows.findByIdentity(MessageTables.encodeKey(messageId));
    InboxRow latest = row == null ? null : rows.findLatest(row);
    if (latest != null && !contents.isLost(latest.entry())) {
      editor.mergeMarks(latest, latest.entry().marks().withReply());
    }
  }

  public void addAppendListener(Consumer<AppendedNote> listener) {
    appendListeners.add(listener);
  }

  /** Returns whether the inbox shows the note of {@code sender} with {@code messageId}. */
  public boolean hasNote(int sender, long messageId) {
    InboxRow row = rows.findByIdentity(MessageTables.encodeKey(messageId));
    return row != null && row.source().stream().sender() == sender;
  }

  /** Returns whether the inbox has the tombstone of the facility note with {@code messageId}. */
  public boolean isFacilityNoteErased(long messageId) {
    return facilityNotes.findNote(messageId) != null
        && rows.findByIdentity(MessageTables.encodeKey(messageId)) == null;
  }

  /** Passes each note to {@code listener} just before it is erased. */
  public void addDeletionListener(Consumer<InboxEntry> listener) {
    editor.addDeletionListener(listener);
  }

  /** Returns entry {@code index} for another member, with the note's present age as its delay. */
  @Nullable InboxReplica exportEntry(long index) {
    InboxRow row = rows.findRow(index);
    if (row == null) {
      return null;
    }
    InboxReplica entry =
        editor.hasArrivedBeforeRevocation(row)
            ? row.entry().withArrivalBeforeRevocation()
            : row.entry();
    if (editor.isTombstoneAfterRevocation(row)) {
      // No colleague could quarantine or accept a deleted retraction, so it is omitted.
      entry = entry.toTombstone();
    }
    return entry.withAddedDelay(
        entry.erased() ? Age.ZERO : kernel.getClock().getAgeSince(row.origin().ageMicros()));
  }

  long estimateAgeMicros(long index) {
    InboxRow row = rows.findRow(index);
    InboxReplica.Note note = row == null ? null : row.entry().note();
    return row == null || note == null
        ? 0
        : note.delay().estimateMicros() + row.estimateMicrosSinceArrival(kernel.getClock());
  }

  /** Returns the receipt and envelope of {@code note}, unless they are erased or damaged. */
  byte @Nullable [] readContent(InboxReplica note) {
    return contents.findContent(note.encodeContentKey());
  }

  /** Merges the marks and the deletion of another member's entry, if this inbox has that entry. */
  void mergeEntry(InboxReplica replica) {
    if (replica.isTombstone()) {
      contents.recordRetraction(replica);
    }
    InboxRow row = rows.findByIdentity(replica.encodeIdentityKey());
    FacilityNotes.Note erased =
        row == null && replica.isTombstone() && replica.marks().deleted()
            ? facilityNotes.findNote(replica.messageId())
            : null;
    if (erased != null) {
      row = rows.findRow(erased.index());
    }
    if (row != null && row.source().equals(replica.source()) && !replica.isElsewhere()) {
      forwarders.observeMarks(replica, row.entry().marks());
      InboxRow latest = editor.mergeMarks(row, replica.marks());
      // This copy would have replaced the restored note if it had arrived earlier.
      if (latest.entry().isQuarantinedByRestore()
          && replica.isNote()
          && !replica.isQuarantined()
          && !mayBeRevoked(replica.source().stream())) {
        editor.appendSuccessor(latest, latest.entry());
      }
    }
  }

  /** Returns whether the note in a position is held back, is in the inbox or has a tombstone. */
  boolean hasArrived(EpochStream source, long sequence) {
    byte[] key = source.encodeNoteKey(sequence);
    return contents.containsKey(key) && !restored.containsKey(key);
  }

  void saveContent(NoteHeader header, NoteCipher.Plaintext plaintext) {
    ByteWriter row = new ByteWriter(ReceiptHash.RECEIPT_BYTES + plaintext.encoded().length);
    byte[] key = header.getSource().encodeNoteKey(header.sequence());
    restored.removeNote(key);
    contents.saveContent(
        key, row.writeRaw(plaintext.receipt()).writeRaw(plaintext.encoded()).toByteArray());
  }

  /**
   * Returns the receipt of the note that arrived in the position of {@code header}: null if none
   * did, and empty if damage destroyed it.
   */
  byte @Nullable [] findReceipt(NoteHeader header) {
    byte[] key = header.getSource().encodeNoteKey(header.sequence());
    return restored.containsKey(key) ? null : contents.findReceipt(key);
  }

  /** Appends a note whose content is saved; a {@code recovered} one follows its placeholder. */
  void appendMessage(ArrivedNote note, boolean recovered) {
    NoteHeader header = note.header();
    boolean wasRestored = restored.removeNote(note.encodeKey());
    appendNote(
        InboxReplica.ofNote(
            header.getSource(),
            header.sequence(),
            new InboxReplica.Note(
                note.messageId(),
                header.priority() == Priority.URGENT,
                header.ttlSeconds(),
                note.getAge(kernel.getClock()),
                wasRestored || mayBeRevoked(header.stream()),
                null,
                false,
                wasRestored)),
        recovered,
        false);
  }

  private boolean mayBeRevoked(StreamId stream) {
    return isRevoked(stream)
        || (view.getSenderStatus(stream) == SenderStatus.UNVERIFIED
            && membership.getRevokedHandsets().isRevocationMissing(stream.sender()));
  }

  /** Returns whether the roster or the commit counter lists the sending handset as revoked. */
  private boolean isRevoked(StreamId stream) {
    return view.getSenderStatus(stream) == SenderStatus.REVOKED
        || membership
            .getRevokedHandsets()
            .containsHandset(stream.sender(), stream.senderIncarnation());
  }

  /**
   * Appends another member's note with the result of its {@link #readContent}, or its tombstone.
   */
  void appendReplica(InboxReplica replica, byte @Nullable [] content, boolean recovered) {
    restored.removeNote(replica.encodeContentKey());
    if (replica.isTombstone()) {
      if (hasArrived(replica.source(), replica.sequence())) {
        kernel.getTransaction().requireErasure();
      }
      contents.eraseContent(replica);
    } else if (content == null) {
      contents.markLost(replica.encodeContentKey());
    } else {
      contents.saveContent(replica.encodeContentKey(), content);
    }
    forwarders.observeMarks(replica, MarkState.NONE);
    // The other member may not have heard of a revocation, or may have accepted the note.
    boolean quarantined =
        replica.marks().countQuarantineAcceptances() == 0
            && (replica.isQuarantined()
                || (mayBeRevoked(replica.source().stream()) && !replica.isBeforeRevocation()));
    appendNote(replica.isNote() ? replica.withQuarantine(quarantined) : replica, recovered, true);
  }

  /** Appends a gap; one that is {@code outOfOrder} replaces {@code elsewhere} entries. */
  void appendGap(EpochStream source, long sequence, long lastSequence, boolean outOfOrder) {
    InboxRow row = appendRow(InboxReplica.ofGap(source, sequence, lastSequence), outOfOrder);
    auditRange(row, FacilityEvent.RangeAppended.Kind.GAP);
  }

  /** Returns whether a gap with exactly this range is listed. */
  boolean hasGap(EpochStream source, long sequence, long lastSequence) {
    InboxRow row = findRange(source, sequence, lastSequence);
    return row != null && row.entry().isGap();
  }

  /** States that another member of the facility has shown the notes in a range. */
  void appendElsewhere(EpochStream source, long sequence, long lastSequence) {
    auditRange(
        appendRow(InboxReplica.ofElsewhere(source, sequence, lastSequence), false),
        FacilityEvent.RangeAppended.Kind.ELSEWHERE);
  }

  /** Visits every entry that damage has left. */
  void scanRows(Consumer<InboxRow> visitor) {
    rows.scanRows(visitor);
  }

  private void appendNote(InboxReplica entry, boolean recovered, boolean copied) {
    InboxRow row = appendRow(entry, recovered);
    contents.recordRetraction(entry);
    Long retractedId = contents.findRetractedId(entry);
    if (retractedId != null) {
      recordNoteChange(entry.source().stream().sender(), retractedId);
    }
    if (entry.isNote()) {
      contents.recordRequest(entry, row.index(), isShared(row), rows);
      NoteEnvelope envelope = contents.findEnvelope(entry.encodeContentKey());
      NoteContent content = envelope == null ? null : envelope.content();
      notifyAppendListeners(row.index(), entry, content);
      NoteEvent.MessageAppended event =
          new NoteEvent.MessageAppended(
              row.index(),
              entry.messageId(),
              entry.source().stream().sender(),
              entry.source().stream().senderIncarnation(),
              entry.sequence(),
              content == null ? 0 : NoteEvent.computeBodyDigest(content.body()),
              Objects.requireNonNull(entry.note()).delay());
      kernel
          .getTransaction()
          .audit(
              isShared(row)
                  ? new FacilityEvent.NoteAppended(
                      row.source().stream().destination(), event, recovered, copied)
                  : event);
    } else {
      auditRange(row, FacilityEvent.RangeAppended.Kind.DELETED);
      editor.notifyDeletionListeners(row);
    }
  }

  private void notifyAppendListeners(
      long index, InboxReplica entry, @Nullable NoteContent content) {
    InboxReplica.Note note = Objects.requireNonNull(entry.note());
    if (content != null) {
      long remainingMicros = note.ttlSeconds() * Micros.SECOND - note.delay().minimumMicros();
      AppendedNote appended =
          new AppendedNote(
              index, entry.source().stream(), note.messageId(), remainingMicros, content);
      appendListeners.forEach(listener -> listener.accept(appended));
    }
  }

  private void auditRange(InboxRow row, FacilityEvent.RangeAppended.Kind kind) {
    StreamId stream = row.source().stream();
    NoteEvent.GapAppended event =
        new NoteEvent.GapAppended(
            row.index(),
            stream.sender(),
            stream.senderIncarnation(),
            row.entry().sequence(),
            row.lastSequence());
    kernel
        .getTransaction()
        .audit(
            isShared(row)
                ? new FacilityEvent.RangeAppended(stream.destination(), event, kind)
                : event);
  }

  private void recordChange(ChangeLog changeLog, InboxRow row) {
    feed.appendChange(row.index());
    if (isShared(row) && !row.entry().isElsewhere()) {
      changeLog.appendChange(
          new Feed(row.source().stream().destination(), SharedItems.ENTRY_CODE),
          SharedEntries.encodeKey(row.index()));
    }
  }

  private boolean isShared(InboxRow row) {
    return row.source().stream().destination() != membership.getSelf().index();
  }

  private @Nullable InboxRow findRange(EpochStream source, long sequence, long lastSequence) {
    return rows.findByIdentity(
        InboxReplica.ofGap(source, sequence, lastSequence).encodeIdentityKey());
  }

  /** Unlists the entries for single positions of {@code entry}, which is appended next. */
  private void replacePlaceholders(InboxReplica entry) {
    EpochStream unknownEpoch = new EpochStream(entry.source().stream(), Epochs.NONE);
    long lastSequence =
        Math.min(entry.lastSequence(), entry.sequence() + InboxEntry.MAX_SEPARATE_GAPS);
    for (long sequence = entry.sequence(); sequence <= lastSequence; sequence++) {
      InboxRow placeholder = findRange(entry.source(), sequence, sequence);
      if (placeholder == null) {
        placeholder = findRange(unknownEpoch, sequence, sequence);
      }
      if (placeholder != null) {
        rows.updateRow(
            placeholder,
            placeholder.entry().toTombstone(),
            entry.isGap() ? 0 : rows.getCount() + 1);
      }
    }
  }

  private InboxRow appendRow(InboxReplica entry, boolean outOfOrder) {
    if (outOfOrder) {
      replacePlaceholders(entry);
    }
    DeviceClock clock = kernel.getClock();
    return rows.appendRow(
        entry,
        new InboxRow.Origin(
            kernel.getIncarnation(),
            kernel.getEpoch(),
            clock.getReading().wallMillis(),
            clock.getAgeMicros(),
            outOfOrder,
            0));
  }
}
