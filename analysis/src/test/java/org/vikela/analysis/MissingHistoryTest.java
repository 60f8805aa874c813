package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.analysis.HistoryBuilder.DEVICE_COUNT;
import static org.vikela.analysis.HistoryBuilder.SENDER;
import static org.vikela.analysis.HistoryBuilder.toMicros;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.reduce.Reduction;
import org.vikela.history.CommitEvent.Fenced;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.HistoryRecord.Commit;
import org.vikela.history.HistoryRecord.CommitsEnded;
import org.vikela.history.HistoryRecord.FaultInjected;
import org.vikela.history.HistoryRecord.HistoryLost;
import org.vikela.history.RunInputs;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.scenario.oracle.OracleTimes;

class MissingHistoryTest extends CheckFixture {
  @BeforeEach
  void deliverNote() {
    history.saveNote(1, 200);
    history.giveTokens(1, 201, 1);
    history.showNote(1, 202, 1);
    history.reportOutcome(1, 203, OutboxState.DELIVERED);
  }

  @Test
  void reportsAMissingMachine() {
    List<Path> outputs = history.writeOutputs(directory, DEVICE_COUNT);
    assertIncomplete(
        HistoryBuilder.checkOutputs(outputs.subList(1, DEVICE_COUNT)), "1 machines with no output");
  }

  @Test
  void reportsAReplacedMachine() {
    history.records.removeIf(
        record -> record instanceof Commit commit && commit.device() == SENDER);
    history.records.add(Commit.of(SENDER, toMicros(210), 1, List.of(new Fenced(9, true))));
    RunVerdict verdict = HistoryBuilder.checkOutputs(history.reduceOutputs(directory));
    assertIncomplete(verdict, "depend on missing history");
    assertThat(verdict.digest()).contains("erased at least 0 saved notes");
  }

  @Test
  void reportsAReplacedMachineWhoseDeviceHadAnEarlierDiskFault() {
    history.records.removeIf(
        record -> record instanceof Commit commit && commit.device() == SENDER);
    history.records.add(new FaultInjected(SENDER, toMicros(1), "disk_wipe", 1, 0));
    history.records.add(new CommitsEnded(SENDER, 1));
    history.records.add(new HistoryLost(SENDER, toMicros(210)));
    history.records.add(Commit.of(SENDER, toMicros(210), 1, List.of(new Fenced(9, true))));

    assertIncomplete(history.checkRun(directory), "depend on missing history");
  }

  @Test
  void mergesMachinesWhoseScenarioDirectoriesHaveDifferentNames() throws IOException {
    List<Path> outputs = history.writeOutputs(directory, 2);
    Path manifest = outputs.get(1).resolve("history/run.json");
    assertThat(manifest).content().contains("\"test\"");
    Files.writeString(manifest, Files.readString(manifest).replace("\"test\"", "\"other\""));

    assertThat(RunOutput.findRuns(outputs)).hasSize(1);
    assertThat(HistoryBuilder.checkOutputs(outputs).exitCode()).isZero();
  }

  @Test
  void reportsALostCommit() {
    history.records.removeIf(record -> record instanceof Commit commit && commit.ordinal() == 2);
    assertIncomplete(history.checkRun(directory), "1 devices whose history has a hole");
  }

  @Test
  void doesNotPassAnEmptyHistory() {
    history.records.clear();
    assertIncomplete(
        history.checkRun(directory), "5 devices whose history has a hole or ends early");
  }

  @Test
  void stillDetectsViolationsOnTheOtherMachines() {
    history.showNote(1, 204, 2);
    List<Path> outputs = history.reduceOutputs(directory);
    assertViolation(
        HistoryBuilder.checkOutputs(outputs.subList(1, DEVICE_COUNT)),
        Rule.AT_MOST_ONCE,
        "shown twice");
  }

  @Test
  void rejectsADirectoryWithoutRunOutput() {
    assertThatThrownBy(() -> RunOutput.findRuns(List.of(directory)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("no run output found");
  }

  @Test
  void rejectsAReportOfAnInterruptedRun() {
    List<RunOutput> runs = RunOutput.findRuns(history.writeOutputs(directory, 1));
    assertThatThrownBy(() -> RunOutput.writeReport(runs, directory))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("repeat its command");
  }

  @Test
  void rejectsATruncatedReduction() throws IOException {
    List<Path> outputs = history.reduceOutputs(directory);
    Path file = outputs.get(0).resolve(Reduction.FILE_NAME);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 40));
    assertThatThrownBy(() -> RunOutput.findRuns(outputs))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(file + ": the file is truncated");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "203, true", "203, false"})
  void reportsALostTailOfCommits(int firstLostHour, boolean endLost) {
    history.lostRecords =
        record ->
            record instanceof Commit commit
                ? commit.timeMicros() >= toMicros(firstLostHour)
                : endLost && record instanceof CommitsEnded;

    assertIncomplete(history.checkRun(directory), "devices whose history has a hole or ends early");
  }

  @Test
  void passesAHistoryOfThePreviousRelease() {
    history.manifestVersion = 4;
    history.lostRecords = CommitsEnded.class::isInstance;

    assertNoViolation();
  }

  @ParameterizedTest
  @CsvSource({
    "two runs, 0 a;1 b, 0 c;1 d, 2",
    "two runs with a missing common peer, 0 a;2 b, 1 c;2 d, 2",
    "a replacement that only met a common peer, 0 a;1 b;2 c, 1 d;2 c, 1",
    "machines that share no contact, 0 a, 1 b, 1"
  })
  void groupsMachinesByTheirDisks(String name, String firstDisks, String secondDisks, int runCount)
      throws IOException {
    List<Path> outputs = history.writeOutputs(directory, 2);
    Files.writeString(outputs.get(0).resolve("history/a.disks"), firstDisks.replace(';', '\n'));
    Files.writeString(outputs.get(1).resolve("history/a.disks"), secondDisks.replace(';', '\n'));

    assertThat(RunOutput.findRuns(outputs)).as(name).hasSize(runCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"history", "reduced"})
  void doesNotMergeMachinesWithDifferentInputs(String subdirectory) {
    Scenario scenario = history.createScenario(List.of(), List.of(), List.of(), List.of());
    List<Path> outputs = history.writeOutputs(directory, 2);
    for (Path output : outputs) {
      RunInputs.write(output.resolve("history"), "inputs of " + output.getFileName());
      RunAnalysis.analyzeRun(
          output, scenario, OracleTimes.computeTimes(Oracle.of(scenario), List.of()), 1);
    }

    assertThat(
            RunOutput.findRuns(outputs.stream().map(path -> path.resolve(subdirectory)).toList()))
        .hasSize(2)
        .allSatisfy(run -> assertIncomplete(run.checkRun(), "1 machines with no output"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"._host.disks", "._host.part"})
  void ignoresMacOsSidecarFiles(String fileName) throws IOException {
    List<Path> outputs = history.writeOutputs(directory, 2);
    byte[] sidecar = {0, 5, 0x16, 7, 0, 2, 0, 0, 0x0e, (byte) 0xb0};
    Files.write(outputs.get(0).resolve("history").resolve(fileName), sidecar);

    assertThat(HistoryBuilder.checkOutputs(outputs).exitCode()).isZero();
  }

  private static void assertIncomplete(RunVerdict verdict, String expectedMessage) {
    assertThat(verdict.digest()).contains(expectedMessage, "INCOMPLETE: 0 violations");
    assertThat(verdict.exitCode()).isOne();
  }
}
