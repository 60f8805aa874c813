package org.vikela.analysis.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.vikela.history.HistoryRecord.Commit;
import org.vikela.history.HistoryRecord.FaultInjected;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

/**
 * Bounds how late a device's timers may be. Its age clock is a lower bound: it discounts drift,
 * stops while the device is down, and resumes from the last commit after a crash.
 */
public final class Downtime {
  private static final long GRACE_MICROS = Micros.PER_HOUR;

  /** A device with no spare energy rounds its timers up to 5 minutes. */
  private static final long LOCAL_GRACE_MICROS = 360 * Micros.PER_SECOND;

  /** A hardware clock is up to 400 ppm slow, and the age clock discounts 500 more. */
  private static final int DRIFT_DIVISOR = 1_000;

  /** A device that holds a note commits every 30 minutes. */
  private static final long MAX_UNSAVED_NOTE_MICROS = 2_100 * Micros.PER_SECOND;

  /** A device repeats a refused commit after this time. */
  private static final long COMMIT_RETRY_MICROS = 300 * Micros.PER_SECOND;

  private final List<FaultInjected> faults;
  private final long[] commitMicros;

  /** In order of their starts. */
  private final List<Outage> outages = new ArrayList<>();

  /**
   * The clock loses the time from {@code startMicros}, or from {@code noteStartMicros} if the
   * device holds a note.
   */
  private record Outage(long startMicros, long noteStartMicros, long faultMicros, long endMicros) {}

  Downtime(List<FaultInjected> faults, List<Commit> commits) {
    this.faults = faults;
    commitMicros = commits.stream().mapToLong(Commit::timeMicros).toArray();
    for (FaultInjected fault : faults) {
      long endMicros = fault.timeMicros() + fault.durationMicros();
      if (hasKind(fault, FaultKind.PAUSE) || hasKind(fault, FaultKind.DISK_FULL)) {
        // If a crash follows a full disk, that outage includes the unsaved time.
        long unsavedMicros =
            hasKind(fault, FaultKind.PAUSE) ? MAX_UNSAVED_NOTE_MICROS : findRetryGapMicros(fault);
        outages.add(
            new Outage(
                fault.timeMicros(),
                fault.timeMicros() - unsavedMicros,
                fault.timeMicros(),
                findEndBeforeCrash(fault)));
      } else if (!hasKind(fault, FaultKind.RADIO_OFF) && !hasKind(fault, FaultKind.CLOCK_STEP)) {
        long snapshotMicros = fault.timeMicros() - Math.max(0, fault.valueMicros());
        long lastCommitMicros = findLastBefore(commitMicros, snapshotMicros);
        outages.add(
            new Outage(
                lastCommitMicros,
                Math.max(lastCommitMicros, snapshotMicros - MAX_UNSAVED_NOTE_MICROS),
                fault.timeMicros(),
                endMicros));
      }
    }
    outages.sort(Comparator.comparingLong(Outage::noteStartMicros));
  }

  /**
   * Returns the time since the last full disk before {@code fault}, if no retry need fall in it.
   */
  private long findRetryGapMicros(FaultInjected fault) {
    return faults.stream()
        .filter(other -> hasKind(other, FaultKind.DISK_FULL))
        .filter(other -> other.timeMicros() < fault.timeMicros())
        .map(other -> Math.max(0, fault.timeMicros() - other.timeMicros() - other.durationMicros()))
        .filter(gapMicros -> gapMicros < COMMIT_RETRY_MICROS)
        .min(Long::compare)
        .orElse(0L);
  }

  /** Returns the end of {@code fault}, or the start of a crash that covers the rest of it. */
  private long findEndBeforeCrash(FaultInjected fault) {
    long endMicros = fault.timeMicros() + fault.durationMicros();
    return faults.stream()
        .filter(crash -> hasKind(crash, FaultKind.CRASH))
        .filter(crash -> crash.timeMicros() + crash.durationMicros() >= endMicros)
        .mapToLong(crash -> Math.max(crash.timeMicros(), fault.timeMicros()))
        .reduce(endMicros, Math::min);
  }

