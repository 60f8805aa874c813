package org.vikela.training.fit;

import org.vikela.core.routing.split.DenseLayer;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.core.routing.split.TokenScores;

/** The network's values for one side of an example, kept for backpropagation. */
final class ForwardPass {
  private final ScoreNetwork network;
  private final float[] inputs;
  private final float[][] layerOutputs;

  /** The derivative of {@link #worth} by each output. */
  private final float[] outputSlopes;

  /** The sum of {@code exp(score)} over the tokens in question. */
  private double worth;

  ForwardPass(ScoreNetwork network, Example.Holder holder, int tokenCount) {
    this.network = network;
    inputs = holder.inputs();
    DenseLayer first = network.layers().get(0);
    layerOutputs = network.computeLayers(first.addInputs(first.copyBiases(), 0, inputs));
    float[] outputs = layerOutputs[layerOutputs.length - 1];
    TokenScores scores =
        TokenScores.fromOutputs(outputs, holder.reserving()).applyReserve(Float.MAX_VALUE);
    TokenScores decaySlopes = new TokenScores(0, 0, 1, 0);
    outputSlopes = new float[outputs.length];
    for (int index = 0; index < tokenCount; index++) {
      int heldCount = holder.otherTokenCount() + index;
      float tokenWorth = (float) StrictMath.exp(scores.scoreNextToken(heldCount));
      worth += tokenWorth;
      outputSlopes[heldCount == 0 ? 0 : 1] += tokenWorth;
      outputSlopes[2] += tokenWorth * decaySlopes.scoreNextToken(heldCount);
    }
    outputSlopes[3] = holder.reserving() ? outputSlopes[1] : 0;
  }

  double getWorth() {
    return worth;
  }

  /** Adds {@code factor} times the gradient of {@code ln(worth)} to {@code gradient}. */
  void addGradient(ScoreNetwork gradient, double factor) {
    float[] slopes = new float[outputSlopes.length];
    DenseLayer.addScaled(slopes, (float) (factor / worth), outputSlopes);
    for (int layer = layerOutputs.length - 1; layer >= 0; layer--) {
      float[] values = layer == 0 ? inputs : layerOutputs[layer - 1];
      float[][] weights = network.layers().get(layer).rows();
      float[][] sums = gradient.layers().get(layer).rows();
      float[] inputSlopes = new float[values.length];
      DenseLayer.addScaled(sums[values.length], 1, slopes);
      for (int row = 0; row < values.length; row++) {
        if (values[row] != 0) {
          DenseLayer.addScaled(sums[row], values[row], slopes);
          inputSlopes[row] = layer == 0 ? 0 : computeDotProduct(weights[row], slopes);
        }
      }
      slopes = inputSlopes;
    }
  }

  private static float computeDotProduct(float[] first, float[] second) {
    float sum = 0;
    for (int index = 0; index < first.length; index++) {
      sum += first[index] * second[index];
    }
    return sum;
  }
}
