package org.vikela.core.routing.split;

/**
 * A fully connected layer. Row {@code i} holds the weights of input {@code i}, and the last row the
 * biases.
 */
public record DenseLayer(float[][] rows) {
  public float[] copyBiases() {
    return rows[rows.length - 1].clone();
  }

  /**
   * Adds to {@code sums} the weighted {@code inputs}, of which the first is input {@code
   * firstIndex}.
   */
  public float[] addInputs(float[] sums, int firstIndex, float[] inputs) {
    for (int index = 0; index < inputs.length; index++) {
      if (inputs[index] != 0) {
        addScaled(sums, inputs[index], rows[firstIndex + index]);
      }
    }
    return sums;
  }

  /** Adds {@code factor} times {@code values} to {@code sums}. */
  public static void addScaled(float[] sums, float factor, float[] values) {
    for (int index = 0; index < sums.length; index++) {
      sums[index] += factor * values[index];
    }
  }

  /** Replaces the negative elements of {@code values} with zero. */
  public static float[] rectifyValues(float[] values) {
    for (int index = 0; index < values.length; index++) {
      values[index] = (values[index] + Math.abs(values[index])) / 2;
    }
    return values;
  }
}
