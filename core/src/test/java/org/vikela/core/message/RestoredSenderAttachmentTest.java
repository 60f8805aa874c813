package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

/** A restore can erase a sender's knowledge that a reset destination has its note. */
class RestoredSenderAttachmentTest extends NoteFixture {
  private static final int SPACE_FOR_NOTES_ONLY_BYTES = 6 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void attachmentOfAReaddressedNoteArrives(boolean noteArrivesBeforeRestore) {
    commitDeferredWrites();
    MemoryStore snapshot = sendReferral();
    restoreAndBoot(destination, new MemoryStore());
    destination
        .getStore()
        .setMaxFreeBytes(noteArrivesBeforeRestore ? SPACE_FOR_NOTES_ONLY_BYTES : 500_000);
    carrier.getStore().setMaxFreeBytes(SPACE_FOR_NOTES_ONLY_BYTES);
    network.runSessions(destination, sender, carrier);
    destination.getStore().setMaxFreeBytes(Long.MAX_VALUE);

    restoreAndBoot(sender, snapshot);
    network.runSessions(sender, destination, carrier);
    network.runSessions(destination, sender, destination);

    assertReceivedState(AttachmentState.COMPLETE);
  }

  @Test
  void requestIsRepeatedToASenderThatLostIt() {
    sendReferral();
    destination.getStore().setMaxFreeBytes(SPACE_FOR_NOTES_ONLY_BYTES);
    network.runSessions(sender, destination);
    commitDeferredWrites();
    MemoryStore senderSnapshot = sender.getStore().takeSnapshot();
    MemoryStore destinationSnapshot = destination.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreAndBoot(destination, destinationSnapshot);
    destination.getStore().setMaxFreeBytes(SPACE_FOR_NOTES_ONLY_BYTES);
    network.runSessions(sender, destination, sender);
    assertReceivedState(AttachmentState.PENDING);

    restoreAndBoot(sender, senderSnapshot);
    destination.getStore().setMaxFreeBytes(Long.MAX_VALUE);
    network.runSessions(sender, destination, sender);

    assertReceivedState(AttachmentState.COMPLETE);
  }

  @Test
  void attachmentOfANoteThatARestoredDestinationHeldBackArrives() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    TestAttachments.sendReferral(
        sender, destination.getDeviceId(), TestAttachments.createPhoto("wound.jpg", 1_000));
    // The carrier takes the referral, but has no space for its attachment.
    carrier.getStore().setMaxFreeBytes(SPACE_FOR_NOTES_ONLY_BYTES);
    network.runSessions(sender, carrier, destination);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreAndBoot(destination, snapshot);
    network.runFor(Micros.MINUTE);
    assertReceivedState(AttachmentState.PENDING);

    network.runSessions(sender, destination, sender);

    assertReceivedState(AttachmentState.COMPLETE);
  }

  /** Returns the sender's store after the note is saved. */
  private MemoryStore sendReferral() {
    TestAttachments.sendReferral(
        sender, destination.getDeviceId(), TestAttachments.createPhoto("wound.jpg", 1_000));
    return sender.getStore().takeSnapshot();
  }

  private void assertReceivedState(AttachmentState expected) {
    assertThat(TestApp.readTexts(destination)).containsExactly("referral");
    assertThat(TestAttachments.listReceived(destination))
        .extracting(AttachmentList.Item::state)
        .containsExactly(expected);
  }
}
