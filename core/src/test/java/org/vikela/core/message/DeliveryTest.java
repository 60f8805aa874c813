package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getState;
import static org.vikela.core.testing.TestApp.readTexts;
import static org.vikela.core.testing.TestApp.sendNote;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class DeliveryTest {
  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice sender = network.getDevice(0);
  private final TestDevice destination = network.getDevice(1);

  @Test
  void deliversNoteAndReceiptInOneContact() {
    long messageId = sendNote(sender, destination, "referral");
    network.getRadio().startContact(sender, destination);
    network.runFor(Micros.MINUTE);
    assertThat(readTexts(destination)).containsExactly("referral");
    assertThat(getState(sender, messageId)).isEqualTo(OutboxState.DELIVERED);
  }
}