  /** Returns the outages that a note can suffer on its way through the devices of {@code parts}. */
  public static Downtime combine(List<Downtime> parts) {
    Downtime combined = new Downtime(List.of(), List.of());
    parts.forEach(part -> combined.outages.addAll(part.outages));
    combined.outages.sort(Comparator.comparingLong(Outage::noteStartMicros));
    return combined;
  }

  public boolean hasFaultBetween(long startMicros, long endMicros) {
    return faults.stream()
        .anyMatch(
            fault ->
                fault.timeMicros() <= endMicros
                    && fault.timeMicros() + fault.durationMicros() >= startMicros);
  }

  /** Returns whether the device has crashed, and had no other fault. */
  public boolean hasOnlyCrashes() {
    return !faults.isEmpty() && faults.stream().allMatch(fault -> hasKind(fault, FaultKind.CRASH));
  }

  /**
   * Adds to the deadline of a note that was saved at {@code savedMicros} each outage that begins
   * before it. A peer has proved the length of those between the last two arguments.
   */
  public long extendNoteDeadline(
      long savedMicros, long deadlineMicros, long provenFromMicros, long provenUntilMicros) {
    long extendedMicros = deadlineMicros;
    for (Outage outage : outages) {
      boolean proven =
          outage.faultMicros() > provenFromMicros && outage.endMicros() <= provenUntilMicros;
      if (!proven
          && outage.endMicros() >= savedMicros
          && outage.noteStartMicros() <= extendedMicros) {
        extendedMicros += outage.endMicros() - outage.noteStartMicros();
      }
    }
    return extendedMicros;
  }

  public static boolean hasKind(FaultInjected fault, FaultKind kind) {
    return fault.kind().equals(kind.toString());
  }

  /** Returns when a device with no faults must have acted on a timer of {@code ttlMicros}. */
  public static long computeFaultFreeDeadline(long startMicros, long ttlMicros) {
    return startMicros + ttlMicros + ttlMicros / DRIFT_DIVISOR + GRACE_MICROS;
  }

  /**
   * Returns {@link #computeFaultFreeDeadline} for a timer that this device started. It is earlier
   * if the device has had no fault by then.
   */
  public long computeOwnDeadline(long startMicros, long ttlMicros) {
    long deadlineMicros = computeFaultFreeDeadline(startMicros, ttlMicros);
    return hasFaultBetween(0, deadlineMicros)
        ? deadlineMicros
        : deadlineMicros - GRACE_MICROS + LOCAL_GRACE_MICROS;
  }

  /** Returns an upper bound on the time that the device's timers lost after {@code startMicros}. */
  public long computeLostMicros(long startMicros) {
    long lostMicros = 0;
    for (Outage outage : outages) {
      lostMicros +=
          outage.endMicros() >= startMicros ? outage.endMicros() - outage.startMicros() : 0;
    }
    return lostMicros;
  }

  /**
   * Returns the time of the last commit before the crash that lasts until {@code timeMicros}, or
   * before {@code timeMicros} if there is no such crash. Returns 0 if there is no such commit.
   */
  long findLastCommitBeforeCrash(long timeMicros) {
    long startMicros =
        faults.stream()
            .filter(fault -> hasKind(fault, FaultKind.CRASH))
            .filter(fault -> fault.timeMicros() + fault.durationMicros() >= timeMicros)
            .mapToLong(FaultInjected::timeMicros)
            .reduce(timeMicros, Math::min);
    return findLastBefore(commitMicros, startMicros);
  }

  /**
   * A replay records an outage as a crash that ends at the next step with a reply. A step within it
   * ran and lost its reply.
   */
  boolean isWithinCrash(long timeMicros) {
    return faults.stream()
        .filter(fault -> hasKind(fault, FaultKind.CRASH))
        .filter(fault -> fault.timeMicros() <= timeMicros)
        .anyMatch(fault -> fault.timeMicros() + fault.durationMicros() >= timeMicros);
  }

  private static long findLastBefore(long[] sortedMicros, long timeMicros) {
    int index = Arrays.binarySearch(sortedMicros, timeMicros - 1);
    int lastIndex = index >= 0 ? index : -index - 2;
    return lastIndex < 0 ? 0 : sortedMicros[lastIndex];
  }
}
