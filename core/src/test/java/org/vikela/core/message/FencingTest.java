package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestInbox;

class FencingTest extends NoteFixture {
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1024"})
  void crashWhileALargeOutboxIsFencedRevivesNoToken(boolean recordsLost, int expectedSpareCount) {
    for (int index = 0; index < 3 * MessageTables.MAX_NOTES_PER_COMMIT; index++) {
      sendNote("referral");
    }
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    network.runSessions(sender, carrier);
    Map<Long, Integer> lostCounts = new HashMap<>();
    MessageInspector.listCopies(sender.getStore())
        .forEach(copy -> lostCounts.put(copy.messageId(), copy.tokenCount()));

    restoreSender(snapshot, recordsLost);
    sender.boot();
    network.runFor(Micros.SECOND);

    assertThat(MessageInspector.listCopies(sender.getStore()))
        .hasSize(3 * MessageTables.MAX_NOTES_PER_COMMIT)
        .allMatch(copy -> copy.tokenCount() <= lostCounts.getOrDefault(copy.messageId(), 0))
        .filteredOn(copy -> copy.tokenCount() != 1)
        .hasSize(expectedSpareCount)
        .allMatch(copy -> copy.tokenCount() == 2);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 2"})
  void restoredSenderRevivesNoTokenAndReusesNoSequence(boolean recordsLost, int expectedCount) {
    long firstId = sendNote("first");
    MemoryStore snapshot = sender.getStore().takeSnapshot();
    sendNote("erased");
    network.runSessions(sender, carrier);
    int lostCount = getTokenCount(sender, firstId);
    restoreSender(snapshot, recordsLost);

    assertThat(getTokenCount(sender, firstId))
        .isEqualTo(expectedCount)
        .isLessThanOrEqualTo(lostCount);
    OutboxEntry next = TestApp.getOutboxEntry(sender, sendNote("next"));
    assertThat(next.incarnation()).isGreaterThan(1);
    assertThat(next.sequence()).isOne();
    network.runSessions(carrier, destination, sender);
    assertThat(readTexts(destination)).containsExactly("first", "erased", "next");
    assertThat(getState(sender, firstId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void restoredCarrierDropsItsCopies() {
    long messageId = sendNote("referral");
    network.runSessions(sender, carrier);
    MemoryStore snapshot = carrier.getStore().takeSnapshot();
    network.runSessions(carrier, secondCarrier);
    restoreAndBoot(carrier, snapshot);
    assertThat(getTokenCount(carrier, messageId)).isZero();
  }

  @Test
  void wipedDestinationShowsNothingTwiceAndSenderLearnsThroughCarriers() {
    long messageId = sendNote("shown once");
    network.runSessions(secondCarrier, sender, carrier, destination);
    restoreAndBoot(destination, new MemoryStore());
    restoreAndBoot(carrier, new MemoryStore());
    network.runSessions(destination, secondCarrier, carrier, sender);
    assertThat(readTexts(destination)).isEmpty();
    assertThat(TestApp.getOutboxEntry(sender, messageId).reason())
        .isEqualTo(UndeliverableReason.DESTINATION_RESET);
    sendNote("sent again");
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("sent again");
  }

  @Test
  void restoredDestinationQuarantinesHeldBackNote() {
    sendNoteWithoutSpareTokens("first", Micros.HOUR);
    sendNote("second");
    network.runSessions(sender, carrier, destination);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    network.runSessions(sender, destination);
    restoreAndBoot(destination, snapshot);
    network.runFor(Micros.DAY);
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("second");
    assertThat(new TestInbox(destination).listKinds()).containsExactly(InboxEntry.Kind.QUARANTINED);
  }

  @Test
  void restoredDestinationQuarantinesNotesOfSeveralEpochsInSendOrder() {
    sendNoteWithoutSpareTokens("first", Micros.DAY);
    List<String> texts = List.of("2", "3", "4", "5", "6", "7");
    for (String text : texts) {
      sendNote(text);
      sender.boot();
    }
    network.runSessions(sender, carrier, destination);
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    network.runSessions(sender, destination);

    restoreAndBoot(destination, snapshot);
    network.runFor(Micros.HOUR);

    assertThat(readTexts(destination)).isEqualTo(texts);
  }

  @Test
  void peerRevealsRollbackOfBothStoreAndCounter() {
    MemoryStore snapshot = destination.getStore().takeSnapshot();
    long counter = destination.getCounter().read();
    sendNote("shown once");
    network.runSessions(sender, carrier, destination, secondCarrier, sender);
    network.runFor(Micros.HOUR);
    destination.getCounter().write(counter);
    restoreAndBoot(destination, snapshot);
    List<Fenced> fencings = recordEvents(Fenced.class);
    network.runSessions(secondCarrier, destination, sender);
    assertThat(fencings).hasSize(1);
    assertThat(readTexts(destination)).isEmpty();
  }

  private void restoreSender(MemoryStore snapshot, boolean recordsLost) {
    if (recordsLost) {
      sender.getCounter().writeRecords(new byte[0]);
    }
    restoreAndBoot(sender, snapshot);
  }
}
