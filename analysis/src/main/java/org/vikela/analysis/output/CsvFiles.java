package org.vikela.analysis.output;

import static org.vikela.history.HistoryRecord.NEVER;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.figure.GatheringResult;
import org.vikela.analysis.figure.LateNote;
import org.vikela.analysis.figure.NotePhases;
import org.vikela.analysis.figure.NoteResult;
import org.vikela.analysis.figure.PeriodResult;
import org.vikela.analysis.figure.RefusedRow;
import org.vikela.analysis.figure.RequestResult;
import org.vikela.analysis.load.RunHistory;
import org.vikela.analysis.reduce.MergedRun;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.history.HistoryRecord.StateSampled;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.oracle.Hop;

/** The CSV files of an output directory. */
public final class CsvFiles {
  /** The files that the results of a run can have. */
  public static final List<String> RUN_FILE_NAMES =
      List.of(
          "note_results.csv",
          "request_results.csv",
          "device_results.csv",
          "period_results.csv",
          "state_samples.csv",
          "gathering_results.csv",
          "link_results.csv",
          "late_urgent_notes.csv",
          "urgent_note_phases.csv",
          "erased_notes.csv",
          "file_problems.csv",
          "failed_requests.csv",
          "refused_rows.csv");

  private static final Pattern FORMULA_START = Pattern.compile("\\s*[=+\\-@]|[\\t\\r]");

  private final Path directory;

  public CsvFiles(Path directory) {
    this.directory = directory;
  }

  public void writeNotes(Collection<NoteResult> notes) {
    writeTable(
        "note_results.csv",
        "row_index,state,saved_s,delivered_s,reported_s,peak_copies,second_member_s",
        notes,
        note ->
            List.of(
                Integer.toString(note.rowIndex()),
                note.state(),
                formatTime(note.savedMicros()),
                formatTime(note.deliveredMicros()),
                formatTime(note.reportedMicros()),
                Integer.toString(note.peakCopies()),
                formatTime(note.secondMemberMicros())));
  }

  public void writeUrgentPhases(Collection<NotePhases> notes) {
    writeTable(
        "urgent_note_phases.csv",
        "row_index,time_s,copied_s,left_village_s,arrived_s,shown_s,oracle_s",
        notes,
        phases ->
            List.of(
                Integer.toString(phases.note().rowIndex()),
                formatTime(phases.note().timeMicros()),
                formatTime(phases.copiedMicros()),
                formatTime(phases.leftVillageMicros()),
                formatTime(phases.arrivedMicros()),
                formatTime(phases.shownMicros()),
                formatTime(phases.oracleMicros())));
  }

  public void writeRequests(Collection<RequestResult> requests) {
    writeTable(
        "request_results.csv",
        "row_index,state,completed_s",
        requests,
        request ->
            List.of(
                Integer.toString(request.rowIndex()),
                request.state(),
                formatTime(request.completedMicros())));
  }

  public void writeDevices(Collection<DeviceResult> devices) {
    writeTable(
        "device_results.csv",
        "device_id,max_period_energy_j,exhausted_s,discovery_j,transfer_j,control_bytes,peak_state_bytes,not_scanning_s,ran_flat,uplink_bytes",
        devices,
        device ->
            List.of(
                escapeText(device.info().id()),
                formatJoules(device.maxPeriodJoules()),
                formatTime(device.totals().exhaustedMicros()),
                formatJoules(device.totals().discoveryJoules()),
                formatJoules(device.totals().transferJoules()),
                Long.toString(device.totals().controlBytes()),
                Long.toString(device.totals().peakStateBytes()),
                formatTime(device.totals().notScanningMicros()),
                Boolean.toString(device.ranFlat()),
                Long.toString(device.utilities().uplinkBytes())));
  }

