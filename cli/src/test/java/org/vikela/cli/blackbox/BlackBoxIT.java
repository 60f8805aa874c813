package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.cli.blackbox.judge.Judge;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.EventLog;

/** The promises as HTTP clients see them, while devices and replayers get SIGKILL and SIGSTOP. */
class BlackBoxIT {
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
    Path recordFile = directory.resolve("record.jsonl");
    BlackBoxRun.recordRun(new RunPlan(), directory, recordFile);

    List<Event> events = EventLog.readEvents(recordFile);
    Judge judge = new Judge(events);
    assertThat(judge.findViolations()).as("violations in %s", recordFile).isEmpty();
    Map<String, Long> statistics = judge.computeStatistics();
    assertThat(REQUIRED_STATISTICS)
        .allSatisfy(name -> assertThat(statistics.get(name)).as(name).isPositive());
    assertThat(EventLog.selectEvents(events, Event.RunEnded.class))
        .singleElement()
        .satisfies(end -> assertThat(end.exitStatus()).as(end.output()).isZero());
  }
}
