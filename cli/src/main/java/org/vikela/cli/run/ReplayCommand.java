package org.vikela.cli.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.vikela.analysis.RunAnalysis;
import org.vikela.history.RunInputs;
import org.vikela.replay.cluster.config.ClusterConfig;
import org.vikela.replay.cluster.config.Fingerprint;
import org.vikela.replay.cluster.config.Placement;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.cluster.config.Topology;
import org.vikela.replay.cluster.launcher.Capacity;
import org.vikela.replay.cluster.launcher.Cluster;
import org.vikela.replay.cluster.launcher.RunDirectory;
import org.vikela.replay.cluster.launcher.WeightAgreement;
import org.vikela.replay.cluster.timeline.MachineUsage;
import org.vikela.replay.cluster.timeline.Phase;
import org.vikela.replay.cluster.timeline.TimelineRecorder;
import org.vikela.replay.cluster.usage.CoreSpeed;
import org.vikela.replay.scheduler.RunProgress;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioSource;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.scenario.oracle.OracleTimes;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code replay} command. */
@Command(
    name = "replay",
    description = {
      "Run a scenario on a cluster of processes, sockets and disks.",
      "Repeating the command of an interrupted run resumes it."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  vikela replay ward --output runs/ward --replayers 4",
      "  vikela replay tiny --output runs/paced --speed 60",
      "  vikela replay nation --output runs/nation --hosts hosts.txt --host-index 17"
    })
public final class ReplayCommand implements Callable<Integer> {
  private static final int CALIBRATION_MILLIS = 2_000;
  private static final int QUICK_CALIBRATION_MILLIS = 250;

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private RunOptions options = new RunOptions();
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  private record Run(
      ClusterConfig config,
      Scenario slice,
      Supplier<OracleTimes> oracleTimes,
      boolean resumed,
      double coreSpeed) {}

  @Override
  public Integer call() throws IOException {
    RunOutput output = new RunOutput(options.getOutputDirectory());
    Timing timing = clusterOptions.resolveTiming();
    ScenarioSource source = options.openScenario();
    RunSettings given = options.resolveSettings(source.getHeader());
    List<DeviceSpec> devices = source.getHeader().devices();
    Topology topology = clusterOptions.resolveTopology(devices.size());
    IntPredicate isLocal = selectLocalDevices(topology, devices);
    int devicesPerProcess = resolveDevicesPerProcess(topology, devices);
    boolean weighted = WeightAgreement.isRequired(topology, timing, devices.size());
    // A weighted run knows its slice only once the machines agree, which needs the titles' sizes.
    Scenario slice = source.loadSlice(weighted ? device -> false : isLocal);
    RunLayout layout = new RunLayout(options.getOutputDirectory().toAbsolutePath());
    try (RunDirectory directory = new RunDirectory(layout)) {
      Optional<Integer> resumedFileScale = directory.findResumedFileScale();
      RunSettings settings =
          resumedFileScale.isPresent()
                  && !spec.commandLine().getParseResult().hasMatchedOption("--file-scale")
              ? given.withFileScale(resumedFileScale.get())
              : options.applyDefaultFileScale(
                  given, slice, Capacity.measureFileSpace(topology, layout.outputDirectory()));
      ClusterConfig config =
          new ClusterConfig(
              options.getScenarioDirectory().toString(),
              layout.outputDirectory().toString(),
              settings,
              topology,
              timing,
              devicesPerProcess,
              Fingerprint.compute(options.getScenarioDirectory(), settings, topology, timing));
      double coreSpeed =
          weighted
              ? CoreSpeed.measureSpeed(
                  Runtime.getRuntime().availableProcessors(), CALIBRATION_MILLIS)
              : CoreSpeed.measureSpeed(1, QUICK_CALIBRATION_MILLIS);
      if (weighted) {
        topology = topology.withWeights(findWeights(config, directory, coreSpeed));
        config = config.withPlacement(topology, resolveDevicesPerProcess(topology, devices));
        slice = source.loadSlice(selectLocalDevices(topology, devices));
      }
      if (resumedFileScale.isEmpty()) {
        beginRun(config, slice, output);
      }
      directory.prepareRun(config);
      if (resumedFileScale.isPresent()) {
        // The reduction of a stop would be stale.
        RunAnalysis.deleteResults(layout.outputDirectory());
      }
      Supplier<OracleTimes> oracleTimes = prepareOracle(source, slice, topology);
      return completeRun(
          new Run(config, slice, oracleTimes, resumedFileScale.isPresent(), coreSpeed),
          directory,
          output);
    }
  }

  private static IntPredicate selectLocalDevices(Topology topology, List<DeviceSpec> devices) {
    Placement placement = topology.placeDevices(devices);
    return device -> placement.getMachine(device) == topology.machineIndex();
  }

