package org.vikela.training.fit;

import java.util.List;
import org.vikela.core.routing.score.Network;

/** Sums the derivatives of a loss by a network's weights. */
public final class Gradient {
  private final Network network;
  private final Network sums;

  Gradient(Network network) {
    this.network = network;
    sums = createZeros(network);
  }

  /** Returns a network of the same shape as {@code network}, with all weights 0. */
  static Network createZeros(Network network) {
    return Network.createEmpty(
        network.getInputCount(),
        network.getWidth(Network.FIRST),
        network.getWidth(Network.SECOND),
        network.getWidth(Network.OUTPUT));
  }

  public Network getNetwork() {
    return network;
  }

  /**
   * Backpropagates a loss whose derivative by the outputs is {@code scale} times {@code errors}.
   */
  public void addErrors(Network.Activations activations, float[] errors, float scale) {
    float[] scaled = new float[errors.length];
    Network.addScaled(scaled, errors, scale);
    addOuterProduct(Network.LINEAR, activations.inputs(), scaled);
    float[] secondErrors = propagateErrors(Network.OUTPUT, activations.second(), scaled);
    float[] firstErrors = propagateErrors(Network.SECOND, activations.first(), secondErrors);
    addOuterProduct(Network.FIRST, activations.inputs(), firstErrors);
  }

  List<float[]> listRows() {
    return sums.listRows();
  }

  private void addOuterProduct(int layer, float[] inputs, float[] errors) {
    float[][] matrix = sums.matrices()[layer];
    for (int index = 0; index < matrix.length; index++) {
      Network.addScaled(matrix[index], errors, index < inputs.length ? inputs[index] : 1);
    }
  }

  /** Adds a layer's derivatives, and returns the errors of its rectified {@code inputs}. */
  private float[] propagateErrors(int layer, float[] inputs, float[] errors) {
    addOuterProduct(layer, inputs, errors);
    float[] inputErrors = new float[inputs.length];
    for (int index = 0; index < inputs.length; index++) {
      float[] weights = network.matrices()[layer][index];
      float sum = 0;
      for (int column = 0; inputs[index] > 0 && column < errors.length; column++) {
        sum += weights[column] * errors[column];
      }
      inputErrors[index] = sum;
    }
    return inputErrors;
  }
}
