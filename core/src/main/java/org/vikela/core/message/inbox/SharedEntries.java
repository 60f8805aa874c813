package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.SenderStatus;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.note.CancelledRanges;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The inbox entries of facilities, as their members copy them. A key is an inbox index. A gap is
 * copied with the note that released it, and on its own for its marks and for a member that has
 * skipped its position.
 */
public final class SharedEntries implements SharedItems {

  /** A note in this member's inbox, and whether another member is known to have it. */
  public record Delivery(NoteHeader header, byte[] receipt, boolean replicated) {}

  private final Membership membership;
  private final Inbox inbox;
  private final InboxLog log;
  private final FacilityNotes notes;
  private final BiConsumer<NoteHeader, byte[]> replicationListener;

  /** {@code replicationListener} gets each recent note once, when two members have it. */
  public SharedEntries(
      Membership membership, Inbox inbox, BiConsumer<NoteHeader, byte[]> replicationListener) {
    this.membership = membership;
    this.inbox = inbox;
    this.replicationListener = replicationListener;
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
    FacilityNotes.Note note = notes.findNote(messageId);
    return note != null && summarizeItem(encodeKey(note.index())) != null;
  }

  /**
   * Returns whether the note with {@code messageId} is damaged, and another copy would repair it.
   */
  public boolean needsRepair(long messageId) {
    FacilityNotes.Note note = notes.findNote(messageId);
    return note != null && inbox.isContentLost(note.header());
  }

  /** Returns whether this member has deleted the note with {@code messageId} only for herself. */
  public boolean isNoteDeletedOnlyLocally(long messageId) {
    return isDeletedOnlyLocally(findNoteEntry(messageId));
  }

  /** Returns whether the note with {@code messageId} is past half of its lifetime. */
  public boolean isPastHalfLifetime(long messageId) {
    FacilityNotes.Note note = notes.findNote(messageId);
    return note != null
        && 2 * log.estimateAgeMicros(note.index()) >= note.header().ttlSeconds() * Micros.SECOND;
  }

  /** Records a proof that a colleague had the note with {@code messageId} while this member did. */
  public void recordProvenReplication(long messageId) {
    recordReplication(Objects.requireNonNull(findNoteEntry(messageId)), false);
  }

  private @Nullable InboxReplica findNoteEntry(long messageId) {
    FacilityNotes.Note note = notes.findNote(messageId);
    return note == null ? null : log.exportEntry(note.index());
  }

  @Override
  public int getCode() {
    return ENTRY_CODE;
  }

  @Override
  public @Nullable Position findPosition(byte[] key) {
    InboxReplica entry = findEntry(key);
    if (entry == null) {
      return null;
    }
    StreamId stream = entry.source().stream();
    return new Position(stream.sender(), SendOrder.of(stream, entry.sequence()), entry.isUrgent());
  }

  /** A damaged note is not offered, as the peer would take that for a second copy. */
  @Override
  public byte @Nullable [] summarizeItem(byte[] key) {
    InboxReplica entry = findEntry(key);
    return entry == null || (entry.isNote() && log.readContent(entry) == null)
        ? null
        : findPrecedingCancellations(entry).appendFields(entry.encode());
  }

  /** A note that was sealed before a cancellation, in any epoch, does not state it. */
  private CancelledRanges findPrecedingCancellations(InboxReplica entry) {
    return log.getCancelledNotes()
        .readRow(entry.source().stream())
        .filterRanges(range -> range.lastSequence() < entry.sequence());
  }

