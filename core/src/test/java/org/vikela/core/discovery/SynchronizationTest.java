package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.vikela.core.discovery.ListeningStatus.Synchronization;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

/** Runs whole devices, whose hardware clocks differ by up to 800 ppm. */
class SynchronizationTest {
  /** The learned state of a worker after a week of {@code tiny}, as commit 940017d stored it. */
  private static final String FIRST_FORMAT_ROW =
      """
      AAYOY+dvUBgBjOZeEmYBjMO09tEBUcsMHycssWWSW2IA7kMABEcJOTEAAECYAABAlgAAQJYAAECWAABAlj4FQJc+
      lkCbP0dAnz+3QKg/5kCsQBBArUAdQK9AD0CuQCRArkAyQK4/9kCvP6BArz9WQKs+l0CnPhFAkT1hQIwAAECMAABA
      igAAQIpAk0ECP+xAlkEGQKdAlkDCQChAsEA+QJw/d0CLPpI/8wAAPyk/ilHhDwE/gAAADr7+BgM/0wAAGRmQBQc/
      6wAAFEjNBQg/gAAADbb2BAo/gAAADcODBQtAEwAAJQiCBw0//gAADbq7BA4/gAAADcyMBQ9AnwAAFD29BRFAuwAA
      Gd2PBhI/gAAADfu7BRNACAAAH3H5BRU/gAAADanpBBY/gAAADaPjBBdAcwAAIFK/Bg==
      """;

  private final TestNetwork network = new TestNetwork(3);
  private final TestDevice first = network.getDevice(0);
  private final TestDevice second = network.getDevice(1);

  @Test
  void regularMeetingsSynchronizeDevicesAndReduceListening() {
    network.runFor(Micros.HOUR);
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
  void rowOfTheFirstFormatKeepsItsDailyProfile() {
    first.call(
        services -> {
          services.kernel().getTransaction().requireCommit();
          return services;
        });
    first.call(
        services -> {
          services
              .kernel()
              .getTransaction()
              .put(
                  new Table(50, "listening"),
                  new byte[] {0},
                  Base64.getMimeDecoder().decode(FIRST_FORMAT_ROW));
          return services;
        });
    first.boot();

    List<Double> hourly = getStatus(first).hourlyContacts();
    assertThat(Collections.max(hourly)).isGreaterThan(5 * Collections.min(hourly));

    runDailyMeetings(30);
    assertThat(getStatus(first).synchronization()).isEqualTo(Synchronization.SYNCHRONIZED);
  }

  @Test
  void deviceListensContinuouslyForTenMinutesAfterABoot() {
    network.runFor(9 * Micros.MINUTE);
    assertThat(getStatus(first).listeningWatts()).isGreaterThanOrEqualTo(0.15);

    network.runFor(3 * Micros.MINUTE);
    assertThat(getStatus(first).listeningWatts()).isLessThan(0.03);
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
