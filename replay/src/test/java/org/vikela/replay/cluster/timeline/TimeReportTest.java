package org.vikela.replay.cluster.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.replay.cluster.timeline.TimelineFile.Row;

/** Machine 2 is slow, machine 1 waits for it, and machine 0 waits for 1. Each has one core. */
class TimeReportTest {
  private static final double DAY_SECONDS = 86_400;

  private final List<List<Row>> timelines =
      List.of(
          List.of(
              createRow(0, Phase.STARTUP, 1, 1, 0, -1, 1),
              createRow(0, Phase.REPLAY, 10, 10, 0, 1, 5),
              createRow(0, Phase.DRAIN, 20, 20, 1, -1, 15),
              createRow(0, Phase.DONE, 102, 102, 1, -1, 15)),
          List.of(
              createRow(1, Phase.STARTUP, 1, 1, 0, -1, 1),
              createRow(1, Phase.REPLAY, 8, 8, 0, 2, 8),
              createRow(1, Phase.STARTUP, 10, 1, 0, 2, 1),
              createRow(1, Phase.REDUCE, 40, 31, 1, -1, 31),
              createRow(1, Phase.DONE, 102, 93, 1, -1, 93)),
          List.of(
              createRow(2, Phase.STARTUP, 1, 1, 0, -1, 1),
              createRow(2, Phase.REPLAY, 12, 12, 0, -1, 12),
              createRow(2, Phase.REDUCE, 100, 100, 1, -1, 100),
              createRow(2, Phase.DONE, 104, 104, 1, -1, 104)));

  @Test
  void reportHasQuantilesTotalsAcrossRestartsAndTheRootOfEachWait() {
    StringWriter text = new StringWriter();

    new TimeReport(timelines, new PrintWriter(text)).printReport();

    assertThat(text.toString().replaceAll(" +", " "))
        .contains(
            "startup ended 10 12 12",
            "replay ended 40 100 100",
            "reduce ended 102 104 104",
            "cpu_device_s 154 96.9%",
            "machine 1: 1 restart(s), busy",
            "5 s for machine 2: slow, busy (start-up speed 0.33");
  }

  @Test
  void slownessIsJudgedByTheCostOfASyncAndWorkByTheirCount() {
    double[][] syncsAndSeconds = {{100, 10}, {100, 10}, {100, 17}, {150, 15}, {100, 10}};
    List<List<Row>> machines = new ArrayList<>();
    for (double[] totals : syncsAndSeconds) {
      Row row = createRow(machines.size(), Phase.DONE, 50, 50, 1, -1, 50);
      row.values()
          .putAll(
              Map.of(
                  Metric.SYNC_COUNT,
                  totals[0],
                  Metric.CPU_STORE_S,
                  totals[1],
                  Metric.CORE_SPEED,
                  60.0));
      machines.add(List.of(row));
    }
    StringWriter text = new StringWriter();

    new TimeReport(machines, new PrintWriter(text)).printReport();

    assertThat(text.toString())
        .contains("machine 0: busy", "machine 2: slow, busy", "machine 3: more work");
  }

  @Test
  void stoppedMachineHasNotEndedItsReplay() {
    MachineTimeline timeline =
        new MachineTimeline(
            List.of(
                createRow(0, Phase.REPLAY, 5, 5, 0.5, -1, 5),
                createRow(0, Phase.REDUCE, 6, 6, 0.5, -1, 6),
                createRow(0, Phase.STOPPED, 7, 7, 0.5, -1, 7)));

    assertThat(timeline.findPhaseEnd(Phase.REPLAY)).isInfinite();
  }

  @Test
  void tableChargesEachWaiterToTheEndOfItsChain() {
    StatusTable table = new StatusTable();
    timelines.forEach(rows -> table.addRow(rows.get(1)));
    table.addStatuses(new StatusFile(4, List.of()));
    StringWriter text = new StringWriter();

    table.printTable(new PrintWriter(text), 10);

    assertThat(text.toString().replaceAll(" +", " "))
        .contains(
            "0 replay 0.0 0.0 1 0 2 s",
            "2 replay 0.0 0.0 - 2 0 s",
            "No news of 1 machine(s), among them [3]");
  }

  @Test
  void tornRowIsOmitted(@TempDir Path directory) throws IOException {
    Path file = directory.resolve(TimelineFile.FILE_NAME);
    TimelineFile.appendRow(file, timelines.get(0).get(1));
    Files.writeString(file, "replay,12\0\0", StandardOpenOption.APPEND);
    TimelineFile.appendRow(file, timelines.get(0).get(2));
    TimelineFile.appendRow(file, timelines.get(0).get(3));

    assertThat(TimelineFile.readRows(file))
        .extracting(Row::phase)
        .containsExactly(Phase.REPLAY, Phase.DONE);
  }

  private static Row createRow(
      int machine,
      Phase phase,
      double epochSeconds,
      double elapsedSeconds,
      double virtualDays,
      int awaitedMachine,
      double cpuSeconds) {
    Map<Metric, Double> values = new EnumMap<>(Metric.class);
    values.put(Metric.MACHINE, (double) machine);
    values.put(Metric.EPOCH_S, epochSeconds);
    values.put(Metric.ELAPSED_S, elapsedSeconds);
    values.put(Metric.MIN_VIRTUAL_S, virtualDays * DAY_SECONDS);
    values.put(Metric.AWAITED_MACHINE, (double) awaitedMachine);
    values.put(Metric.CPU_DEVICE_S, cpuSeconds);
    values.put(Metric.IDLE_MACHINE_S, Math.min(5, elapsedSeconds - cpuSeconds));
    values.put(Metric.CORE_COUNT, 1.0);
    values.put(Metric.CORE_SPEED, machine == 2 ? 20.0 : 60.0);
    return new Row(phase, values);
  }
}
