package org.vikela.training.rollout;

import org.vikela.core.routing.score.Network;
import org.vikela.core.routing.score.TokenScores;
import org.vikela.training.fit.Example;
import org.vikela.training.fit.Gradient;

/**
 * A token that served its note better at one carrier than at the other. The loss is logistic in the
 * difference of the two scores.
 */
record MoveExample(Token better, Token worse, float weight) implements Example {
  /** A token at a carrier with {@code inputs} that holds {@code otherCount} others. */
  record Token(float[] inputs, int otherCount) {}

  @Override
  public void addGradient(Gradient gradient) {
    Network.Activations high = gradient.getNetwork().computeActivations(better.inputs);
    Network.Activations low = gradient.getNetwork().computeActivations(worse.inputs);
    float[] highFactors = TokenScores.differentiateScore(better.otherCount);
    float[] lowFactors = TokenScores.differentiateScore(worse.otherCount);
    float margin = 0;
    for (int output = 0; output < TokenScores.OUTPUT_COUNT; output++) {
      margin +=
          highFactors[output] * high.outputs()[output] - lowFactors[output] * low.outputs()[output];
    }
    float error = (float) (weight / (1 + StrictMath.exp(margin)));
    gradient.addErrors(high, highFactors, -error);
    gradient.addErrors(low, lowFactors, error);
  }
}
