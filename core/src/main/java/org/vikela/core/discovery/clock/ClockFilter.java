package org.vikela.core.discovery.clock;

import org.vikela.core.discovery.numeric.Estimates;
import org.vikela.core.kernel.Micros;

/**
 * A Kalman filter for the hardware clock's error against slot time. The states are the phase, a
 * steady rate, and a daily and a multi-day {@link Wander}. The caller holds the slot time, so each
 * operation returns its change of phase and the phase state stays 0. Phases are in microseconds.
 */
final class ClockFilter {
  private static final int PHASE = 0;
  private static final int RATE = 1;
  private static final int SLOW = 2;
  private static final int DAILY = 4;
  private static final int SIZE = 6;

  private static final Wander SLOW_WANDER = new Wander(6.0 * Micros.DAY, 3.7 * Micros.DAY, 2e-6);
  private static final Wander DAILY_WANDER =
      new Wander(1.0 * Micros.DAY, 30.0 * Micros.DAY, 2.5e-6);

  /** The variances that random walks of the phase and of the steady rate add in a day. */
  private static final double PHASE_WALK_VARIANCE = 17_000.0 * 17_000;

  private static final double RATE_WALK_VARIANCE = 0.05e-6 * 0.05e-6;

  /** Peers' errors are correlated, so a sample is as informative as one this much noisier. */
  private static final double PHASE_CORRELATION_FACTOR = 1.7;

  private static final double SKEW_CORRELATION_FACTOR = 3;

  /** The share of the peer's rate variance that counts as noise of a skew sample. */
  private static final double PEER_RATE_SHARE = 0.3;

  /** The weight of a sample from a peer that was met a moment ago. */
  private static final double MIN_PHASE_INDEPENDENCE = 0.08;

  private static final double MIN_SKEW_INDEPENDENCE = 0.01;

  /** A residual of more standard deviations than this shows that the variances were too low. */
  private static final double MAX_RESIDUAL_DEVIATIONS = 6;

  /** The phase that slot time gains on the hardware clock in an interval, and its variance. */
  record Prediction(double gainMicros, double phaseVariance) {}

  private record Transition(long elapsedMicros, Wander.Transition slow, Wander.Transition daily) {
    Transition(long elapsedMicros) {
      this(
          elapsedMicros,
          SLOW_WANDER.computeTransition(elapsedMicros),
          DAILY_WANDER.computeTransition(elapsedMicros));
    }

    /** Advances the vector whose state {@code k} is at {@code offset + k * stride}. */
    void advanceVector(double[] values, int offset, int stride) {
      int slowIndex = offset + SLOW * stride;
      int dailyIndex = offset + DAILY * stride;
      values[offset] +=
          elapsedMicros * values[offset + RATE * stride]
              + slow.advanceComponents(values, slowIndex, slowIndex + stride)
              + daily.advanceComponents(values, dailyIndex, dailyIndex + stride);
    }

    double[] getPhaseWeights() {
      return new double[] {
        1,
        (double) elapsedMicros,
        slow.phasePerRate(),
        slow.phasePerQuadrature(),
        daily.phasePerRate(),
        daily.phasePerQuadrature()
      };
    }

    double getPhaseNoiseVariance() {
      return PHASE_WALK_VARIANCE * elapsedMicros / Micros.DAY
          + slow.noiseVariance() * elapsedMicros * elapsedMicros / 3;
    }
  }

  private final double[] state = new double[SIZE];
  private final double[] covariance = new double[SIZE * SIZE];

  ClockFilter(RateEstimate rate) {
    state[RATE] = rate.rate();
    addVariance(RATE, rate.variance());
    addWanderVariances(SLOW_WANDER.getVariance(), DAILY_WANDER.getVariance());
  }

  RateEstimate getRate() {
    return new RateEstimate(state[RATE], getVariance(RATE));
  }

  double getPhaseVariance() {
    return getVariance(PHASE);
  }

  Prediction predictPhase(long elapsedMicros) {
    Transition transition = new Transition(elapsedMicros);
    double[] weights = transition.getPhaseWeights();
    double gainMicros = 0;
    double variance = transition.getPhaseNoiseVariance();
    for (int row = 0; row < SIZE; row++) {
      gainMicros += weights[row] * state[row];
      for (int column = 0; column < SIZE; column++) {
        variance += weights[row] * weights[column] * covariance[row * SIZE + column];
      }
    }
    return new Prediction(gainMicros, Math.max(0, variance));
  }

