package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.getTokenCount;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestRouters;
import org.vikela.core.testing.TestSettings;

/** Spray and Wait never passes on a last token, so only a live path can move one here. */
class LivePathTest extends NoteFixture {
  @Test
  void lastTokenAndReceiptCrossAChainOfNeighbors() {
    long messageId = strandNoteAtCarrier();
    List<TestDevice> chain = network.getDevices();
    for (int index = 1; index < chain.size(); index++) {
      network.runFor(Micros.MINUTE);
      network.getRadio().startContact(chain.get(index - 1), chain.get(index));
    }

    network.runUntil(() -> getState(sender, messageId) == OutboxState.DELIVERED, 2 * Micros.MINUTE);

    assertThat(readTexts(destination)).containsExactly("referral");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 130, 240, 900})
  void relayAnnouncesADestinationThatItHearsAgain(int silenceSeconds) {
    network.getRadio().startContact(secondCarrier, destination);
    network.runFor(Micros.MINUTE);
    network.getRadio().endContact(secondCarrier, destination);
    network.runFor(silenceSeconds * Micros.SECOND);
    strandNoteAtCarrier();
    network.getRadio().startContact(carrier, secondCarrier);
    network.runFor(Micros.MINUTE);

    network.getRadio().startContact(secondCarrier, destination);
    network.runFor(Micros.MINUTE);

    assertThat(readTexts(destination)).containsExactly("referral");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "5, 0"})
  void pathAttractsATokenOnlyWhileItIsRecent(int ageMinutes, int expectedCount) {
    long messageId = strandNoteAtCarrier();
    network.runSessions(secondCarrier, destination);
    network.runFor(ageMinutes * Micros.MINUTE);

    network.runSessions(carrier, secondCarrier);

    assertThat(getTokenCount(secondCarrier, messageId)).isEqualTo(expectedCount);
  }

  @Test
  void directRoutingIgnoresPaths() {
    for (TestDevice device : network.getDevices()) {
      device.setSettings(TestSettings.create(TestRouters.DIRECT, COPY_LIMIT));
      device.boot();
    }
    long messageId = sendNote("referral");

    network.runSessions(destination, carrier, sender);

    assertThat(getTokenCount(sender, messageId)).isEqualTo(COPY_LIMIT);
  }

  private long strandNoteAtCarrier() {
    setCopyLimit(2);
    long messageId = sendNote("referral");
    network.runSessions(sender, carrier);
    return messageId;
  }
}
