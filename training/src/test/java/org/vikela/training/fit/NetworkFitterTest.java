package org.vikela.training.fit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.routing.split.ScoreNetwork;

class NetworkFitterTest {
  @Test
  void fittedWorthIsProportionalToTheWins() {
    float[] markedInputs = new float[ScoreNetwork.SIZES.get(0)];
    markedInputs[3] = 1;
    Example.Holder marked = new Example.Holder(markedInputs, 0, false);
    Example.Holder spare = new Example.Holder(new float[markedInputs.length], 4, true);
    List<Example> examples =
        List.of(new Example(marked, spare, 1, 3), new Example(spare, marked, 1, 0.5f));
    NetworkFitter fitter = new NetworkFitter(new SplittableRandom(1));

    fitter.fitExamples(examples, 50_000, 1);
    fitter.fitExamples(examples, 50_000, 0.02);

    double odds =
        new ForwardPass(fitter.copyNetwork(), marked, 1).getWorth()
            / new ForwardPass(fitter.copyNetwork(), spare, 1).getWorth();
    assertThat(odds).isCloseTo(6, within(0.3));
  }
}