  /** Advances the filter, and returns the phase that slot time gained. */
  double advanceTime(long elapsedMicros) {
    Transition transition = new Transition(elapsedMicros);
    transition.advanceVector(state, 0, 1);
    for (int row = 0; row < SIZE; row++) {
      transition.advanceVector(covariance, row * SIZE, 1);
    }
    for (int column = 0; column < SIZE; column++) {
      transition.advanceVector(covariance, column, SIZE);
    }
    addVariance(PHASE, transition.getPhaseNoiseVariance());
    addVariance(RATE, RATE_WALK_VARIANCE * elapsedMicros / Micros.DAY);
    addWanderVariances(transition.slow().noiseVariance(), transition.daily().noiseVariance());
    double crossVariance = transition.slow().noiseVariance() * elapsedMicros / 2;
    covariance[PHASE * SIZE + SLOW] += crossVariance;
    covariance[SLOW * SIZE + PHASE] += crossVariance;
    return removePhase();
  }

  /**
   * Learns from a peer's slot time, and returns the step to the mean that both ends compute.
   *
   * @param independence from 0 to 1; low if the two met recently and so share their errors
   */
  double observePhase(double differenceMicros, double peerVariance, double independence) {
    double inflation = computeInflation(PHASE, differenceMicros, peerVariance);
    addVariance(PHASE, (inflation - 1) * getVariance(PHASE));
    applyResidual(
        PHASE,
        differenceMicros,
        inflation * peerVariance,
        Estimates.interpolate(MIN_PHASE_INDEPENDENCE, 1, independence));
    return removePhase();
  }

  /** Moves towards the rate at which slot time would run as fast here as at the peer. */
  void observeSkew(RateEstimate peer, SkewEstimator.Skew skew, double independence) {
    double residual = peer.rate() + skew.rate() - state[RATE];
    double noiseVariance =
        (PEER_RATE_SHARE * peer.variance() + skew.variance())
            / (independence + MIN_SKEW_INDEPENDENCE);
    double inflation = computeInflation(RATE, residual, noiseVariance);
    addVariance(RATE, (inflation - 1) * getVariance(RATE));
    applyResidual(RATE, residual, noiseVariance, 1);
    // A change of phase would separate two clocks that have just been aligned.
    state[PHASE] = 0;
  }

  /** Starts again from a phase that was copied, and so says nothing about the rates. */
  void resetPhase(double variance) {
    for (int index = 0; index < SIZE; index++) {
      covariance[PHASE * SIZE + index] = 0;
      covariance[index * SIZE + PHASE] = 0;
    }
    addVariance(PHASE, variance);
  }

  void addRate(double rate) {
    state[RATE] =
        Estimates.clamp(state[RATE] + rate, -RateEstimate.MAX_RATE, RateEstimate.MAX_RATE);
  }

  private double computeInflation(int index, double residual, double noiseVariance) {
    double deviation = residual / MAX_RESIDUAL_DEVIATIONS;
    return Math.max(1, deviation * deviation / (getVariance(index) + noiseVariance));
  }

  /** Applies a measurement of state {@code index}; {@code weight} scales the gain in certainty. */
  private void applyResidual(int index, double residual, double noiseVariance, double weight) {
    double[] column = new double[SIZE];
    System.arraycopy(covariance, index * SIZE, column, 0, SIZE);
    double totalVariance = getVariance(index) + noiseVariance;
    double factor = index == PHASE ? PHASE_CORRELATION_FACTOR : SKEW_CORRELATION_FACTOR;
    // The Joseph form, for a gain that assumes independent errors and a noise that does not.
    double reduction =
        weight * Math.max(0, 1 - (factor - 1) * noiseVariance / totalVariance) / totalVariance;
    for (int row = 0; row < SIZE; row++) {
      state[row] += column[row] / totalVariance * residual;
      for (int other = 0; other < SIZE; other++) {
        covariance[row * SIZE + other] -= reduction * column[row] * column[other];
      }
    }
    for (int row = RATE; row < SIZE; row++) {
      state[row] = Estimates.clamp(state[row], -RateEstimate.MAX_RATE, RateEstimate.MAX_RATE);
    }
  }

  private double removePhase() {
    double phaseMicros = state[PHASE];
    state[PHASE] = 0;
    return phaseMicros;
  }

  private void addWanderVariances(double slowVariance, double dailyVariance) {
    for (int component = 0; component < 2; component++) {
      addVariance(SLOW + component, slowVariance);
      addVariance(DAILY + component, dailyVariance);
    }
  }

  private double getVariance(int index) {
    return Math.max(0, covariance[index * SIZE + index]);
  }

  private void addVariance(int index, double variance) {
    covariance[index * SIZE + index] += variance;
  }
}
