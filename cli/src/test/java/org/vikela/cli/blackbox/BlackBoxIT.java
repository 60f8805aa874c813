package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.EventLog;
import org.vikela.cli.blackbox.validator.RecordValidator;
import org.vikela.cli.run.ClusterProcess;
import picocli.CommandLine;

/** The promises as HTTP clients see them, while devices and replayers get SIGKILL and SIGSTOP. */
class BlackBoxIT {
  private static final int START_DELAY_SECONDS = 8;
  private static final List<String> REQUIRED_STATISTICS =
      List.of(
          "notes_delivered",
          "notes_expired_unconfirmed",
          "repeated_answers",
          "gaps",
          "requests_complete",
          "content_status_200",
          "content_status_206",
          "content_status_409",
          "failed_calls_status_0",
          "snapshots_of_all_devices",
          "faults_KILL_DEVICE",
          "faults_STOP_DEVICE",
          "faults_KILL_REPLAYER",
          "faults_STOP_REPLAYER");

  @Test
  void promisesHoldThroughKillsAndPauses(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException, InterruptedException {
    assertPromisesHold(List.of(recordMachine(new RunPlan(), directory)), REQUIRED_STATISTICS, 1);
  }

  @Test
  void orderHoldsThroughMissingNotesAndALostMachine(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path hostsFile = directory.resolve("hosts");
    ClusterProcess.writeHostsFile(hostsFile);
    long startEpochSeconds = Instant.now().getEpochSecond() + START_DELAY_SECONDS;
    RunPlan surviving = createDeadEndPlan(0, startEpochSeconds);
    surviving.snapshotIntervalMillis = new RunPlan().snapshotIntervalMillis;
    RunPlan lost = createDeadEndPlan(1, startEpochSeconds);
    lost.lostAfterSeconds = lost.loadSeconds / 4;
    RunPlan replacement = createDeadEndPlan(1, startEpochSeconds);
    replacement.replaced = true;

    ForkJoinTask<Path> survivingRun =
        ForkJoinTask.adapt(() -> recordMachine(surviving, directory.resolve("surviving"))).fork();
    List<Path> recordFiles =
        List.of(
            recordMachine(lost, directory.resolve("lost")),
            recordMachine(replacement, directory.resolve("replacement")),
            survivingRun.get());

    assertPromisesHold(
        recordFiles,
        List.of(
            "gaps_at_expiry",
            "notes_undeliverable",
            "streams_resumed",
            "snapshots_of_some_devices"),
        2);
  }

  private static RunPlan createDeadEndPlan(int hostIndex, long startEpochSeconds) {
    String options =
        "--dead-end --urgent-copy-limit 2 --routine-copy-limit 2 --short-ttl-share 1 --titles 0"
            + " --load-s 28 --recovery-s 25 --fault-interval-ms 0 --snapshot-interval-ms 0"
            + " --replayers 1 --hosts ../hosts --host-index %d --start-epoch-s %d"
                .formatted(hostIndex, startEpochSeconds);
    return CommandLine.populateCommand(new RunPlan(), options.split(" "));
  }

  private static Path recordMachine(RunPlan plan, Path directory)
      throws IOException, InterruptedException {
    Path recordFile = directory.resolve("record.jsonl");
    BlackBoxRun.recordRun(plan, directory, recordFile);
    return recordFile;
  }

  private static void assertPromisesHold(
      List<Path> recordFiles, List<String> requiredStatistics, int machineCount)
      throws IOException {
    List<Event> events = EventLog.readEvents(recordFiles);
    RecordValidator validator = new RecordValidator(events);
    assertThat(validator.findViolations()).as("violations in %s", recordFiles).isEmpty();
    Map<String, Long> statistics = validator.computeStatistics();
    assertThat(requiredStatistics)
        .allSatisfy(name -> assertThat(statistics.get(name)).as(name).isPositive());
    assertThat(EventLog.selectEvents(events, Event.RunEnded.class))
        .hasSize(machineCount)
        .allSatisfy(end -> assertThat(end.exitStatus()).as(end.output()).isZero());
  }
}
