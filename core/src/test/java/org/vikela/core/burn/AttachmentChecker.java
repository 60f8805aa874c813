package org.vikela.core.burn;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteWriter;

/**
 * Attachments are whole or unreadable, their states are true, and each one ends with an outcome.
 */
record AttachmentChecker(World world, List<Submission> submissions) {
  private static final int NOTE_INTERVAL = 6;
  private static final int MAX_BYTES = 20_000;

  /** Draws nothing from the run's random source, so each seed keeps its actions. */
  static List<Attachment> createAttachments(int serial) {
    SplittableRandom random = new SplittableRandom(serial);
    return IntStream.range(0, serial % NOTE_INTERVAL == 1 ? random.nextInt(1, 3) : 0)
        .mapToObj(
            position ->
                TestAttachments.createPhoto(serial + "-" + position, random.nextInt(MAX_BYTES)))
        .toList();
  }

  static boolean isFragmentStored(TestDevice device, AttachmentId id, int index) {
    byte[] key =
        new ByteWriter()
            .writeInt(id.senderIndex())
            .writeLong(id.messageId())
            .writeByte(id.position())
            .writeByte(index)
            .toByteArray();
    return device.getStore().get(MessageTables.ATTACHMENT_FRAGMENT, key) != null;
  }

  void recordCommit(TestDevice device) {
    for (Submission note : submissions) {
      if (!note.destination.equals(device) || note.forms.isEmpty()) {
        continue;
      }
      for (int position = 0; position < note.request.attachments().size(); position++) {
        AttachmentId id =
            new AttachmentId(note.sender.getIndex(), note.forms.get(0).sealedId(), position);
        int count =
            Fragment.countFragments(note.request.attachments().get(position).getDescriptor());
        for (int index = 0; index < count; index++) {
          if (isFragmentStored(device, id, index)) {
            note.fragmentCommits.merge(
                List.of(position, index),
                world.disks.getHead(device),
                (earlier, head) -> head.includesCommit(earlier) ? earlier : head);
          }
        }
      }
    }
  }

  /** Checks that a live note which both its sender and its destination have is complete. */
  void verifyArrival(Submission note) {
    if (note.entry == null
        || note.erased
        || world.isWithdrawn(note.sender, Member.getGenerationOf(note.entry.incarnation()))
        || note.getExpiryMicros() <= world.network.getNowMicros() + Micros.HOUR) {
      return;
    }
    for (InboxEntry entry : TestApp.readInbox(note.destination)) {
      if (Objects.equals(entry.messageId(), note.entry.messageId())) {
        for (AttachmentList.Item item :
            note.destination.read(
                services -> services.messages().getAttachments().listReceived(entry).items())) {
          world.countEvent("attachment verified");
          world.assertTrue(
              item.state() == AttachmentState.COMPLETE,
              "a live attachment has not arrived",
              item,
              note);
        }
      }
    }
  }

  void checkDevice(TestDevice device, Messages messages) {
    for (Submission note : submissions) {
      if (note.sender.equals(device)) {
        listSent(note, messages).forEach(item -> checkSent(note, item));
      }
    }
    if (submissions.stream()
        .allMatch(
            note -> note.request.attachments().isEmpty() || !note.destination.equals(device))) {
      return;
    }
    for (InboxEntry entry : messages.readInbox(0, Integer.MAX_VALUE)) {
      for (AttachmentList.Item item : messages.getAttachments().listReceived(entry).items()) {
        byte[] body = Objects.requireNonNull(entry.message()).content().body();
        checkReceived(submissions.get(ByteBuffer.wrap(body).getInt()), item, messages);
      }
    }
  }

  /** Checks that the sender of each of {@code notes} has an outcome for its attachments. */
  void verifyOutcomes(List<Submission> notes) {
    for (Submission note : notes) {
      for (AttachmentList.Item item :
          note.sender.read(services -> listSent(note, services.messages()))) {
        world.assertTrue(
            item.state() != AttachmentState.SAVED, "an attachment has no outcome", note, item);
      }
    }
  }

  void checkSent(Submission note, AttachmentList.Item item) {
    checkState(note, item);
    world.assertTrue(item.readable(), "a saved note lacks its attachment", note, item);
    if (item.state() == AttachmentState.DELIVERED) {
      for (int index = 0; index < Fragment.countFragments(item.descriptor()); index++) {
        Commit commit = note.fragmentCommits.get(List.of(item.id().position(), index));
        world.assertTrue(
            isFragmentStored(note.destination, item.id(), index)
                || (commit != null && !world.disks.hasCommit(note.destination, commit)),
            "a delivered attachment is not on its destination's flash",
            note,
            item);
      }
    }
  }

  private void checkReceived(Submission note, AttachmentList.Item item, Messages messages) {
    checkState(note, item);
    Attachment expected = note.request.attachments().get(item.id().position());
    Attachment served = messages.getAttachments().readAttachment(item.id());
    world.assertTrue(
        item.descriptor().equals(expected.getDescriptor())
            && (item.state() == AttachmentState.COMPLETE
                ? served != null && Arrays.equals(served.getContent(), expected.getContent())
                : served == null),
        "an attachment differs from what was sent",
        note,
        item);
  }

  private boolean isSenderWithdrawn(Submission note) {
    return note.forms.stream()
        .anyMatch(
            form -> world.isWithdrawn(note.sender, Member.getGenerationOf(form.incarnation())));
  }

  private void checkState(Submission note, AttachmentList.Item item) {
    world.countEvent("attachment " + item.state());
    boolean expired =
        item.state() == AttachmentState.MISSING
            // A withdrawn handset gets no more receipts, so it stops waiting at once.
            || (item.state() == AttachmentState.EXPIRED_UNCONFIRMED && !isSenderWithdrawn(note));
    world.assertTrue(
        !expired || world.network.getNowMicros() >= note.getExpiryMicros(),
        "an attachment expired early",
        note,
        item);
    world.assertTrue(
        item.state() != AttachmentState.DAMAGED, "an attachment is damaged", note, item);
  }

  private static List<AttachmentList.Item> listSent(Submission note, Messages messages) {
    if (note.entry == null || note.request.attachments().isEmpty()) {
      return List.of();
    }
    NoteContent content = messages.findOutboxContent(note.entry.messageId());
    return content == null
        ? List.of()
        : messages.getAttachments().listSent(note.entry.messageId(), content).items();
  }
}
