package org.vikela.analysis.figure;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.vikela.analysis.load.RunHistory;
import org.vikela.history.HistoryRecord.FileSubmitted;
import org.vikela.history.HistoryRecord.NoteSubmitted;
import org.vikela.history.HistoryRecord.RequestSubmitted;

/** A row of a scenario table that its device did not accept, with the device's reason. */
public record RefusedRow(String table, int rowIndex, String reason) {
  public static List<RefusedRow> collectRows(RunHistory history) {
    return Stream.of(
            history
                .streamDeviceRecords(NoteSubmitted.class)
                .map(row -> new RefusedRow("notes.csv", row.rowIndex(), row.refusal())),
            streamPublications(history),
            history
                .streamDeviceRecords(RequestSubmitted.class)
                .map(row -> new RefusedRow("requests.csv", row.rowIndex(), row.refusal())))
        .flatMap(Function.identity())
        .filter(RefusedRow::hasReason)
        .sorted(Comparator.comparing(RefusedRow::table).thenComparingInt(RefusedRow::rowIndex))
        .toList();
  }

  static long countPublications(RunHistory history) {
    return streamPublications(history).filter(RefusedRow::hasReason).count();
  }

  private static Stream<RefusedRow> streamPublications(RunHistory history) {
    return history
        .streamDeviceRecords(FileSubmitted.class)
        .map(row -> new RefusedRow("files.csv", row.rowIndex(), row.refusal()));
  }

  private boolean hasReason() {
    return !reason.isEmpty();
  }
}
