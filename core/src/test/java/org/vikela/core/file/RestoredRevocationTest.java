package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** The only device that has a publisher's revocation loses its store. */
class RestoredRevocationTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestDevice publisher = network.getDevice(0);
  private final TestDevice carrier = network.getDevice(1);
  private final TestDevice worker = network.getDevice(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheAlertFromBeforeTheRevocationArrives(boolean wiped) {
    MemoryStore backup = wiped ? new MemoryStore() : worker.getStore().takeSnapshot();
    long earlierId = sendAlertToCarrier("Cholera");
    new TestAuthority(network).revokeDevice(publisher, worker);
    network.runFor(Micros.MINUTE);
    sendAlertToCarrier("Double every dose.");
    worker.restoreDisk(backup);
    worker.boot();

    network.runSessions(worker, carrier, worker);

    List<Alert> alerts = worker.read(services -> services.files().getAlerts().listAlerts());
    assertThat(alerts).map(Alert::id).containsExactly(earlierId);
  }

  private long sendAlertToCarrier(String text) {
    Alert alert =
        publisher.call(
            services ->
                services.files().getAlerts().sendAlert(text, Audience.EVERYONE, Micros.DAY));
    network.runSessions(publisher, carrier);
    network.runFor(Micros.MINUTE);
    return alert.id();
  }
}
