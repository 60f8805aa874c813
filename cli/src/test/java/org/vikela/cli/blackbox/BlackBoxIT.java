package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.EventLog;
import org.vikela.cli.blackbox.validator.RecordValidator;
import org.vikela.cli.run.ClusterProcess;
import org.vikela.cli.run.Paced;
import picocli.CommandLine;

/** The promises as HTTP clients see them, while devices and replayers get SIGKILL and SIGSTOP. */
@Paced
class BlackBoxIT {
  private static final String RECORD_FILE_NAME = "record.jsonl";

  /** What remains of the load of 28 s when a replacement on an idle machine first answers. */
  private static final long REPLACEMENT_LOAD_MILLIS = 15_000;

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
    RunPlan plan = new RunPlan();
    Path recordFile = recordMachine(plan, new LoadPeriod(plan, 1), directory);
    assertPromisesHold(List.of(recordFile), REQUIRED_STATISTICS, 1);
  }

  @Test
  void orderHoldsThroughMissingNotesAndALostMachine(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path hostsFile = directory.resolve("hosts");
    ClusterProcess.writeHostsFile(hostsFile);
    RunPlan surviving = createDeadEndPlan(0);
    surviving.snapshotIntervalMillis = new RunPlan().snapshotIntervalMillis;
    RunPlan lost = createDeadEndPlan(1);
    lost.lostAfterSeconds = lost.loadSeconds / 4;
    RunPlan replacement = createDeadEndPlan(1);
    replacement.replaced = true;
    List<Path> recordFiles =
        Stream.of("lost", "replacement", "surviving")
            .map(name -> directory.resolve(name).resolve(RECORD_FILE_NAME))
            .toList();
    List<String> required =
        List.of(
            "gaps_at_expiry",
            "notes_undeliverable",
            "streams_resumed",
            "snapshots_of_some_devices");
    // However long the replacement takes to start, it gets REPLACEMENT_LOAD_MILLIS of load.
    LoadPeriod period = new LoadPeriod(surviving, 2);
    period.setMinEndMillis(Long.MAX_VALUE);

    ExecutorService machines = Executors.newCachedThreadPool();
    try {
      List<Future<Path>> runs =
          List.of(
              machines.submit(
                  () -> recordMachine(surviving, period, directory.resolve("surviving"))),
              machines.submit(
                  () -> {
                    recordMachine(lost, period, directory.resolve("lost"));
                    return recordMachine(replacement, period, directory.resolve("replacement"));
                  }));
      await()
          .forever()
          .pollInterval(Duration.ofSeconds(1))
          .ignoreException(NoSuchFileException.class)
          .until(() -> runs.stream().anyMatch(Future::isDone) || hasInboxRead(recordFiles.get(1)));
      period.setMinEndMillis(System.currentTimeMillis() + REPLACEMENT_LOAD_MILLIS);
      for (Future<Path> run : runs) {
        run.get();
      }
    } finally {
      machines.shutdownNow();
    }

    assertPromisesHold(recordFiles, required, 2);
  }

  private static boolean hasInboxRead(Path recordFile) throws IOException {
    return EventLog.readEvents(recordFile).stream().anyMatch(Event.InboxRead.class::isInstance);
  }

  private static RunPlan createDeadEndPlan(int hostIndex) {
    String options =
        "--dead-end --urgent-copy-limit 2 --routine-copy-limit 2 --short-ttl-share 1 --titles 0"
            + " --load-s 28 --recovery-s 25 --fault-interval-ms 0 --snapshot-interval-ms 0"
            + " --replayers 1 --hosts ../hosts --host-index "
            + hostIndex;
    return CommandLine.populateCommand(new RunPlan(), options.split(" "));
  }

  private static Path recordMachine(RunPlan plan, LoadPeriod period, Path directory)
      throws IOException, InterruptedException {
    Path recordFile = directory.resolve(RECORD_FILE_NAME);
    BlackBoxRun.recordRun(plan, period, directory, recordFile);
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
