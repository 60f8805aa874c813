package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.vikela.core.discovery.ListeningStatus.Synchronization;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Runs whole devices, whose hardware clocks differ by up to 800 ppm. */
class SynchronizationTest {
  private final TestNetwork network = new TestNetwork(3);
  private final TestDevice first = network.getDevice(0);
  private final TestDevice second = network.getDevice(1);

  @Test
  void regularMeetingsSynchronizeDevicesAndReduceListening() {
    ListeningStatus initial = getStatus(first);

    runDailyMeetings(30);

    assertThat(initial.synchronization()).isEqualTo(Synchronization.UNSYNCHRONIZED);
    assertThat(getStatus(first).synchronization()).isEqualTo(Synchronization.SYNCHRONIZED);
    assertThat(getStatus(first).listeningWatts()).isLessThan(initial.listeningWatts() / 2);
  }

  @Test
  void statusPredictsTheUsualPeerAndHourAcrossAReboot() {
    runDailyMeetings(10);
    network.runFor(14 * Micros.HOUR);
    first.call(
        services -> {
          services.kernel().getTransaction().requireCommit();
          return services;
        });
    first.boot();

    ListeningStatus status = getStatus(first);

    List<Double> hourly = status.hourlyContacts();
    assertThat(hourly).hasSize(24);
    assertThat(hourly.indexOf(Collections.max(hourly))).isBetween(9, 11);
    assertThat(status.likelyContacts())
        .singleElement()
        .satisfies(
            contact -> {
              assertThat(contact.member().index()).isEqualTo(second.getIndex());
              assertThat(contact.microsUntilExpected())
                  .isCloseTo(10 * Micros.HOUR, within(Micros.HOUR));
            });
  }

  @Test
  void baselineAndOwnPolicyCompleteASession() {
    DeviceSettings defaults = DeviceSettings.DEFAULT;
    Policies policies =
        new Policies(Policies.OWN, "periodic", Policies.OWN, Policies.OWN, Map.of());
    second.setSettings(
        new DeviceSettings(defaults.radio(), 32, 16, defaults.cacheBytes(), 1, policies));
    second.boot();

    runDailyMeetings(2);

    assertThat(network.getRadio().getLinkCount()).isZero();
    assertThat(getStatus(second).policy()).isEqualTo("periodic");
    assertThat(getStatus(first).synchronization()).isEqualTo(Synchronization.UNSYNCHRONIZED);
  }

  private void runDailyMeetings(int dayCount) {
    for (int day = 0; day < dayCount; day++) {
      network.runFor(Micros.DAY - Micros.MINUTE);
      network.getRadio().startContact(first, second);
      network.runFor(Micros.MINUTE);
      network.getRadio().endContact(first, second);
    }
  }

  private static ListeningStatus getStatus(TestDevice device) {
    return device.read(services -> services.discovery().getStatus());
  }
}
