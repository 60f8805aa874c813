package org.vikela.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.figure.NoteResult;
import org.vikela.analysis.figure.RefusedRow;
import org.vikela.analysis.figure.RequestResult;
import org.vikela.analysis.load.RunHistory;
import org.vikela.analysis.output.CsvFiles;
import org.vikela.analysis.output.Details;
import org.vikela.analysis.output.Digest;
import org.vikela.analysis.output.Json;
import org.vikela.analysis.output.Summary;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.reduce.Reduction;
import org.vikela.analysis.reduce.RunMerger;
import org.vikela.analysis.report.HtmlReport;
import org.vikela.analysis.report.ReportedRun;
import org.vikela.history.RunManifest.RunInfo;

/** The available outputs of the machines of one run, for {@code check} and {@code report}. */
public final class RunOutput {
  private final RunInfo run;
  private final String inputs;
  private final SortedMap<Integer, HostOutput> hosts = new TreeMap<>();
  private final Path firstDirectory;

  private RunOutput(HostOutput first) {
    run = first.run();
    inputs = first.readInputs();
    firstDirectory = first.directory();
    hosts.put(first.hostIndex(), first);
  }

  /**
   * Groups the outputs in or below {@code directories}: equal inputs, distinct machines, no
   * conflicting disks.
   */
  public static List<RunOutput> findRuns(List<Path> directories) {
    List<RunOutput> runs = new ArrayList<>();
    List<HostOutput> outputs =
        directories.parallelStream()
            .flatMap(root -> HostOutput.findOutputs(root).stream())
            .distinct()
            .toList();
    DiskGroups groups = new DiskGroups(outputs);
    for (HostOutput host : outputs) {
      String inputs = host.readInputs();
      runs.stream()
          .filter(known -> known.inputs.equals(inputs))
          .filter(
              known ->
                  known.run.withoutName().equals(host.run().withoutName())
                      && !known.hosts.containsKey(host.hostIndex()))
          .filter(
              known ->
                  known.hosts.values().stream().noneMatch(other -> groups.hasConflict(host, other)))
          .reduce((earlier, later) -> later)
          .ifPresentOrElse(
              known -> known.hosts.put(host.hostIndex(), host),
              () -> runs.add(new RunOutput(host)));
    }
    return runs;
  }

  /**
   * Writes {@code report.html} with {@code runs} side by side, and returns it. For a single run of
   * several machines it also writes the merged result files.
   */
  public static Path writeReport(List<RunOutput> runs, Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    boolean distinctNames =
        runs.stream().map(output -> formatLabel(output.firstDirectory)).distinct().count()
            == runs.size();
    List<ReportedRun> reported =
        runs.stream()
            .map(
                output ->
                    output.loadResults(
                        distinctNames
                            ? formatLabel(output.firstDirectory)
                            : output.firstDirectory.toString(),
                        runs.size() == 1 ? outputDirectory : null))
            .toList();
    return HtmlReport.writeReport(reported, outputDirectory);
  }

  static String formatLabel(Path directory) {
    return String.valueOf(directory.toAbsolutePath().normalize().getFileName());
  }

  /** Checks all histories together if they are present and fit the heap, else the reductions. */
  public RunVerdict checkRun() {
    Optional<CheckedHistory> whole = loadWholeHistory();
    MergedRun merged =
        RunMerger.mergeReductions(
            run,
            whole.isPresent()
                ? Stream.of(Reduction.of(whole.get()))
                : hosts.values().stream().map(HostOutput::loadReduction));
    String source =
        run.hostCount() == 1
            ? firstDirectory.toString()
            : (whole.isPresent() ? "Full histories of " : "Reduced histories of ")
                + hosts.size()
                + " of "
                + run.hostCount()
                + " machines";
    return RunVerdict.of(
            source + ": " + Digest.formatCheck(Summary.buildSummary(merged)), merged.findings())
        .withExhausted(
            merged.devices().values().stream()
                .anyMatch(device -> device.totals().exhaustedMicros() > 0));
  }

  private ReportedRun loadResults(String label, @Nullable Path mergedDirectory) {
    if (run.hostCount() == 1) {
      if (!Files.exists(firstDirectory.resolve(Summary.FILE_NAME))) {
        throw new IllegalArgumentException(
            firstDirectory
                + " has no summary.json; if the run was interrupted, repeat its command");
      }
      JsonNode summary = Json.readFile(firstDirectory.resolve(Summary.FILE_NAME));
      if (!summary.has("overrides")) {
        throw new IllegalArgumentException(
            firstDirectory + " has the summary.json of an earlier release; repeat its command");
      }
      return new ReportedRun(
          label, summary, Json.readFile(firstDirectory.resolve(Details.FILE_NAME)));
    }
    // A machine that wrote no reduction has no figures, so it is reported as missing.
    MergedRun merged =
        RunMerger.mergeReductions(
            run,
            hosts.values().stream()
                .flatMap(host -> host.reducedFile().stream())
                .map(Reduction::read));
    ReportedRun reported = ReportedRun.of(label + " (" + run.hostCount() + " machines)", merged);
    if (mergedDirectory != null) {
      RunAnalysis.writeMergedFiles(merged, reported, mergedDirectory);
      loadWholeHistory()
          .ifPresent(
              checked -> {
                CsvFiles csvFiles = new CsvFiles(mergedDirectory);
                csvFiles.writeNotes(NoteResult.collectResults(checked, List.of()));
                csvFiles.writeRequests(RequestResult.collectResults(checked, List.of()).values());
                csvFiles.writeErasedNotes(checked);
                csvFiles.writeRefusedRows(RefusedRow.collectRows(checked.getHistory(), List.of()));
              });
    }
    return reported;
  }

  private Optional<CheckedHistory> loadWholeHistory() {
    List<Path> histories =
        hosts.values().stream().flatMap(host -> host.historyDirectory().stream()).toList();
    boolean loadable =
        histories.size() == run.hostCount()
            && (histories.size() == 1 || RunHistory.fitsInHeap(histories));
    return loadable ? Optional.of(CheckedHistory.load(histories)) : Optional.empty();
  }
}
