package org.vikela.core.crowd.presence;

import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.WakeCycle;

/** The times of a crowd's rounds on this device's monotonic clock. */
public final class RoundClock {
  /** Every device listens for this long at the start of each round. */
  public static final long WINDOW_MICROS = 250 * Micros.MILLISECOND;

  /** A radio may batch its reports; a window's beacons have arrived this long after it opens. */
  public static final long REPORT_DELAY_MICROS = 4_500 * Micros.MILLISECOND;

  /** A smaller error is not worth a new radio schedule. */
  private static final long TOLERANCE_MICROS = 6 * Micros.MILLISECOND;

  private static final long ROUND_MICROS = CrowdHeader.ROUND_MICROS;

  private long originMicros;
  private long windowMicros;

  /**
   * Starts at the first window with {@code phaseMicros} that opens after {@code earliestMicros}.
   */
  public RoundClock(long phaseMicros, long earliestMicros) {
    originMicros = alignToPhase(phaseMicros, earliestMicros);
    windowMicros = originMicros;
  }

  /** Returns the time from a window's opening to the start of the transfers announced in it. */
  public static long getTransferDelayMicros(RadioProfile radio) {
    return REPORT_DELAY_MICROS + radio.link().setupMicros();
  }

  /** Returns whether {@code timeMicros} is in a window of {@code header}, give or take drift. */
  public static boolean isInWindow(long timeMicros, CrowdHeader header) {
    return Math.floorMod(timeMicros - header.phaseMicros() + WINDOW_MICROS / 2, ROUND_MICROS)
        < 2 * WINDOW_MICROS;
  }

  /** Returns the opening of the first window whose round has not been handled. */
  public long getWindowMicros() {
    return windowMicros;
  }

  /** Returns whether a beacon heard at {@code timeMicros} belongs to a round not yet handled. */
  public boolean isPending(long timeMicros) {
    return timeMicros > windowMicros - ROUND_MICROS / 2;
  }

  /** Moves to the next window that opens after {@code nowMicros}. */
  public void advanceRound(long nowMicros) {
    windowMicros += (Math.max(0, nowMicros - windowMicros) / ROUND_MICROS + 1) * ROUND_MICROS;
  }

  /** Corrects drift, and returns false if {@code phaseMicros} is too far off to be drift. */
  public boolean adjustPhase(long phaseMicros) {
    long errorMicros =
        Math.floorMod(phaseMicros - windowMicros + ROUND_MICROS / 2, ROUND_MICROS)
            - ROUND_MICROS / 2;
    boolean drifted = Math.abs(errorMicros) < WINDOW_MICROS / 2;
    if (drifted && Math.abs(errorMicros) > TOLERANCE_MICROS) {
      originMicros += errorMicros;
      windowMicros += errorMicros;
    }
    return drifted;
  }

  public long findWindowAfter(long timeMicros) {
    return alignToPhase(windowMicros, timeMicros);
  }

  WakeCycle createListeningCycle() {
    return new WakeCycle(
        originMicros,
        Long.MAX_VALUE,
        (double) ROUND_MICROS,
        WINDOW_MICROS,
        WakeCycle.BeaconTrain.NONE);
  }

  private static long alignToPhase(long phaseMicros, long earliestMicros) {
    return earliestMicros + Math.floorMod(phaseMicros - earliestMicros, ROUND_MICROS);
  }
}
