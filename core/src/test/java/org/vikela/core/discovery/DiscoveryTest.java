package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.ScanMode;
import org.vikela.core.testing.TestAdverts;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;

class DiscoveryTest {
  private final TestNetwork network = new TestNetwork(9);
  private final TestAdverts adverts = network.getRadio().getAdverts();
  private final TestDevice device = network.getDevice(0);

  @Test
  void villageLearnsFromOneMemberThatItIsNotIsolated() {
    runDaytimeMeetings();
    assertThat(network.getDevices().subList(0, 6))
        .allMatch(member -> adverts.getScan(member) == ScanMode.OFF);
    assertThat(network.getDevices().subList(6, 9))
        .allMatch(member -> adverts.getScan(member).compareTo(ScanMode.BALANCED) >= 0);
  }

  @Test
  void nightVisitorCarriesAnIsolatedVillagesNote() {
    TestDevice sender = network.getDevice(7);
    runDaytimeMeetings();
    TestApp.sendNote(sender, device, "report");
    network.runFor(7 * Micros.MINUTE);
    network.getRadio().startContact(sender, device);
    network.runFor(20 * Micros.SECOND);
    assertThat(TestApp.readTexts(device)).containsExactly("report");
  }

  @Test
  void senderOfAnUrgentNoteFindsAPeerAtAnHourWhenNobodyScans() {
    TestDevice destination = network.getDevice(1);
    runDaytimeMeetings();
    TestApp.sendNote(device, destination, "referral", Priority.URGENT);
    network.runFor(40 * Micros.MINUTE);
    network.getRadio().startContact(device, destination);
    network.runFor(20 * Micros.SECOND);
    assertThat(TestApp.readTexts(destination)).containsExactly("referral");
  }

  @Test
  void crowdDoesNotRaiseTheModeOfADeviceWithNoSpareEnergy() {
    TestNetwork crowd = new TestNetwork(20);
    TestDevice drained = crowd.getDevice(0);
    drained.setRemainingJoules(300);
    crowd.runFor(Micros.HOUR);
    crowd.getRadio().startGathering(Micros.HOUR);
    crowd.runFor(3 * Micros.MINUTE);
    assertThat(crowd.getRadio().getAdverts().getScan(drained)).isEqualTo(ScanMode.OFF);
    assertThat(crowd.getRadio().getAdverts().getAdvert(drained).interval())
        .isEqualTo(AdvertInterval.OFF);
  }

  @Test
  void expiriesShareWakesOnADeviceWithNoSpareEnergy() {
    device.setRemainingJoules(300);
    network.runFor(Micros.HOUR);
    List<Long> expiriesMicros = new ArrayList<>();
    device.call(
        services -> {
          Kernel kernel = Internals.getKernel(services);
          for (int minute = 1; minute <= 20; minute++) {
            kernel
                .getTimers()
                .createTimer(() -> expiriesMicros.add(network.getNowMicros()))
                .scheduleAtAge(kernel.getClock().getAgeMicros() + minute * Micros.MINUTE);
          }
          return services;
        });
    network.runFor(26 * Micros.MINUTE);
    assertThat(expiriesMicros).hasSize(20);
    assertThat(new HashSet<>(expiriesMicros)).hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void learnedHabitsSurviveARestart() {
    runDaytimeMeetings();
    TestApp.sendNote(device, network.getDevice(1), "causes a commit");
    device.boot();
    network.runFor(Micros.MINUTE);
    assertThat(adverts.getScan(device)).isEqualTo(ScanMode.OFF);
    network.runFor(11 * Micros.HOUR);
    assertThat(adverts.getScan(device)).isEqualTo(ScanMode.LOW_POWER);
  }

  /**
   * Runs ten days and stops in the night. Each village meets hourly by day, and only devices 2 and
   * 3 meet an outsider.
   */
  private void runDaytimeMeetings() {
    adverts.requireScan();
    for (int hour = 0; hour < 10 * 24; hour++) {
      if (hour % 24 >= 8 && hour % 24 < 18) {
        network.runSessions(network.getDevices().subList(2, 6).toArray(TestDevice[]::new));
        network.runSessions(network.getDevices().subList(0, 3).toArray(TestDevice[]::new));
        network.runSessions(network.getDevices().subList(6, 9).toArray(TestDevice[]::new));
      }
      network.runFor(Micros.HOUR);
    }
  }
}
