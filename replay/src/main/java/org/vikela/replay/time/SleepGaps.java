package org.vikela.replay.time;

import org.vikela.scenario.Micros;

/**
 * The gaps in the union of several cycles' windows within an interval, exactly. Consecutive windows
 * of one cycle are summed in closed form, so the cost is the number of changes between cycles.
 */
public final class SleepGaps {
  /** A running device whose radio sleeps longer than this counts as exhausted. */
  public static final long SILENCE_LIMIT_MICROS = 600 * Micros.PER_SECOND;

  private final long startMicros;
  private final long endMicros;
  private long awakeUntilMicros;
  private long leadingMicros;
  private long innerMicros;
  private long innerCount;
  private long longInnerMicros;

  SleepGaps(CycleWindows[] cycles, long startMicros, long endMicros) {
    this.startMicros = startMicros;
    this.endMicros = endMicros;
    awakeUntilMicros = startMicros;
    long[] nextIndexes = new long[cycles.length];
    long[] openings = new long[cycles.length];
    for (int cycle = 0; cycle < cycles.length; cycle++) {
      nextIndexes[cycle] = cycles[cycle].countOpenings(startMicros);
      openings[cycle] = cycles[cycle].getOpeningMicros(nextIndexes[cycle]);
      if (nextIndexes[cycle] > 0) {
        coverWindow(cycles[cycle], nextIndexes[cycle] - 1);
      }
    }
    mergeCycles(cycles, nextIndexes, openings);
    if (awakeUntilMicros == startMicros) {
      leadingMicros = endMicros - startMicros;
      awakeUntilMicros = endMicros;
    }
  }

  public long getAwakeMicros() {
    return endMicros - startMicros - leadingMicros - innerMicros - getTrailingMicros();
  }

  /** Returns the sleep before the radio is first awake, or the whole interval if it never is. */
  public long getLeadingMicros() {
    return leadingMicros;
  }

  /** Returns the sleep after the radio was last awake. */
  public long getTrailingMicros() {
    return Math.max(0, endMicros - awakeUntilMicros);
  }

  /** Returns the number of gaps with the radio awake on both sides. */
  public long getInnerCount() {
    return innerCount;
  }

  /** Returns the total length of the inner gaps over {@link #SILENCE_LIMIT_MICROS}. */
  public long getLongInnerMicros() {
    return longInnerMicros;
  }

  private void mergeCycles(CycleWindows[] cycles, long[] nextIndexes, long[] openings) {
    while (awakeUntilMicros < endMicros) {
      int first = -1;
      long firstMicros = endMicros;
      long secondMicros = endMicros;
      for (int cycle = 0; cycle < cycles.length; cycle++) {
        secondMicros = Math.min(secondMicros, Math.max(firstMicros, openings[cycle]));
        if (openings[cycle] < firstMicros) {
          firstMicros = openings[cycle];
          first = cycle;
        }
      }
      if (first < 0) {
        return;
      }
      nextIndexes[first] = addWindows(cycles[first], nextIndexes[first], firstMicros, secondMicros);
      openings[first] = cycles[first].getOpeningMicros(nextIndexes[first]);
    }
  }

  /**
   * Adds window {@code index}, and a run of later ones that open before {@code limitMicros}.
   * Returns the index of the first window that was not added.
   */
  private long addWindows(CycleWindows cycle, long index, long openingMicros, long limitMicros) {
    if (awakeUntilMicros == startMicros) {
      leadingMicros = openingMicros - startMicros;
    } else if (openingMicros > awakeUntilMicros) {
      addInnerGaps(1, openingMicros - awakeUntilMicros);
    }
    long closingMicros = openingMicros + cycle.getAwakeMicros();
    awakeUntilMicros = Math.max(awakeUntilMicros, closingMicros);
    if (cycle.getOpeningMicros(index + 1) >= limitMicros) {
      return index + 1;
    }
    boolean sleepsBetween = cycle.isDisjoint() && awakeUntilMicros == closingMicros;
    long endIndex =
        cycle.countOpenings(
            sleepsBetween || cycle.isContinuous()
                ? limitMicros
                : Math.min(limitMicros, awakeUntilMicros + 1));
    if (sleepsBetween) {
      long gapCount = endIndex - 1 - index;
      long spanMicros = cycle.getOpeningMicros(endIndex - 1) - openingMicros;
      addInnerGaps(gapCount, spanMicros - gapCount * cycle.getAwakeMicros());
    }
    coverWindow(cycle, endIndex - 1);
    return endIndex;
  }

  private void addInnerGaps(long gapCount, long totalMicros) {
    innerCount += gapCount;
    innerMicros += totalMicros;
    if (totalMicros > SILENCE_LIMIT_MICROS && totalMicros / gapCount > SILENCE_LIMIT_MICROS) {
      longInnerMicros += totalMicros;
    }
  }

  private void coverWindow(CycleWindows cycle, long index) {
    awakeUntilMicros =
        Math.max(awakeUntilMicros, cycle.getOpeningMicros(index) + cycle.getAwakeMicros());
  }
}
