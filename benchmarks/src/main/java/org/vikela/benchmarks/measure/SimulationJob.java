package org.vikela.benchmarks.measure;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes a scenario with {@code command}, and simulates it with {@code settings}. */
record SimulationJob(
    String scenario,
    String variant,
    long seed,
    int coreCount,
    String command,
    List<String> settings)
    implements Job {
  private static final int HEAP_MEGABYTES_PER_CORE = 3_500;
  private static final int FILE_SCALE = 4_096;

  @Override
  public String name() {
    return scenario + "_" + variant + "_" + seed;
  }

  @Override
  public List<ObjectNode> measureRows(JobShell shell) throws IOException, InterruptedException {
    Path scenarioDirectory = shell.jobDirectory().resolve(scenario);
    Path runDirectory = shell.jobDirectory().resolve("run");
    Map<String, String> variables =
        Map.of(
            "SEED", Long.toString(seed),
            "SCENARIO", scenarioDirectory.toString(),
            "RUN", runDirectory.toString(),
            "JAVA_OPTS", formatJavaOptions());
    shell.runCommand(command, variables);
    // A run that violates a promise exits with 1, and its summary is a result like any other.
    shell.runCommand(
        "$vikela simulate \"$SCENARIO\" --output \"$RUN\" --seed $SEED --file-scale "
            + FILE_SCALE
            + settings.stream().map(setting -> " --set " + setting).collect(Collectors.joining())
            + " || test -f \"$RUN/summary.json\"",
        variables);
    return List.of(RunFigures.readFigures(scenarioDirectory, runDirectory).put("variant", variant));
  }

  private String formatJavaOptions() {
    return "-Xmx%dm -XX:ActiveProcessorCount=%d"
        .formatted(coreCount * HEAP_MEGABYTES_PER_CORE, coreCount);
  }
}
