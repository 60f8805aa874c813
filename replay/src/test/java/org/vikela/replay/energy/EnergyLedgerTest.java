package org.vikela.replay.energy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;
import org.vikela.history.HistoryRecord.EnergyPeriod;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

class EnergyLedgerTest {
  @Test
  void idleCycleCostsItsWindowsWakesBeaconsAndSleepWithNoSteps() {
    ScriptedRun run = new ScriptedRun(10_000);
    run.addCycle(0, 0, 10, 0.5, 2);

    run.runScenario();

    double discoveryJoules = 1_000 * (0.03 + 0.5 * 0.15 + 2 * 0.0005 * (0.9 - 0.15));
    assertThat(run.getTotals(0).discoveryJoules()).isCloseTo(discoveryJoules, within(1e-6));
    assertThat(listPeriods(run, 0).stream().mapToDouble(EnergyPeriod::spentJoules).sum())
        .isCloseTo(discoveryJoules + 9_500 * 0.003, within(1e-6));
    assertThat(run.getTotals(0).exhaustedMicros()).isZero();
    assertThat(run.listRequests(0)).hasSize(1);
  }

  @Test
  void handoversInsideAWindowAddNoEnergy() {
    ScriptedRun run = new ScriptedRun(100);
    run.addCycle(0, 0, 10, 2, 1);
    run.addCycle(0, 2, 10, 2, 1);
    run.addContact(11, 21, 0, 1);
    run.addContact(30, 42, 0, 1);

    run.runScenario();

    assertThat(run.getTotals(0).discoveryJoules())
        .isCloseTo(run.getTotals(2).discoveryJoules(), within(1e-9));
  }

  @Test
  void linkCostsSetupIdleTransmitAndReceivePower() {
    ScriptedRun run = new ScriptedRun(100);
    run.setValue("radio.profile", "ble-wifi");
    run.setValue("radio.frame_overhead_s", 0);
    run.addContact(0, 16, 0, 1);
    run.addCycle(1, 1, 1_000, 1e-6, 0);
    run.addCommand(1, 1, new RadioCommand.Connect(0));
    run.addCommand(1, 0, new RadioCommand.Connect(1));
    run.addCommand(10, 0, new RadioCommand.Send(1, ScriptedRun.createFrames(2, 2_000_000), false));

    run.runScenario();

    double commonJoules = 0.0003 + 2 + 5 * 0.05 + 8 * 0.26;
    assertThat(run.getTotals(0).transferJoules()).isCloseTo(commonJoules + 2 * 0.9, within(1e-5));
    assertThat(run.getTotals(1).transferJoules()).isCloseTo(commonJoules + 2 * 0.5, within(1e-5));
  }

  @Test
  void radioIsDeadFromAnEmptyBatteryUntilTheNextCharge() {
    ScriptedRun run = new ScriptedRun(5_000);
    run.setValue("energy.period_s", 1_000);
    run.setValue("energy.budget_j", 15.03);
    run.setValue("radio.transmit_mw", 150);
    run.setValue("radio.receive_mw", 150);
    run.addContact(0, 5_000, 0, 1);
    run.addListening(0, 0);
    run.addCycle(0.5, 1, 10, 0, 1);

    run.runScenario();

    List<EnergyPeriod> periods = listPeriods(run, 0);
    EnergyPeriod period = periods.get(2);
    assertThat(period.spentJoules()).isEqualTo(15.03);
    assertThat(run.listEvents(0, RadioEvent.BeaconHeard.class))
        .extracting(heard -> heard.timeMicros() - period.startMicros())
        .filteredOn(offsetMicros -> offsetMicros >= 0 && offsetMicros < 1_000_000_000)
        .hasSize(10)
        .allMatch(offsetMicros -> offsetMicros < 100_100_000);
    long expectedMicros =
        periods.stream()
            .mapToLong(
                row ->
                    Math.max(
                        0,
                        Math.min(row.endMicros(), 5_000_000_000L)
                            - row.startMicros()
                            - 100_000_000))
            .sum();
    assertThat(run.getTotals(0).exhaustedMicros()).isCloseTo(expectedMicros, within(10_000L));
  }

  @Test
  void emptyBatteryCutsALink() {
    ScriptedRun run = new ScriptedRun(100);
    run.setValue("energy.budget_j", 5);
    run.addContact(0, 100, 0, 1);
    run.addListening(0, 1);
    run.addCommand(1, 0, new RadioCommand.Connect(1));
    run.addCommand(3, 0, new RadioCommand.Send(1, ScriptedRun.createFrames(20, 1_000_000), true));

    run.runScenario();

    assertThat(run.listEvents(1, RadioEvent.FramesReceived.class))
        .flatExtracting(received -> received.event().frames())
        .hasSize((int) ((5 - 0.33) / 0.45));
    assertThat(run.listEventSeconds(1, RadioEvent.LinkClosed.class).get(0)).isBetween(8.0, 8.6);
  }

  @Test
  void silenceOverTenMinutesCountsAsExhausted() {
    ScriptedRun run = new ScriptedRun(6_010);
    run.addCycle(0, 0, 601, 1, 0);
    run.addCycle(0, 1, 1_202, 2, 0);
    run.addContact(500, 900, 1, 2);
    run.addFault(0, 3, FaultKind.CRASH, 6_000, 0);

    run.runScenario();

    assertThat(IntStream.range(0, 4).mapToObj(device -> run.getTotals(device).exhaustedMicros()))
        .containsExactly(0L, 6_000_000_000L, 6_010_000_000L, 0L);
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

  private static List<EnergyPeriod> listPeriods(ScriptedRun run, int device) {
    return run.listRecords(EnergyPeriod.class).stream()
        .filter(row -> row.device() == device)
        .toList();
  }
}
