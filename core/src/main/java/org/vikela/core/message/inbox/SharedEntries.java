package org.vikela.core.message.inbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.facility.FeedReader;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.incarnation.Incarnations;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The records of facilities, as their members copy them. A key is an inbox index. A gap is copied
 * with the note that released it, and on its own for its marks and for a member that has skipped
 * its position.
 */
public final class SharedEntries implements SharedItems {
  /** A note in this member's inbox, and whether another member is known to have it. */
  public record Delivery(NoteHeader header, byte[] receipt, boolean replicated) {}

  private final Membership membership;
  private final Inbox inbox;
  private final RestoreDetector restoreDetector;
  private final InboxLog log;
  private final FacilityNotes notes;
  private final BiConsumer<NoteHeader, byte[]> replicationListener;

  /** {@code replicationListener} gets each recent note once, when two members have it. */
  public SharedEntries(
      Membership membership,
      Incarnations incarnations,
      Inbox inbox,
      BiConsumer<NoteHeader, byte[]> replicationListener) {
    this.membership = membership;
    this.inbox = inbox;
    this.replicationListener = replicationListener;
    restoreDetector = new RestoreDetector(membership, incarnations, inbox);
    log = inbox.getLog();
    notes = log.getFacilityNotes();
  }

  static byte[] encodeKey(long index) {
    return new ByteWriter().writeVarint(index).toByteArray();
  }

  public SharedItems getForwarders() {
    return log.getForwarders();
  }

  public @Nullable Delivery findDelivery(long messageId) {
    FacilityNotes.Note note = notes.findNote(messageId);
    return note == null ? null : new Delivery(note.header(), note.receipt(), note.replicated());
  }

  /** Returns whether a colleague could copy the note with {@code messageId}, or its tombstone. */
  public boolean hasSharedNote(long messageId) {
    return isOffered(findFacilityRecord(messageId));
  }

  /** Returns whether the note with {@code messageId} is damaged, and a copy would repair it. */
  public boolean needsRepair(long messageId) {
    FacilityNotes.Note note = notes.findNote(messageId);
    return note != null && inbox.isContentLost(note.header());
  }

  /** Returns whether this member has deleted the note with {@code messageId} only for herself. */
  public boolean isNoteDeletedOnlyLocally(long messageId) {
    return log.isDeletedOnlyLocally(messageId);
  }

  /** Returns whether the note with {@code messageId} is past half of its lifetime. */
  public boolean isPastHalfLifetime(long messageId) {
    FacilityNotes.Note note = notes.findNote(messageId);
    StoredRecord stored = findFacilityRecord(messageId);
    return note != null
        && stored != null
        && 2 * log.estimateAgeMicros(stored) >= note.header().ttlSeconds() * Micros.SECOND;
  }

  /** Records a proof that a colleague had the note with {@code messageId} while this member did. */
  public void recordProvenReplication(long messageId) {
    recordReplication(exportRecord(Objects.requireNonNull(findFacilityRecord(messageId))), false);
  }

  @Override
  public int getCode() {
    return ENTRY_CODE;
  }

  @Override
  public @Nullable Position findPosition(byte[] key) {
    StoredRecord stored = findByKey(key);
    if (stored == null) {
      return null;
    }
    InboxRecord record = stored.record;
    return new Position(
        record.stream().sender(),
        SendOrder.of(record.stream(), record.sequence()),
        record.isNote() && record.requireNote().urgent());
  }

  /** Adds the earlier cancellations, which a note that was sealed before them does not state. */
  @Override
  public byte @Nullable [] summarizeItem(byte[] key) {
    StoredRecord stored = findByKey(key);
    if (stored == null || !isOffered(stored)) {
      return null;
    }
    return log.getCancelledNotes()
        .readRow(stored.record.stream())
        .filterRanges(range -> range.lastSequence() < stored.record.sequence())
        .limitToNewest()
        .appendFields(encodeRecord(exportRecord(stored)));
  }

