package org.vikela.core.uplink;

import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInternet;
import org.vikela.core.testing.TestNetwork;

/** Two servers, a village with two phones, a clinic and a courier. No device is a hub yet. */
abstract class UplinkFixture {
  static final long MARGINAL_BYTES_PER_SECOND = 2_000;
  static final String REFERRAL = "r".repeat(3_000);

  final TestNetwork network = new TestNetwork(12);
  final TestInternet internet = network.getInternet();
  final TestAuthority authority = new TestAuthority(network);
  final TestDevice hub = network.getDevice(0);
  final TestDevice secondHub = network.getDevice(1);
  final TestDevice worker = network.getDevice(3);
  final TestDevice neighbor = network.getDevice(4);
  final TestDevice clinic = network.getDevice(6);
  final TestDevice courier = network.getDevice(9);

  void connectSite(TestDevice site) {
    site.connectToMains();
    internet.connect(site);
    network.runFor(30 * Micros.SECOND);
  }

  void startCoverage(TestDevice phone) {
    internet.startCoverage(phone, MARGINAL_BYTES_PER_SECOND, true);
  }

  void passThroughCoverage(TestDevice phone) {
    startCoverage(phone);
    network.runFor(30 * Micros.SECOND);
    internet.endCoverage(phone);
  }

  void waitUntilDelivered(TestDevice sender, long messageId, long timeoutMicros) {
    network.runUntil(
        () -> TestApp.getState(sender, messageId) == OutboxState.DELIVERED, timeoutMicros);
  }

  static UplinkStatus getStatus(TestDevice device) {
    return device.read(services -> services.uplinks().getStatus());
  }
}
