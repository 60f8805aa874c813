package org.vikela.cli.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.vikela.analysis.RunAnalysis;
import org.vikela.analysis.RunVerdict;
import org.vikela.history.HistoryFormat;
import org.vikela.history.HistoryReader;
import org.vikela.history.ReplayerDisk;
import org.vikela.history.RunInputs;
import org.vikela.history.RunManifest;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.settings.RunSettings;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.oracle.OracleTimes;

/**
 * A run's output directory, from its manifest to its checked results. Times the run from creation.
 */
public final class RunOutput {
  private static final double NANOS_PER_SECOND = 1e9;

  /**
   * Where a run executes.
   *
   * @param mode {@code simulate} or {@code replay}
   * @param hostOfDevice the host index of each device index
   */
  public record Hosts(String mode, int hostCount, int hostIndex, IntUnaryOperator hostOfDevice) {
    public static final Hosts SIMULATED = new Hosts("simulate", 1, 0, device -> 0);
  }

  private final Path outputDirectory;
  private final long startNanos = System.nanoTime();

  public RunOutput(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
  }

  /** Deletes any earlier run, writes the manifest, and returns the history directory. */
  public Path beginRun(
      String scenarioName, ScenarioHeader header, RunSettings settings, Hosts hosts)
      throws IOException {
    Files.createDirectories(outputDirectory);
    Path historyDirectory =
        Files.createDirectories(HistoryFormat.resolveDirectory(outputDirectory));
    Files.deleteIfExists(new RunLayout(outputDirectory).getMarkerFile());
    RunAnalysis.deleteResults(outputDirectory);
    Files.deleteIfExists(RunInputs.resolveFile(historyDirectory));
    ReplayerDisk.deleteFiles(historyDirectory);
    for (Path part : HistoryReader.listParts(historyDirectory)) {
      Files.delete(part);
    }
    List<RunManifest.DeviceInfo> devices = new ArrayList<>();
    for (DeviceSpec spec : header.devices()) {
      int hostIndex = hosts.hostOfDevice().applyAsInt(devices.size());
      devices.add(new RunManifest.DeviceInfo(spec.id(), spec.village(), hostIndex));
    }
    RunManifest.RunInfo run =
        new RunManifest.RunInfo(
            scenarioName,
            hosts.mode(),
            settings.seed(),
            header.durationMicros(),
            header.warmupMicros(),
            settings.fileScale(),
            hosts.hostCount(),
            settings.values(),
            settings.overriddenDefaults());
    new RunManifest(
            RunManifest.CURRENT_VERSION,
            run,
            hosts.hostIndex(),
            devices,
            describeFacilities(header.devices()))
        .write(historyDirectory);
    return historyDirectory;
  }

  private static List<RunManifest.FacilityInfo> describeFacilities(List<DeviceSpec> devices) {
    List<RunManifest.FacilityInfo> described = new ArrayList<>();
    for (Destinations.Facility facility : new Destinations(devices).getFacilities()) {
      List<Long> enrolledMicros =
          facility.members().stream().map(member -> devices.get(member).enrolledMicros()).toList();
      described.add(
          new RunManifest.FacilityInfo(
              facility.id(),
              facility.members(),
              Collections.frequency(enrolledMicros, enrolledMicros.get(0))));
    }
    return described;
  }

  /**
   * Checks the history, writes the results and the report, and prints a digest.
   *
   * @param scenario the whole scenario, or this machine's slice
   * @param times the times of its notes by the whole scenario's oracle
   * @return the exit status
   */
  public int finishRun(Scenario scenario, OracleTimes times, PrintWriter output) {

    return printVerdict(
        RunAnalysis.analyzeRun(outputDirectory, scenario, times, measureWallSeconds()), output);
  }

  /**
   * Writes the reduction of one machine of several, whose earliest device is at {@code
   * reachedMicros}.
   */
  void finishStoppedRun(Scenario slice, OracleTimes times, long reachedMicros, PrintWriter output) {
    output.printf(
        "Stopped with every device at hour %d or later. Repeating the command resumes the run.%n",
        reachedMicros / Micros.PER_HOUR);
    printVerdict(
        RunAnalysis.analyzeStoppedMachine(
            outputDirectory, slice, times, measureWallSeconds(), reachedMicros),
        output);
  }

  private double measureWallSeconds() {
    return (System.nanoTime() - startNanos) / NANOS_PER_SECOND;
  }

  private static int printVerdict(RunVerdict verdict, PrintWriter output) {
    output.println(verdict.digest());
    output.flush();
    return verdict.exitCode();
  }
}
