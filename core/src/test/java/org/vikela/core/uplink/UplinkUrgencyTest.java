package org.vikela.core.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

class UplinkUrgencyTest extends UplinkFixture {
  @Test
  void siteMarksItsLinkWhileAnUrgentNoteWaitsForTheHub() {
    authority.setHubs(hub);
    connectSite(worker);
    connectSite(clinic);
    List<Boolean> isUrgentBySend = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onRadioCommand(TestDevice device, RadioCommand command) {
            if (device.equals(worker) && command instanceof RadioCommand.Send send) {
              isUrgentBySend.add(send.urgent());
            }
          }
        });
    hub.setPaused(true);
    TestApp.sendNote(worker, clinic, REFERRAL);
    network.runFor(Micros.SECOND);
    assertThat(isUrgentBySend).containsOnly(false);

    long messageId = TestApp.sendNote(worker, clinic, REFERRAL, Priority.URGENT);
    network.runFor(Micros.SECOND);
    assertThat(isUrgentBySend).endsWith(true);

    hub.setPaused(false);
    waitUntilDelivered(worker, messageId, Micros.MINUTE);
    network.runFor(Micros.MINUTE);
    TestApp.sendNote(worker, clinic, REFERRAL);
    assertThat(isUrgentBySend).endsWith(false);
  }
}
