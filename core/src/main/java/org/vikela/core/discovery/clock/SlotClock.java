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
 * timescale, peers take a weighted mean of their slot times.
 */
final class SlotClock {
  /** Clocks that differ by more than this are not averaged: one replaces the other. */
  static final long MAX_AVERAGED_MICROS = 4 * Micros.SECOND;

  private static final double MIN_STALENESS_MICROS = 15.0 * Micros.MINUTE;
  private static final double STALENESS_EXPONENT = 1.6;

  /** The extra weight of the clock that is nearer to the root. The root's own clock has none. */
  private static final double ROOT_ODDS = 3;

  /** A group shares its rate error, and for about this long drifts from others unnoticed. */
  private static final double GROUP_DRIFT_MICROS = 3.0 * Micros.HOUR;

  /** The mean absolute rate error per unit of standard deviation, less what staleness covers. */
  private static final double OWN_DRIFT_FACTOR = 0.6;

  private static final long RECENT_MERGE_DECAY_MICROS = 20 * Micros.MINUTE;
  private static final double CROWD_MERGE_COUNT = 2;

  private final ClockRate rate = new ClockRate();
  private final RootElection election;
  private final ClockOptions options;
  private long monotonicMicros;
  private long slotMicros;
  private long originMillis;
  private boolean verified;
  private double stalenessMicros;
  private long lastMergeMicros;
  private int activity;
  private double recentMergeCount;

  /** Starts from the wall clock, so that devices with accurate ones share windows at once. */
  SlotClock(ClockOptions options, long monotonicMicros, long wallMicros) {
    this.options = options;
    this.monotonicMicros = monotonicMicros;
    election = new RootElection();
    slotMicros = wallMicros;
    lastMergeMicros = monotonicMicros;
  }

  /** Resumes from a state that, by the wall clock, was saved {@code elapsedMicros} ago. */
  void restoreState(ClockState saved, long elapsedMicros) {
    rate.restoreEstimate(saved.rate());
    election.restoreView(saved.election());
    slotMicros = saved.slotMicros();
    originMillis = saved.originMillis();
    stalenessMicros = saved.stalenessMicros();
    monotonicMicros -= elapsedMicros;
    advanceTo(monotonicMicros + elapsedMicros);
  }

  void advanceTo(long nowMicros) {
    long elapsedMicros = nowMicros - monotonicMicros;
    slotMicros = getPhase(nowMicros).slotMicros();
    monotonicMicros = nowMicros;
    stalenessMicros += elapsedMicros * rate.getStalenessFactor();
    rate.advanceTime(elapsedMicros);
    election.advanceTime(elapsedMicros);
  }

  SlotPhase getPhase(long nowMicros) {
    return new SlotPhase(monotonicMicros, slotMicros, rate.getRate()).advanceTo(nowMicros);
  }

  double estimatePartitionProbability() {
    return election.estimatePartitionProbability();
  }

  /** Returns the error that an incompletely calibrated rate adds by {@code atMicros}. */
  double predictDriftMicros(long atMicros) {
    return rate.getExcessDeviation()
        * Math.max(GROUP_DRIFT_MICROS, OWN_DRIFT_FACTOR * (atMicros - lastMergeMicros));
  }

  /**
   * Returns whether merges are so frequent that the peers have already averaged with each other.
   */
  boolean isInCrowd() {
    return countRecentMerges() > CROWD_MERGE_COUNT;
  }

  boolean isVerified() {
    return verified;
  }

  double getStalenessMicros(long atMicros) {
    return stalenessMicros + (atMicros - monotonicMicros) * rate.getStalenessFactor();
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
        stalenessMicros,
        rate.getEstimate(),
        election.getView(activity));
  }

  /**
   * Merges the state that {@code peer} has at the time of the last {@link #advanceTo}.
   *
   * @param independence from 0 to 1; low if the two met recently and so share their errors
   */
  void mergeState(
      ClockState peer,
      SkewEstimator.@Nullable Skew skew,
      double independence,
      ClockAuthority authority) {
    ClockState own = getState();
    boolean symmetric = authority.source() == ClockAuthority.Source.NEITHER;
    if (symmetric && skew != null && options.rawSkew()) {
      rate.applySkew(peer.rate(), skew, independence);
    }
    boolean peerPrevails = peer.hasPrecedenceOver(own);
    boolean sameTimescale = originMillis != 0 && originMillis == peer.originMillis();
    if (sameTimescale && Math.abs(peer.slotMicros() - slotMicros) <= MAX_AVERAGED_MICROS) {
      averagePhase(peer, computePeerWeight(own, peer, authority.source()), independence);
    } else {
      replacePhase(peerPrevails ? peer : own);
    }
    if (sameTimescale && verified && options.phaseFeedback()) {
      long correctionMicros = slotMicros - own.slotMicros();
      if (symmetric) {
        rate.applyCorrection(correctionMicros, monotonicMicros - lastMergeMicros, peer.rate());
      } else if (authority.source() == ClockAuthority.Source.PEER) {
        rate.applyReferenceCorrection(correctionMicros, authority.ownAgeMicros());
      }
    }
    election.mergeView(own.election(), peer.election(), peerPrevails, slotMicros);
    verified = true;
    recentMergeCount = countRecentMerges() + 1;
    lastMergeMicros = monotonicMicros;
  }

  private double countRecentMerges() {
    return recentMergeCount
        * Estimates.computeDecay(monotonicMicros - lastMergeMicros, RECENT_MERGE_DECAY_MICROS);
  }

  private double computePeerWeight(ClockState own, ClockState peer, ClockAuthority.Source source) {
    if (own.verified() != peer.verified()) {
      return peer.verified() ? 1 : 0;
    }
    if (source != ClockAuthority.Source.NEITHER) {
      return source == ClockAuthority.Source.PEER ? 1 : 0;
    }
    double ratio =
        (own.stalenessMicros() + MIN_STALENESS_MICROS)
            / (peer.stalenessMicros() + MIN_STALENESS_MICROS);
    double odds = StrictMath.pow(ratio, STALENESS_EXPONENT);
    if (options.root() && !own.election().root() && !peer.election().root()) {
      int lead = peer.election().compareProximity(own.election());
      odds *= StrictMath.pow(ROOT_ODDS, Integer.signum(lead));
    }
    return odds / (1 + odds);
  }

  private void averagePhase(ClockState peer, double weight, double independence) {
    slotMicros += Math.round(weight * (peer.slotMicros() - slotMicros));
    double ownPart = (1 - weight) * stalenessMicros;
    double peerPart = weight * peer.stalenessMicros();
    // Averaging cancels independent errors only; peers that just met share theirs.
    stalenessMicros =
        Estimates.interpolate(
            ownPart + peerPart, StrictMath.hypot(ownPart, peerPart), independence);
  }

  private void replacePhase(ClockState winner) {
    slotMicros = winner.slotMicros();
    if (winner.verified()) {
      originMillis = winner.originMillis();
      stalenessMicros = winner.stalenessMicros();
    } else {
      // Rounding makes both ends name the timescale alike; otherwise their next session does.
      originMillis = slotMicros / Micros.SECOND * (Micros.SECOND / Micros.MILLISECOND) + 1;
      stalenessMicros = 0;
    }
  }
}
