package org.vikela.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.analysis.RunVerdict;
import org.vikela.cli.VikelaCommand;
import org.vikela.replay.cluster.timeline.Metric;
import org.vikela.replay.cluster.timeline.Phase;
import org.vikela.replay.cluster.timeline.TimelineFile;

/** A run on two machines that is stopped has a verdict and a timeline, and can resume. */
class ReplayStopIT {
  @TempDir Path directory;

  @Test
  void stoppedRunHasAPartialVerdictAndResumes() throws IOException {
    ClusterProcess.runCommand(
        directory, "scenario generate tiny --days 3 --titles 0 --output tiny");
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));

    try (ClusterProcess first = startMachine(0);
        ClusterProcess second = startMachine(1)) {
      // The paused host keeps the run from ending before the signal.
      long pid = second.awaitClusterFile().devices().values().iterator().next().pid();
      first.createPoller().until(() -> getLastRow(0).phase() == Phase.REPLAY);
      ClusterProcess.sendSignal("STOP", pid);
      first.createPoller().until(() -> getLastRow(0).getValue(Metric.AWAITED_MACHINE) == 1);
      first.stopLauncher("TERM");
      ClusterProcess.sendSignal("KILL", pid);
      second.stopLauncher("TERM");
    }

    RunVerdict partial = checkReductions();
    assertThat(partial.digest())
        .contains("2 of 2 machines", "stopped on day", "INCOMPLETE: 0 violations");
    assertThat(getLastRow(0).phase()).isEqualTo(Phase.STOPPED);

    try (ClusterProcess first = startMachine(0);
        ClusterProcess second = startMachine(1)) {
      first.awaitExit(0);
      second.awaitExit(0);
    }

    assertThat(checkReductions().digest()).contains("PASSED").doesNotContain("stopped");
    ClusterProcess.runCommand(directory, "report run");
    JsonNode summary = ClusterProcess.readSummary(directory.resolve("run"));
    assertThat(summary.path("refused_note_count").asInt(1)).isZero();
    TimelineFile.Row last = getLastRow(0);
    assertThat(last.phase()).isEqualTo(Phase.DONE);
    assertThat(
            List.of(
                Metric.CPU_DEVICE_S,
                Metric.CPU_STORE_S,
                Metric.CPU_TRANSPORT_S,
                Metric.REMOTE_SENT_BYTES,
                Metric.CORE_SPEED))
        .allMatch(metric -> last.getValue(metric) > 0);
    assertThat(
            EnumSet.range(Metric.CPU_DEVICE_S, Metric.IDLE_OTHER_S).stream()
                .mapToDouble(last::getValue)
                .sum())
        .isCloseTo(
            last.getValue(Metric.CORE_COUNT) * last.getValue(Metric.ELAPSED_S),
            withinPercentage(10));
  }

  @Test
  void declaringAMachineLostEndsTheWaitForIt() throws IOException {
    ClusterProcess.runCommand(
        directory, "scenario generate tiny --days 3 --titles 0 --output tiny");
    ClusterProcess.writeHostsFile(directory.resolve("hosts"));
    String options = " --failure-timeout 3600";
    try (ClusterProcess first = startMachine(0, options);
        ClusterProcess second = startMachine(1, options)) {
      first
          .createPoller()
          .until(
              () ->
                  runMachinesCommand()
                      .matches("(?s).*\n +1  (contacts|blocked|idle|gathering) .*"));
      second.stopLauncher("KILL");
      first
          .createPoller()
          .until(
              () -> runMachinesCommand().matches("(?s).*\n +0  blocked +[\\d.]+ +[\\d.]+ +1 .*"));

      assertThat(runMachinesCommand("--lost", "1")).contains("Declared machine 1 lost");

      first.awaitExit(0);
      assertThat(first.readLog()).containsPattern("machine 1 \\(127.0.0.1:\\d+\\) is lost");
    }
  }

  private String runMachinesCommand(String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("machines", directory.resolve("run/0").toString()));
    arguments.addAll(List.of(options));
    StringWriter text = new StringWriter();
    VikelaCommand.createCommandLine()
        .setOut(new PrintWriter(text))
        .setErr(new PrintWriter(text))
        .execute(arguments.toArray(String[]::new));
    return text.toString();
  }

  private RunVerdict checkReductions() {
    List<Path> reductions =
        List.of(directory.resolve("run/0/reduced"), directory.resolve("run/1/reduced"));
    return org.vikela.analysis.RunOutput.findRuns(reductions).get(0).checkRun();
  }

  private TimelineFile.Row getLastRow(int machine) throws IOException {
    List<TimelineFile.Row> rows =
        TimelineFile.readRows(directory.resolve("run/" + machine).resolve(TimelineFile.FILE_NAME));
    if (rows.isEmpty()) {
      throw new IOException("the timeline of machine " + machine + " has no row yet");
    }
    return rows.get(rows.size() - 1);
  }

  private ClusterProcess startMachine(int index) throws IOException {
    return startMachine(index, "");
  }

  private ClusterProcess startMachine(int index, String options) throws IOException {
    return new ClusterProcess(
        directory,
        "replay tiny --devices-per-process 24 --bind 127.0.0.1 --hosts hosts --host-index %d --output run/%<d"
                .formatted(index)
            + options);
  }
}
