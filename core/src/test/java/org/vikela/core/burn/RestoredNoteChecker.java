package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

  private record Position(TestDevice device, long epoch, long index) {}

  private final World world;
  private final Set<Position> messagePositions = new HashSet<>();
  private final Set<Position> withheldPositions = new HashSet<>();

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

  /** A client has listed {@code entry} as quarantined, so that its cursor may have skipped it. */
  void recordWithheldListing(TestDevice device, InboxEntry entry) {
    withheldPositions.add(getPosition(device, entry));
  }

  /** Must get each entry that {@code device} lists, before {@link #isRelease} does. */
  void recordEntry(TestDevice device, InboxEntry entry) {
    if (entry.kind() == InboxEntry.Kind.MESSAGE) {
      messagePositions.add(getPosition(device, entry));
    }
  }

  /**
   * Returns whether {@code entry} is the only successor of a quarantined entry, and something can
   * have ended that quarantine: a colleague's copy of a note that a fence of the present disk of
   * {@code member} quarantined, a member's reading or decision, or the recovery of a lost roster.
   */
  boolean isRelease(
      TestDevice member, FacilityNote note, InboxEntry entry, List<InboxEntry> entries) {
    if (!isSuccessor(member, entry, entries)) {
      return false;
    }
    boolean restored =
        containsId(appendedSets, member, note.messageId)
            && note.holders.stream().anyMatch(holder -> !holder.equals(member))
            && entry.kind() != InboxEntry.Kind.QUARANTINED
            && entries.get((int) entry.acceptedFromIndex() - 1).acceptedFromIndex() == 0;
    return restored
        || world.mayHaveForgottenRevocation(member)
        || ((note.readByMember || note.acceptedByMember)
            && world.mayBeSuspect(member, note.sender, note.incarnation));
  }

  /**
   * Returns whether {@code entry} is the only successor of a quarantined entry that a cursor may
   * have skipped. One that was a message can be skipped only after a listing in quarantine, or on a
   * branch that a fence has ended. Deletion erases both entries.
   */
  boolean isSuccessor(TestDevice device, InboxEntry entry, List<InboxEntry> entries) {
    if (entry.acceptedFromIndex() == 0 || entry.acceptedFromIndex() >= entry.index()) {
      return false;
    }
    InboxEntry earlier = entries.get((int) entry.acceptedFromIndex() - 1);
    Position position = getPosition(device, earlier);
    return earlier.successorIndex() == entry.index()
        && Objects.equals(earlier.messageId(), entry.messageId())
        && earlier.kind()
            == (entry.kind() == InboxEntry.Kind.DELETED
                ? InboxEntry.Kind.DELETED
                : InboxEntry.Kind.QUARANTINED)
        && (!messagePositions.contains(position)
            || withheldPositions.contains(position)
            || earlier.destinationIncarnation() != entry.destinationIncarnation());
  }

  private static Position getPosition(TestDevice device, InboxEntry entry) {
    return new Position(device, entry.destinationEpoch(), entry.index());
  }

  private boolean containsId(List<NoteSet> sets, TestDevice member, long id) {
    return sets.stream()
        .anyMatch(
            set -> set.messageIds().contains(id) && world.disks.hasCommit(member, set.commit()));
  }
}