  @Override
  public boolean mergeSummary(int facility, byte[] summary) {
    InboxReplica entry = InboxReplica.decode(summary);
    if (entry.source().stream().destination() != facility) {
      throw new MalformedDataException(
          entry.source() + " is not addressed to facility " + facility);
    }
    StreamId stream = entry.source().stream();
    inbox.acceptCancellations(stream, CancelledRanges.readFields(summary, stream));
    log.mergeEntry(entry);
    if (entry.isGap()) {
      inbox.acceptGap(entry);
    }
    if (entry.note() == null) {
      return false;
    }
    FacilityNotes.Note note = notes.findNote(entry.messageId());
    if (note == null) {
      return !inbox.hasEntry(entry.source(), entry.sequence());
    } else if (inbox.isContentLost(note.header())) {
      return entry.isNote();
    }
    recordReplication(entry, false);
    return false;
  }

  @Override
  public byte @Nullable [] exportItem(byte[] key) {
    InboxReplica entry = findEntry(key);
    FacilityNotes.Note note =
        entry == null || entry.note() == null ? null : notes.findNote(entry.messageId());
    if (entry == null || note == null) {
      return null;
    }
    byte[] content = entry.isNote() ? log.readContent(entry) : note.receipt();
    return content == null
        ? null
        : new CopiedNote(
                entry,
                note.header(),
                content,
                listGapsBefore(note.index()),
                log.getContents().findRetractionId(entry))
            .encode();
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    CopiedNote copy = CopiedNote.decode(item);
    StreamId stream = copy.header().stream();
    Member sender = membership.findHandset(stream.sender(), stream.senderIncarnation());
    if (sender != null && copy.isAuthentic(facility, membership.getKeys(sender))) {
      inbox.acceptCopy(copy);
      applyRetraction(copy);
      recordReplication(copy.entry(), true);
    }
    return sender != null;
  }

  /** A retraction that this member would quarantine applies only once a person accepts it. */
  private void applyRetraction(CopiedNote copy) {
    SenderStatus status = log.getView().getSenderStatus(copy.header().stream());
    if (copy.retractionId() != null
        && (status == SenderStatus.ENROLLED || status == SenderStatus.REPLACED)) {
      log.getContents().markRetracted(copy.entry(), copy.retractionId());
    }
  }

  /** {@code imported} is true if this member has just copied {@code entry}. */
  private void recordReplication(InboxReplica entry, boolean imported) {
    FacilityNotes.Note note = notes.findNote(entry.messageId());
    // The tombstone of a local deletion is no second copy of a note that colleagues still need.
    if (note == null
        || note.replicated()
        || (!entry.marks().deleted() && isDeletedOnlyLocally(log.exportEntry(note.index())))) {
      return;
    }
    notes.markReplicated(entry.messageId(), note);
    long offerMicros = note.header().ttlSeconds() * Micros.SECOND + SecondReceipt.GRACE_MICROS;
    // A tombstone's delay does not advance, so only the member who had the note knows its age.
    boolean recent =
        entry.isTombstone()
            ? entry.marks().deleted()
                || (!imported && log.estimateAgeMicros(note.index()) < offerMicros)
            : Objects.requireNonNull(entry.note()).delay().minimumMicros() < offerMicros;
    if (recent) {
      replicationListener.accept(note.header(), note.receipt());
    }
  }

  private List<InboxReplica> listGapsBefore(long index) {
    List<InboxReplica> gaps = new ArrayList<>();
    for (InboxReplica entry = log.exportEntry(index - 1);
        entry != null
            && entry.isGap()
            && !log.getView().getEntry(index - 1 - gaps.size()).outOfOrder();
        entry = log.exportEntry(index - 1 - gaps.size())) {
      gaps.add(entry);
    }
    Collections.reverse(gaps);
    return gaps;
  }

  private @Nullable InboxReplica findEntry(byte[] key) {
    InboxReplica entry = log.exportEntry(new ByteReader(key).readVarint());
    // A member that took such a tombstone would refuse the note.
    return isDeletedOnlyLocally(entry) ? null : entry;
  }

  private static boolean isDeletedOnlyLocally(@Nullable InboxReplica entry) {
    return entry != null && entry.marks().deletedByFormerMember() && !entry.marks().deleted();
  }
}