  public void writeLinks(MergedRun merged) {
    writeTable(
        "link_results.csv",
        "sender,receiver,channel,heard_frames,lost_frames,collided_frames,sender_bytes,"
            + "sender_airtime_s,sender_max_hour_airtime_s",
        LinkResult.collectResults(merged),
        link ->
            List.of(
                escapeText(link.arrivals().sender()),
                escapeText(link.receiver()),
                escapeText(link.senderLoad().channel()),
                Long.toString(link.arrivals().heardCount()),
                Long.toString(link.arrivals().lostCount()),
                Long.toString(link.arrivals().collidedCount()),
                Long.toString(link.senderLoad().byteCount()),
                formatTime(link.senderLoad().airMicros()),
                formatTime(link.senderLoad().maxHourAirMicros())));
  }

  public void writePeriods(List<PeriodResult> periods) {
    writeTable(
        "period_results.csv",
        "end_s,urgent_note_count,urgent_24h_share,urgent_24h_oracle_share,urgent_24h_ratio,"
            + "device_count,state_bytes_p50,state_bytes_p99,state_bytes_max",
        periods,
        period -> {
          DeviceDistribution state = new DeviceDistribution(period.sortedStateBytes());
          return List.of(
              formatTime(period.endMicros()),
              Integer.toString(period.urgentCount()),
              formatShare(period.timelyCount(), period.urgentCount()),
              formatShare(period.oracleTimelyCount(), period.urgentCount()),
              formatShare(period.timelyCount(), period.oracleTimelyCount()),
              Integer.toString(period.sortedStateBytes().length),
              formatBytes(state.getPercentile(50)),
              formatBytes(state.getPercentile(99)),
              formatBytes(state.getPercentile(DeviceDistribution.MAX_PERCENTILE)));
        });
  }

  public void writeStateSamples(RunHistory history) {
    record Row(StateSampled sample, StateSampled.TableSize table) {}
    List<Row> rows =
        history
            .streamDeviceRecords(StateSampled.class)
            .sorted(Comparator.comparingLong(StateSampled::timeMicros))
            .flatMap(sample -> sample.tables().stream().map(table -> new Row(sample, table)))
            .toList();
    writeTable(
        "state_samples.csv",
        "end_s,device_id,state_bytes,table_id,table_rows,table_bytes",
        rows,
        row ->
            List.of(
                formatTime(row.sample().timeMicros()),
                formatDevice(history, row.sample().device()),
                Long.toString(row.sample().stateBytes()),
                Integer.toString(row.table().tableId()),
                Long.toString(row.table().rowCount()),
                Long.toString(row.table().byteCount())));
  }

  public void writeGatherings(List<GatheringResult> gatherings) {
    writeTable(
        "gathering_results.csv",
        "place,start_s,end_s,device_count,control_airtime_s,payload_airtime_s,requested_bytes_received,"
            + "requested_bytes_completed,control_bytes,payload_bytes",
        gatherings,
        gathering ->
            List.of(
                escapeText(gathering.place()),
                formatTime(gathering.startMicros()),
                formatTime(gathering.endMicros()),
                Integer.toString(gathering.deviceCount()),
                formatTime(gathering.controlAirMicros()),
                formatTime(gathering.payloadAirMicros()),
                Long.toString(gathering.requestedBytes()),
                Long.toString(gathering.completedBytes()),
                Long.toString(gathering.controlBytes()),
                Long.toString(gathering.payloadBytes())));
  }

  public void writeLateNotes(List<LateNote> lateNotes, RunHistory history) {
    writeTable(
        "late_urgent_notes.csv",
        "row_index,cause,sender,destination,submitted_s,oracle_s,delivered_s,hop_from,hop_to,hop_s,hop_in_gathering",
        lateNotes,
        late -> formatLateNote(late, history));
  }

