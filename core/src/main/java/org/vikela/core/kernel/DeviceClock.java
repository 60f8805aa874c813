package org.vikela.core.kernel;

import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Reading;

/** The clocks and battery as of the current step. */
public final class DeviceClock {
  /** The age clock runs 1/2000 (500 ppm) slower than the hardware clock, to cover its drift. */
  private static final long DRIFT_MARGIN_DIVISOR = 2_000;

  /** A wall clock that gains more than this in one step may show an uncounted suspend. */
  private static final long MIN_WALL_JUMP_MILLIS = Micros.MINUTE / Micros.MILLISECOND;

  /** The clocks at a commit, from which they resume in the next process. */
  record Checkpoint(
      long ageMicros, long habitMicros, long wallMillis, long bootId, long monotonicMicros) {}

  private final OutageLog outages;
  private final long startMonotonicMicros;
  private long startHabitMicros;
  private long startAgeMicros;
  private Reading reading;

  /**
   * Resumes from {@code committed}, or starts at zero if that is null.
   *
   * @param advanceMicros how far the age clock is known to have run after {@code committed}
   */
  DeviceClock(
      Reading reading, @Nullable Checkpoint committed, long advanceMicros, OutageLog outages) {
    this.reading = reading;
    this.outages = outages;
    startMonotonicMicros = reading.monotonicMicros();
    if (committed != null) {
      resumeFrom(committed, advanceMicros);
    }
    observeStamp(outages.getLastProofMicros());
  }

  /** Starts a step. */
  public void advance(Reading next) {
    long elapsedMicros = next.monotonicMicros() - reading.monotonicMicros();
    if (elapsedMicros < 0) {
      throw new IllegalStateException(
          "monotonicMicros decreased from "
              + reading.monotonicMicros()
              + " to "
              + next.monotonicMicros());
    }
    long gainedMillis =
        next.wallMillis() - reading.wallMillis() - elapsedMicros / Micros.MILLISECOND;
    recordWallJump(getAgeMicros(), gainedMillis, next);
    reading = next;
  }

  public Reading getReading() {
    return reading;
  }

  /** Returns the raw hardware clock, which is meaningless after a reboot. */
  public long getMonotonicMicros() {
    return reading.monotonicMicros();
  }

  /** Returns the time since the device started. Reloading its state does not restart it. */
  private long getUptimeMicros() {
    return reading.monotonicMicros() - startMonotonicMicros;
  }

  /**
   * Returns the age clock, which may be stored. Its advance since any committed value is a lower
   * bound on the true time that passed: it runs slightly slow, and after a reboot it resumes from
   * the last commit. {@link #getAgeSince} adds what is known about such outages.
   */
  public long getAgeMicros() {
    return startAgeMicros + discountDrift(getUptimeMicros());
  }

  /** Returns the age clock when the device started. */
  public long getStartAgeMicros() {
    return startAgeMicros;
  }

  /** Returns the time since {@link #getAgeMicros} returned {@code stampMicros}. */
  public Age getAgeSince(long stampMicros) {
    return Age.ofExact(Math.max(0, getAgeMicros() - stampMicros))
        .add(outages.getMissedTime(stampMicros));
  }

  /** Returns the estimate of {@link #getAgeSince} plus the most that its rounding can omit. */
  public long getUpperEstimateMicros(long stampMicros) {
    return getAgeSince(stampMicros).estimateMicros()
        + (hasOutageSince(stampMicros) ? Micros.SECOND : 0);
  }

  /** Returns how much time the age clock has provably missed since it read {@code stampMicros}. */
  public long getProvenOutageSeconds(long stampMicros) {
    return outages.getProvenSeconds(stampMicros);
  }

  /** Returns whether the age clock may have stood still since it read {@code stampMicros}. */
  public boolean hasOutageSince(long stampMicros) {
    return outages.hasOutageSince(stampMicros);
  }

  /** Returns whether a reboot has lost the date since the age clock read {@code stampMicros}. */
  public boolean hasDateLossSince(long stampMicros) {
    return outages.hasDateLossSince(stampMicros);
  }

  /**
   * Accounts for a stored value of the age clock. The clock is behind it only if its checkpoint was
   * lost, and then moves up to it.
   */
  public void observeStamp(long stampMicros) {
    if (stampMicros > getAgeMicros()) {
      startAgeMicros += stampMicros - getAgeMicros();
      recordOutage(stampMicros, 0, true);
    }
  }

