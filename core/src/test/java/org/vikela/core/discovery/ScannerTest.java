package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ScanMode;
import org.vikela.core.testing.TestNetwork;

class ScannerTest {
  private static final RadioProfile.Scan LIMITS = RadioProfile.ANDROID.scan();

  private final Kernel kernel = new TestNetwork(1).getDevice(0).read(Internals::getKernel);
  private final Scanner scanner = new Scanner(kernel);
  private final List<Long> startsMicros = new ArrayList<>();
  private ScanMode activeScan = ScanMode.OFF;

  @Test
  void frequentSearchesAllRunAndStayWithinTheStartLimit() {
    scanner.setMode(ModeModel.LOWEST_SCAN, true);
    for (int count = 0; count < 100; count++) {
      scanner.searchUntil(kernel.getClock().getMonotonicMicros() + Micros.SECOND);
      runSeconds(1);
      assertThat(activeScan).isEqualTo(ScanMode.CONTINUOUS);
      runSeconds(count % 7);
    }
    assertThat(startsMicros).hasSizeGreaterThan(LIMITS.maxStarts());
    for (int index = LIMITS.maxStarts(); index < startsMicros.size(); index++) {
      assertThat(startsMicros.get(index) - startsMicros.get(index - LIMITS.maxStarts()))
          .isGreaterThan(LIMITS.startWindowMicros());
    }
    runSeconds(60);
    assertThat(activeScan).isEqualTo(ScanMode.LOW_POWER);
  }

  @Test
  void fastScanIsRestartedWhenThePlatformLowersIt() {
    runSeconds(60);
    startsMicros.clear();
    scanner.setMinimumScan(ScanMode.BALANCED);
    runSeconds(35 * 60);
    assertThat(startsMicros).hasSize(4);
  }

  @Test
  void receiverOfAProbingDeviceIsOnForOneWakeInEachPeriod() {
    scanner.setMode(ListeningMode.createProbing(AdvertInterval.MILLIS_1000, Micros.MINUTE), true);
    runSeconds(600);
    assertThat(startsMicros).hasSizeBetween(10, 11);
    assertThat(scanner.getReceiveMicros()).isEqualTo(startsMicros.size() * Micros.SECOND);
  }

  /** Runs one step a second. */
  private void runSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      long nowMicros = kernel.getClock().getMonotonicMicros();
      scanner.flush();
      for (RadioCommand command : kernel.drainOutput(0).commands()) {
        activeScan = ((RadioCommand.SetScan) command).mode();
        if (activeScan != ScanMode.OFF) {
          startsMicros.add(nowMicros);
        }
      }
      kernel.getClock().advance(new Reading(nowMicros + Micros.SECOND, 0, 0, 0));
    }
  }
}
