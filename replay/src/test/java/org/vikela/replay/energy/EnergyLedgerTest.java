package org.vikela.replay.energy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ScanMode;
import org.vikela.history.HistoryRecord.EnergyPeriod;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

/** Each expected value is computed from the profile's table in docs/radio-model.md. */
class EnergyLedgerTest {
  private static final double TOLERANCE_JOULES = 1e-6;

  @ParameterizedTest
  @CsvSource({"android, 0.00075, 0.055, 0.1", "android-slow, 0.0025, 0.185, 0.3"})
  void advertsAndScanCostTheSameWhateverTheStays(
      String profile, double advertJoules, double scanWatts, double wakeJoules) {
    ScriptedRun run = new ScriptedRun(10_000);
    run.setValue("radio.profile", profile);
    run.addContact(100, 200, 0, 2);
    run.addContact(550, 700, 0, 2);
    for (int device : List.of(0, 1)) {
      run.addAdvert(0, device, AdvertInterval.MILLIS_250);
      run.addScan(0, device, ScanMode.BALANCED);
    }

    run.runScenario();

    // The scan drops from a quarter of the time to a twentieth after 600 s.
    double expectedJoules =
        10_000 / 0.255 * advertJoules + (600 / 4.0 + 9_400 / 20.0) * scanWatts + wakeJoules;
    assertDiscovery(run, 0, expectedJoules);
    assertDiscovery(run, 1, expectedJoules);
  }

  @ParameterizedTest
  @CsvSource({
    "android, MILLIS_1000, LOW_POWER, 1, 7.65",
    "android, MILLIS_1000, LOW_POWER, 30, 13.4",
    "android, MILLIS_250, LOW_POWER, 1, 15.2",
    "android, MILLIS_250, BALANCED, 1, 42",
    "android, MILLIS_250, BALANCED, 30, 56",
    "android-slow, MILLIS_1000, LOW_POWER, 1, 22.7",
    "android-slow, MILLIS_250, LOW_POWER, 30, 48.9"
  })
  void eachWindowThatHearsANeighborCostsAWake(
      String profile,
      AdvertInterval interval,
      ScanMode mode,
      int neighborCount,
      double expectedMilliwatts) {
    ScriptedRun run = new ScriptedRun(30_000);
    run.setValue("radio.profile", profile);
    run.setValue("radio.advert_loss", profile.equals("android") ? 0.2 : 0.3);
    run.addAttendees(0, 30_000, 0, neighborCount + 1);
    for (int seconds = 0; seconds < 30_000; seconds += 600) {
      // Each restart costs a wake, renews the scan, and draws new phases for the adverts.
      run.addScan(seconds, 0, mode);
      for (int device = 0; device <= neighborCount; device++) {
        run.addAdvert(seconds, device, AdvertInterval.OFF);
        run.addAdvert(seconds, device, interval);
      }
    }

    run.runScenario();

    assertThat(run.getTotals(0).discoveryJoules() / 30)
        .isCloseTo(expectedMilliwatts, withinPercentage(3));
  }

  @Test
  void timerCostsAWakeOrEachSecondIfItIsUnderFiveSecondsAhead() {
    ScriptedRun run = new ScriptedRun(100);
    for (double seconds : List.of(10.0, 15.0, 19.0, 19.5)) {
      run.addScan(seconds, 0, ScanMode.OFF);
    }

    run.runScenario();

    // Awake from 10 to 11 s, and from 15 to 20 s.
    assertDiscovery(run, 0, 0.6);
  }

  @ParameterizedTest
  @CsvSource({"android, 50000, 0.2, 0.1", "android-slow, 12000, 0.3, 0.3"})
  void linkCostsTheGreaterOfItsPowerAndTheWakes(
      String profile, int bytesPerSecond, double busyWatts, double wakeJoules) {
    ScriptedRun run = new ScriptedRun(200);
    run.setValue("radio.profile", profile);
    run.setValue("radio.frame_overhead_s", 0);
    run.addContact(0, 200, 0, 1);
    run.addDial(3, 0, 1);
    run.addCommand(
        20, 0, new RadioCommand.Send(1, ScriptedRun.createFrames(10, bytesPerSecond), false));
    run.addCommand(56, 1, new RadioCommand.Close(1));

    run.runScenario();

    // The dial, 1 s awake at the opening, 39 s idle, 10 s busy, and a wake for LinkClosed.
    assertTransfer(run, 0, 0.2 + wakeJoules + 39 * 0.1 + 10 * busyWatts + wakeJoules);
  }

  @Test
  void failedDialCostsOnlyTheCaller() {
    ScriptedRun run = new ScriptedRun(100);
    run.setValue("radio.dial_failure", 1);
    run.addContact(0, 100, 0, 1);
    run.addDial(3, 0, 1);

    run.runScenario();

    assertTransfer(run, 0, 0.2 + 0.1);
    assertTransfer(run, 1, 0);
  }

