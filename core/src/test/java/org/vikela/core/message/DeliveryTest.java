package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getStatistics;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class DeliveryTest extends NoteFixture {
  @Test
  void deliversNoteAndReceiptInOneContact() {
    long messageId = sendNote("referral");
    network.getRadio().startContact(sender, destination);
    network.runFor(Micros.MINUTE);
    assertThat(readTexts(destination)).containsExactly("referral");
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void carrierDeliversNoteAndReturnsReceiptAfterReboot() {
    long messageId = sendNote("referral");
    assertThat(getTokenCount(sender, messageId)).isEqualTo(COPY_LIMIT);
    network.runSessions(sender, carrier, destination);
    assertThat(readTexts(destination)).containsExactly("referral");
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.SAVED);
    network.runFor(Micros.DAY);
    carrier.boot();
    network.runSessions(carrier, sender);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(countTokens(messageId)).isZero();
  }

  @Test
  void receiptPurgesOfferedCopyAndSkipsUnrelatedDevice() {
    sendNote("referral");
    network.runSessions(carrier, sender, destination);
    network.runSessions(carrier, sender, secondCarrier);
    assertThat(getStatistics(carrier).relayedCount()).isZero();
    assertThat(getStatistics(secondCarrier).receiptCount()).isZero();
  }

  @Test
  void destinationRepeatsReceiptAfterItsRumorExpired() {
    long messageId = sendNote("referral", 30 * Micros.DAY);
    network.runSessions(sender, carrier, destination);
    network.runFor(10 * Micros.DAY);
    assertThat(getStatistics(destination).receiptCount()).isZero();
    network.runSessions(sender, destination);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(readTexts(destination)).containsExactly("referral");
  }

  @Test
  void secondNoteOfStreamReachesCarrierWithoutItsKey() {
    List<Frame> frames = recordFramesTo(carrier);
    for (String text : List.of("one", "two")) {
      sendNote(text);
      network.runSessions(sender, carrier);
    }
    List<Integer> sizes =
        frames.stream().filter(frame -> frame.payloadBytes() > 0).map(Frame::getAirBytes).toList();
    assertThat(sizes.get(1)).isLessThan(sizes.get(0) - 20);
    network.runSessions(carrier, destination);
    assertThat(readTexts(destination)).containsExactly("one", "two");
  }

  @Test
  void lateReceiptTurnsExpiredIntoDelivered() {
    long messageId = sendNote("referral", Micros.HOUR);
    network.runSessions(sender, carrier, destination);
    network.runFor(2 * Micros.HOUR);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.EXPIRED_UNCONFIRMED);
    network.runSessions(carrier, sender);
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void carriersSumTheAgeAndDropExpiredCopies() {
    long messageId = sendNote("referral", 3 * Micros.HOUR);
    network.runFor(2 * Micros.HOUR);
    network.runSessions(sender, carrier);
    network.runFor(2 * Micros.HOUR);
    network.runSessions(carrier, destination);
    network.runFor(Micros.DAY);
    assertThat(readTexts(destination)).isEmpty();
    assertThat(countTokens(messageId)).isZero();
  }

  @Test
  void urgentNoteReopensSessionsDuringContact() {
    network.getRadio().startContact(sender, carrier);
    network.getRadio().startContact(carrier, destination);
    network.runFor(Micros.MINUTE);
    assertThat(network.getRadio().getLinkCount()).isZero();
    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    network.runFor(10 * Micros.SECOND);
    assertThat(readTexts(destination)).containsExactly("urgent");
  }

  @Test
  void urgentNoteReopensSessionWithPeerWhoseAdvertsAreLost() {
    startOneSidedContact();
    TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    network.runFor(10 * Micros.SECOND);
    assertThat(readTexts(destination)).containsExactly("urgent");
  }

  @Test
  void routineNoteInvitesPeerWhoseAdvertsAreLostOnce() {
    startOneSidedContact();
    sendNote("routine");
    network.runFor(30 * Micros.SECOND);
    assertThat(readTexts(destination)).containsExactly("routine");

    List<Frame> laterFrames = recordFramesTo(sender);
    network.runFor(5 * Micros.MINUTE);
    assertThat(laterFrames).isEmpty();
  }

  @Test
  void secondContactSoonAfterTheFirstGetsItsOwnSession() {
    runContact(carrier, secondCarrier);
    long messageId = sendNote("routine");
    network.runSessions(sender, carrier);
    network.runFor(2 * Micros.MINUTE);
    runContact(carrier, secondCarrier);
    assertThat(getTokenCount(secondCarrier, messageId)).isPositive();
  }

  @Test
  void urgentNoteIsSentBeforeRoutineBacklog() {
    for (int index = 0; index < 100; index++) {
      TestApp.sendNote(sender, carrier, "r".repeat(20_000));
    }
    long urgentId = TestApp.sendNote(sender, destination, "urgent", Priority.URGENT);
    network.getRadio().openLink(sender, carrier);
    network.runUntil(() -> getTokenCount(carrier, urgentId) > 0, Micros.MINUTE);
    assertThat(readTexts(carrier)).isEmpty();
  }

  private void startOneSidedContact() {
    network
        .getRadio()
        .getAdverts()
        .setFilter((source, payload) -> source.equals(sender) ? payload : new byte[0]);
    network.getRadio().startContact(sender, destination);
    network.runFor(3 * Micros.MINUTE);
  }

  private void runContact(TestDevice first, TestDevice second) {
    network.getRadio().startContact(first, second);
    network.runFor(30 * Micros.SECOND);
    network.getRadio().endContact(first, second);
  }
}
