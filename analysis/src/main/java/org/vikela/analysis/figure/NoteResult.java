package org.vikela.analysis.figure;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.HistoryRecord.NoteSubmitted;
import org.vikela.scenario.Note;

/**
 * The outcome of a row of {@code notes.csv}. {@code state} is the sender's at the end of the run.
 */
public record NoteResult(
    int rowIndex,
    long messageId,
    String state,
    long savedMicros,
    long deliveredMicros,
    long reportedMicros,
    int peakCopies) {
  /** Returns a result for each submitted row and each of {@code rows}, by row index. */
  public static SortedMap<Integer, NoteResult> collectResults(
      CheckedHistory checked, List<Note> rows) {
    SortedMap<Integer, NoteResult> results = new TreeMap<>();
    rows.forEach(row -> results.put(row.rowIndex(), createRefused(row.rowIndex())));
    checked
        .getHistory()
        .streamDeviceRecords(NoteSubmitted.class)
        .parallel()
        .map(row -> createResult(checked, row))
        .sorted(Comparator.comparingInt(NoteResult::rowIndex))
        .toList()
        .forEach(
            result ->
                results.merge(
                    result.rowIndex,
                    result,
                    (first, second) -> first.savedMicros <= second.savedMicros ? first : second));
    return results;
  }

  private static NoteResult createResult(CheckedHistory checked, NoteSubmitted row) {
    OutboxNote note = row.refusal().isEmpty() ? checked.getTrace(row.messageId()).getNote() : null;
    if (note == null) {
      return createRefused(row.rowIndex());
    }
    return new NoteResult(
        row.rowIndex(),
        row.messageId(),
        formatState(note),
        note.getSavedMicros(),
        checked.getTrace(row.messageId()).getShownMicros(),
        note.getReportedMicros(),
        checked.getCopyCounts(row.messageId()).peakCount());
  }

  private static String formatState(OutboxNote note) {
    OutboxState state = note.getState();
    if (state != null) {
      return state.name().toLowerCase(Locale.ROOT);
    }
    return note.getErasedMicros() == NEVER ? "saved" : "erased";
  }

  private static NoteResult createRefused(int rowIndex) {
    return new NoteResult(rowIndex, 0, "refused", NEVER, NEVER, NEVER, 0);
  }
}
