package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.platform.CommitCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;

/** What the commit counter proves to a sender whose store is restored. */
class SenderRestoreTest extends NoteFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationOutlivesARestore(boolean successorSealed) {
    long messageId = sendNote("wrong");
    if (successorSealed) {
      sendNote("next");
    }
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    TestApp.cancelNote(sender, messageId);

    restoreAndBoot(sender, snapshot);
    if (!successorSealed) {
      sendNote("next");
    }
    network.runSessions(sender, destination);

    assertThat(TestApp.readTexts(destination)).containsExactly("next");
    assertThat(TestApp.getState(sender, messageId)).isEqualTo(OutboxState.CANCELLED);
  }

  @Test
  void carrierTakesThePredecessorOfAnUrgentNoteAfterARestore() {
    long messageId = sendNote("routine");
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    network.runSessions(sender, secondCarrier);
    restoreAndBoot(sender, snapshot);
    sender.boot();

    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    handOver(carrier);
    assertThat(countTokens(messageId)).isLessThanOrEqualTo(COPY_LIMIT);
    network.runSessions(carrier, destination);

    assertThat(TestApp.readTexts(destination)).containsExactly("routine", "urgent");
  }

  @Test
  void spareTokenThatLeftIsNotRevivedByASecondRestore() {
    long messageId = TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    commitDeferredWrites();
    restoreAndBoot(sender, snapshot);
    assertThat(TestApp.getTokenCount(sender, messageId)).isEqualTo(2);
    handOver(carrier);

    restoreAndBoot(sender, snapshot);

    assertThat(TestApp.getTokenCount(sender, messageId)).isEqualTo(1);
  }

  @Test
  void restoredCounterDoesNotVouchForALaterSnapshot() {
    Runnable restoreImage = backUpWithCounter(sender);
    byte[] records = sender.getCounter().readRecords();
    long messageId = TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    commitDeferredWrites();
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    handOver(carrier);
    sender.getCounter().writeRecords(records);
    restoreImage.run();
    IntStream.range(0, 10).forEach(index -> commitDeferredWrites());

    restoreAndBoot(sender, snapshot);

    assertThat(TestApp.getTokenCount(sender, messageId)).isEqualTo(1);
  }

  @Test
  void repeatedCancellationOfAReplyClearsTheAnsweredMark() {
    long referralId = TestApp.sendNote(destination, sender, "referral");
    network.runSessions(destination, sender);
    NoteRequest reply =
        NoteRequest.of(destination.getDeviceId(), new byte[] {1}, Priority.URGENT)
            .withReferences(referralId, null);
    long replyId = sender.call(services -> services.messages().send(reply)).messageId();
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    TestApp.cancelNote(sender, replyId);

    restoreAndBoot(sender, snapshot);

    assertThat(TestApp.readInbox(sender).get(0).marks().answered()).isFalse();
  }

  @Test
  void placeholderOfARepeatedCancellationKeepsItsSpareTokenAcrossARestart() {
    long messageId = sendNote("wrong");
    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    TestApp.cancelNote(sender, messageId);
    restoreAndBoot(sender, snapshot);

    sender.boot();
    commitDeferredWrites();

    assertThat(CopyBuffer.readCopies(sender.getStore()))
        .filteredOn(Copy::isPlaceholder)
        .map(Copy::getTokenCount)
        .containsExactly(2);
  }

  @Test
  void notesAfterARestoreWithoutTheCounterWaitVisiblyForADirectContact() {
    sendNote("routine");
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    sender.getCounter().write(CommitCounter.LOST);
    sender.getCounter().writeRecords(new byte[0]);
    restoreAndBoot(sender, snapshot);

    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    handOver(carrier);
    network.runSessions(carrier, destination);

    assertThat(TestApp.readTexts(destination)).isEmpty();
    assertThat(TestApp.getStatistics(destination).heldBackCount()).isEqualTo(1);
    network.runSessions(sender, destination);
    assertThat(TestApp.readTexts(destination)).containsExactly("routine", "urgent");
  }

  @Test
  void storeRestoredWithAStaleCounterRevivesNoToken() {
    verifyRestoreWithStaleCounter(true);
  }

  @Test
  void storeRestoredWithALaterImageOfTheCountersVolumeRevivesOnlyTheSpareToken() {
    verifyRestoreWithStaleCounter(false);
  }

  @Test
  void restoreThatAPeerDetectsLeavesOneToken() {
    long messageId = sendNote("routine");
    Runnable restoreImage = backUpWithCounter(sender);
    byte[] records = sender.getCounter().readRecords();
    network.runSessions(sender, carrier, sender);
    sender.getCounter().writeRecords(records);
    restoreImage.run();
    List<NoteEvent.CopyHeld> events = recordEvents(NoteEvent.CopyHeld.class);

    network.runSessions(sender, carrier);

    assertThat(events)
        .filteredOn(
            event ->
                event.cause() == NoteEvent.CopyHeld.Cause.KEPT && event.messageId() == messageId)
        .map(NoteEvent.CopyHeld::tokenCount)
        .containsExactly(1);
  }

  private void verifyRestoreWithStaleCounter(boolean detectable) {
    long messageId = TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    commitDeferredWrites();
    long counter = sender.getCounter().read();
    byte[] records = sender.getCounter().readRecords();
    restoreAndBoot(sender, snapshot);
    handOver(carrier);
    assertThat(TestApp.getTokenCount(sender, messageId)).isEqualTo(1);

    sender.getCounter().write(counter);
    sender.getCounter().writeRecords(records);
    if (detectable) {
      sender.getCounter().markRestored();
    }
    restoreAndBoot(sender, snapshot);

    assertThat(TestApp.getTokenCount(sender, messageId))
        .as("tokens after the spare one left")
        .isEqualTo(detectable ? 1 : 2);
  }

  private void handOver(TestDevice taker) {
    sender.call(services -> TestHandovers.startHandover(services, taker));
    network.runSessions(sender, taker);
  }
}
