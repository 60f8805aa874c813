package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.OwnIndexes;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.HeaderExtension;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.Predecessors;
import org.vikela.core.message.note.ReceiptedPosition;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Appends notes, after entries for their missing predecessors. Each epoch of a sender has a cursor,
 * which advances in the same commit.
 */
final class StreamAppender {
  /** A recovered note replaces an entry of its own. A longer run, as after a wipe, shares one. */
  private static final int MAX_SEPARATE_ELSEWHERE = 8;

  private final Kernel kernel;
  private final Transaction transaction;
  private final TieredTable cursors;
  private final OwnIndexes ownIndexes;
  private final InboxLog log;
  private final HeldBackNotes heldBack;
  private final FacilityNotes facilityNotes;
  private final FacilityGaps facilityGaps;
  private final Consumer<ArrivedNote> appendListener;

  StreamAppender(
      Kernel kernel,
      OwnIndexes ownIndexes,
      InboxLog log,
      HeldBackNotes heldBack,
      Consumer<ArrivedNote> appendListener) {
    this.kernel = kernel;
    this.ownIndexes = ownIndexes;
    this.log = log;
    this.heldBack = heldBack;
    this.appendListener = appendListener;
    transaction = kernel.getTransaction();
    facilityNotes = log.getFacilityNotes();
    facilityGaps = new FacilityGaps(transaction, log, this::isPassed);
    cursors =
        new TieredTable(
            transaction,
            MessageTables.INBOUND_STREAM,
            MessageTables.PACKED_INBOUND_STREAM,
            key -> StreamId.read(new ByteReader(key)).write(new ByteWriter()).toByteArray());
    log.getEditor().addErasureListener(this::packCursorIfLast);
    if (transaction
        .getLostRows()
        .affectsAny(MessageTables.INBOUND_STREAM, MessageTables.PACKED_INBOUND_STREAM)) {
      log.getRecords()
          .scanRecords(
              stored -> advanceCursor(stored.record.source(), stored.record.lastSequence() + 1));
    }
  }

  boolean isForFacility(StreamId stream) {
    return !ownIndexes.contains(stream.destination());
  }

  long readCursor(EpochStream source, long firstSequence) {
    byte[] row = cursors.findRow(source.encodeKey());
    return row == null ? firstSequence : new ByteReader(row).readLong();
  }

  /** Returns whether the sender of {@code header} has a receipt for a note that this disk lacks. */
  boolean lacksReceiptedNote(NoteHeader header) {
    ReceiptedPosition position =
        isForFacility(header.stream()) ? null : ReceiptedPosition.findIn(header);
    return position != null && readCursor(position.source(), 0) <= position.sequence();
  }

  /**
   * Appends an entry for every predecessor of a note that need not wait, whatever their own bounds
   * say.
   *
   * @param resolved the last note that another member of the facility is known to have passed
   */
  void appendPredecessors(NoteHeader header, SendOrder resolved) {
    long lastSeparateIndex = log.getEntryCount() + InboxEntry.MAX_SEPARATE_GAPS;
    List<Predecessors> listed = header.listPredecessors();
    boolean full = listed.size() >= HeaderExtension.MAX_EARLIER_EPOCHS;
    List<Predecessors> ranges = isForFacility(header.stream()) ? header.listStatedRanges() : listed;
    CancelledRanges cancelled = CancelledRanges.readFrom(header);
    for (int index = 0; index < ranges.size(); index++) {
      Predecessors range = ranges.get(index);
      StreamId stream = range.source().stream();
      if ((index == 0 || !ranges.get(index - 1).source().stream().equals(stream))
          && readCursor(range.source(), 0) == 0) {
        long lastUnlisted = range.firstSequence() - 1;
        if (isForFacility(stream)) {
          appendOmitted(
              stream,
              full ? Math.min(lastUnlisted, resolved.getLastSequenceIn(range)) : lastUnlisted,
              cancelled);
        }
        if (full) {
          appendUnlistedGap(range, cancelled.filterByStream(stream));
        }
      }
      // Unless its header is full, a sender omits only what a delivered note has waited for.
      SendOrder passed =
          !full && index < ranges.size() - listed.size()
              ? SendOrder.of(stream, range.lastSequence())
              : resolved;
      for (ArrivedNote held :
          new ArrayList<>(
              heldBack.getNotes(range.source()).headMap(range.lastSequence(), true).values())) {
        appendMissing(range, held.header().sequence() - 1, passed, lastSeparateIndex++);
        heldBack.removeNote(held);
        appendNote(held);
      }
      appendMissing(range, range.lastSequence(), passed, lastSeparateIndex);
    }
  }

