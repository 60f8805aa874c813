package org.vikela.core.uplink;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.session.Uplink;

/**
 * When a device whose modem sleeps dials, or wakes a dozing link (journal/metered-sessions.md).
 *
 * <p>Each dial wakes the modem, and is charged to a token bucket that fills with a fixed share of
 * the energy budget. Polls spend only its upper half, so a phone that lives in coverage polls as
 * often as that share allows, and still has energy for notes. The loss of a network may go
 * unreported, so failures back off steeply until a new one is reported.
 */
final class DialSchedule {
  private static final double POWER_SHARE = 0.2;
  private static final double CAPACITY_SHARE = 0.03;
  private static final long BATCH_DELAY_MICROS = Micros.MINUTE;
  private static final long FAST_POLL_INTERVAL_MICROS = 5 * Micros.MINUTE;

  /** A poll after this long may use the bucket's lower half, so that a dozing link stays open. */
  private static final long SLOW_POLL_INTERVAL_MICROS = Uplink.MAX_DOZE_MICROS - 2 * Micros.MINUTE;

  /** The interval after an urgent note has left. It doubles with each poll. */
  private static final long MIN_POLL_INTERVAL_MICROS = Micros.MINUTE;

  private static final long MIN_URGENT_RETRY_MICROS = 10 * Micros.SECOND;
  private static final long MIN_RETRY_MICROS = 15 * Micros.MINUTE;
  private static final long MAX_RETRY_MICROS = 4 * Micros.HOUR;

  /** The wait after a failure, as a multiple of the time since the first one. */
  private static final int RETRY_FACTOR = 3;

  private static final long NEVER = Long.MAX_VALUE;

  private final DeviceClock clock;
  private final double capacityJoules;
  private final double joulesPerMicro;
  private double levelJoules;
  private long levelMicros;
  private UplinkNeed need = UplinkNeed.POLL;
  private long needMicros;
  private long completionMicros = Long.MIN_VALUE / 2;
  private long pollIntervalMicros = FAST_POLL_INTERVAL_MICROS;
  private boolean networkUnused;
  private long firstFailureMicros = NEVER;
  private long lastFailureMicros;

  DialSchedule(DeviceClock clock, RadioProfile.Budget budget) {
    this.clock = clock;
    capacityJoules = CAPACITY_SHARE * budget.joules();
    joulesPerMicro = POWER_SHARE * budget.joules() / budget.periodMicros();
    levelJoules = capacityJoules / 2;
    levelMicros = clock.getMonotonicMicros();
  }

  UplinkNeed getNeed() {
    return need;
  }

  /** Returns whether the next dial may now be due sooner. */
  boolean addNeed(UplinkNeed added) {
    if (added.compareTo(need) <= 0) {
      return false;
    }
    need = added;
    needMicros = clock.getMonotonicMicros();
    return true;
  }

  void onNetworkJoined() {
    networkUnused = true;
    firstFailureMicros = NEVER;
  }

  /** Records that a session has moved all that either end had. */
  void recordCompletion() {
    if (isUrgent()) {
      pollIntervalMicros = MIN_POLL_INTERVAL_MICROS / 2;
    }
    need = UplinkNeed.POLL;
    networkUnused = false;
    firstFailureMicros = NEVER;
  }

  /** Records that the modem goes to sleep after {@link #recordCompletion}. */
  void recordSleep() {
    completionMicros = clock.getMonotonicMicros();
    pollIntervalMicros = Math.min(FAST_POLL_INTERVAL_MICROS, 2 * pollIntervalMicros);
  }

  void recordFailure() {
    lastFailureMicros = clock.getMonotonicMicros();
    firstFailureMicros = Math.min(firstFailureMicros, lastFailureMicros);
    need = need == UplinkNeed.OWN_URGENT ? UplinkNeed.URGENT : need;
  }

  /**
   * A long transfer has its own limit in the energy governor, and leaves enough for urgent dials.
   */
  void chargeJoules(double joules, boolean completed) {
    long nowMicros = clock.getMonotonicMicros();
    levelJoules =
        Math.min(capacityJoules, levelJoules + (nowMicros - levelMicros) * joulesPerMicro);
    levelJoules =
        Math.max(levelJoules - joules, completed ? -capacityJoules / 2 : -2 * capacityJoules);
    levelMicros = nowMicros;
  }

  /**
   * Returns the monotonic time of the next dial.
   *
   * @param untried whether the hub to dial has not failed since the last completion or network
   */
  long computeDialMicros(boolean untried) {
    if (firstFailureMicros != NEVER && !untried && need != UplinkNeed.OWN_URGENT) {
      long delayMicros =
          Math.max(
              isUrgent() ? MIN_URGENT_RETRY_MICROS : MIN_RETRY_MICROS,
              RETRY_FACTOR * (lastFailureMicros - firstFailureMicros));
      return Math.max(
          lastFailureMicros + Math.min(MAX_RETRY_MICROS, delayMicros), computeLevelMicros(0));
    } else if (isUrgent()) {
      return computeLevelMicros(-capacityJoules);
    } else if (networkUnused) {
      // The signal may last only seconds.
      return Math.max(
          need == UplinkNeed.POLL ? completionMicros + MIN_POLL_INTERVAL_MICROS : Long.MIN_VALUE,
          computeLevelMicros(0));
    }
    double pollJoules = pollIntervalMicros < FAST_POLL_INTERVAL_MICROS ? 0 : capacityJoules / 2;
    long pollMicros =
        Math.max(completionMicros + pollIntervalMicros, computeLevelMicros(pollJoules));
    pollMicros =
        Math.min(
            pollMicros,
            Math.max(completionMicros + SLOW_POLL_INTERVAL_MICROS, computeLevelMicros(0)));
    return need == UplinkNeed.POLL
        ? pollMicros
        : Math.min(
            pollMicros,
            Math.max(needMicros + BATCH_DELAY_MICROS, computeLevelMicros(capacityJoules / 4)));
  }

  boolean hasCompletedLastDial() {
    return !networkUnused && firstFailureMicros == NEVER;
  }

  boolean isPollDueBefore(long timeMicros) {
    return computeDialMicros(true) < timeMicros;
  }

  boolean isUrgent() {
    return need.compareTo(UplinkNeed.URGENT) >= 0;
  }

  /** Returns when the bucket has {@code joules}. */
  private long computeLevelMicros(double joules) {
    return levelMicros + (long) (Math.max(0, joules - levelJoules) / joulesPerMicro);
  }
}
