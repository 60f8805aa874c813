package org.vikela.analysis.check;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.scan.Downtime;
import org.vikela.analysis.scan.Labels;
import org.vikela.analysis.scan.NoteTrace.Holding;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.analysis.scan.StreamKey;
import org.vikela.scenario.Micros;

/**
 * Checks that no carrier keeps an expired note and that no destination holds one back after all of
 * its predecessors expired. It needs the whole run: any holder's downtime delays a note's age.
 */
final class StuckCopyCheck {
  /** No promise says when a carrier frees an expired copy; one this old counts as leaked. */
  private static final long CARRIER_CLEANUP_MICROS = Micros.PER_DAY;

  private final CheckedHistory checked;

  StuckCopyCheck(CheckedHistory checked) {
    this.checked = checked;
  }

  void checkOutbox(List<OutboxNote> outbox) {
    Map<StreamKey, Long> streamDeadlines = new HashMap<>();
    for (OutboxNote note : outbox) {
      long deadlineMicros =
          Downtime.computeFaultFreeDeadline(note.getSavedMicros(), note.getSaved().ttlMicros());
      long streamDeadlineMicros =
          streamDeadlines.merge(
              note.getStreamKey(),
              deadlineMicros + computeLostMicros(note.getSender(), note),
              Math::max);
      if (deadlineMicros < checked.getRun().durationMicros()
          && checked.getCopyCounts(note.getSaved().messageId()).finalCount() > 0) {
        checkNote(note, deadlineMicros + CARRIER_CLEANUP_MICROS, streamDeadlineMicros);
      }
    }
  }

  private void checkNote(
      OutboxNote note, long carrierDeadlineMicros, long destinationDeadlineMicros) {
    long messageId = note.getSaved().messageId();
    long endMicros = checked.getRun().durationMicros();
    List<Holding> holdings = checked.getTrace(messageId).listHoldings();
    long lostMicros =
        holdings.stream()
            .mapToInt(Holding::device)
            .distinct()
            .mapToLong(device -> computeLostMicros(device, note))
            .sum();
    for (Holding holding : holdings) {
      long deadlineMicros =
          holding.device() == note.getSaved().destination()
              ? destinationDeadlineMicros
              : carrierDeadlineMicros;
      if (holding.endMicros() == NEVER && deadlineMicros + lostMicros < endMicros) {
        checked
            .getFindings()
            .addInferredViolation(
                checked.getDevice(holding.device()).result().complete(),
                new Violation(
                    Rule.REPORTING,
                    holding.device(),
                    endMicros,
                    "still holds "
                        + Labels.formatNote(messageId)
                        + ", which expired at "
                        + Labels.formatTime(note.getExpiryMicros())));
      }
    }
  }

  private long computeLostMicros(int device, OutboxNote note) {
    return checked.getDevice(device).downtime().computeLostMicros(note.getSavedMicros());
  }
}
