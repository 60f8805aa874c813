package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/**
 * Tracks the notes that were held back at a fence, and decides which second entry ends their
 * quarantine.
 */
final class RestoredNoteChecker {
  private record NoteSet(Commit commit, List<Long> messageIds) {}

  private final World world;

  /** The notes that each commit left held back. */
  private final List<NoteSet> heldBackSets = new ArrayList<>();

  /** The notes that were held back when each fence began. */
  private final List<NoteSet> fencedSets = new ArrayList<>();

  /** Those of them that a member appended after their expiry, and not as a colleague's copy. */
  private final List<NoteSet> appendedSets = new ArrayList<>();

  RestoredNoteChecker(World world) {
    this.world = world;
  }

  /** Must precede {@link #recordExpiredAppend} for the same commit. */
  void recordCommit(TestDevice member, WriteBatch batch) {
    Commit head = world.disks.getHead(member);
    if (batch.events().stream().anyMatch(Fenced.class::isInstance)) {
      heldBackSets.stream()
          .filter(set -> head.includesCommit(set.commit()))
          .reduce((earlier, later) -> later)
          .ifPresent(parent -> fencedSets.add(new NoteSet(head, parent.messageIds())));
    }
    heldBackSets.add(new NoteSet(head, Inbox.readHeldBackIds(member.getStore())));
  }

  boolean wasHeldBackAtFence(TestDevice device, long sealedId) {
    return containsId(fencedSets, device, sealedId);
  }

  void recordExpiredAppend(TestDevice member, FacilityNote note) {
    if (wasHeldBackAtFence(member, note.messageId)) {
      appendedSets.add(new NoteSet(world.disks.getHead(member), List.of(note.messageId)));
    }
  }

  /**
   * Returns whether {@code entry} is the only successor of a quarantined entry, and something can
   * have ended that quarantine: a colleague's copy of a note that a fence of the present disk of
   * {@code member} quarantined, or, if {@code mayBeRevoked}, a colleague's facts or a decision.
   * Deletion erases both entries.
   */
  boolean isRelease(
      TestDevice member,
      FacilityNote note,
      InboxEntry entry,
      List<InboxEntry> entries,
      boolean mayBeRevoked) {
    boolean restored =
        containsId(appendedSets, member, note.messageId)
            && note.holders.stream().anyMatch(holder -> !holder.equals(member));
    return entry.acceptedFromIndex() != 0
        && (restored || mayBeRevoked)
        && entries.stream()
            .anyMatch(
                earlier ->
                    earlier.index() == entry.acceptedFromIndex()
                        && (earlier.acceptedFromIndex() == 0 || mayBeRevoked)
                        && earlier.successorIndex() == entry.index()
                        && Objects.equals(earlier.messageId(), entry.messageId())
                        && earlier.kind()
                            == (entry.kind() == InboxEntry.Kind.DELETED
                                ? InboxEntry.Kind.DELETED
                                : InboxEntry.Kind.QUARANTINED));
  }

  private boolean containsId(List<NoteSet> sets, TestDevice member, long id) {
    return sets.stream()
        .anyMatch(
            set -> set.messageIds().contains(id) && world.disks.hasCommit(member, set.commit()));
  }
}
