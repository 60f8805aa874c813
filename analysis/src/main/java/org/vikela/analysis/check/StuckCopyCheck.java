package org.vikela.analysis.check;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.scan.Downtime;
import org.vikela.analysis.scan.Labels;
import org.vikela.analysis.scan.NoteTrace;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.scenario.Micros;

/**
 * Checks that no carrier keeps or delivers an expired note, and that no destination holds one back
 * after all of its predecessors expired. It needs the whole run: any holder's downtime delays a
 * note's age.
 */
final class StuckCopyCheck {
  /** A carrier sweeps every 4 hours, and commits the result within 8 more if it is then empty. */
  private static final long CARRIER_CLEANUP_MICROS = 12 * Micros.PER_HOUR;

  /** A facility's note has a grace period of one more lifetime, up to this limit. */
  private static final long MAX_GRACE_MICROS = 3 * Micros.PER_DAY;

  private final CheckedHistory checked;

  StuckCopyCheck(CheckedHistory checked) {
    this.checked = checked;
  }

  void checkOutbox(List<OutboxNote> outbox) {
    forEachNote(
        outbox,
        (note, streamDeadlineMicros) -> {
          long deadlineMicros = computeDeadlineMicros(note);
          long shownMicros = checked.getTrace(note.getSaved().messageId()).getShownMicros();
          boolean held =
              note.getSealedIds().stream()
                  .anyMatch(sealedId -> checked.getCopyCounts(sealedId).finalCount() > 0);
          if (deadlineMicros < checked.getRun().durationMicros()
              && (held || (shownMicros != NEVER && shownMicros > deadlineMicros))) {
            checkNote(note, shownMicros, deadlineMicros, streamDeadlineMicros);
          }
        });
  }

  /** Passes each note to {@code visitor} with the time by which it and its predecessors expire. */
  void forEachNote(List<OutboxNote> outbox, ObjLongConsumer<OutboxNote> visitor) {
    Map<Integer, Long> deadlinesByDestination = new HashMap<>();
    for (OutboxNote note : outbox) {
      long lostMicros =
          checked.getDevice(note.getSender()).downtime().computeLostMicros(note.getSavedMicros());
      visitor.accept(
          note,
          deadlinesByDestination.merge(
              note.getSaved().destination(), computeDeadlineMicros(note) + lostMicros, Math::max));
    }
  }

  /** Returns when {@code holder} must have dropped its copy, if no device has an outage. */
  long computeLimitMicros(OutboxNote note, int holder, long streamDeadlineMicros) {
    int destination = note.getSaved().destination();
    long graceMicros =
        holder == note.getSender() && isKeptPastSecondReceipt(note, checked.listHoldings(note))
            ? 0
            : computeGraceMicros(note, holder);
    // A facility's member may hold a note back, or carry it to another member.
    return Math.max(
        checked.getHistory().listRecipients(destination).contains(holder)
            ? streamDeadlineMicros
            : 0,
        holder == destination
            ? 0
            : computeDeadlineMicros(note) + graceMicros + CARRIER_CLEANUP_MICROS);
  }

  private static long computeDeadlineMicros(OutboxNote note) {
    return Downtime.computeFaultFreeDeadline(note.getSavedMicros(), note.getSaved().ttlMicros());
  }

  private void checkNote(
      OutboxNote note, long shownMicros, long deadlineMicros, long streamDeadlineMicros) {
    int destination = note.getSaved().destination();
    List<Integer> recipients = checked.getHistory().listRecipients(destination);
    long endMicros = checked.getRun().durationMicros();
    List<NoteTrace.Holding> holdings = checked.listHoldings(note);
    Downtime downtime =
        Downtime.combine(
            holdings.stream()
                .map(NoteTrace.Holding::device)
                .distinct()
                .map(device -> checked.getDevice(device).downtime())
                .toList());
    LongUnaryOperator extend =
        micros -> downtime.extendNoteDeadline(note.getSavedMicros(), micros, NEVER, NEVER);
    long arrivalMicros = shownMicros;
    int receiver = checked.getTrace(note.getSaved().messageId()).getShownDevice();
    for (NoteTrace.Holding holding : holdings) {
      boolean recipient = recipients.contains(holding.device());
      if (recipient && holding.startMicros() < arrivalMicros) {
        arrivalMicros = holding.startMicros();
        receiver = holding.device();
      }
      if (holding.endMicros() == NEVER
          && extend.applyAsLong(computeLimitMicros(note, holding.device(), streamDeadlineMicros))
              < endMicros) {
        report(holding.device(), endMicros, "still holds ", note);
      }
    }
    if (arrivalMicros != NEVER
        && arrivalMicros
            > extend.applyAsLong(deadlineMicros)
                + checked
                    .getDevice(receiver)
                    .downtime()
                    .computeLostMicros(arrivalMicros - Micros.PER_HOUR)) {
      report(receiver, arrivalMicros, "received ", note);
    }
  }

  /** The commit of a second receipt drops the sender's copy. Only a restore can bring it back. */
  private static boolean isKeptPastSecondReceipt(
      OutboxNote note, List<NoteTrace.Holding> holdings) {
    long replicatedMicros = note.getReplicatedMicros();
    return holdings.stream()
        .anyMatch(
            holding ->
                holding.device() == note.getSender()
                    && holding.startMicros() <= replicatedMicros
                    && replicatedMicros < holding.endMicros());
  }

  /** Only the sender keeps an expired note for a facility that no member has shown. */
  private long computeGraceMicros(OutboxNote note, int holder) {
    boolean mayBeShown =
        !checked.getHistory().isWholeRun()
            || checked.getTrace(note.getSaved().messageId()).getShownMicros() != NEVER
            || checked.getHistory().listRecipients(note.getSaved().destination()).stream()
                .anyMatch(member -> !checked.getDevice(member).result().complete());
    return checked.getHistory().findFacility(note.getSaved().destination()) != null
            && (holder == note.getSender() || mayBeShown)
        ? Math.min(note.getSaved().ttlMicros(), MAX_GRACE_MICROS)
        : 0;
  }

  private void report(int device, long timeMicros, String action, OutboxNote note) {
    checked.reportInferredViolation(
        Rule.REPORTING,
        device,
        timeMicros,
        action
            + Labels.formatNote(note.getSaved().messageId())
            + ", which expired at "
            + Labels.formatTime(note.getExpiryMicros()));
  }
}