  /**
   * Returns the best estimate of the time since the first boot, for learning daily habits; never
   * for a promise. It ignores wall clock steps while the device runs, and uses the wall clock only
   * to bridge a reboot. It never falls below a committed value.
   */
  public long getHabitMicros() {
    return startHabitMicros + getUptimeMicros();
  }

  OutageLog getOutages() {
    return outages;
  }

  /** See {@link Kernel#proveElapsedTime}. Returns whether any lower bound rose. */
  boolean proveElapsedTime(long firstRequestMicros, long secondRequestMicros, long elapsedMicros) {
    long nowMicros = getAgeMicros();
    // The next proof overlaps this one by the request's round trip, which this clock undercounts.
    long overlapMarginMicros = 2 * (nowMicros - secondRequestMicros) / DRIFT_MARGIN_DIVISOR;
    long missedMicros = elapsedMicros - (nowMicros - firstRequestMicros) - overlapMarginMicros;
    long endMicros = hasOutageSince(secondRequestMicros) ? nowMicros : secondRequestMicros;
    return outages.addProof(firstRequestMicros, endMicros, missedMicros / Micros.SECOND);
  }

  Checkpoint createCheckpoint() {
    return new Checkpoint(
        getAgeMicros(),
        getHabitMicros(),
        reading.wallMillis(),
        reading.bootId(),
        reading.monotonicMicros());
  }

  /** Returns a monotonic time by which the age clock has reached {@code ageMicros}. */
  long toMonotonicMicros(long ageMicros) {
    if (ageMicros <= getAgeMicros()) {
      return getMonotonicMicros();
    }
    long sinceStartMicros = ageMicros - startAgeMicros;
    return startMonotonicMicros
        + sinceStartMicros
        + sinceStartMicros / (DRIFT_MARGIN_DIVISOR - 1)
        + 1;
  }

  private void resumeFrom(Checkpoint committed, long advanceMicros) {
    boolean sameBoot =
        reading.bootId() != Reading.UNKNOWN_BOOT_ID
            && reading.bootId() == committed.bootId()
            && startMonotonicMicros + Micros.SECOND >= committed.monotonicMicros();
    long countedMicros =
        sameBoot
            ? Math.max(0, startMonotonicMicros - committed.monotonicMicros() - Micros.SECOND)
            : advanceMicros;
    startAgeMicros = committed.ageMicros() + discountDrift(countedMicros);
    startHabitMicros = committed.habitMicros() + countedMicros;
    long gainedMillis =
        reading.wallMillis() - committed.wallMillis() - countedMicros / Micros.MILLISECOND;
    if (sameBoot) {
      recordWallJump(committed.ageMicros(), gainedMillis, reading);
      return;
    }
    boolean measured =
        gainedMillis > -MIN_WALL_JUMP_MILLIS && gainedMillis <= Age.MAX_OUTAGE_MILLIS;
    long outageMillis = measured ? Math.max(0, gainedMillis) : 0;
    recordOutage(committed.ageMicros(), outageMillis, !measured);
    if (!measured) {
      outages.recordDateLoss(committed.ageMicros());
    }
    startHabitMicros += outageMillis * Micros.MILLISECOND;
  }

  /**
   * Accounts for a wall clock that gained {@code gainedMillis} within one boot. If the monotonic
   * clock can stop, a pause and a corrected date look the same. The estimate then counts the time,
   * because a note that seems too young would miss its overdue warning.
   */
  private void recordWallJump(long startMicros, long gainedMillis, Reading next) {
    if (gainedMillis <= MIN_WALL_JUMP_MILLIS || gainedMillis > Age.MAX_OUTAGE_MILLIS) {
      return;
    }
    if (next.continuous()) {
      outages.markLastUnmeasured();
    } else {
      // A clock with a boot id counts suspend, so a corrected date is as likely as a pause.
      recordOutage(startMicros, gainedMillis, next.bootId() != Reading.UNKNOWN_BOOT_ID);
    }
  }

  private void recordOutage(long startMicros, long durationMillis, boolean unmeasured) {
    outages.addOutage(startMicros, durationMillis, unmeasured);
    // Stamps from before and after the outage must differ.
    startAgeMicros++;
  }

  private static long discountDrift(long hardwareMicros) {
    return hardwareMicros - hardwareMicros / DRIFT_MARGIN_DIVISOR;
  }
}
