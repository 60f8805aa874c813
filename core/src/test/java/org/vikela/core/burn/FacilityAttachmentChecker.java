package org.vikela.core.burn;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.testing.TestDevice;

/**
 * A facility's attachments are whole or unreadable, are erased with their note, and are confirmed
 * truthfully.
 */
final class FacilityAttachmentChecker {
  private final World world;

  /** The attachments that two disks have had at the same time, whole or as a tombstone. */
  private final Set<AttachmentId> replicatedIds = new HashSet<>();

  /** The commits after which a member's disk had each whole attachment. */
  private final Map<AttachmentId, Set<Commit>> wholeCommits = new HashMap<>();

  FacilityAttachmentChecker(World world) {
    this.world = world;
  }

  void recordHolders(Set<TestDevice> members, FacilityNote note) {
    for (AttachmentId id : listIds(note)) {
      int holderCount = 0;
      for (TestDevice member : members) {
        boolean whole = countStoredFragments(member, note, id) == countFragments(note, id);
        if (whole) {
          wholeCommits.computeIfAbsent(id, key -> new HashSet<>()).add(world.disks.getHead(member));
        }
        if (whole || note.tombstoneHolders.contains(member)) {
          holderCount++;
        }
      }
      if (holderCount >= 2) {
        replicatedIds.add(id);
      }
    }
  }

  /** Returns whether the present disk of none of {@code members} has had some attachment whole. */
  boolean hasUnreceivedAttachment(FacilityNote note, List<TestDevice> members) {
    return listIds(note).stream()
        .anyMatch(
            id ->
                wholeCommits.getOrDefault(id, Set.of()).stream()
                    .noneMatch(
                        commit ->
                            members.stream()
                                .anyMatch(member -> world.disks.hasCommit(member, commit))));
  }

  void checkEntry(TestDevice member, FacilityNote note, InboxEntry entry, Messages messages) {
    if (entry.message() == null) {
      for (AttachmentId id : listIds(note)) {
        world.countEvent("attachment deleted");
        world.assertTrue(
            countStoredFragments(member, note, id) == 0
                || messages.findOutboxContent(note.messageId) != null,
            "an attachment outlived its note",
            member,
            note);
      }
      return;
    }
    for (AttachmentList.Item item : messages.getAttachments().listReceived(entry).items()) {
      world.countEvent("attachment " + item.state());
      Attachment expected = note.request.attachments().get(item.id().position());
      Attachment served = messages.getAttachments().readAttachment(item.id());
      boolean truthful =
          switch (item.state()) {
            case COMPLETE ->
                served != null && Arrays.equals(served.getContent(), expected.getContent());
            case PENDING -> served == null;
            case MISSING -> served == null && note.expiryMicros <= world.network.getNowMicros();
            default -> false;
          };
      world.assertTrue(truthful, "an attachment's state or content is wrong", member, note, item);
    }
  }

  /**
   * Checks that one member has had all of each delivered attachment of {@code note}. If it is
   * {@code confirmed}, two must have had each one that did not fail.
   */
  void checkSent(FacilityNote note, boolean confirmed, Messages messages) {
    NoteContent content = messages.findOutboxContent(note.messageId);
    if (content == null) {
      return;
    }
    for (AttachmentList.Item item :
        messages.getAttachments().listSent(note.messageId, content).items()) {
      checkSentItem(note, confirmed, item);
    }
  }

  void checkSentItem(FacilityNote note, boolean confirmed, AttachmentList.Item item) {
    world.assertTrue(
        item.state() != AttachmentState.DELIVERED || wholeCommits.containsKey(item.id()),
        "no member has had all of a delivered attachment",
        note,
        item);
    if (confirmed) {
      world.countEvent("confirmed with attachment " + item.state());
      world.assertTrue(
          item.state() == AttachmentState.EXPIRED_UNCONFIRMED
              || item.state() == AttachmentState.UNDELIVERABLE
              || replicatedIds.contains(item.id()),
          "a note is confirmed, but two members never had its attachment",
          note,
          item);
    }
  }

  /** Checks that all of {@code members} that show {@code note} have the same attachments. */
  void verifyConvergence(FacilityNote note, List<TestDevice> members) {
    for (AttachmentId id : listIds(note)) {
      List<Long> counts =
          members.stream().map(member -> countStoredFragments(member, note, id)).toList();
      world.assertTrue(
          new HashSet<>(counts).size() <= 1,
          "the members' attachments differ",
          note,
          members,
          counts);
    }
  }

  private static List<AttachmentId> listIds(FacilityNote note) {
    return IntStream.range(0, note.request.attachments().size())
        .mapToObj(position -> new AttachmentId(note.sender.getIndex(), note.messageId, position))
        .toList();
  }

  private static long countStoredFragments(TestDevice device, FacilityNote note, AttachmentId id) {
    return listStoredIndexes(device, note, id).size();
  }

  private static List<Integer> listStoredIndexes(
      TestDevice device, FacilityNote note, AttachmentId id) {
    return IntStream.range(0, countFragments(note, id))
        .filter(index -> AttachmentChecker.isFragmentStored(device, id, index))
        .boxed()
        .toList();
  }

  private static int countFragments(FacilityNote note, AttachmentId id) {
    return Fragment.countFragments(note.request.attachments().get(id.position()).getDescriptor());
  }
}
