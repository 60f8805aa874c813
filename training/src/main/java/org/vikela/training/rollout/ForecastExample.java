package org.vikela.training.rollout;

import org.vikela.core.routing.forecast.Forecast;
import org.vikela.core.routing.score.Network;
import org.vikela.training.fit.Example;
import org.vikela.training.fit.Gradient;

/**
 * A note that was shown in {@code interval}, or after the last. The loss is the negative logarithm
 * of the probability that the network gives that.
 */
record ForecastExample(float[] inputs, int interval) implements Example {
  @Override
  public void addGradient(Gradient gradient) {
    Network.Activations activations = gradient.getNetwork().computeActivations(inputs);
    float[] errors = new float[Forecast.INTERVAL_COUNT];
    for (int index = 0; index <= interval && index < errors.length; index++) {
      errors[index] =
          (float) Forecast.toProbability(activations.outputs()[index])
              - (index == interval ? 1 : 0);
    }
    gradient.addErrors(activations, errors, 1);
  }
}
