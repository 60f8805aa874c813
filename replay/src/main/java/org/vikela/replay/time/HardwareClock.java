package org.vikela.replay.time;

import java.util.SplittableRandom;
import org.vikela.replay.settings.RandomStream;
import org.vikela.scenario.Micros;

/**
 * A device's oscillator: a constant drift, plus a daily and a multi-day sinusoid that each have the
 * amplitude {@code wanderPpm}. The rate is constant within each half hour. Not thread-safe.
 */
public final class HardwareClock {
  /** Later readings are treated as never reached; sums of a few such values do not overflow. */
  static final long HORIZON_MICROS = 1L << 53;

  private static final long SEGMENT_MICROS = Micros.PER_HOUR / 2;
  private static final double PPM = 1e-6;
  private static final double MIN_SLOW_PERIOD_DAYS = 3;
  private static final double MAX_SLOW_PERIOD_DAYS = 9;
  private static final double FULL_TURN = 2 * Math.PI;

  private record Sinusoid(double microsPerRadian, double phase) {
    /** Uses {@link StrictMath}, so that every machine computes the same bits. */
    double computeIntegral(long timeMicros) {
      return microsPerRadian * StrictMath.sin(timeMicros / microsPerRadian + phase);
    }
  }

  private final double driftPpm;
  private final double wanderPpm;
  private final Sinusoid daily;
  private final Sinusoid slow;
  private long segmentStartMicros = -HORIZON_MICROS;
  private double segmentOffsetMicros;
  private double segmentSlope;

  public HardwareClock(long seed, int device, double driftPpm, double wanderPpm) {
    this.driftPpm = driftPpm;
    this.wanderPpm = wanderPpm;
    SplittableRandom random =
        new SplittableRandom(RandomStream.WANDER.drawLong(seed, device, 0, 0));
    double slowDays = random.nextDouble(MIN_SLOW_PERIOD_DAYS, MAX_SLOW_PERIOD_DAYS);
    daily = new Sinusoid(Micros.PER_DAY / FULL_TURN, random.nextDouble(FULL_TURN));
    slow = new Sinusoid(slowDays * Micros.PER_DAY / FULL_TURN, random.nextDouble(FULL_TURN));
  }

  /** Returns the reading at a true time. Never decreases as {@code trueMicros} increases. */
  public long toHardwareMicros(long trueMicros) {
    if (trueMicros < segmentStartMicros || trueMicros >= segmentStartMicros + SEGMENT_MICROS) {
      segmentStartMicros = trueMicros - Math.floorMod(trueMicros, SEGMENT_MICROS);
      segmentOffsetMicros = computeOffset(segmentStartMicros);
      segmentSlope =
          (computeOffset(segmentStartMicros + SEGMENT_MICROS) - segmentOffsetMicros)
              / SEGMENT_MICROS;
    }
    return trueMicros
        + (long) Math.floor(segmentOffsetMicros + segmentSlope * (trueMicros - segmentStartMicros));
  }

  /** Returns the first true time at which the reading is {@code hardwareMicros} or more. */
  long toTrueMicros(long hardwareMicros) {
    long trueMicros = hardwareMicros - (long) segmentOffsetMicros;
    long errorMicros;
    do {
      errorMicros = hardwareMicros - toHardwareMicros(trueMicros);
      trueMicros += errorMicros;
    } while (Math.abs(errorMicros) > 1);
    while (toHardwareMicros(trueMicros) < hardwareMicros) {
      trueMicros++;
    }
    while (toHardwareMicros(trueMicros - 1) >= hardwareMicros) {
      trueMicros--;
    }
    return trueMicros;
  }

  private double computeOffset(long trueMicros) {
    return PPM
        * (driftPpm * trueMicros
            + wanderPpm * (daily.computeIntegral(trueMicros) + slow.computeIntegral(trueMicros)));
  }
}
