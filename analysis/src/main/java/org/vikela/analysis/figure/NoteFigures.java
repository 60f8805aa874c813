package org.vikela.analysis.figure;

import static org.vikela.history.HistoryRecord.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.vikela.analysis.check.NoteStream;
import org.vikela.analysis.check.SentNote;
import org.vikela.history.RunManifest.RunInfo;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;

/** Adds notes to the groups that they are scored in. The oracle's results form parallel groups. */
public final class NoteFigures {
  public static final String URGENT = "urgent";
  public static final String ROUTINE = "routine";

  /** Precedes a priority for the notes of the first three days, warm-up included. */
  public static final String EARLY_PREFIX = "first_3d_";

  static final long URGENT_TARGET_MICROS = Micros.PER_DAY;
  private static final long THREE_DAYS_MICROS = 3 * Micros.PER_DAY;

  private final RunInfo run;
  private final Tally tally;

  public NoteFigures(RunInfo run, Tally tally) {
    this.run = run;
    this.tally = tally;
  }

  /** Returns the group of the scored urgent notes that are sent from {@code village}. */
  public static String toVillageGroup(String village) {
    return "village:" + village;
  }

  /** Returns the latest time at which a showing of the urgent {@code note} is in time. */
  static long computeUrgentDeadline(Note note) {
    return Math.min(note.timeMicros() + URGENT_TARGET_MICROS, note.expiryMicros());
  }

  public static String toOracleGroup(String group) {
    return "oracle:" + group;
  }

  /** Adds the waits of a stream whose two halves are joined; {@code village} is the sender's. */
  public void addStream(NoteStream stream, String village) {
    Map<Long, Long> shownMicros = stream.indexShownMicros();
    for (SentNote note : stream.notes()) {
      if (note.submittedMicros() != NEVER) {
        Timing timing =
            new Timing(
                note.submittedMicros(),
                note.ttlMicros(),
                shownMicros.getOrDefault(note.sequence(), NEVER),
                note.receiptMicros());
        listGroups(timing, note.urgent(), village).forEach(group -> addTiming(group, timing));
      }
    }
  }

  /** Adds a scenario row to the denominators, and the oracle's waits. */
  void addRow(Note note, String village, long oracleArrivalMicros, long oracleReceiptMicros) {
    Timing timing =
        new Timing(note.timeMicros(), note.ttlMicros(), oracleArrivalMicros, oracleReceiptMicros);
    List<String> groups = listGroups(timing, note.urgent(), village);
    String priority = note.urgent() ? URGENT : ROUTINE;
    tally.countIf(Metric.UNSCORED_NOTES, priority, !groups.contains(priority));
    for (String group : groups) {
      for (Metric total : List.of(Metric.NOTES, Metric.SHORT_DEADLINE_NOTES)) {
        tally.addCount(total, group, 1);
        tally.addCount(total, toOracleGroup(group), 1);
      }
      addTiming(toOracleGroup(group), timing);
    }
  }

  private List<String> listGroups(Timing timing, boolean urgent, String village) {
    List<String> groups = new ArrayList<>();
    if (timing.submittedMicros() + timing.ttlMicros() > run.durationMicros()) {
      return groups;
    }
    String priority = urgent ? URGENT : ROUTINE;
    if (timing.submittedMicros() < THREE_DAYS_MICROS) {
      groups.add(EARLY_PREFIX + priority);
    }
    if (timing.submittedMicros() >= run.warmupMicros()) {
      groups.add(priority);
      if (urgent) {
        groups.add(toVillageGroup(village));
      }
    }
    return groups;
  }

  /**
   * As for the oracle, a showing after the row's expiry does not count. A note outlives it if it
   * was submitted late, or its holders' age clocks stopped.
   */
  private void addTiming(String group, Timing timing) {
    if (timing.shownMicros() - timing.submittedMicros() <= timing.ttlMicros()) {
      long waitMicros = timing.shownMicros() - timing.submittedMicros();
      tally.countIf(Metric.SHOWN_2H, group, waitMicros <= 2 * Micros.PER_HOUR);
      tally.countIf(Metric.SHOWN_6H, group, waitMicros <= 6 * Micros.PER_HOUR);
      tally.countIf(Metric.SHOWN_24H, group, waitMicros <= URGENT_TARGET_MICROS);
      tally.countIf(Metric.SHOWN_72H, group, waitMicros <= THREE_DAYS_MICROS);
      tally.addCount(Metric.SHOWN_BEFORE_EXPIRY, group, 1);
      tally.recordValue(Metric.WAIT, group, waitMicros / Micros.PER_SECOND);
    }
    if (timing.receiptMicros() != NEVER) {
      tally.recordValue(
          Metric.RECEIPT_WAIT,
          group,
          (timing.receiptMicros() - timing.submittedMicros()) / Micros.PER_SECOND);
    }
  }

  private record Timing(
      long submittedMicros, long ttlMicros, long shownMicros, long receiptMicros) {}
}