  @Override
  public boolean mergeSummary(int facility, byte[] summary) {
    InboxRecord record = InboxRecord.decode(summary);
    StreamId stream = record.stream();
    if (stream.destination() != facility) {
      throw new MalformedDataException(
          record.source() + " is not addressed to facility " + facility);
    }
    inbox.acceptCancellations(stream, CancelledRanges.readFields(summary, stream));
    log.getEditor().mergeRecord(record);
    if (record.isGap()) {
      inbox.acceptGap(record);
    }
    if (record.note() == null) {
      return false;
    }
    FacilityNotes.Note note = notes.findNote(record.messageId());
    if (note == null) {
      return !inbox.hasEntry(record.source(), record.sequence());
    } else if (inbox.isContentLost(note.header())) {
      return record.isNote();
    }
    recordReplication(record, false);
    return false;
  }

  @Override
  public byte @Nullable [] exportItem(byte[] key) {
    StoredRecord stored = findByKey(key);
    FacilityNotes.Note note =
        stored == null || stored.record.note() == null
            ? null
            : notes.findNote(stored.record.messageId());
    if (stored == null || note == null || !isOffered(stored)) {
      return null;
    }
    NoteResolver.Retraction retraction = log.getResolver().findRetraction(stored.record);
    return new CopiedNote(
            exportRecord(stored),
            note.header(),
            Objects.requireNonNullElse(
                log.getPayloads().findPayload(stored.record), note.receipt()),
            listGapsBefore(note.index()))
        .encode(
            this::encodeRecord,
            retraction != null && retraction.verdict() == NoteResolver.Verdict.APPLIED
                ? retraction.messageId()
                : null);
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    CopiedNote received = CopiedNote.decode(item);
    CopiedNote copy = received.verifySender(membership, facility);
    if (copy != null) {
      // Only a note has its sender's signature.
      restoreDetector.requireLatestDisk(copy.header(), copy.record()::isNote);
      inbox.acceptCopy(copy);
      recordReplication(copy.record(), true);
    }
    return received.isSenderKnown(membership);
  }

  @Override
  public FeedReader findRecoveryReader() {
    return new RecoveredEntries(membership, inbox);
  }

  /** {@code imported} is true if this member has just copied {@code record}. */
  private void recordReplication(InboxRecord record, boolean imported) {
    FacilityNotes.Note note = notes.findNote(record.messageId());
    if (note == null || note.replicated()) {
      return;
    }
    StoredRecord own = log.getRecords().findAt(note.index());
    boolean deleted = record.facts().isSet(Fact.DELETED);
    // The tombstone of a local deletion is no second copy of a note that colleagues still need.
    if (own != null && own.isUnshared() && !deleted) {
      return;
    }
    notes.markReplicated(record.messageId(), note);
    long offerMicros = note.header().ttlSeconds() * Micros.SECOND + SecondReceipt.GRACE_MICROS;
    // A tombstone's delay does not advance, so only the member who had the note knows its age.
    boolean recent =
        record.erased()
            ? deleted || (!imported && (own == null || log.estimateAgeMicros(own) < offerMicros))
            : record.requireNote().delay().minimumMicros() < offerMicros;
    if (recent) {
      replicationListener.accept(note.header(), note.receipt());
    }
  }

  private List<InboxRecord> listGapsBefore(long index) {
    Deque<InboxRecord> gaps = new ArrayDeque<>();
    for (StoredRecord stored = log.getRecords().findAt(index - 1);
        stored != null && stored.record.isGap() && !stored.outOfOrder;
        stored = log.getRecords().findAt(index - 1 - gaps.size())) {
      gaps.addFirst(stored.record);
    }
    return new ArrayList<>(gaps);
  }

  /** A peer would take a damaged note for a second copy, and refuse a note after its tombstone. */
  private boolean isOffered(@Nullable StoredRecord stored) {
    return stored != null && !stored.isUnshared() && !log.getPayloads().isLost(stored.record);
  }

  /** Returns the record with its note's present age as its delay. */
  private InboxRecord exportRecord(StoredRecord stored) {
    NoteMetadata note = stored.record.note();
    return note == null
        ? stored.record
        : stored.record.withNote(note.withDelay(log.getAge(stored)));
  }

  private byte[] encodeRecord(InboxRecord record) {
    return Release050Fields.writeFields(record, log.getResolver()).toByteArray();
  }

  private @Nullable StoredRecord findFacilityRecord(long messageId) {
    FacilityNotes.Note note = notes.findNote(messageId);
    return note == null ? null : log.getRecords().findAt(note.index());
  }

  private @Nullable StoredRecord findByKey(byte[] key) {
    return log.getRecords().findAt(new ByteReader(key).readVarint());
  }
}
