package org.vikela.core.message.inbox;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.attachment.Attachments;
import org.vikela.core.message.facility.SecondReceipt;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;

/** Rejects the deletion of an inbox entry if it would lose more than the client has seen. */
public final class DeletionGuard {
  private final Kernel kernel;
  private final InboxLog log;
  private final InboxRows rows;
  private final InboxContents contents;
  private final Attachments attachments;

  public DeletionGuard(Kernel kernel, InboxLog log, Attachments attachments) {
    this.kernel = kernel;
    this.log = log;
    this.attachments = attachments;
    rows = log.getRows();
    contents = log.getContents();
  }

  /**
   * Throws a {@link RequestRejectedException} unless a client may delete entry {@code index}.
   *
   * @param expectedMessageId the id that the client read in the entry, or null if it states none
   */
  public void requireDeletable(long index, @Nullable Long expectedMessageId) {
    InboxRow row = rows.findLatest(rows.requireRow(index));
    InboxReplica entry = row.entry();
    if (expectedMessageId != null
        && (entry.note() == null || entry.messageId() != expectedMessageId)) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND,
          "the inbox has no entry with index "
              + index
              + " and message_id "
              + MessageIds.format(expectedMessageId));
    } else if (isRepairAwaited(row.index())) {
      throw createConflict(
          "repair_pending",
          "damaged inbox entry "
              + index
              + " has not been forwarded, and another member may still repair it; it can be"
              + " deleted once its note has expired or been confirmed, and this device has"
              + " synchronized with every member");
    } else if (entry.isNote() && !contents.isLost(entry)) {
      if (expectedMessageId == null && isRepairedInPlace(row, index)) {
        throw createConflict(
            "entry_repaired",
            "damaged inbox entry "
                + index
                + " was repaired, and is a note again; to erase that, read it and pass its"
                + " message_id, as 'vikela inbox --delete-repaired' does");
      }
      requireCompleteOriginal(row);
    }
  }

  /**
   * Returns whether entry {@code index} is damaged, a forwarder of this device lacks its note, and
   * another member may have or get a copy. A tombstone would refuse that copy.
   */
  public boolean isRepairAwaited(long index) {
    InboxReplica entry = log.exportEntry(index);
    if (entry == null || !contents.isLost(entry) || !log.getForwarders().isAwaitedLocally(entry)) {
      return false;
    }
    // A sync at the age of the damage may have preceded it.
    long windowMicros = InboxRepair.getMicrosSinceDamage(kernel) - 1;
    FacilityNotes.Note note = log.getFacilityNotes().findNote(entry.messageId());
    if (note != null && !note.replicated()) {
      // Until the grace period ends, the sender and carriers offer the note to a second member.
      long offerMicros = note.header().ttlSeconds() * Micros.SECOND + SecondReceipt.GRACE_MICROS;
      long ageMicros = Objects.requireNonNull(entry.note()).delay().minimumMicros();
      windowMicros = Math.min(windowMicros, ageMicros - offerMicros);
    }
    return attachments.lacksSyncWithin(entry.source().stream().destination(), windowMicros);
  }

  /** Checks the rows from {@code latest} back to {@code firstIndex}, which all show one note. */
  private boolean isRepairedInPlace(InboxRow latest, long firstIndex) {
    for (InboxRow row = latest;
        row != null && row.index() >= firstIndex;
        row = rows.findRow(row.origin().acceptedFromIndex())) {
      if (row.repairedInPlace()) {
        return true;
      }
    }
    return false;
  }

  /** A repeat, marked or not, is redundant only if its original has all its attachments. */
  private void requireCompleteOriginal(InboxRow row) {
    InboxRow original = findOriginal(row.entry());
    if (original != null
        && contents.findRetractionId(row.entry()) == null
        && lacksAttachment(listAttachments(original.entry()), listAttachments(row.entry()))) {
      throw createConflict(
          "original_incomplete",
          "inbox entry "
              + row.index()
              + " repeats entry "
              + original.index()
              + ", but has or awaits an attachment that entry "
              + original.index()
              + " lacks; to erase both, delete that entry first");
    }
  }

  /** Returns the row of the note that {@code note} repeats, unless that is deleted or damaged. */
  private @Nullable InboxRow findOriginal(InboxReplica note) {
    NoteEnvelope envelope = contents.findEnvelope(note.encodeContentKey());
    RequestRow request = envelope == null ? null : contents.findRequest(note, envelope);
    if (request == null
        || request.messageId() == note.messageId()
        || !log.hasNote(note.source().stream().sender(), request.messageId())) {
      return null;
    }
    InboxRow original = rows.findByIdentity(MessageTables.encodeKey(request.messageId()));
    return original == null || contents.isLost(original.entry()) ? null : original;
  }

  private AttachmentList listAttachments(InboxReplica note) {
    NoteEnvelope envelope = contents.findEnvelope(note.encodeContentKey());
    NoteContent content = envelope == null ? null : envelope.content();
    return attachments.listReceived(
        note.source().stream().sender(),
        note.messageId(),
        content == null ? List.of() : content.attachments());
  }

  /** An announced attachment of {@code repeat} has no hash yet, so it counts as lacking. */
  private static boolean lacksAttachment(AttachmentList original, AttachmentList repeat) {
    Set<String> completeHashes =
        original.items().stream()
            .filter(AttachmentList.Item::readable)
            .map(item -> item.descriptor().sha256())
            .collect(Collectors.toSet());
    List<AttachmentList.Item> items = repeat.items();
    return (repeat.pending() && items.get(items.size() - 1).descriptor().hasSuccessor())
        || items.stream()
            .filter(item -> item.readable() || item.state() == AttachmentState.PENDING)
            .anyMatch(item -> !completeHashes.contains(item.descriptor().sha256()));
  }

  private static RequestRejectedException createConflict(String code, String message) {
    return new RequestRejectedException(RequestRejectedException.Reason.CONFLICT, code, message);
  }
}
