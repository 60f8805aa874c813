package org.vikela.training.fit;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.vikela.core.routing.score.Network;

/** Fits a network in place by AdamW. The result does not depend on the number of threads. */
public final class NetworkFitter {
  private static final int SHARD_COUNT = 16;
  private static final int SHARD_SIZE = 128;
  private static final int MAX_EPOCH_COUNT = 30;
  private static final float FIRST_MOMENT_DECAY = 0.9f;
  private static final float SECOND_MOMENT_DECAY = 0.99f;
  private static final float EPSILON = 1e-6f;

  private final Network network;
  private final float weightDecay;
  private final SplittableRandom random;
  private final List<float[]> weights;
  private IntPredicate isFitted = row -> true;
  private final List<float[]> firstMoments;
  private final List<float[]> secondMoments;

  public NetworkFitter(Network network, float weightDecay, SplittableRandom random) {
    this.weightDecay = weightDecay;
    this.network = network;
    this.random = random;
    weights = network.listRows();
    firstMoments = Gradient.createZeros(network).listRows();
    secondMoments = Gradient.createZeros(network).listRows();
  }

  /** Fixes every weight but those of the inputs from {@code firstInput}. */
  public void freezeAllButInputs(int firstInput) {
    int inputCount = network.getInputCount();
    int linearRow = weights.size() - 1 - inputCount;
    isFitted =
        row -> {
          int input = row < linearRow ? row : row - linearRow;
          return input >= firstInput && input < inputCount;
        };
  }

  /** Gives the hidden layers of an empty network random weights. Its outputs stay 0. */
  public void randomizeHiddenLayers() {
    for (int layer : new int[] {Network.FIRST, Network.SECOND}) {
      float[][] matrix = network.matrices()[layer];
      for (float[] row : matrix) {
        for (int column = 0; column < row.length; column++) {
          row[column] = (float) (random.nextGaussian() / Math.sqrt(matrix.length));
        }
      }
    }
  }

  /**
   * Takes up to {@code maxStepCount} steps, with a rate that falls from {@code learningRate} to 0.
   */
  public void fitExamples(List<Example> examples, int maxStepCount, float learningRate) {
    int stepCount =
        (int)
            Math.min(
                maxStepCount,
                (long) MAX_EPOCH_COUNT * examples.size() / (SHARD_COUNT * SHARD_SIZE));
    for (int step = 0; step < stepCount; step++) {
      List<List<float[]>> shards =
          Arrays.stream(random.longs(SHARD_COUNT).toArray())
              .parallel()
              .mapToObj(seed -> computeShard(examples, new SplittableRandom(seed)))
              .toList();
      for (int row = 0; row < weights.size(); row++) {
        if (!isFitted.test(row)) {
          continue;
        }
        float[] sums = new float[weights.get(row).length];
        for (List<float[]> shard : shards) {
          Network.addScaled(sums, shard.get(row), 1);
        }
        updateRow(row, sums, learningRate * (stepCount - step) / stepCount);
      }
    }
  }

  private List<float[]> computeShard(List<Example> examples, SplittableRandom shardRandom) {
    Gradient gradient = new Gradient(network);
    shardRandom
        .ints(SHARD_SIZE, 0, examples.size())
        .forEach(index -> examples.get(index).addGradient(gradient));
    return gradient.listRows();
  }

  private void updateRow(int row, float[] derivatives, float rate) {
    float[] values = weights.get(row);
    float[] first = firstMoments.get(row);
    float[] second = secondMoments.get(row);
    // The last row holds the biases of the outputs.
    float decay = row == weights.size() - 1 ? 0 : weightDecay;
    for (int column = 0; column < values.length; column++) {
      float derivative = derivatives[column];
      first[column] += (1 - FIRST_MOMENT_DECAY) * (derivative - first[column]);
      second[column] += (1 - SECOND_MOMENT_DECAY) * (derivative * derivative - second[column]);
      float direction = first[column] / ((float) Math.sqrt(second[column]) + EPSILON);
      values[column] -= rate * (direction + decay * values[column]);
    }
  }
}
