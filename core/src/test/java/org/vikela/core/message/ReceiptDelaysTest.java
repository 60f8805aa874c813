package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class ReceiptDelaysTest {
  private static final long NO_RECEIPT = -1;

  private final TestNetwork network = new TestNetwork(7);
  private final TestDevice sender = network.getDevice(0);
  private final TestDevice clinic = network.getDevice(3);
  private final TestDevice courier = network.getDevice(6);

  @Test
  void listsTheLastFiveDelaysOfEachDestinationAfterARestart() {
    long messageId = 0;
    for (int hours = 1; hours <= 6; hours++) {
      messageId = TestApp.sendNote(sender, clinic, "referral", Priority.URGENT, 3 * Micros.DAY);
      network.runFor(hours * Micros.HOUR + Micros.MINUTE);
      network.runSessions(sender, clinic);
    }
    long otherId = TestApp.sendNote(sender, courier, "visit", Priority.ROUTINE, Micros.DAY);
    sender.crash();
    sender.boot();

    assertThat(listDelayHours(messageId)).containsExactly(6L, 5L, 4L, 3L, 2L);
    assertThat(listDelayHours(otherId)).isEmpty();
  }

  @Test
  void expiryCountsAsNoReceiptUntilALateOneReplacesIt() {
    network.runSessions(clinic, courier);
    network.runFor(Micros.HOUR);
    long messageId = TestApp.sendNote(sender, clinic, "referral", Priority.URGENT, Micros.DAY);
    network.runSessions(sender, courier);
    network.runSessions(courier, clinic);

    network.runFor(25 * Micros.HOUR + Micros.MINUTE);
    assertThat(listDelayHours(messageId)).containsExactly(NO_RECEIPT);

    network.runSessions(sender, clinic);
    assertThat(listDelayHours(messageId)).containsExactly(25L);
  }

  private List<Long> listDelayHours(long messageId) {
    OutboxEntry entry = TestApp.getOutboxEntry(sender, messageId);
    return sender
        .call(services -> services.messages().listReceiptDelays(entry.destination()))
        .stream()
        .map(delay -> delay.delayMicros() == null ? NO_RECEIPT : delay.delayMicros() / Micros.HOUR)
        .toList();
  }
}
