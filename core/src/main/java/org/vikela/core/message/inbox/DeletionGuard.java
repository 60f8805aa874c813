package org.vikela.core.message.inbox;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.attachment.Attachments;
import org.vikela.core.message.facility.SecondReceipt;

/** Rejects the deletion of an inbox entry if it would lose more than the client has seen. */
public record DeletionGuard(Kernel kernel, InboxLog log, Attachments attachments) {
  /**
   * Throws a {@link RequestRejectedException} unless a client may delete entry {@code index}.
   *
   * @param expectedMessageId the id that the client read in the entry, or null if it states none
   */
  public void requireDeletable(long index, @Nullable Long expectedMessageId) {
    StoredRecord stored = log.getRecords().requireAt(index);
    if (isRepairAwaited(index)) {
      throw createConflict(
          "repair_pending",
          "damaged inbox entry "
              + index
              + " has not been forwarded, and another member may still repair it; it can be"
              + " deleted once its note has expired or been confirmed, and this device has"
              + " synchronized with every member");
    } else if (log.getPayloads().findPayload(stored.record) != null) {
      if (expectedMessageId == null && stored.repairedIndex >= index) {
        throw createConflict(
            "entry_repaired",
            "damaged inbox entry "
                + index
                + " was repaired, and is a note again; to erase that, read it and pass its"
                + " message_id, as 'vikela inbox --delete-repaired' does");
      }
      requireCompleteOriginal(stored);
    }
  }

  /**
   * Returns whether entry {@code index} is damaged, a forwarder of this device lacks its note, and
   * another member may have or get a copy. A tombstone would refuse that copy.
   */
  public boolean isRepairAwaited(long index) {
    StoredRecord stored = log.getRecords().findAt(index);
    if (stored == null
        || !log.getPayloads().isLost(stored.record)
        || !log.getForwarders().isAwaitedLocally(stored.record)) {
      return false;
    }
    // A sync at the age of the damage may have preceded it.
    long windowMicros = InboxRepair.getMicrosSinceDamage(kernel) - 1;
    FacilityNotes.Note note = log.getFacilityNotes().findNote(stored.record.messageId());
    if (note != null && !note.replicated()) {
      // Until the grace period ends, the sender and carriers offer the note to a second member.
      long offerMicros = note.header().ttlSeconds() * Micros.SECOND + SecondReceipt.GRACE_MICROS;
      windowMicros = Math.min(windowMicros, log.getAge(stored).minimumMicros() - offerMicros);
    }
    return attachments.lacksSyncWithin(stored.record.stream().destination(), windowMicros);
  }

  /** A repeat is redundant only if its original has all its attachments. */
  private void requireCompleteOriginal(StoredRecord repeat) {
    NoteResolver.Status status = log.getResolver().resolveNote(repeat.record);
    Long originalId = status.repeatedId();
    StoredRecord original = originalId == null ? null : log.getRecords().findNote(originalId);
    if (original != null
        && log.getPayloads().findPayload(original.record) != null
        && status.findRetractionId(NoteResolver.Verdict.APPLIED) == null
        && lacksAttachment(listAttachments(original.record), listAttachments(repeat.record))) {
      long originalIndex = original.getLatest().index();
      throw createConflict(
          "original_incomplete",
          "inbox entry "
              + repeat.getLatest().index()
              + " repeats entry "
              + originalIndex
              + ", but has or awaits an attachment that entry "
              + originalIndex
              + " lacks; to erase both, delete that entry first");
    }
  }

  private AttachmentList listAttachments(InboxRecord note) {
    NoteContent content = log.getPayloads().findContent(note);
    return attachments.listReceived(
        note.stream().sender(),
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
            .filter(
                item ->
                    item.readable()
                        || item.state() == AttachmentState.PENDING
                        || item.state() == AttachmentState.MISSING)
            .anyMatch(item -> !completeHashes.contains(item.descriptor().sha256()));
  }

  private static RequestRejectedException createConflict(String code, String message) {
    return new RequestRejectedException(RequestRejectedException.Reason.CONFLICT, code, message);
  }
}
