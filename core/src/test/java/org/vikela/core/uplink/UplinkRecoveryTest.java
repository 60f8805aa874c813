package org.vikela.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestSettings;

/** Notes that cross a hub and then local links, with no other traffic. */
class UplinkRecoveryTest extends UplinkFixture {
  /** With these copy limits a hub takes one token, and passes it on. */
  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void aNoteArrivesAfterTheCarrierBehindTheHubIsRestored(int copyLimit) {
    for (TestDevice device : network.getDevices()) {
      device.setSettings(TestSettings.create(Policies.OWN, copyLimit));
      device.boot();
    }
    authority.setHubs(hub);
    connectSite(clinic);
    network.getRadio().startContact(neighbor, worker);
    connectSite(neighbor);
    MemoryStore image = neighbor.getStore().takeSnapshot();
    network.getRadio().endContact(neighbor, worker);
    long messageId = TestApp.sendNote(clinic, worker, "reply");
    network.runUntil(() -> TestApp.getTokenCount(neighbor, messageId) > 0, 5 * Micros.SECOND);

    neighbor.restoreDisk(image);
    neighbor.boot();
    network.getRadio().startContact(neighbor, worker);

    waitUntilDelivered(clinic, messageId, Micros.MINUTE);
    assertThat(TestApp.readTexts(worker)).containsExactly("reply");
  }

  @Test
  @ExpectedToFail(message = "notes behind an idle relay")
  void aNoteFromAHubCrossesARelayWhosePathsHaveExpired() {
    authority.setHubs(hub);
    connectSite(clinic);
    TestDevice relay = network.getDevice(10);
    network.getRadio().startContact(courier, relay);
    network.getRadio().startContact(relay, worker);
    connectSite(courier);
    network.runFor(4 * Micros.MINUTE);

    TestApp.sendNote(clinic, worker, "reply");
    network.runFor(2 * Micros.MINUTE);

    assertThat(TestApp.readTexts(worker)).as("notes behind an idle relay").hasSize(1);
  }
}