  @Test
  void wifiPowersAreTotalsAndLastUntilTheLossIsDetected() {
    ScriptedRun run = new ScriptedRun(100);
    run.setValue("radio.frame_overhead_s", 0);
    run.addContact(0, 50, 0, 1);
    run.addGroup(0, 0, 1);
    run.addCommand(30, 0, new RadioCommand.Send(1, ScriptedRun.createFrames(10, 2_000_000), false));

    run.runScenario();

    // Both pay for the dial and 14 s of BLE. The owner never leaves its group.
    assertTransfer(run, 0, 0.2 + 14 * 0.1 + 80 * 0.3 + 10 * 1.5);
    assertTransfer(run, 1, 0.2 + 14 * 0.1 + 4 + 33 * 0.3 + 10 * 0.65 + 0.1);
  }

  @Test
  void clientPaysForAJoinThatIsCut() {
    ScriptedRun run = new ScriptedRun(100);
    run.addContact(0, 13, 0, 1);
    run.addGroup(0, 0, 1);

    run.runScenario();

    assertTransfer(run, 1, 0.2 + 12 * 0.1 + 4 + 6 * 0.3 + 0.1);
  }

  @Test
  void radioIsDeadFromAnEmptyBatteryUntilTheNextCharge() {
    ScriptedRun run = new ScriptedRun(5_000);
    run.setValue("radio.profile", "ideal");
    run.setValue("energy.period_s", 1_000);
    run.setValue("energy.budget_j", 23.2);
    run.setValue("radio.wake_mj", 0);
    run.addContact(0, 5_000, 0, 1);
    run.addScan(0, 0, ScanMode.CONTINUOUS);
    run.addAdvert(0, 1, AdvertInterval.MILLIS_250);

    run.runScenario();

    // 58 mW empty the battery in 400 s.
    List<EnergyPeriod> periods = listPeriods(run, 0);
    EnergyPeriod period = periods.get(2);
    assertThat(period.spentJoules()).isEqualTo(23.2);
    assertThat(run.listEvents(0, RadioEvent.AdvertHeard.class))
        .extracting(heard -> heard.timeMicros() - period.startMicros())
        .filteredOn(offsetMicros -> offsetMicros >= 0 && offsetMicros < 1_000_000_000)
        .hasSize(45)
        .allMatch(offsetMicros -> offsetMicros < 400_100_000);
    long expectedMicros =
        periods.stream()
            .mapToLong(
                row ->
                    Math.max(
                        0,
                        Math.min(row.endMicros(), 5_000_000_000L)
                            - row.startMicros()
                            - 400_000_000))
            .sum();
    assertThat(run.getTotals(0).exhaustedMicros()).isCloseTo(expectedMicros, within(10_000L));
    assertThat(run.getTotals(0).notScanningMicros()).isEqualTo(run.getTotals(0).exhaustedMicros());
  }

  @Test
  void silenceCountsAsExhaustionOnlyBeyondTenMinutesAndWithoutAFault() {
    ScriptedRun run = new ScriptedRun(5_000);
    run.addAdvert(600, 0, AdvertInterval.MILLIS_1000);
    run.addAdvert(1_000, 0, AdvertInterval.OFF);
    run.addContact(1_200, 1_300, 0, 1);
    run.addScan(1_601, 0, ScanMode.LOW_POWER);
    run.addFault(2_000, 0, FaultKind.RADIO_OFF, 1_000, 0);

    run.runScenario();

    assertThat(run.getTotals(0).exhaustedMicros()).isEqualTo(601_000_000);
    assertThat(run.getTotals(0).notScanningMicros()).isEqualTo(1_601_000_000);
  }

  @Test
  void firstPeriodIsProratedAndKnownToTheDevice() {
    ScriptedRun run = new ScriptedRun(600_000);

    run.runScenario();

    for (int device = 0; device < ScriptedRun.DEVICE_COUNT; device++) {
      List<EnergyPeriod> periods = listPeriods(run, device);
      EnergyPeriod first = periods.get(0);
      Reading reading = run.listRequests(device).get(0).reading();
      assertThat(first.budgetJoules())
          .isCloseTo(
              Math.max(2_000, 6_000 * Micros.toSeconds(first.endMicros()) / 259_200), within(1e-6))
          .isEqualTo(reading.remainingJoules());
      assertThat(reading.microsUntilCharge()).isEqualTo(first.endMicros());
      assertThat(periods.get(1).budgetJoules()).isEqualTo(6_000);
      assertThat(periods.get(1).spentJoules()).isCloseTo(259_200 * 0.003, within(1e-6));
    }
  }

  private static void assertDiscovery(ScriptedRun run, int device, double expectedJoules) {
    assertThat(run.getTotals(device).discoveryJoules())
        .isCloseTo(expectedJoules, within(TOLERANCE_JOULES));
  }

  private static void assertTransfer(ScriptedRun run, int device, double expectedJoules) {
    assertThat(run.getTotals(device).transferJoules())
        .isCloseTo(expectedJoules, within(TOLERANCE_JOULES));
  }

  private static List<EnergyPeriod> listPeriods(ScriptedRun run, int device) {
    return run.listRecords(EnergyPeriod.class).stream()
        .filter(row -> row.device() == device)
        .toList();
  }
}