  public void writeErasedNotes(CheckedHistory checked) {
    RunHistory history = checked.getHistory();
    List<OutboxNote> erased =
        checked.getDevices().stream()
            .flatMap(device -> device.outbox().stream())
            .filter(note -> note.getErasedMicros() != NEVER)
            .toList();
    writeTable(
        "erased_notes.csv",
        "sender,destination,incarnation,sequence,saved_s,erased_s",
        erased,
        note ->
            List.of(
                formatDevice(history, note.getSender()),
                formatDevice(history, note.getSaved().destination()),
                Long.toString(note.getSaved().incarnation()),
                Long.toString(note.getSaved().sequence()),
                formatTime(note.getSavedMicros()),
                formatTime(note.getErasedMicros())));
  }

  public void writeFileFailures(MergedRun merged) {
    FileFailures failures = new FileFailures(merged);
    writeTable(
        "file_problems.csv",
        "file_id,problem,location",
        failures.listProblems(),
        file -> List.of(escapeText(file.fileId()), file.problem(), escapeText(file.location())));
    writeTable(
        "failed_requests.csv",
        "row_index,file_id,device_id,village,state,scored",
        failures.listRequests(),
        request ->
            List.of(
                Integer.toString(request.rowIndex()),
                escapeText(request.fileId()),
                escapeText(failures.getDevice(request.device()).id()),
                escapeText(failures.getDevice(request.device()).village()),
                request.state(),
                Boolean.toString(request.scored())));
  }

  public void writeRefusedRows(Collection<RefusedRow> rows) {
    writeTable(
        "refused_rows.csv",
        "table,row_index,reason",
        rows,
        row -> List.of(row.table(), Integer.toString(row.rowIndex()), escapeText(row.reason())));
  }

  /** Writes objects of scalars, with one column for each key that any of them has. */
  public void writeObjects(String fileName, List<? extends JsonNode> rows) {
    List<String> keys =
        rows.stream().flatMap(JsonNode::propertyStream).map(Map.Entry::getKey).distinct().toList();
    writeTable(
        fileName,
        String.join(",", keys),
        rows,
        row -> keys.stream().map(row::path).map(CsvFiles::formatScalar).toList());
  }

  private static String formatScalar(JsonNode value) {
    return value.isNumber()
        ? value.decimalValue().stripTrailingZeros().toPlainString()
        : escapeText(value.asText(""));
  }

  private static List<String> formatLateNote(LateNote late, RunHistory history) {
    Note note = late.note();
    Hop hop = late.missedHop();
    List<String> cells =
        new ArrayList<>(
            List.of(
                Integer.toString(note.rowIndex()),
                late.cause().getKey(),
                formatDevice(history, note.sender()),
                formatDevice(history, note.destination()),
                formatTime(note.timeMicros()),
                formatTime(late.oracleMicros()),
                formatTime(late.deliveredMicros())));
    cells.addAll(
        hop == null
            ? List.of("", "", "", "")
            : List.of(
                formatDevice(history, hop.from()),
                formatDevice(history, hop.to()),
                formatTime(hop.timeMicros()),
                Boolean.toString(hop.inGathering())));
    return cells;
  }

  private <T> void writeTable(
      String fileName, String header, Collection<T> rows, Function<T, List<String>> formatter) {
    try (CsvWriter csv =
        CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(directory.resolve(fileName))) {
      csv.writeRecord(header.split(",", -1));
      rows.parallelStream().map(formatter).forEachOrdered(csv::writeRecord);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatDevice(RunHistory history, int device) {
    return escapeText(history.getId(device));
  }

  /** Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula. */
  private static String escapeText(String text) {
    return FORMULA_START.matcher(text).lookingAt() ? "'" + text : text;
  }

  private static String formatTime(long micros) {
    return micros == NEVER ? "" : Micros.formatSeconds(micros);
  }

  private static String formatShare(int count, int totalCount) {
    return totalCount == 0 ? "" : String.format(Locale.ROOT, "%.4f", (double) count / totalCount);
  }

  private static String formatBytes(double byteCount) {
    return Double.isNaN(byteCount) ? "" : Long.toString((long) byteCount);
  }

  private static String formatJoules(double joules) {
    return String.format(Locale.ROOT, "%.3f", joules);
  }
}
