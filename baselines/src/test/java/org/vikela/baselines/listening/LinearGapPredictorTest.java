package org.vikela.baselines.listening;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class LinearGapPredictorTest {
  @Test
  void predictorLearnsAlternatingGaps() {
    LinearGapPredictor predictor = new LinearGapPredictor();
    for (int count = 0; count < 500; count++) {
      predictor.recordGap(5 * Micros.HOUR);
      predictor.recordGap(Micros.HOUR);
    }
    assertThat(predictor.predictGapMicros()).isCloseTo(5 * Micros.HOUR, within(10 * Micros.MINUTE));
  }
}
