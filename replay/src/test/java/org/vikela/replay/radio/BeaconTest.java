package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent.BeaconHeard;
import org.vikela.core.platform.WakeCycle;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.testing.BruteForceSchedule;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.Micros;

class BeaconTest {
  private static final int LIMIT_MICROS = 600_000;
  private static final int BEACON_MICROS = 5;

  /** 0 attendees is a pairwise contact, 2 a small gathering, and 20 one with batched reports. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 20})
  void reportsEqualTheEnumerationOfBeaconsAndWindows(int attendeeCount) {
    int reportCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<WakeCycle> sender = BruteForceSchedule.generateCycles(random, LIMIT_MICROS);
      List<WakeCycle> receiver = BruteForceSchedule.generateCycles(random, LIMIT_MICROS);
      long filterMicros = random.nextLong(1, 20_000);
      ScriptedRun run = createRunInRange(attendeeCount, 1);
      run.setValue("radio.beacon_s", Micros.formatSeconds(BEACON_MICROS));
      run.addSchedule(0, 0, Micros.PER_HOUR, nowMicros -> shiftCycles(sender, nowMicros));
      run.addSchedule(0, 1, filterMicros, nowMicros -> shiftCycles(receiver, nowMicros));

      run.runScenario();

      long originMicros = run.listRequests(0).get(0).reading().monotonicMicros();
      List<Long> reported =
          run.listEvents(1, BeaconHeard.class).stream()
              .map(heard -> heard.event().senderMicros() - originMicros)
              .filter(timeMicros -> timeMicros < LIMIT_MICROS)
              .toList();
      assertThat(reported)
          .as("seed %d", seed)
          .isEqualTo(listExpected(sender, receiver, filterMicros));
      reportCount += reported.size();
    }
    assertThat(reportCount).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void beaconsAreLostAtTheBroadcastRate(int attendeeCount) {
    ScriptedRun run = createRunInRange(attendeeCount, 500);
    run.setValue("radio.broadcast_loss", 0.1);
    run.addCycle(0, 0, 0.1, 0, 1);
    run.addListening(0, 1);

    run.runScenario();

    assertThat(run.listEvents(1, BeaconHeard.class)).hasSizeBetween(4_420, 4_580);
  }

  @Test
  void contactRecordsTheFirstBeaconHeardInRange() {
    ScriptedRun run = new ScriptedRun(100);
    run.addContact(15, 35, 0, 1);
    run.addContact(41, 49, 0, 1);
    run.addCycle(0, 0, 10, 0, 1);
    run.addListening(0, 1);
    run.addCommand(25, 0, new RadioCommand.SetBeacon(new byte[] {7}));

    run.runScenario();

    assertThat(run.listEventSeconds(1, BeaconHeard.class)).containsExactly(20.0205, 30.0205);
    assertThat(run.listEvents(1, BeaconHeard.class).get(1).event().payload()).containsExactly(7);
    assertThat(run.listRecords(HistoryRecord.ContactEnded.class))
        .extracting(HistoryRecord.ContactEnded::heardMicros)
        .containsExactly(20_000_500L, HistoryRecord.NEVER);
  }

  @Test
  void gatheringCountsBeaconsAsControlAirtimeAndStepsListenersTogether() {
    ScriptedRun run = createRunInRange(50, 100);
    run.addCycle(5, 0, 10, 0, 3);
    IntStream.range(1, 50).forEach(device -> run.addListening(0, device));

    run.runScenario();

    assertThat(run.listRecords(HistoryRecord.GatheringEnded.class))
        .containsExactly(
            new HistoryRecord.GatheringEnded("square", 0, 100_000_000, 50, 30 * 500, 0));
    assertThat(run.listEvents(49, BeaconHeard.class)).hasSize(30);
    assertThat(Collections.frequency(run.listBatchSizes(), 49)).isEqualTo(10);
  }

  private static ScriptedRun createRunInRange(int attendeeCount, double durationSeconds) {
    ScriptedRun run = new ScriptedRun(durationSeconds);
    if (attendeeCount == 0) {
      run.addContact(0, durationSeconds, 0, 1);
    }
    run.addAttendees(0, durationSeconds, 0, attendeeCount);
    return run;
  }

  private static List<Long> listExpected(
      List<WakeCycle> sender, List<WakeCycle> receiver, long filterMicros) {
    BitSet listening =
        new BruteForceSchedule(receiver, BEACON_MICROS, LIMIT_MICROS + BEACON_MICROS)
            .markListening();
    List<Long> expected = new ArrayList<>();
    for (long timeMicros :
        new BruteForceSchedule(sender, BEACON_MICROS, LIMIT_MICROS).listBeacons()) {
      if (listening.get((int) timeMicros, (int) timeMicros + BEACON_MICROS).cardinality()
              == BEACON_MICROS
          && (expected.isEmpty()
              || timeMicros >= expected.get(expected.size() - 1) + filterMicros)) {
        expected.add(timeMicros);
      }
    }
    return expected;
  }

  private static List<WakeCycle> shiftCycles(List<WakeCycle> cycles, long offsetMicros) {
    return cycles.stream()
        .map(
            cycle ->
                new WakeCycle(
                    cycle.startMicros() + offsetMicros,
                    Math.min(cycle.endMicros(), Micros.PER_DAY) + offsetMicros,
                    cycle.intervalMicros(),
                    cycle.listenMicros(),
                    cycle.beacons()))
        .toList();
  }
}
