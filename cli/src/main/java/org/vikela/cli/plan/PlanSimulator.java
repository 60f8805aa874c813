package org.vikela.cli.plan;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.vikela.analysis.output.Json;
import org.vikela.analysis.output.Summary;
import org.vikela.cli.run.RunOutput;
import org.vikela.plan.mobility.ProgrammeScenario;
import org.vikela.plan.programme.Network;
import org.vikela.plan.report.Simulations;
import org.vikela.plan.search.Plan;
import org.vikela.plan.search.Rollout;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.simulation.Simulator;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.io.ScenarioWriter;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.scenario.oracle.OracleTimes;

/** Confirms a plan by simulating each of its networks on the same seeds. */
record PlanSimulator(Plan plan, RunSettings settings, Path outputDirectory) {
  /** An upper estimate, which limits the number of concurrent runs. */
  private static final long HEAP_BYTES_PER_WORKER = 1_000_000;

  void deleteEarlierRuns() throws IOException {
    List<String> keys =
        Stream.concat(
                plan.listVariants().stream().map(Plan.Variant::key),
                Stream.of(Rollout.values()).map(Rollout::getKey))
            .toList();
    for (String key : keys) {
      DurableFiles.deleteRecursively(outputDirectory.resolve("scenarios").resolve(key));
      for (int seedIndex = 0; seedIndex < PlanCommand.MAX_COUNT; seedIndex++) {
        DurableFiles.deleteRecursively(resolveRunDirectory(key, seedIndex));
      }
    }
  }

  /** Writes the first seed's scenario of each variant, for {@code simulate} and {@code replay}. */
  void writeScenarios() throws IOException {
    for (Plan.Variant variant : plan.listSimulatedVariants()) {
      ScenarioWriter.writeTables(
          sampleScenario(variant, 0), outputDirectory.resolve("scenarios").resolve(variant.key()));
    }
  }

  /** Runs as many simulations at once as fit, since each one's markets use few threads. */
  Simulations runSimulations(int seedCount, DoubleConsumer progress)
      throws InterruptedException, ExecutionException {
    Map<Network, Plan.Variant> variantsByNetwork = new LinkedHashMap<>();
    plan.listSimulatedVariants()
        .forEach(variant -> variantsByNetwork.putIfAbsent(variant.network(), variant));
    List<Network> networks = List.copyOf(variantsByNetwork.keySet());
    double[] runProgress = new double[networks.size() * seedCount];
    int coreCount = Runtime.getRuntime().availableProcessors();
    long fittingCount =
        Runtime.getRuntime().maxMemory()
            / (HEAP_BYTES_PER_WORKER * plan.programme().countWorkers());
    int concurrency =
        (int) Math.max(1, Math.min(fittingCount, Math.min(coreCount, runProgress.length)));
    int threadCount = (coreCount + concurrency - 1) / concurrency;
    ExecutorService executor = Executors.newFixedThreadPool(concurrency);
    try {
      List<Future<Simulations.Run>> futures = new ArrayList<>();
      for (Plan.Variant variant : variantsByNetwork.values()) {
        for (int count = 0; count < seedCount; count++) {
          int index = futures.size();
          DoubleConsumer reporter =
              share -> {
                synchronized (runProgress) {
                  runProgress[index] = share;
                  progress.accept(Arrays.stream(runProgress).sum() / runProgress.length);
                }
              };
          futures.add(
              executor.submit(
                  () -> runSimulation(variant, index % seedCount, threadCount, reporter)));
        }
      }
      Map<String, List<Simulations.Run>> runsByKey = new HashMap<>();
      for (Plan.Variant variant : plan.listSimulatedVariants()) {
        List<Simulations.Run> runs = new ArrayList<>();
        for (int seedIndex = 0; seedIndex < seedCount; seedIndex++) {
          runs.add(futures.get(networks.indexOf(variant.network()) * seedCount + seedIndex).get());
        }
        runsByKey.put(variant.key(), runs);
      }
      return new Simulations(runsByKey);
    } finally {
      executor.shutdownNow();
    }
  }

  private Path resolveRunDirectory(String key, int seedIndex) {
    return outputDirectory.resolve("runs").resolve(key + "-" + (seedIndex + 1));
  }

  private ScenarioSource sampleScenario(Plan.Variant variant, int seedIndex) {
    return ProgrammeScenario.sampleScenario(
        plan.programme(), variant.network(), plan.options().seed(), seedIndex);
  }

  /** Runs and checks one simulation. Its history is kept only if the check fails. */
  private Simulations.Run runSimulation(
      Plan.Variant variant, int seedIndex, int threadCount, DoubleConsumer progress)
      throws IOException, InterruptedException, ExecutionException {
    Path directory = resolveRunDirectory(variant.key(), seedIndex);
    RunOutput output = new RunOutput(directory);
    Scenario scenario = sampleScenario(variant, seedIndex).load();
    RunSettings runSettings = settings.withInstallations(scenario.header());
    Path historyDirectory =
        output.beginRun(variant.key(), scenario.header(), runSettings, RunOutput.Hosts.SIMULATED);
    new Simulator(scenario, runSettings, threadCount).runScenario(historyDirectory, progress);
    OracleTimes oracleTimes = OracleTimes.computeTimes(Oracle.of(scenario), scenario.notes());
    if (output.finishRun(scenario, oracleTimes, new PrintWriter(Writer.nullWriter())) == 0) {
      PathUtils.deleteDirectory(historyDirectory);
    }
    JsonNode summary = Json.readFile(directory.resolve(Summary.FILE_NAME));
    return new Simulations.Run(
        summary.required("urgent_24h_share").asDouble(),
        summary.required("urgent_24h_oracle_share").asDouble(),
        summary.required("violation_count").asLong(),
        summary.required("exhausted_radio_count").asLong());
  }
}
