package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;

class ReaddressTest extends NoteFixture {
  @BeforeEach
  void makeFirstCommits() {
    commitDeferredWrites();
  }

  @Test
  void notesThatNeverLeftKeepTheirIdsAndSequences() {
    long firstId = sendNote("first");
    long secondId = sendNote("second");
    restoreAndBoot(destination, new MemoryStore());

    network.runSessions(sender, destination);

    assertThat(TestApp.readInbox(destination))
        .extracting("message.messageId", "sequence")
        .containsExactly(tuple(firstId, 1L), tuple(secondId, 2L));
    assertThat(getState(sender, firstId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void ofTheNotesThatLeftOnlyThoseWrittenAfterTheFenceAreReaddressed() {
    long olderId = sendNote("may have been shown");
    network.runFor(Micros.HOUR);
    restoreAndBoot(destination, new MemoryStore());
    network.runFor(Micros.HOUR);
    sendNote("written after the fence");
    network.runSessions(sender, carrier, destination);
    network.runFor(Micros.DAY);

    network.runSessions(carrier, secondCarrier, sender, carrier, destination);

    assertThat(readTexts(destination)).containsExactly("written after the fence");
    assertThat(
            Objects.requireNonNull(TestApp.readInbox(destination).get(0).message())
                .delay()
                .minimumMicros())
        .isCloseTo(Micros.DAY, within(2 * Micros.MINUTE));
    assertReported(olderId);
  }

  @Test
  void senderRestoredWithItsCounterDoesNotTrustThatANoteNeverLeft() {
    long messageId = sendNote("shown once");
    Runnable restore = backUpWithCounter(sender);
    network.runSessions(sender, carrier, destination);
    restore.run();
    restoreAndBoot(destination, new MemoryStore());
    network.runFor(Micros.HOUR);

    network.runSessions(sender, destination);

    assertThat(readTexts(destination)).isEmpty();
    assertReported(messageId);
  }

  @Test
  void noteWrittenBetweenARestoreAndItsFenceIsNotReaddressed() {
    Runnable restore = backUpWithCounter(destination);
    commitDeferredWrites();
    network.runSessions(destination, thirdCarrier);
    restore.run();
    network.runFor(Micros.HOUR);
    sendNote("shown once");
    network.runSessions(sender, carrier, destination);
    List<Fenced> fences = recordEvents(Fenced.class);

    network.runSessions(thirdCarrier, destination);
    network.runFor(Micros.HOUR);
    network.runSessions(sender, destination);

    assertThat(fences).hasSize(1);
    assertThat(readTexts(destination)).containsExactly("shown once");
  }

  @Test
  void notesBeyondTheLimitOfOneCommitAreReaddressedInOrder() {
    List<Long> messageIds = new ArrayList<>();
    for (int index = 0; index < 70; index++) {
      messageIds.add(sendNote("x".repeat(65_000)));
    }
    messageIds.add(
        TestAttachments.sendReferral(
            sender, destination.getDeviceId(), TestAttachments.createPhoto("wound.jpg", 100)));
    restoreAndBoot(destination, new MemoryStore());
    List<NoteEvent.NoteResealed> resealed = recordEvents(NoteEvent.NoteResealed.class);

    network.getRadio().openLink(sender, destination);
    network.runUntil(() -> !resealed.isEmpty(), Micros.MINUTE);
    assertThat(resealed).hasSizeLessThan(messageIds.size());
    assertThatThrownBy(() -> sendNote("too early")).hasMessageContaining("retry");
    network.runUntilLinksClose();
    messageIds.add(sendNote("last"));
    network.runSessions(sender, destination);

    assertThat(TestApp.readInbox(destination)).map(InboxEntry::messageId).isEqualTo(messageIds);
    assertThat(TestAttachments.listReceived(destination))
        .map(AttachmentList.Item::state)
        .containsExactly(AttachmentState.COMPLETE);
  }

  @Test
  void killBetweenTwoBatchesDoesNotDeliverANoteWithoutItsRetraction() {
    long retractedId = sendNote("wrong");
    for (int index = 0; index < 70; index++) {
      sendNote("x".repeat(65_000));
    }
    long retractionId = TestApp.retractNote(sender, retractedId, "");
    restoreAndBoot(destination, new MemoryStore());
    List<NoteEvent.NoteResealed> resealed = recordEvents(NoteEvent.NoteResealed.class);
    network.getRadio().openLink(sender, destination);
    network.runUntil(() -> !resealed.isEmpty(), Micros.MINUTE);

    sender.restartProcess();
    network.runUntilLinksClose();
    network.runSessions(sender, destination);

    assertReported(retractionId);
    assertThat(TestApp.readInbox(destination))
        .map(InboxEntry::messageId)
        .isNotEmpty()
        .doesNotContain(retractedId);
    assertReported(retractedId);
  }

  @Test
  void noteAndItsRetractionInOneBatchAreBothReaddressed() {
    long retractedId = sendNote("wrong");
    long retractionId = TestApp.retractNote(sender, retractedId, "");
    restoreAndBoot(destination, new MemoryStore());

    network.runSessions(sender, destination);

    assertThat(TestApp.getMessage(destination, retractedId).retractionId()).isEqualTo(retractionId);
  }

  private void assertReported(long messageId) {
    assertThat(TestApp.getOutboxEntry(sender, messageId).reason())
        .isEqualTo(UndeliverableReason.DESTINATION_RESET);
  }
}