  /** Appends a note whose content is saved, unless this inbox has had another form of it. */
  void appendNote(ArrivedNote note) {
    NoteHeader header = note.header();
    StoredRecord earlier = findEarlierForm(note);
    if (earlier != null) {
      discardRepeat(note, earlier);
    }
    long index = earlier == null ? log.appendMessage(note, isOvertaken(header)) : 0;
    advanceCursor(header.getSource(), header.sequence() + 1);
    if (isForFacility(header.stream())) {
      byte[] receipt = Objects.requireNonNull(log.findReceipt(header));
      recordFacilityNote(note.messageId(), header, receipt, index);
    }
    appendListener.accept(note);
  }

  /** Appends another member's note or tombstone. */
  void appendCopy(CopiedNote copy) {
    NoteHeader header = copy.header();
    ArrivedNote held = heldBack.getNotes(header.getSource()).get(header.sequence());
    if (held != null) {
      heldBack.removeNote(held);
    }
    appendPredecessors(header, copy.getLastShownPredecessor());
    copy.gaps().forEach(log.getEditor()::mergeRecord);
    long index = log.appendCopy(copy, isOvertaken(header));
    advanceCursor(header.getSource(), header.sequence() + 1);
    recordFacilityNote(copy.record().messageId(), header, copy.getReceipt(), index);
  }

  private void recordFacilityNote(long messageId, NoteHeader header, byte[] receipt, long index) {
    facilityNotes.addNote(messageId, header, receipt, index);
    facilityGaps.appendPassedGaps(header);
  }

  /** Appends another member's {@code gap}, once this member has passed its positions. */
  void mergeGap(InboxRecord gap) {
    facilityGaps.mergeGap(gap);
  }

  /**
   * A sender readdresses a note that was saved after a fence. If that fence was of a copy or a lost
   * branch of this store, the first form may be in this inbox, or deleted from it.
   */
  private @Nullable StoredRecord findEarlierForm(ArrivedNote note) {
    StreamId stream = note.header().stream();
    StoredRecord earlier =
        note.messageId() == note.sealedId() || isForFacility(stream)
            ? null
            : log.getRecords().findNote(stream.sender(), note.messageId());
    return earlier != null
            && earlier.record.stream().destinationIncarnation() != kernel.getIncarnation()
        ? earlier
        : null;
  }

  private void discardRepeat(ArrivedNote repeat, StoredRecord earlier) {
    log.getPayloads().keepOnlyReceipt(repeat.encodeKey());
    log.getEditor().mergeFacts(earlier, Facts.NONE.with(Fact.RECEIVED));
    if (earlier.record.erased()) {
      // The text of a deleted note is on flash again if its repeat was held back.
      transaction.requireErasure();
    }
  }

  private boolean isPassed(InboxRecord entry) {
    return entry.lastSequence() < readCursor(entry.source(), 0)
        || entry.lastSequence() <= findLastOmitted(entry.source().stream());
  }

  private boolean isOvertaken(NoteHeader header) {
    return isForFacility(header.stream())
        && facilityNotes.findLatest(header.stream()).isAfter(SendOrder.of(header));
  }

  /**
   * Appends one gap for the epochs before {@code oldest} that a full header omits. Sequences
   * continue across epochs, so the log shows where they begin, unless an earlier incarnation had
   * the stream.
   */
  private void appendUnlistedGap(Predecessors oldest, CancelledRanges cancelled) {
    StreamId stream = oldest.source().stream();
    if (heldBack.listFirstNotes(stream).stream()
        .anyMatch(held -> held.header().sequence() < oldest.firstSequence())) {
      return;
    }
    long firstMissing = log.findLastSequence(stream) + 1;
    if (firstMissing < oldest.firstSequence()
        && (firstMissing > 1 || kernel.getIncarnation() == 1 || isForFacility(stream))) {
      cancelled.visitUncancelledRuns(
          firstMissing,
          oldest.firstSequence() - 1,
          (first, last) -> appendGap(oldest.source(), first, last));
      if (isForFacility(stream)) {
        facilityNotes.advanceLastOmitted(stream, oldest.firstSequence() - 1);
      }
    }
  }

