package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.analysis.HistoryBuilder.BODY_DIGEST;
import static org.vikela.analysis.HistoryBuilder.CARRIER;
import static org.vikela.analysis.HistoryBuilder.DESTINATION;
import static org.vikela.analysis.HistoryBuilder.SECOND_CARRIER;
import static org.vikela.analysis.HistoryBuilder.SENDER;
import static org.vikela.analysis.HistoryBuilder.TITLE;
import static org.vikela.analysis.HistoryBuilder.createTokenChange;
import static org.vikela.analysis.HistoryBuilder.toMicros;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.analysis.output.Json;
import org.vikela.history.CommitEvent.FileCompleted;
import org.vikela.history.CommitEvent.NoteResealed;
import org.vikela.history.CommitEvent.NoteSaved;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.CommitEvent.RequestChanged;
import org.vikela.history.CommitEvent.RequestState;
import org.vikela.history.CommitEvent.RequestedBytesReceived;
import org.vikela.history.CommitEvent.TokenCause;
import org.vikela.history.HistoryRecord.ContactEnded;
import org.vikela.history.HistoryRecord.FileSubmitted;
import org.vikela.history.HistoryRecord.GatheringEnded;
import org.vikela.history.HistoryRecord.NoteSubmitted;
import org.vikela.history.HistoryRecord.RequestSubmitted;
import org.vikela.history.HistoryRecord.SessionEnded;
import org.vikela.history.HistoryRecord.StaySkipped;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.FileRequest;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.oracle.Oracle;
import org.vikela.scenario.oracle.OracleTimes;

/**
 * Four urgent notes: one on time, one missed in a contact, one refused, one handed over at a
 * market.
 */
class RunAnalysisTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @Test
  void writesOneResultPerRow() {
    Path output = analyzeRun("run");

    assertThat(output.resolve("note_results.csv"))
        .hasContent(
            """
        row_index,state,saved_s,delivered_s,reported_s,peak_copies,second_member_s
        0,delivered,3600,10800,14400,2,
        1,delivered,36000,144000,147600,1,
        2,refused,,,,0,
        3,saved,720000,756036,,1,
        """);
    assertThat(output.resolve("urgent_note_phases.csv"))
        .hasContent(
            """
        row_index,time_s,copied_s,left_village_s,arrived_s,shown_s,oracle_s
        0,3600,7203.6,10800,10800,10800,10800
        1,36000,144000,144000,144000,144000,82800
        2,360000,,,,,
        3,720000,756036,756036,756036,756036,756000
        """);
    assertThat(output.resolve("refused_rows.csv"))
        .hasContent("table,row_index,reason\nnotes.csv,2,disk full");
    assertThat(output.resolve("request_results.csv"))
        .hasContent("row_index,state,completed_s\n0,complete,759600\n1,expired,");
    assertThat(output.resolve("gathering_results.csv"))
        .content()
        .endsWith("\nmarket,756000,763200,3,72,3600,5000,0,20,980\n");
    assertThat(output.resolve("late_urgent_notes.csv"))
        .content()
        .endsWith(
            "\n1,asleep,sender,destination,36000,82800,144000,sender,destination,82800,false\n"
                + "2,no_route,sender,destination,360000,,,,,,\n");
  }

  @Test
  void computesFiguresBesideTheOracle() {
    JsonNode summary = Json.readFile(analyzeRun("run").resolve("summary.json"));

    Map.ofEntries(
            Map.entry("violation_count", 0.0),
            Map.entry("urgent_2h_share", 0.25),
            Map.entry("urgent_6h_share", 0.25),
            Map.entry("urgent_24h_share", 0.5),
            Map.entry("urgent_24h_oracle_share", 0.75),
            Map.entry("avoidable_late_share", 0.25),
            Map.entry("urgent_72h_ratio", 1.0),
            Map.entry("worst_village_72h_share", 0.75),
            Map.entry("contact_capture_ratio", 0.75),
            Map.entry("short_contact_capture_ratio", 0.5),
            Map.entry("night_contact_capture_ratio", 0.666667),
            Map.entry("discovery_mw_mean", 3.0),
            Map.entry("session_control_bytes_p50", 200.0),
            Map.entry("link_utilisation", 0.9),
            Map.entry("lost_title_count", 0.0),
            Map.entry("replicated_title_share", 1.0),
            Map.entry("unmet_request_share", 0.5),
            Map.entry("gathering_control_share_max", 0.01),
            Map.entry("gathering_control_byte_share_max", 0.02),
            Map.entry("gathering_handover_120s_share", 1.0),
            Map.entry("gathering_top_title_met_share", 0.5))
        .forEach(
            (key, expected) ->
                assertThat(summary.path(key).asDouble(-1)).as(key).isEqualTo(expected));
    assertThat(summary.path("urgent_to_other_village").findValuesAsText("24h_ratio"))
        .containsExactly("0.666667");
    assertThat(summary.path("urgent_wait_p50_s").asDouble()).isCloseTo(36_036, within(360.0));
    assertThat(summary.path("urgent_wait_p90_s").isNull())
        .as("a refused note waits forever")
        .isTrue();
  }

  @Test
  void mergesMachinesIntoTheResultsOfOneMachine() throws IOException {
    Scenario scenario = buildRun();
    Path whole = history.writeOutputs(directory.resolve("whole"), 1).get(0);
    RunAnalysis.analyzeRun(
        whole, scenario, OracleTimes.computeTimes(Oracle.of(scenario), scenario.notes()), 1);
    Path split = directory.resolve("split");
    history.reduceOutputs(split, 3, scenario);

    RunOutput.writeReport(RunOutput.findRuns(List.of(split)), split);

    for (String table : List.of("note", "request", "device", "gathering")) {
      assertThat(split.resolve(table + "_results.csv"))
          .hasSameTextualContentAs(whole.resolve(table + "_results.csv"));
    }
    assertThat(split.resolve("failed_requests.csv"))
        .hasSameTextualContentAs(whole.resolve("failed_requests.csv"));
    assertThat(Json.readFile(split.resolve("summary.json")).path("late_cause_counts"))
        .hasToString("{\"no_route\":1,\"undiagnosed\":1}");
    assertThat(readMergeableFigures(split)).isEqualTo(readMergeableFigures(whole));
  }

  @Test
  void keepsUserTextAsText() {
    history.deviceIds.set(SENDER, "=1+1,\"x\"");
    history.villages.set(SENDER, "<script>alert(1)</script>");

    Path output = analyzeRun("run");

    assertThat(output.resolve("device_results.csv")).content().contains("\n\"'=1+1,\"\"x\"\"\",");
    assertThat(output.resolve("report.html"))
        .content()
        .contains("&lt;script&gt;alert(1)")
        .doesNotContain("<script", "src=", "href=");
  }

  @Test
  void reportsRunsSideBySide() throws IOException {
    Scenario scenario = buildRun();
    for (String routing : List.of("direct", "prophet")) {
      history.settings.put("routing", routing);
      RunAnalysis.analyzeRun(
          Files.move(history.writeOutputs(directory, 1).get(0), directory.resolve(routing)),
          scenario,
          OracleTimes.computeTimes(Oracle.of(scenario), scenario.notes()),
          1);
    }

    Path report = RunOutput.writeReport(RunOutput.findRuns(List.of(directory)), directory);

    assertThat(report)
        .content()
        .contains(
            "routing</th><td data-label=\"direct\">direct</td><td data-label=\"prophet\">prophet</td>",
            "\"direct\">50.0% <small>best possible 75.0%",
            "\"prophet\">50.0% <small>best possible 75.0%",
            "<polyline");
  }

  @Test
  void tabulatesTheScalarsOfSeveralSummaries() throws IOException {
    Path first = Files.createDirectory(directory.resolve("=first"));
    Path second = Files.createDirectory(directory.resolve("second"));
    Files.writeString(first.resolve("summary.json"), "{\"a\": -0.0001, \"b\": null, \"c\": [1]}");
    Files.writeString(second.resolve("summary.json"), "{\"a\": 20, \"d\": {\"e\": true}}");

    assertThat(ComparisonTable.write(List.of(first, second), directory))
        .hasContent("run,a,b,d.e\n'=first,-0.0001,,\nsecond,20,,true");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void listsRowsThatWereNeverSubmitted(int hostCount) throws IOException {
    Scenario scenario =
        history.createScenario(
            List.of(),
            List.of(),
            List.of(new Note(0, toMicros(1), SENDER, DESTINATION, 1, true, toMicros(72))),
            List.of(new FileRequest(0, toMicros(1), CARRIER, "form", toMicros(9))));

    Path output = writeResults(hostCount, scenario);

    assertThat(output.resolve("note_results.csv")).content().contains("\n0,refused,");
    assertThat(output.resolve("request_results.csv")).content().contains("\n0,refused,");
    assertThat(output.resolve("refused_rows.csv"))
        .content()
        .hasLineCount(3)
        .contains("notes.csv,0,never submitted", "requests.csv,0,never submitted");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void countsEachCopyOfAResealedNoteOnce(int hostCount) throws IOException {
    history.saveNote(1, 200);
    history.giveTokens(1, 201, 1);
    history.addCommit(
        SENDER,
        202,
        new NoteResealed(1, 9, 2, 1),
        createTokenChange(1, 0, TokenCause.DROPPED),
        createTokenChange(9, 2, TokenCause.CREATED));

    assertThat(computeSummary(hostCount).path("copies_made_per_note").asDouble()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void warnsOfSkippedContacts(int hostCount) throws IOException {
    history.records.add(new StaySkipped(SENDER, toMicros(1), toMicros(2)));

    assertThat(computeSummary(hostCount).path("warnings").toString())
        .contains("Contacts were skipped");
  }

  private static JsonNode readMergeableFigures(Path output) {
    return ((ObjectNode) Json.readFile(output.resolve("summary.json")))
        .remove(
            List.of(
                "host_count",
                "late_cause_counts",
                "urgent_to_other_village",
                "peak_copies_mean",
                "peak_copies_max",
                "gathering_handover_count",
                "gathering_handover_120s_share",
                "gathering_top_title_request_count",
                "gathering_top_title_met_share"));
  }

  private Path analyzeRun(String name) {
    Scenario scenario = buildRun();
    Path output = history.writeOutputs(directory.resolve(name), 1).get(0);
    RunVerdict verdict =
        RunAnalysis.analyzeRun(
            output, scenario, OracleTimes.computeTimes(Oracle.of(scenario), scenario.notes()), 1);
    assertThat(verdict.digest())
        .contains("Urgent 24 h    50.00% (oracle 75.00%, ratio 0.667)", "PASSED")
        .doesNotContain("{");
    return output;
  }

  private Scenario buildRun() {
    List<Contact> contacts =
        List.of(
            addContact(SENDER, CARRIER, 2, 20, 17),
            addContact(CARRIER, DESTINATION, 3, 60, 0),
            addContact(SENDER, DESTINATION, 23, 20, 18),
            addContact(SENDER, DESTINATION, 40, 60, 0));
    history.records.add(
        new SessionEnded(SENDER, CARRIER, 0, 9000, 200, 5_000_000, 900, 1000, false));
    Gathering market =
        new Gathering(
            "market",
            toMicros(210),
            toMicros(212),
            Stream.of(SENDER, DESTINATION, CARRIER)
                .map(device -> new Attendance(toMicros(210), toMicros(212), device, "market"))
                .toList());
    history.records.add(
        new GatheringEnded(
            "market", toMicros(210), toMicros(212), 3, toMicros(0.02), toMicros(1), 20, 980));
    history.publishFile(0, 0);
    return history.createScenario(contacts, List.of(market), addNotes(), addRequests());
  }

  private List<Note> addNotes() {
    Note timely = history.submitNote(1, 1);
    history.giveTokens(1, 2, 1);
    history.showNote(1, 3, 1);
    history.addCommit(CARRIER, 3, createTokenChange(1, 0, TokenCause.DROPPED));
    history.reportOutcome(1, 4, OutboxState.DELIVERED);
    Note late = history.submitNote(2, 10);
    history.showNote(2, 40, 2);
    history.reportOutcome(2, 41, OutboxState.DELIVERED);
    history.records.add(
        new NoteSubmitted(
            SENDER, toMicros(100), 2, DESTINATION, true, toMicros(72), 0, 0, "disk full"));
    history.addCommit(
        SENDER,
        200,
        new NoteSaved(4, DESTINATION, 1, 1, 4, true, toMicros(40), 4, BODY_DIGEST),
        createTokenChange(4, 3, TokenCause.CREATED));
    history.records.add(
        new NoteSubmitted(
            SENDER, toMicros(200), 3, DESTINATION, true, toMicros(40), BODY_DIGEST, 4, ""));
    history.showNote(4, 210.01, 3);
    return List.of(
        timely,
        late,
        new Note(2, toMicros(100), SENDER, DESTINATION, 1, true, toMicros(72)),
        new Note(3, toMicros(200), SENDER, DESTINATION, 1, true, toMicros(40)));
  }

  private List<FileRequest> addRequests() {
    history.records.add(new FileSubmitted(SENDER, 0, 0, "form", TITLE, ""));
    history.addCommit(SECOND_CARRIER, 5, new FileCompleted(TITLE, TITLE));
    List<FileRequest> rows =
        List.of(
            new FileRequest(0, toMicros(210.5), DESTINATION, "form", toMicros(9)),
            new FileRequest(1, toMicros(210.5), CARRIER, "form", toMicros(9)));
    for (FileRequest row : rows) {
      history.records.add(
          new RequestSubmitted(
              row.device(), row.timeMicros(), row.rowIndex(), TITLE, row.ttlMicros(), ""));
      history.addCommit(
          row.device(), 210.5, new RequestChanged(TITLE, RequestState.OPEN, row.ttlMicros()));
    }
    history.addCommit(
        DESTINATION,
        211,
        new RequestedBytesReceived(5000),
        new RequestChanged(TITLE, RequestState.COMPLETE, 0),
        new FileCompleted(TITLE, TITLE));
    history.addCommit(
        CARRIER,
        220,
        new RequestedBytesReceived(7),
        new RequestChanged(TITLE, RequestState.EXPIRED, 0));
    return rows;
  }

  private Contact addContact(
      int deviceA, int deviceB, double startHours, int durationSeconds, int heardAfterSeconds) {
    long startMicros = toMicros(startHours);
    long endMicros = startMicros + Micros.fromSeconds(durationSeconds);
    history.records.add(
        new ContactEnded(
            deviceA,
            deviceB,
            startMicros,
            endMicros,
            startMicros + Micros.fromSeconds(heardAfterSeconds)));
    return new Contact(startMicros, endMicros, deviceA, deviceB);
  }

  private JsonNode computeSummary(int hostCount) throws IOException {
    Scenario scenario = history.createScenario(List.of(), List.of(), List.of(), List.of());
    return Json.readFile(writeResults(hostCount, scenario).resolve("summary.json"));
  }

  private Path writeResults(int hostCount, Scenario scenario) throws IOException {
    history.reduceOutputs(directory, hostCount, scenario);
    RunOutput.writeReport(RunOutput.findRuns(List.of(directory)), directory);
    return hostCount == 1 ? directory.resolve("machine-0") : directory;
  }
}
