package org.vikela.analysis.figure;

import static org.vikela.history.HistoryRecord.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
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
  /** Returns a result for each submitted row and each of {@code rows}, in row order. */
  public static Int2ObjectMap<NoteResult> collectResults(CheckedHistory checked, List<Note> rows) {
    List<NoteResult> submitted =
        checked.getHistory().getDevices().parallelStream()
            .flatMap(device -> device.streamRecords(NoteSubmitted.class))
            .map(row -> createResult(checked, row))
            .toList();
    NoteResult[] candidates =
        Stream.concat(rows.stream().map(row -> createRefused(row.rowIndex())), submitted.stream())
            .toArray(NoteResult[]::new);
    // Sorting primitives avoids a cache miss for each comparison.
    long[] order = new long[candidates.length];
    Arrays.setAll(order, index -> ((long) candidates[index].rowIndex << Integer.SIZE) | index);
    Arrays.sort(order);
    Int2ObjectMap<NoteResult> results = new Int2ObjectLinkedOpenHashMap<>(submitted.size());
    for (long key : order) {
      NoteResult result = candidates[(int) key];
      results.merge(
          result.rowIndex,
          result,
          (first, second) -> first.savedMicros <= second.savedMicros ? first : second);
    }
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
