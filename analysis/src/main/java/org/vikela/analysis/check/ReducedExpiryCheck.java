package org.vikela.analysis.check;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.vikela.analysis.check.ExpirySummary.Deadline;
import org.vikela.analysis.check.ExpirySummary.Holders;
import org.vikela.analysis.finding.Findings;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.finding.Violation;
import org.vikela.analysis.scan.Labels;
import org.vikela.analysis.scan.NoteTrace.Holding;
import org.vikela.analysis.scan.OutboxNote;
import org.vikela.analysis.scan.ScannedDevice;
import org.vikela.scenario.Micros;

/** Finds the expired copies of {@link StuckCopyCheck} in the reductions of several machines. */
public final class ReducedExpiryCheck {
  private static final long MINUTE_MICROS = 60 * Micros.PER_SECOND;
  private static final int ANY_CARRIER = -1;

  private ReducedExpiryCheck() {}

  /** Returns an empty summary for a whole run, which {@link StuckCopyCheck} has checked. */
  public static ExpirySummary createSummary(CheckedHistory checked) {
    if (checked.getHistory().isWholeRun()) {
      return new ExpirySummary(List.of(), List.of());
    }
    List<Holders> holders =
        checked.getMessageIds().parallelStream()
            .sorted()
            .map(sealedId -> summarizeHolders(checked, sealedId))
            .filter(local -> local.outageMinutes() > 0 || !local.finalHolders().isEmpty())
            .toList();
    return new ExpirySummary(listDeadlines(checked), holders);
  }

  /** {@code complete} is whether {@code summaries} cover every commit of every machine. */
  public static void checkSummaries(
      List<ExpirySummary> summaries, long durationMicros, boolean complete, Findings findings) {
    Map<Long, List<Holders>> holdersById =
        summaries.stream()
            .flatMap(summary -> summary.holders().stream())
            .collect(Collectors.groupingBy(Holders::sealedId));
    for (ExpirySummary summary : summaries) {
      for (Deadline deadline : summary.deadlines()) {
        List<Holders> holders = holdersById.getOrDefault(deadline.sealedId(), List.of());
        long outageMinutes = holders.stream().mapToLong(Holders::outageMinutes).sum();
        holders.stream()
            .flatMap(local -> local.finalHolders().stream())
            .filter(
                holder ->
                    (deadline.getMinutes(holder) + outageMinutes) * MINUTE_MICROS < durationMicros)
            .map(
                holder ->
                    new Violation(
                        Rule.REPORTING,
                        holder,
                        durationMicros,
                        "still holds "
                            + Labels.formatNote(deadline.sealedId())
                            + ", which has expired"))
            .forEach(violation -> findings.addInferredViolation(complete, violation));
      }
    }
  }

  /** Omits the notes that never left the machine and have no copy left. */
  private static List<Deadline> listDeadlines(CheckedHistory checked) {
    Set<Long> transferredIds =
        checked.getDevices().stream()
            .flatMap(device -> device.remoteTransfers().stream())
            .map(ScannedDevice.RemoteTransfer::messageId)
            .collect(Collectors.toSet());
    StuckCopyCheck limits = new StuckCopyCheck(checked);
    List<Deadline> deadlines = new ArrayList<>();
    for (ScannedDevice device : checked.getDevices()) {
      limits.forEachNote(
          device.outbox(),
          (note, streamDeadlineMicros) -> {
            IntToLongFunction minutesByHolder =
                holder ->
                    toMinutes(
                        device
                            .downtime()
                            .extendNoteDeadline(
                                note.getSavedMicros(),
                                limits.computeLimitMicros(note, holder, streamDeadlineMicros),
                                NEVER,
                                NEVER));
            List<Integer> recipients =
                checked.getHistory().listRecipients(note.getSaved().destination());
            long senderMinutes = minutesByHolder.applyAsLong(note.getSender());
            long recipientMinutes =
                recipients.stream()
                    .mapToLong(minutesByHolder::applyAsLong)
                    .max()
                    .orElse(senderMinutes);
            for (long sealedId : note.getSealedIds()) {
              if (Math.min(senderMinutes, recipientMinutes) * MINUTE_MICROS
                      < checked.getRun().durationMicros()
                  && (transferredIds.contains(sealedId)
                      || checked.getCopyCounts(sealedId).finalCount() > 0)) {
                deadlines.add(
                    new Deadline(
                        sealedId,
                        note.getSender(),
                        recipients,
                        senderMinutes,
                        minutesByHolder.applyAsLong(ANY_CARRIER) - senderMinutes,
                        recipientMinutes - senderMinutes));
              }
            }
          });
    }
    return deadlines;
  }

  private static Holders summarizeHolders(CheckedHistory checked, long sealedId) {
    Map<Integer, Long> startMicrosByHolder = new HashMap<>();
    Map<Integer, Long> endMicrosByHolder = new HashMap<>();
    List<Integer> finalHolders = new ArrayList<>();
    OutboxNote note = checked.getTrace(sealedId).getNote();
    for (Holding holding : checked.getTrace(sealedId).listHoldings()) {
      if (note == null || note.getSender() != holding.device()) {
        startMicrosByHolder.merge(holding.device(), holding.startMicros(), Math::min);
        endMicrosByHolder.merge(
            holding.device(),
            Math.min(holding.endMicros(), checked.getRun().durationMicros()),
            Math::max);
      }
      if (holding.endMicros() == NEVER) {
        finalHolders.add(holding.device());
      }
    }
    long outageMicros = 0;
    for (Map.Entry<Integer, Long> end : endMicrosByHolder.entrySet()) {
      long startMicros = startMicrosByHolder.getOrDefault(end.getKey(), 0L);
      outageMicros +=
          checked
                  .getDevice(end.getKey())
                  .downtime()
                  .extendNoteDeadline(startMicros, end.getValue(), NEVER, NEVER)
              - end.getValue();
    }
    return new Holders(sealedId, toMinutes(outageMicros), finalHolders);
  }

  private static long toMinutes(long micros) {
    return -Math.floorDiv(-micros, MINUTE_MICROS);
  }
}
