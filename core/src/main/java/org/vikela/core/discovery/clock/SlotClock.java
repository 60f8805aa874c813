package org.vikela.core.discovery.clock;

import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.discovery.schedule.SlotPhase;
import org.vikela.core.kernel.Micros;

/**
 * The clock that places the shared windows. It affects energy and discovery, never a promise.
 *
 * <p>Two devices that meet with no history found a timescale. Where timescales meet, the older one
 * replaces the younger, so a new or wiped device cannot move a network's windows. Within a
 * timescale, peers take a mean of their slot times, weighted by a {@link ClockFilter}.
 *
 * <p>Averaging alone would take weeks to align two villages. Each clock therefore also holds its
 * offset from the root's slot time, copied from the peer with the latest heartbeat, and removes
 * that offset slowly. Neighbors steer alike, so they stay aligned meanwhile.
 */
final class SlotClock {
  /** Clocks that differ by more than this are not averaged: one replaces the other. */
  static final long MAX_AVERAGED_MICROS = 4 * Micros.SECOND;

  /** The time constant with which the offset from the root is removed. */
  private static final long STEERING_MICROS = (long) (1.6 * Micros.DAY);

  /** A steered phase, divided by the timescale's age, changes the rate by this factor. */
  private static final double STEERING_RATE_GAIN = 1.5;

  private static final double MIN_STEERING_AGE_MICROS = 1.0 * Micros.DAY;
  private static final double MAX_STEERING_AGE_MICROS = 20.0 * Micros.DAY;

  /** The variance of a beacon's timestamp and of a report's rounding. */
  private static final double MIN_PHASE_VARIANCE = 1_000.0 * 1_000;

  /** A crowd mixes distant villages, and its mean would take attendees away from their own. */
  private static final double CROWD_PHASE_VARIANCE = 400_000.0 * 400_000;

  /** The error that neighbors share, which no comparison among them reveals. */
  private static final double SHARED_DEVIATION_MICROS = 30_000;

  /** A group shares its rate error, and in effect drifts from others for this long. */
  private static final double GROUP_DRIFT_MICROS = 0.5 * Micros.HOUR;

  /** A device that was alone for long must cover its drift without help from the peer's window. */
  private static final double OWN_DRIFT_SHARE = 0.3;

  /** Neighbors steer by different amounts: about this share of the offset from the root. */
  private static final double STEERING_ERROR_SHARE = 0.03;

  /**
   * The circumstances of a meeting.
   *
   * @param skew that of the two hardware clocks, if they have met before
   * @param independence from 0 to 1; low if the two met recently and so share their errors
   */
  record Meeting(SkewEstimator.@Nullable Skew skew, double independence, boolean inCrowd) {}

  private final RootElection election = new RootElection();
  private final ClockOptions options;
  private ClockFilter filter = new ClockFilter(RateEstimate.INITIAL);
  private long monotonicMicros;
  private long slotMicros;
  private long originMillis;
  private boolean verified;
  private RootOffset rootOffset = RootOffset.ZERO;
  private long lastMergeMicros;
  private int activity;

  /** Starts from the wall clock, so that devices with accurate ones share windows at once. */
  SlotClock(ClockOptions options, long monotonicMicros, long wallMicros) {
    this.options = options;
    this.monotonicMicros = monotonicMicros;
    slotMicros = wallMicros;
    lastMergeMicros = monotonicMicros;
  }

  /** Resumes from a state that, by the wall clock, was saved {@code elapsedMicros} ago. */
  void restoreState(ClockState saved, long elapsedMicros) {
    filter = new ClockFilter(saved.rate());
    election.restoreView(saved.election());
    slotMicros = saved.slotMicros();
    originMillis = saved.originMillis();
    monotonicMicros -= elapsedMicros;
    advanceTo(monotonicMicros + elapsedMicros);
  }

  void advanceTo(long nowMicros) {
    long elapsedMicros = nowMicros - monotonicMicros;
    if (elapsedMicros == 0) {
      return;
    }
    double steeredMicros = computeSteering(elapsedMicros);
    double ageMicros = (double) (slotMicros - originMillis * Micros.MILLISECOND);
    slotMicros += elapsedMicros + Math.round(filter.advanceTime(elapsedMicros) + steeredMicros);
    monotonicMicros = nowMicros;
    rootOffset =
        new RootOffset(
            rootOffset.micros() - steeredMicros,
            rootOffset.rank() + (double) activity * elapsedMicros / Micros.DAY);
    filter.addRate(
        STEERING_RATE_GAIN
            * steeredMicros
            / Estimates.clamp(ageMicros, MIN_STEERING_AGE_MICROS, MAX_STEERING_AGE_MICROS));
    election.advanceTime(elapsedMicros);
  }