  /**
   * Appends {@code elsewhere} entries for the notes up to {@code resolved}. The others get a gap
   * each, or one for all if they would pass {@code lastSeparateIndex}. Cancelled notes get no
   * entry.
   */
  private void appendMissing(
      Predecessors range, long lastSequence, SendOrder resolved, long lastSeparateIndex) {
    long cursor = readCursor(range.source(), range.firstSequence());
    if (cursor > lastSequence) {
      return;
    }
    long lastResolved = Math.min(lastSequence, resolved.getLastSequenceIn(range));
    EpochStream source = range.source();
    CancelledRanges cancelled = log.getCancelledNotes().findRanges(source);
    long lastOmitted = findLastOmitted(source.stream());
    if (cursor <= lastOmitted) {
      // The entries of omitted epochs skip cancelled sequences, which a restored sender can reuse.
      for (Predecessors skipped : log.getCancelledNotes().listCancelledSequences(source.stream())) {
        long last = Math.min(skipped.lastSequence(), Math.min(lastOmitted, lastResolved));
        appendElsewhere(source, Math.max(cursor, skipped.firstSequence()), last, cancelled);
      }
    }
    appendElsewhere(source, Math.max(cursor, lastOmitted + 1), lastResolved, cancelled);
    cancelled.visitUncancelledRuns(
        Math.max(cursor, lastResolved + 1),
        lastSequence,
        (first, last) -> {
          long missingCount = last + 1 - first;
          long width = log.getEntryCount() + missingCount > lastSeparateIndex ? missingCount : 1;
          for (long sequence = first; sequence <= last; sequence += width) {
            appendGap(source, sequence, sequence + width - 1);
          }
        });
    advanceCursor(source, lastSequence + 1);
    if (isForFacility(source.stream())) {
      facilityNotes.advanceLastSequence(source.stream(), lastSequence);
    }
  }

  /**
   * Appends {@code elsewhere} entries up to {@code lastSequence} for the epochs that a sender omits
   * because a delivered note has waited for them. Those epochs are unknown, so no cursor advances.
   */
  private void appendOmitted(StreamId stream, long lastSequence, CancelledRanges cancelled) {
    long lastCovered = Math.max(facilityNotes.findLastSequence(stream), findLastOmitted(stream));
    if (lastSequence > lastCovered) {
      appendElsewhere(
          new EpochStream(stream, Epochs.NONE),
          lastCovered + 1,
          lastSequence,
          cancelled.filterByStream(stream));
      facilityNotes.advanceLastOmitted(stream, lastSequence);
    }
  }

  private void appendGap(EpochStream source, long sequence, long lastSequence) {
    if (isForFacility(source.stream())) {
      facilityGaps.appendGap(InboxRecord.ofGap(source, sequence, lastSequence));
    } else {
      log.appendGap(source, sequence, lastSequence, false);
    }
  }

  private long findLastOmitted(StreamId stream) {
    return isForFacility(stream) ? facilityNotes.findLastOmitted(stream) : 0;
  }

  private void appendElsewhere(
      EpochStream source, long firstSequence, long lastSequence, CancelledRanges cancelled) {
    cancelled.visitUncancelledRuns(
        firstSequence,
        lastSequence,
        (first, last) -> {
          if (lastSequence - firstSequence < MAX_SEPARATE_ELSEWHERE) {
            LongStream.rangeClosed(first, last)
                .forEach(sequence -> log.appendElsewhere(source, sequence, sequence));
          } else {
            log.appendElsewhere(source, first, last);
          }
        });
  }

  /** Each start of a sender adds a cursor, which is rarely read once its last entry is erased. */
  private void packCursorIfLast(InboxRecord erased) {
    if (readCursor(erased.source(), 0) == erased.lastSequence() + 1) {
      cursors.packRow(erased.source().encodeKey());
    }
  }

  private void advanceCursor(EpochStream source, long nextSequence) {
    if (nextSequence > readCursor(source, 0)) {
      transaction.put(
          MessageTables.INBOUND_STREAM, source.encodeKey(), MessageTables.encodeKey(nextSequence));
    }
  }
}
