package org.vikela.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.stream.Stream;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.figure.HostFigures;
import org.vikela.analysis.figure.Measurement;
import org.vikela.analysis.figure.RefusedRow;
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
import org.vikela.history.HistoryFormat;
import org.vikela.history.HistoryRecord.RowUnsubmitted;
import org.vikela.history.HistoryWriter;
import org.vikela.history.ReplayerDisk;
import org.vikela.history.RunInputs;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.oracle.OracleTimes;

/** What {@code simulate} and {@code replay} call when a run has ended. */
public final class RunAnalysis {
  private RunAnalysis() {}

  /**
   * Checks {@code outputDirectory/history} and writes the result files next to it. One machine of
   * several writes its reduction and the results of its own devices.
   *
   * @param scenario the whole scenario, or this machine's slice
   * @param times the whole scenario's oracle times for the notes of {@code scenario}
   */
  public static RunVerdict analyzeRun(
      Path outputDirectory, Scenario scenario, OracleTimes times, double wallSeconds) {
    Path historyDirectory = HistoryFormat.resolveDirectory(outputDirectory);
    CheckedHistory checked = CheckedHistory.load(List.of(historyDirectory));
    ForkJoinTask<Reduction> checks = ForkJoinTask.adapt(() -> Reduction.of(checked)).fork();
    Measurement measurement = new Measurement(checked, scenario, times);
    CsvFiles csvFiles = new CsvFiles(outputDirectory);
    List<RowUnsubmitted> unsubmitted =
        RefusedRow.findUnsubmittedRows(checked.getHistory(), scenario);
    ForkJoinTask<?> rowFiles =
        ForkJoinTask.adapt(() -> writeRowFiles(checked, measurement, csvFiles)).fork();
    HostFigures figures = measurement.computeFigures(wallSeconds);
    Reduction reduction = checks.join().withFigures(figures);
    csvFiles.writeRefusedRows(RefusedRow.collectRows(checked.getHistory(), unsubmitted));
    rowFiles.join();
    if (!checked.getHistory().isWholeRun()) {
      csvFiles.writeDevices(reduction.devices());
      // The machines are merged without the scenario.
      try (HistoryWriter writer = HistoryWriter.open(historyDirectory, "unsubmitted")) {
        unsubmitted.forEach(writer::append);
      }
      return writeReduction(reduction, outputDirectory);
    }

    MergedRun merged = RunMerger.mergeReductions(checked.getRun(), Stream.of(reduction));
    ReportedRun reported = ReportedRun.of(RunOutput.formatLabel(outputDirectory), merged);
    writeMergedFiles(merged, reported, outputDirectory);
    HtmlReport.writeReport(List.of(reported), outputDirectory);
    return RunVerdict.of(Digest.formatRun(reported.summary()), merged.findings());
  }

  /**
   * Writes only the reduction of one machine of several. It adds nothing to the history, as the run
   * may resume.
   *
   * @param reachedMicros the time of the machine's earliest device
   */
  public static RunVerdict analyzeStoppedMachine(
      Path outputDirectory,
      Scenario slice,
      OracleTimes times,
      double wallSeconds,
      long reachedMicros) {
    CheckedHistory checked =
        CheckedHistory.load(List.of(HistoryFormat.resolveDirectory(outputDirectory)));
    checked
        .getFindings()
        .addUnchecked(
            "machines that were stopped on day "
                + (reachedMicros / Micros.PER_DAY + 1)
                + ", after that time; the notes that they did not get to count as undelivered",
            1);
    HostFigures figures = new Measurement(checked, slice, times).computeFigures(wallSeconds);
    return writeReduction(Reduction.of(checked).withFigures(figures), outputDirectory);
  }

  /** Deletes the files that {@link #analyzeRun} writes, beginning with {@code summary.json}. */
  public static void deleteResults(Path outputDirectory) throws IOException {
    List<String> fileNames =
        new ArrayList<>(List.of(Summary.FILE_NAME, Details.FILE_NAME, HtmlReport.FILE_NAME));
    fileNames.addAll(CsvFiles.RUN_FILE_NAMES);
    for (String fileName : fileNames) {
      Files.deleteIfExists(outputDirectory.resolve(fileName));
    }
    Files.deleteIfExists(Reduction.resolveFile(outputDirectory));
    Files.deleteIfExists(RunInputs.resolveFile(Reduction.resolveDirectory(outputDirectory)));
    Files.deleteIfExists(resolveDisksFile(outputDirectory));
  }

  private static Path resolveDisksFile(Path outputDirectory) {
    return ReplayerDisk.resolveFile(Reduction.resolveDirectory(outputDirectory), "host");
  }

  private static void copyDisks(Path historyDirectory, Path file) {
    try {
      Files.write(file, ReplayerDisk.encodeDisks(ReplayerDisk.readDisks(historyDirectory)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeRowFiles(
      CheckedHistory checked, Measurement measurement, CsvFiles csvFiles) {
    csvFiles.writeRequests(measurement.getRequests());
    csvFiles.writeErasedNotes(checked);
    csvFiles.writeStateSamples(checked.getHistory());
    if (checked.getHistory().isWholeRun()) {
      csvFiles.writeNotes(measurement.getNotes());
      csvFiles.writeUrgentPhases(measurement.computeUrgentPhases());
      csvFiles.writePeriods(measurement.computePeriods());
      csvFiles.writeLateNotes(measurement.getLateNotes(), checked.getHistory());
    }
  }

  static void writeMergedFiles(MergedRun merged, ReportedRun reported, Path outputDirectory) {
    CsvFiles csvFiles = new CsvFiles(outputDirectory);
    csvFiles.writeDevices(merged.devices().values());
    csvFiles.writeGatherings(merged.gatherings());
    csvFiles.writeLinks(merged);
    csvFiles.writeFileFailures(merged);
    Json.writeFile(outputDirectory.resolve(Details.FILE_NAME), reported.details());
    Json.writeFile(outputDirectory.resolve(Summary.FILE_NAME), reported.summary());
  }

  /** Completeness is judged when the machines are merged. */
  private static RunVerdict writeReduction(Reduction reduction, Path outputDirectory) {
    Path historyDirectory = HistoryFormat.resolveDirectory(outputDirectory);
    RunInputs.write(Reduction.resolveDirectory(outputDirectory), RunInputs.read(historyDirectory));
    copyDisks(historyDirectory, resolveDisksFile(outputDirectory));
    Path file = Reduction.resolveFile(outputDirectory);
    reduction.write(file);
    long violationCount = reduction.findings().countViolations();
    return new RunVerdict(
        "Machine "
            + reduction.hostIndexes().get(0)
            + " of "
            + reduction.run().hostCount()
            + ", file scale "
            + reduction.run().fileScale()
            + ": "
            + violationCount
            + " local violations. Wrote "
            + file
            + " ("
            + file.toFile().length()
            + " bytes); pass every machine's to 'vikela check' and 'vikela report'.",
        violationCount,
        true);
  }
}