  private static int countLocalDevices(Topology topology, List<DeviceSpec> devices) {
    return (int)
        IntStream.range(0, devices.size()).filter(selectLocalDevices(topology, devices)).count();
  }

  private int resolveDevicesPerProcess(Topology topology, List<DeviceSpec> devices) {
    return clusterOptions.resolveDevicesPerProcess(countLocalDevices(topology, devices));
  }

  private List<Integer> findWeights(ClusterConfig config, RunDirectory directory, double coreSpeed)
      throws IOException {
    Optional<List<Integer>> resumed = directory.findResumedWeights();
    if (resumed.isPresent()) {
      // Other weights are those of a run with other machines, which is refused as a changed
      // command.
      return resumed
          .filter(weights -> weights.size() == config.topology().getMachineCount())
          .orElse(List.of());
    }
    spec.commandLine()
        .getErr()
        .println("Waiting for the other machines, to place the villages by speed");
    return new WeightAgreement(config, Runtime.getRuntime().availableProcessors(), coreSpeed)
        .awaitWeights();
  }

  private void beginRun(ClusterConfig config, Scenario slice, RunOutput output) throws IOException {
    Topology topology = config.topology();
    RunOutput.Hosts hosts =
        new RunOutput.Hosts(
            "replay",
            topology.getMachineCount(),
            topology.machineIndex(),
            topology.placeDevices(slice.devices())::getMachine);
    Path historyDirectory =
        output.beginRun(options.getScenarioName(), slice.header(), config.settings(), hosts);
    RunInputs.write(historyDirectory, config.fingerprint().digestsByInput().toString());
  }

  private int completeRun(Run run, RunDirectory directory, RunOutput output) throws IOException {
    Topology topology = run.config().topology();
    long durationMicros = run.slice().durationMicros();
    try (StopSignal stop = new StopSignal();
        TimelineRecorder timeline =
            new TimelineRecorder(
                run.config().getLayout().outputDirectory(),
                topology.machineIndex(),
                durationMicros)) {
      timeline.start(run.coreSpeed());
      boolean hasDevices = countLocalDevices(topology, run.slice().devices()) > 0;
      if (hasDevices) {
        runCluster(run, timeline.getUsage(), stop);
      } else {
        spec.commandLine()
            .getErr()
            .println("This machine gets no villages, as it is under half as fast as the others");
      }
      long reachedMicros =
          hasDevices && stop.isReceived() ? timeline.getUsage().getMinMicros() : durationMicros;
      if (topology.getMachineCount() == 1) {
        // 'check' reads the history of a single machine in place, so a signal need not wait.
        if (stop.isReceived()) {
          return ExitCode.SOFTWARE;
        }
        stop.allowExit();
      }
      timeline.beginPhase(Phase.REDUCE);
      PrintWriter results = spec.commandLine().getOut();
      if (reachedMicros < durationMicros) {
        output.finishStoppedRun(run.slice(), run.oracleTimes().get(), reachedMicros, results);
        return ExitCode.SOFTWARE;
      }
      int exitCode = output.finishRun(run.slice(), run.oracleTimes().get(), results);
      directory.endRun(topology);
      timeline.beginPhase(Phase.DONE);
      return exitCode;
    }
  }

  /** One machine of many may lack the memory for all contacts while its devices run. */
  private static Supplier<OracleTimes> prepareOracle(
      ScenarioSource source, Scenario slice, Topology topology) {
    return topology.getMachineCount() == 1
        ? OracleTimes.computeInBackground(() -> Oracle.of(slice), slice.notes())::join
        : () -> OracleTimes.computeTimes(Oracle.of(source), slice.notes());
  }

  private void runCluster(Run run, MachineUsage usage, StopSignal stop) throws IOException {
    ClusterConfig config = run.config();
    PrintWriter log = spec.commandLine().getErr();
    try (Cluster cluster = new Cluster(config, run.slice(), usage)) {
      log.printf(
          "%s %d replayer(s) and %d process(es) of up to %d device(s), at file scale %d%n",
          run.resumed() ? "Resuming an interrupted run with" : "Starting",
          config.topology().replayersPerMachine(),
          cluster.getHostCount(),
          config.devicesPerProcess(),
          config.settings().fileScale());
      if (!cluster.start(stop::isReceived)) {
        return;
      }
      log.println("URLs and tokens are in " + config.getLayout().getClusterFile());
      try (RunProgress progress = new RunProgress("replay", run.slice().durationMicros(), log)) {
        cluster.awaitEnd(
            () -> {
              progress.accept(cluster.getProgress());
              return stop.isReceived();
            });
      }
    }
  }
}
