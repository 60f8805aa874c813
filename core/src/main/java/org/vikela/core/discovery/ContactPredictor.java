package org.vikela.core.discovery;

import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Learns a device's contact rate: a time-of-day profile, times a day-of-week factor, plus a burst
 * term that each contact raises. Time counts as exposure only as far as the radio could have caught
 * a contact, so listening less does not teach the predictor that nobody comes. A device has few
 * contacts a day, so the prior of its profile is a shared one, which any two devices that meet
 * average. The state has a fixed size.
 */
final class ContactPredictor {
  /** The rate assumed with no history: six contacts a day. */
  static final double PRIOR_PER_HOUR = 0.25;

  private static final double MEAN_PRIOR_HOURS = 12;
  private static final double BIN_PRIOR_HOURS = 6;
  private static final double SHARED_PRIOR_HOURS = 0.1;

  /** Limits the effect of a contact in an hour that has hardly been observed. */
  private static final double MAX_SHARED_FACTOR = 3;

  private static final double WEEKDAY_PRIOR_CONTACTS = 15;

  /** Spreads a contact over the hours around it, since habits are not punctual. */
  private static final double[] KERNEL = {0.2, 0.6, 0.2};

  private static final long BURST_DECAY_MICROS = 15 * Micros.MINUTE;
  private static final double BURST_LEARNING_RATE = 0.03;
  private static final double MIN_BURST_SHARE = 0.02;
  private static final double INITIAL_BURST_SHARE = 0.2;

  /** Beyond this burst level, further contacts say little about ordinary days. */
  private static final double CROWD_LEVEL = 5;

  /** A longer step of the clock is a correction, not time spent listening. */
  private static final long MAX_ADVANCE_MICROS = Micros.DAY;

  private final CyclicRate hours = new CyclicRate(24, Micros.HOUR, 14);
  private final CyclicRate sharedHours = new CyclicRate(24, Micros.HOUR, 14);
  private final CyclicRate weekdays = new CyclicRate(7, Micros.DAY, 6);
  private long nowMicros;
  private double meanPerHour = PRIOR_PER_HOUR;
  private double sharedMeanPerHour = PRIOR_PER_HOUR;

  /** The number of recent contacts, each decayed since it occurred. */
  private double burstLevel;

  /** The share of contacts that follow from an earlier one. */
  private double burstShare = INITIAL_BURST_SHARE;

  ContactPredictor(long nowMicros) {

    this.nowMicros = nowMicros;
  }

  /** Advances to {@code timeMicros}, having caught {@code captureRatio} of the contacts. */
  void advanceTo(long timeMicros, double captureRatio) {
    long startMicros = Math.max(nowMicros, timeMicros - MAX_ADVANCE_MICROS);
    while (startMicros < timeMicros) {
      long durationMicros =
          Math.min(timeMicros - startMicros, Micros.HOUR - Math.floorMod(startMicros, Micros.HOUR));
      double exposureHours = captureRatio * durationMicros / Micros.HOUR;
      weekdays.addExposure(
          startMicros, durationMicros, exposureHours * estimateHourlyRate(startMicros));
      hours.addExposure(startMicros, durationMicros, exposureHours);
      sharedHours.addExposure(startMicros, durationMicros, exposureHours);
      startMicros += durationMicros;
    }
    burstLevel *= Estimates.computeDecay(timeMicros - nowMicros, BURST_DECAY_MICROS);
    nowMicros = timeMicros;
    updateMean();
  }

  /**
   * Records a contact at the current time. It is divided between the profile and the burst term in
   * proportion to their rates. The hundreds of contacts of a crowd count as a few.
   */
  void recordContact() {
    double burstPerHour = burstShare * burstLevel * Micros.HOUR / BURST_DECAY_MICROS;
    double burstWeight = burstPerHour / (burstPerHour + estimateBaseRate(nowMicros));
    double weight = 1 / (1 + burstLevel * burstLevel / (CROWD_LEVEL * CROWD_LEVEL));
    burstShare =
        Math.max(
            MIN_BURST_SHARE,
            Estimates.interpolate(burstShare, burstWeight, weight * BURST_LEARNING_RATE));
    burstLevel++;
    for (int index = 0; index < KERNEL.length; index++) {
      long timeMicros = nowMicros + (index - KERNEL.length / 2) * Micros.HOUR;
      double count = KERNEL[index] * weight * (1 - burstWeight);
      hours.addCount(timeMicros, count);
      sharedHours.addCount(timeMicros, count);
    }
    weekdays.addCount(nowMicros, weight * (1 - burstWeight));
    updateMean();
  }

  /** Returns the time of the last {@link #advanceTo}. */
  long getNowMicros() {
    return nowMicros;
  }

  /** Returns the long-run rate per hour of contacts that are not part of a burst. */
  double getMeanPerHour() {
    return meanPerHour;
  }

  /** Returns the contacts per hour expected in an interval of about an hour or less. */
  double predictPerHour(long startMicros, long durationMicros) {
    long aheadMicros = startMicros - nowMicros;
    double burstContacts =
        burstShare
            * burstLevel
            * (Estimates.computeDecay(aheadMicros, BURST_DECAY_MICROS)
                - Estimates.computeDecay(aheadMicros + durationMicros, BURST_DECAY_MICROS));
    return estimateBaseRate(startMicros + durationMicros / 2)
        + burstContacts * Micros.HOUR / durationMicros;
  }

  byte[] encodeSharedProfile() {
    ByteWriter writer = new ByteWriter().writeVarint(nowMicros % Micros.DAY / Micros.MINUTE);
    sharedHours.saveState(writer);
    return writer.toByteArray();
  }

  void mergeSharedProfile(ByteReader reader) {
    long peerMicros = reader.readBounded((int) (Micros.DAY / Micros.MINUTE)) * Micros.MINUTE;
    sharedHours.mergeState(reader, nowMicros - peerMicros);
    updateMean();
  }

  void saveState(ByteWriter writer) {
    sharedHours.saveState(writer);
    hours.saveState(writer);
    weekdays.saveState(writer);
    Estimates.writeMagnitude(writer, burstShare);
  }

  /** Resumes after a boot; the downtime is not exposure. */
  void restoreState(ByteReader reader) {
    sharedHours.restoreState(reader);
    hours.restoreState(reader);
    weekdays.restoreState(reader);
    burstShare = Estimates.readMagnitude(reader);
    updateMean();
  }

  private void updateMean() {
    meanPerHour = hours.estimateMeanRate(PRIOR_PER_HOUR, MEAN_PRIOR_HOURS);
    sharedMeanPerHour = sharedHours.estimateMeanRate(PRIOR_PER_HOUR, MEAN_PRIOR_HOURS);
  }

  private double estimateHourlyRate(long timeMicros) {
    double sharedFactor =
        sharedHours.estimateRate(timeMicros, sharedMeanPerHour, SHARED_PRIOR_HOURS)
            / sharedMeanPerHour;
    return hours.estimateRate(
        timeMicros, meanPerHour * Math.min(MAX_SHARED_FACTOR, sharedFactor), BIN_PRIOR_HOURS);
  }

  private double estimateBaseRate(long timeMicros) {
    return estimateHourlyRate(timeMicros)
        * weekdays.estimateRate(timeMicros, 1, WEEKDAY_PRIOR_CONTACTS);
  }
}
