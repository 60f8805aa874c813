package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.Audience;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class RevokedAlertAgreementTest {
  private final TestNetwork network = new TestNetwork(2);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice publisher = network.getDevice(0);
  private final TestDevice worker = network.getDevice(1);

  @Test
  void devicesAgreeOnAnAlertHoweverTheyLearnedOfItsPublishersRevocation() {
    authority.revokeDevice(publisher);
    network.runFor(2 * Micros.HOUR);
    publisher.call(
        services ->
            services.files().getAlerts().sendAlert("alert", Audience.EVERYONE, 7 * Micros.DAY));
    network.runSessions(publisher, worker);
    assertThat(listItemKeys(worker)).hasSize(1);
    network.runFor(Micros.HOUR);

    TestDevice newcomer = authority.enrollDevice(DeviceSettings.DEFAULT);
    network.runSessions(newcomer, worker, newcomer, worker);

    assertThat(listItemKeys(newcomer)).isEqualTo(listItemKeys(worker));
  }

  private static List<Long> listItemKeys(TestDevice device) {
    return device.read(services -> services.files().listAssignedItems()).stream()
        .map(AssignedItem::key)
        .toList();
  }
}
