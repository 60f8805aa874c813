package org.vikela.core.narrowband;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestSettings;

/** Two gateways reach the clinic's uplink. One of them is also the clinic's neighbor. */
class GatewayUplinkTest extends NarrowbandFixture {
  private final TestDevice hub = network.getDevice(12);

  @BeforeEach
  void connectSites() {
    authority.setHubs(hub);
    network.getInternet().connect(clinic, hospital);
    nurse.connectToMains();
    network.getRadio().setDialMicros(10 * Micros.MILLISECOND);
    network.getRadio().startContact(clinic, nurse);
    connectPath(0, post, clinic, nurse);
  }

  @Test
  void aSiteUploadsItsOnlyTokenAndGivesNoneToAGatewayThatLeadsBackToIt() {
    for (TestDevice device : network.getDevices()) {
      device.setSettings(TestSettings.create(Policies.OWN, 2));
      device.boot();
    }
    network.runFor(SETUP_MICROS);

    sendReferral(post, hospital, 100);
    network.runUntil(
        () -> !MessageInspector.listCopies(clinic.getStore()).isEmpty(), Micros.MINUTE);
    network.runFor(4 * Micros.SECOND);

    assertThat(TestApp.readInbox(hospital)).hasSize(1);
  }

  @Test
  @ExpectedToFail(message = "notes behind the modem")
  void anUrgentNoteFromAHubCrossesTheClinicsModem() {
    sendReferral(hospital, post, 100);
    network.runFor(SETUP_MICROS);

    assertThat(TestApp.readInbox(post)).as("notes behind the modem").hasSize(1);
  }
}
