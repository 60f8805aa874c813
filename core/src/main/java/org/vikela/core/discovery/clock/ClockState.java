package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A slot clock at one instant, as it is sent to a peer and stored.
 *
 * @param originMillis the slot time at which the timescale was founded, which also identifies it; 0
 *     for a device that belongs to none
 * @param verified false from a boot until a peer has confirmed or corrected the slot time
 * @param phaseVariance the variance of {@code slotMicros}
 */
record ClockState(
    long slotMicros,
    long originMillis,
    boolean verified,
    double phaseVariance,
    RateEstimate rate,
    RootElection.View election) {
  private static final int TIME_BYTES = 6;
  private static final double STALE_VARIANCE = 500_000.0 * 500_000;

  /**
   * Clock error would order closer ages differently at each meeting, and neither would ever win.
   */
  private static final long MIN_AGE_DIFFERENCE_MICROS = Micros.HOUR;

  static ClockState read(ByteReader reader) {
    return new ClockState(
        reader.readFixed(TIME_BYTES) * Micros.MILLISECOND,
        reader.readFixed(TIME_BYTES),
        reader.readBoolean(),
        Estimates.readMagnitude(reader),
        RateEstimate.read(reader),
        RootElection.View.read(reader));
  }

  void write(ByteWriter writer) {
    writer.writeFixed((slotMicros + Micros.MILLISECOND / 2) / Micros.MILLISECOND, TIME_BYTES);
    writer.writeFixed(originMillis, TIME_BYTES).writeBoolean(verified);
    Estimates.writeMagnitude(writer, phaseVariance);
    rate.write(writer);
    election.write(writer);
  }

  /** Returns whether a device with {@code other} should adopt this clock if the two disagree. */
  boolean hasPrecedenceOver(ClockState other) {
    if (verified != other.verified) {
      return verified;
    }
    if (originMillis == other.originMillis) {
      // A root that was alone for weeks still issues heartbeats, but its clock is the wrong one.
      if (verified && !isNear(other) && isStale() != other.isStale()) {
        return other.isStale();
      }
      int order = election.compareProximity(other.election);
      order = order != 0 ? order : Double.compare(other.phaseVariance, phaseVariance);
      return (verified && order != 0) ? order > 0 : slotMicros > other.slotMicros;
    }
    if (originMillis != 0
        && other.originMillis != 0
        && Math.abs(getAgeMicros() - other.getAgeMicros()) < MIN_AGE_DIFFERENCE_MICROS) {
      return originMillis < other.originMillis;
    }
    return getAgeMicros() > other.getAgeMicros();
  }

  /** Returns whether {@code other} is on the same timescale, and close enough to be averaged. */
  boolean isNear(ClockState other) {
    return originMillis == other.originMillis
        && Math.abs(other.slotMicros - slotMicros) <= SlotClock.MAX_AVERAGED_MICROS;
  }

  /** Returns this state {@code elapsedMicros} later. */
  ClockState advanceTime(long elapsedMicros) {
    return new ClockState(
        slotMicros + elapsedMicros, originMillis, verified, phaseVariance, rate, election);
  }

  private boolean isStale() {
    return phaseVariance > STALE_VARIANCE;
  }

  private long getAgeMicros() {
    return originMillis == 0 ? Long.MIN_VALUE : slotMicros - originMillis * Micros.MILLISECOND;
  }
}
