package org.vikela.analysis.scan;

import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int DRIFT_DIVISOR = 100;

  private final List<Outage> outages = new ArrayList<>();

  private record Outage(long endMicros, long lostMicros) {}

  Downtime(List<FaultInjected> faults, List<Commit> commits) {
    long[] commitMicros = commits.stream().mapToLong(Commit::timeMicros).toArray();
    for (FaultInjected fault : faults) {
      long endMicros = fault.timeMicros() + fault.durationMicros();
      if (hasKind(fault, FaultKind.PAUSE) || hasKind(fault, FaultKind.DISK_FULL)) {
        outages.add(new Outage(endMicros, fault.durationMicros()));
      } else if (!hasKind(fault, FaultKind.RADIO_OFF) && !hasKind(fault, FaultKind.CLOCK_STEP)) {
        long snapshotMicros = fault.timeMicros() - Math.max(0, fault.valueMicros());
        outages.add(
            new Outage(endMicros, endMicros - findLastBefore(commitMicros, snapshotMicros)));
      }
    }
  }

  public static boolean hasKind(FaultInjected fault, FaultKind kind) {
    return fault.kind().equals(kind.toString());
  }

  /** Returns when a device with no faults must have acted on a timer of {@code ttlMicros}. */
  public static long computeFaultFreeDeadline(long startMicros, long ttlMicros) {
    return startMicros + ttlMicros + ttlMicros / DRIFT_DIVISOR + GRACE_MICROS;
  }

  /** Returns an upper bound on the time that the device's timers lost after {@code startMicros}. */
  public long computeLostMicros(long startMicros) {
    long lostMicros = 0;
    for (Outage outage : outages) {
      lostMicros += outage.endMicros() >= startMicros ? outage.lostMicros() : 0;
    }
    return lostMicros;
  }

  private static long findLastBefore(long[] sortedMicros, long timeMicros) {
    int index = Arrays.binarySearch(sortedMicros, timeMicros - 1);
    int lastIndex = index >= 0 ? index : -index - 2;
    return lastIndex < 0 ? 0 : sortedMicros[lastIndex];
  }
}
