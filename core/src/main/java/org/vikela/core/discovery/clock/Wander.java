package org.vikela.core.discovery.clock;

/**
 * A roughly periodic variation of an oscillator's rate, as a second-order Gauss-Markov process. Its
 * state is the present rate and a quadrature component, which rotate and decay together.
 *
 * @param coherenceMicros the time in which knowledge of the state decays by a factor of e
 * @param deviation the standard deviation of the rate
 */
record Wander(double periodMicros, double coherenceMicros, double deviation) {
  /**
   * The effect of an interval on the state.
   *
   * @param phasePerRate the phase in microseconds that accumulates per unit of initial rate
   * @param phasePerQuadrature the same per unit of the initial quadrature component
   * @param noiseVariance the variance that the interval adds to each component
   */
  record Transition(
      double cosine,
      double sine,
      double phasePerRate,
      double phasePerQuadrature,
      double noiseVariance) {
    /** Advances the components at two indexes of {@code values}, and returns the phase gained. */
    double advanceComponents(double[] values, int rateIndex, int quadratureIndex) {
      double rate = values[rateIndex];
      double quadrature = values[quadratureIndex];
      values[rateIndex] = cosine * rate + sine * quadrature;
      values[quadratureIndex] = cosine * quadrature - sine * rate;
      return phasePerRate * rate + phasePerQuadrature * quadrature;
    }
  }

  double getVariance() {
    return deviation * deviation;
  }

  Transition computeTransition(long elapsedMicros) {
    double frequency = 2 * Math.PI / periodMicros;
    double damping = 1 / coherenceMicros;
    double decay = StrictMath.exp(-damping * elapsedMicros);
    double cosine = decay * StrictMath.cos(frequency * elapsedMicros);
    double sine = decay * StrictMath.sin(frequency * elapsedMicros);
    double squaredNorm = damping * damping + frequency * frequency;
    return new Transition(
        cosine,
        sine,
        (damping * (1 - cosine) + frequency * sine) / squaredNorm,
        (frequency * (1 - cosine) - damping * sine) / squaredNorm,
        getVariance() * (1 - decay * decay));
  }
}
