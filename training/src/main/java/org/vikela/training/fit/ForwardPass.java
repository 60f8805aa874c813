package org.vikela.training.fit;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.routing.split.DenseLayer;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.core.routing.split.TokenScores;

/** The network's values for one side of an example, kept for backpropagation. */
final class ForwardPass {
  private final ScoreNetwork network;
  private final List<float[]> layerInputs = new ArrayList<>();

  /** The derivative of {@link #worth} by each output. */
  private final float[] outputSlopes;

  /** The sum of {@code exp(score)} over the tokens in question. */
  private double worth;

  ForwardPass(ScoreNetwork network, Example.Holder holder, int tokenCount) {
    this.network = network;
    float[] values = holder.inputs();
    for (DenseLayer layer : network.layers()) {
      layerInputs.add(layerInputs.isEmpty() ? values : DenseLayer.rectifyValues(values));
      values = layer.addInputs(layer.copyBiases(), 0, values);
    }
    TokenScores scores = new TokenScores(values[0], values[1], values[2]);
    TokenScores decaySlopes = new TokenScores(0, 0, 1);
    outputSlopes = new float[values.length];
    for (int index = 0; index < tokenCount; index++) {
      int heldCount = holder.otherTokenCount() + index;
      float tokenWorth = (float) StrictMath.exp(scores.scoreNextToken(heldCount));
      worth += tokenWorth;
      outputSlopes[heldCount == 0 ? 0 : 1] += tokenWorth;
      outputSlopes[2] += tokenWorth * decaySlopes.scoreNextToken(heldCount);
    }
  }

  double getWorth() {
    return worth;
  }

  /** Adds {@code factor} times the gradient of {@code ln(worth)} to {@code gradient}. */
  void addGradient(ScoreNetwork gradient, double factor) {
    float[] slopes = new float[outputSlopes.length];
    DenseLayer.addScaled(slopes, (float) (factor / worth), outputSlopes);
    for (int layer = layerInputs.size() - 1; layer >= 0; layer--) {
      float[] inputs = layerInputs.get(layer);
      float[][] weights = network.layers().get(layer).rows();
      float[][] sums = gradient.layers().get(layer).rows();
      float[] inputSlopes = new float[inputs.length];
      DenseLayer.addScaled(sums[inputs.length], 1, slopes);
      for (int row = 0; row < inputs.length; row++) {
        if (inputs[row] != 0) {
          DenseLayer.addScaled(sums[row], inputs[row], slopes);
          for (int column = 0; layer > 0 && column < slopes.length; column++) {
            inputSlopes[row] += weights[row][column] * slopes[column];
          }
        }
      }
      slopes = inputSlopes;
    }
  }
}
