package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestSettings;

/**
 * A fixed chain with no other traffic, whose devices open every session themselves. Spray and Wait
 * never passes on a last token, so only a live path moves one.
 */
class ChainRecoveryTest {
  private static final int LAST_INDEX = 6;

  private final TestNetwork network =
      new TestNetwork(1, LAST_INDEX + 1, TestSettings.create(TestSettings.SPRAY_AND_WAIT, 4));
  private final TestDevice sender = network.getDevice(0);
  private final TestDevice lastCarrier = network.getDevice(LAST_INDEX - 1);
  private final TestDevice destination = network.getDevice(LAST_INDEX);

  @BeforeEach
  void connectChain() {
    List<TestDevice> chain = network.getDevices();
    network.getRadio().setDialMicros(10 * Micros.MILLISECOND);
    chain.forEach(TestDevice::connectToMains);
    for (int index = 1; index < chain.size(); index++) {
      network.getRadio().startContact(chain.get(index - 1), chain.get(index));
    }
    network.runFor(20 * Micros.SECOND);
  }

  @Test
  void aCarrierThatRefusedANoteIsOfferedItAgain() {
    network.getDevice(3).getStore().setLowOnSpace(true);
    long messageId = TestApp.sendNote(sender, destination, "referral");
    network.runFor(15 * Micros.SECOND);
    assertThat(readTexts(destination)).isEmpty();

    network.getDevice(3).getStore().setLowOnSpace(false);
    network.runFor(Micros.MINUTE);

    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }

  @Test
  void theNoticeOfAResetReturnsAsFastAsAReceipt() {
    TestApp.sendNote(destination, lastCarrier, "a commit that the wipe loses");
    NoteFixture.restoreAndBoot(destination, new MemoryStore());
    network.runFor(30 * Micros.SECOND);

    long messageId = TestApp.sendNote(sender, destination, "referral");
    network.runFor(8 * Micros.SECOND);

    assertThat(getState(sender, messageId)).isNotEqualTo(OutboxState.SAVED);
  }
}
