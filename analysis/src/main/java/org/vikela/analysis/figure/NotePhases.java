package org.vikela.analysis.figure;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.List;
import java.util.function.IntPredicate;
import org.vikela.analysis.check.CheckedHistory;
import org.vikela.analysis.load.RunHistory;
import org.vikela.analysis.scan.NoteTrace;
import org.vikela.scenario.Note;

/**
 * When a note ended each phase of its path, or {@code NEVER}. No phase ends after the next one.
 *
 * @param copiedMicros when a device other than its sender first had it
 * @param leftVillageMicros when its destination, or a device of another village than its sender's,
 *     first had it
 * @param arrivedMicros when its destination first had it, shown or held back for a predecessor
 */
public record NotePhases(
    Note note,
    long copiedMicros,
    long leftVillageMicros,
    long arrivedMicros,
    long shownMicros,
    long oracleMicros) {
  static NotePhases measurePhases(
      CheckedHistory checked, Note note, NoteResult result, long oracleMicros) {
    if (result.savedMicros() == NEVER) {
      return new NotePhases(note, NEVER, NEVER, NEVER, NEVER, oracleMicros);
    }
    RunHistory history = checked.getHistory();
    NoteTrace trace = checked.getTrace(result.messageId());
    List<NoteTrace.Change> changes = trace.listChanges();
    long arrivedMicros = trace.findArrivalMicros(history.listRecipients(note.destination()));
    String village = history.getDeviceInfo(note.sender()).village();
    return new NotePhases(
        note,
        findFirstHolding(changes, device -> device != note.sender(), arrivedMicros),
        findFirstHolding(
            changes,
            device -> !history.getDeviceInfo(device).village().equals(village),
            arrivedMicros),
        arrivedMicros,
        result.deliveredMicros(),
        oracleMicros);
  }

  private static long findFirstHolding(
      List<NoteTrace.Change> changes, IntPredicate isCounted, long latestMicros) {
    return changes.stream()
        .filter(change -> change.tokens() > 0 && isCounted.test(change.device()))
        .mapToLong(NoteTrace.Change::timeMicros)
        .reduce(latestMicros, Math::min);
  }
}
