package org.vikela.benchmarks.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultStoreTest {
  /** The stand-in for {@code vikela simulate} reports its arguments and a violation. */
  private static final String FUNCTIONS =
      """
      vikela=write_summary
      write_scenario() {
        mkdir "$SCENARIO"; cd "$SCENARIO"
        echo 'duration_s = 1' >scenario.toml
        printf 'device_id,village,role\\na,v,w\\nb,v,w\\n' >devices.csv
        echo start_s,end_s,device_a,device_b >contacts.csv
      }
      write_summary() {
        mkdir "$RUN"; cd "$RUN"
        echo row_index | tee note_results.csv >request_results.csv
        printf '{"scenario": "village", "seed": %s, "options": "%s", "violation_count": 1, "extra": 1}' \\
          $6 "set: ${*:9}" >summary.json
        return 1
      }
      """;

  private static final String PLAN =
      """
      columns = ["commit|scenario|variant|seed", "options|violation_.*"]
      settings = { slow = "radio=slow", level = "level={}" }
      seeds = { three = [7] }
      [scenarios]
      village = { variants = "slow+level@2", command = "write_scenario" }
      [programs]
      lan = "echo star,wait_s,1.5; echo mesh,wait_s,Infinity"
      """;

  @Test
  void csvHasTheSelectedFiguresOfEveryJob(@TempDir Path repository) throws Exception {
    Path directory = Files.createDirectory(repository.resolve("benchmarks"));
    Files.writeString(directory.resolve("functions.sh"), FUNCTIONS);
    Plan plan = new Plan(Files.writeString(directory.resolve("plan.toml"), PLAN));
    ResultStore store = new ResultStore(repository.resolve("results"), "abc");
    StringWriter log = new StringWriter();
    JobRunner runner =
        new JobRunner(
            repository, repository.resolve("jobs"), Map.of(), store, new PrintWriter(log));

    assertThat(runner.runJobs(plan, Pattern.compile(".*"))).as(log::toString).isZero();
    store.exportCsv(plan, directory.resolve("results.csv"));

    assertThat(Files.readAllLines(directory.resolve("results.csv")))
        .satisfiesExactly(
            line ->
                assertThat(line)
                    .isEqualTo(
                        "commit,scenario,variant,seed,options,violation_count,wait_s,core_count,processor"),
            line ->
                assertThat(line)
                    .isEqualTo(
                        "abc,village,slow+level@2,7,set: --set radio=slow --set level=2,1,,,"),
            line -> assertThat(line).startsWith("abc,lan,star,,,,1.5,"),
            line -> assertThat(line).startsWith("abc,lan,mesh,,,,,"));
  }
}
