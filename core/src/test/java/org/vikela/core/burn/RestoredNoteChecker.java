package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** Decides which second entry of a facility's note ends the quarantine after a fence. */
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

  void recordExpiredAppend(TestDevice member, FacilityNote note) {
    if (containsNote(fencedSets, member, note)) {
      appendedSets.add(new NoteSet(world.disks.getHead(member), List.of(note.messageId)));
    }
  }

  /**
   * Returns whether {@code entry} is the only successor of an entry that a fence of the present
   * disk of {@code member} quarantined, and a colleague has had {@code note}. Deletion erases both
   * entries.
   */
  boolean isRelease(
      TestDevice member, FacilityNote note, InboxEntry entry, List<InboxEntry> entries) {
    return entry.acceptedFromIndex() != 0
        && containsNote(appendedSets, member, note)
        && note.holders.stream().anyMatch(holder -> !holder.equals(member))
        && entries.stream()
            .anyMatch(
                earlier ->
                    earlier.index() == entry.acceptedFromIndex()
                        && earlier.acceptedFromIndex() == 0
                        && earlier.successorIndex() == entry.index()
                        && Objects.equals(earlier.messageId(), entry.messageId())
                        && switch (entry.kind()) {
                          case MESSAGE -> earlier.kind() == InboxEntry.Kind.QUARANTINED;
                          case DELETED -> earlier.kind() == InboxEntry.Kind.DELETED;
                          default -> false;
                        });
  }

  private boolean containsNote(List<NoteSet> sets, TestDevice member, FacilityNote note) {
    return sets.stream()
        .anyMatch(
            set ->
                set.messageIds().contains(note.messageId)
                    && world.disks.hasCommit(member, set.commit()));
  }
}
