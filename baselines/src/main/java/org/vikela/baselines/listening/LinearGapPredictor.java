package org.vikela.baselines.listening;

import java.util.Arrays;
import org.vikela.core.kernel.Micros;

/**
 * Predicts the time to the next contact as a linear combination of the last three inter-contact
 * times. The coefficients are fitted online by normalized least mean squares.
 */
final class LinearGapPredictor {
  private static final int ORDER = 3;
  private static final double LEARNING_RATE = 0.05;

  private final double[] coefficients = new double[ORDER];
  private final double[] gapsMicros = new double[ORDER];

  LinearGapPredictor() {
    Arrays.fill(coefficients, 1.0 / ORDER);
    Arrays.fill(gapsMicros, (double) Micros.HOUR);
  }

  long predictGapMicros() {
    double prediction = 0;
    for (int index = 0; index < ORDER; index++) {
      prediction += coefficients[index] * gapsMicros[index];
    }
    return (long) Math.max(0, prediction);
  }

  void recordGap(long gapMicros) {
    double error = (double) (gapMicros - predictGapMicros());
    // Including the new gap bounds the update when a night follows a burst of short gaps.
    double squaredNorm = 1 + (double) gapMicros * gapMicros;
    for (double gap : gapsMicros) {
      squaredNorm += gap * gap;
    }
    for (int index = 0; index < ORDER; index++) {
      coefficients[index] += LEARNING_RATE * error * gapsMicros[index] / squaredNorm;
    }
    System.arraycopy(gapsMicros, 0, gapsMicros, 1, ORDER - 1);
    gapsMicros[0] = (double) gapMicros;
  }
}
