package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** A sender whose full disk cannot commit the receipt of a permanent neighbor. */
class CommitBackoffTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestDevice sender = network.getDevice(0);
  private final TestDevice neighbor = network.getDevice(1);
  private final TestDevice clinic = network.getDevice(2);

  @BeforeEach
  void fillDiskBesideNeighbor() {
    TestApp.sendNote(sender, neighbor, "question", Priority.URGENT);
    TestApp.sendNote(neighbor, sender, "answer", Priority.URGENT);
    TestApp.sendNote(sender, clinic, "referral", Priority.URGENT);
    sender.getStore().setFull(true, true);
    network.getRadio().startContact(sender, neighbor);
    network.runFor(Micros.HOUR);
  }

  @Test
  void failedSessionsAreMinutesApart() {
    Set<Long> epochs = new HashSet<>();
    for (int second = 0; second < 3_600; second++) {
      network.runFor(Micros.SECOND);
      epochs.add(sender.read(services -> Internals.getKernel(services).getEpoch()));
    }

    assertThat(epochs.size()).as("loads in the second hour").isLessThan(15);
    assertThat(TestApp.readInbox(neighbor)).hasSize(1);
  }

  @Test
  void newContactIsNotDelayed() {
    network.getRadio().startContact(sender, clinic);
    network.runFor(2 * Micros.MINUTE);

    assertThat(TestApp.readInbox(clinic)).hasSize(1);
  }

  @Test
  void freedSpaceEndsTheBackoff() {
    sender.getStore().setFull(false, false);
    network.runFor(2 * Micros.MINUTE);

    assertThat(TestApp.readInbox(sender)).hasSize(1);
  }
}