  /** Returns the chord of the predicted slot time over the next {@code durationMicros}. */
  SlotPhase getPhase(long nowMicros, long durationMicros) {
    long elapsedMicros = nowMicros - monotonicMicros;
    double gainMicros = predictGainMicros(elapsedMicros);
    return new SlotPhase(
        nowMicros,
        slotMicros + elapsedMicros + Math.round(gainMicros),
        (predictGainMicros(elapsedMicros + durationMicros) - gainMicros) / durationMicros);
  }

  /** Returns the root's slot time minus this clock's, as of the last {@link #advanceTo}. */
  RootOffset getRootOffset() {
    return rootOffset;
  }

  double estimatePartitionProbability() {
    return election.estimatePartitionProbability();
  }

  /** Returns the standard deviation of a clock with {@code phaseVariance} against a distant one. */
  static double computeDeviationMicros(double phaseVariance) {
    return Math.sqrt(phaseVariance + SHARED_DEVIATION_MICROS * SHARED_DEVIATION_MICROS);
  }

  double predictDeviationMicros(long atMicros) {
    return computeDeviationMicros(filter.predictPhase(atMicros - monotonicMicros).phaseVariance());
  }

  /** Returns the mean error between groups that remains until their rates have converged. */
  double predictGroupErrorMicros(long atMicros) {
    return Math.max(GROUP_DRIFT_MICROS, OWN_DRIFT_SHARE * (atMicros - lastMergeMicros))
            * Math.sqrt(filter.getRate().variance())
        + STEERING_ERROR_SHARE * Math.abs(rootOffset.micros());
  }

  boolean isVerified() {
    return verified;
  }

  /** Sets how busy the device is. */
  void setActivity(double contactsPerDay) {
    activity = (int) Math.min(RootElection.MAX_ACTIVITY, contactsPerDay);
  }

  ClockState getState() {
    return new ClockState(
        slotMicros,
        originMillis,
        verified,
        filter.getPhaseVariance(),
        filter.getRate(),
        election.getView(activity));
  }

  /** Merges the state that {@code peer} has at the time of the last {@link #advanceTo}. */
  void mergeState(ClockState peer, RootOffset peerOffset, Meeting meeting) {
    ClockState own = getState();
    boolean peerPrevails = peer.hasPrecedenceOver(own);
    if (own.verified() && peer.verified() && own.isNear(peer)) {
      averagePhase(peer, meeting);
      mergeRootOffset(own, peer, peerOffset);
    } else {
      replacePhase(peerPrevails ? peer : own);
      rootOffset = peerPrevails ? peerOffset : rootOffset;
    }
    SkewEstimator.Skew skew = meeting.skew();
    if (skew != null && options.rawSkew()) {
      filter.observeSkew(peer.rate(), skew, meeting.independence());
    }
    election.mergeView(own.election(), peer.election(), peerPrevails, slotMicros, monotonicMicros);
    if (election.getView(activity).root() || !options.root()) {
      rootOffset = RootOffset.ZERO;
    }
    verified = true;
    lastMergeMicros = monotonicMicros;
  }

  private double predictGainMicros(long elapsedMicros) {
    return filter.predictPhase(elapsedMicros).gainMicros() + computeSteering(elapsedMicros);
  }

  private double computeSteering(long elapsedMicros) {
    return rootOffset.micros() * (1 - Estimates.computeDecay(elapsedMicros, STEERING_MICROS));
  }

  private void averagePhase(ClockState peer, Meeting meeting) {
    if (!options.phaseFeedback()) {
      filter.resetPhase(filter.getPhaseVariance());
    }
    double peerVariance =
        peer.phaseVariance() + (meeting.inCrowd() ? CROWD_PHASE_VARIANCE : MIN_PHASE_VARIANCE);
    slotMicros +=
        Math.round(
            filter.observePhase(
                (double) (peer.slotMicros() - slotMicros), peerVariance, meeting.independence()));
  }

  /** Takes the root's slot time from the end that has the later heartbeat, or else their mean. */
  private void mergeRootOffset(ClockState own, ClockState peer, RootOffset peerOffset) {
    int order = peer.election().compareProximity(own.election());
    if (order == 0 && own.election().isOverdue() && peer.election().isOverdue()) {
      order = Double.compare(peerOffset.rank(), rootOffset.rank());
    }
    rootOffset =
        rootOffset
            .subtractStep((double) (slotMicros - own.slotMicros()))
            .interpolate(
                peerOffset.subtractStep((double) (slotMicros - peer.slotMicros())),
                (1 + Integer.signum(order)) / 2.0);
  }

  private void replacePhase(ClockState winner) {
    slotMicros = winner.slotMicros();
    filter.resetPhase(winner.verified() ? winner.phaseVariance() : 0);
    // Rounding makes both ends name a new timescale alike; otherwise their next session does.
    originMillis =
        winner.verified()
            ? winner.originMillis()
            : slotMicros / Micros.SECOND * (Micros.SECOND / Micros.MILLISECOND) + 1;
  }
}
