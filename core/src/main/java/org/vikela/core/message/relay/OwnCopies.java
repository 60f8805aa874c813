package org.vikela.core.message.relay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.attachment.SentFragment;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.outbox.Outbox;

/** Finds the copies of this device's notes that still have to reach their destinations. */
public final class OwnCopies {
  private final DeviceClock clock;
  private final CopyBuffer buffer;
  private final Outbox outbox;
  private final SentAttachments attachments;
  private final Receipts receipts;

  OwnCopies(
      DeviceClock clock,
      CopyBuffer buffer,
      Outbox outbox,
      SentAttachments attachments,
      Receipts receipts) {
    this.clock = clock;
    this.buffer = buffer;
    this.outbox = outbox;
    this.attachments = attachments;
    this.receipts = receipts;
  }

  /** Returns the copies of the notes that were sent as urgent. */
  public List<Copy> listUrgentNotes() {
    return buffer.listCopies(
        copy -> buffer.isOwn(copy) && copy.wasSentUrgent() && !copy.isRetained());
  }

  /** Returns whether {@code copy} was discarded, has expired or has a receipt. */
  public boolean hasEnded(Copy copy) {
    return copy.getTokenCount() == 0 || copy.isRetained() || receipts.isDelivered(copy);
  }

  public boolean isSaved(Copy note) {
    return hasState(note, OutboxState.SAVED);
  }

  public boolean isDelivered(Copy note) {
    return hasState(note, OutboxState.DELIVERED);
  }

  /** Returns the copy of the latest sealed form of the note with {@code messageId}. */
  public @Nullable Copy findNote(long messageId) {
    Long sealedId = outbox.getLog().findSealedId(messageId);
    return sealedId == null ? null : buffer.findCopy(sealedId);
  }

  /** Returns whether {@code note} only fills the position of a cancelled note. */
  public boolean isPlaceholder(Copy note) {
    return hasState(note, OutboxState.CANCELLED);
  }

  /** Returns the unexpired notes for {@code destination} that no receipt covers, in send order. */
  public List<Copy> listPendingNotes(int destination) {
    SendOrder receipted = outbox.getFacilities().findReceipted(destination);
    return buffer.getOwnCopies(destination).stream()
        .filter(copy -> SendOrder.of(copy.getStream(), copy.getSequence()).isAfter(receipted))
        .filter(copy -> copy.getExpiryMicros() > clock.getAgeMicros())
        .collect(Collectors.toList());
  }

  /**
   * Returns the fragments of {@code notes}, which are for {@code destination}. Those with one
   * member's receipt are included, as another member may lack them.
   */
  public List<Copy> listFragments(int destination, List<Copy> notes) {
    Set<Copy> parents = new HashSet<>(notes);
    Map<Long, Boolean> selectionByMessageId = new HashMap<>();
    List<Copy> fragments = new ArrayList<>();
    for (Copy fragment : buffer.getOwnFragments(destination)) {
      SentFragment form = attachments.findSealedForm(fragment.getHash());
      if (form != null
          && selectionByMessageId.computeIfAbsent(
              form.messageId(), id -> parents.contains(findNote(id)))) {
        fragments.add(fragment);
      }
    }
    return fragments;
  }

  /** Returns the token count with which {@code note} was created. */
  public int findCopyLimit(Copy note) {
    return outbox.getLog().findCopyLimit(note.getMessageId());
  }

  private boolean hasState(Copy note, OutboxState state) {
    OutboxEntry entry = outbox.getLog().findEntry(note.getMessageId());
    return entry != null && entry.state() == state;
  }
}
