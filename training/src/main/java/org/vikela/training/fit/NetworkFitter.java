package org.vikela.training.fit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.core.routing.split.DenseLayer;
import org.vikela.core.routing.split.ScoreNetwork;

/**
 * Maximizes the likelihood of the examples' winners with AdamW, where a side wins in proportion to
 * the worth of the tokens on it.
 */
public final class NetworkFitter {
  private static final int BATCH_SIZE = 256;

  private static final double LEARNING_RATE = 0.0012;
  private static final double WEIGHT_DECAY = 0.02;
  private static final float MEAN_RETENTION = 0.9f;
  private static final float SQUARE_RETENTION = 0.99f;
  private static final double MIN_SCALE = 1e-3;

  /** These outputs give half of the tokens to any peer, as Spray and Wait does. */
  private static final float[] INITIAL_OUTPUTS = {1, 0, 1, 0};

  private final SplittableRandom random;
  private final ScoreNetwork network;
  private final ScoreNetwork gradient = createNetwork(layer -> 0);
  private final List<float[]> meanRows = listRows(createNetwork(layer -> 0));
  private final List<float[]> squareRows = listRows(createNetwork(layer -> 0));

  public NetworkFitter(SplittableRandom random) {
    this.random = random;
    int outputLayer = ScoreNetwork.SIZES.size() - 2;
    network =
        createNetwork(
            layer ->
                layer == outputLayer
                    ? 0
                    : random.nextGaussian() / Math.sqrt(ScoreNetwork.SIZES.get(layer)));
    List<float[]> rows = listRows(network);
    DenseLayer.addScaled(rows.get(rows.size() - 1), 1, INITIAL_OUTPUTS);
  }

  public ScoreNetwork copyNetwork() {
    return new ScoreNetwork(
        network.layers().stream()
            .map(
                layer ->
                    new DenseLayer(
                        Arrays.stream(layer.rows()).map(float[]::clone).toArray(float[][]::new)))
            .toList());
  }

  /**
   * Continues from the present weights, with {@code drawCount} random {@code examples}.
   *
   * @param rateFactor scales the learning rate; it should fall from 1 to 0 over the training
   */
  public void fitExamples(List<Example> examples, int drawCount, double rateFactor) {
    for (int step = 0; step < drawCount / BATCH_SIZE; step++) {
      for (int index = 0; index < BATCH_SIZE; index++) {
        addGradient(examples.get(random.nextInt(examples.size())));
      }
      applyGradient(LEARNING_RATE * rateFactor);
    }
  }

  /** Returns the weights in the format of {@link ScoreNetwork#parseLines}. */
  public List<String> formatWeights() {
    return listRows(network).stream()
        .map(
            row ->
                IntStream.range(0, row.length)
                    .mapToObj(column -> String.format(Locale.ROOT, "%.4f", row[column]))
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  private void addGradient(Example example) {
    ForwardPass winner = new ForwardPass(network, example.winner(), example.tokenCount());
    ForwardPass loser = new ForwardPass(network, example.loser(), example.tokenCount());
    double factor = example.weight() * loser.getWorth() / (winner.getWorth() + loser.getWorth());
    winner.addGradient(gradient, factor);
    loser.addGradient(gradient, -factor);
  }

  private void applyGradient(double learningRate) {
    List<float[]> weightRows = listRows(network);
    List<float[]> gradientRows = listRows(gradient);
    for (int row = 0; row < weightRows.size(); row++) {
      float[] weights = weightRows.get(row);
      float[] slopes = gradientRows.get(row);
      float[] means = meanRows.get(row);
      float[] squares = squareRows.get(row);
      for (int column = 0; column < weights.length; column++) {
        means[column] += (1 - MEAN_RETENTION) * (slopes[column] - means[column]);
        squares[column] +=
            (1 - SQUARE_RETENTION) * (slopes[column] * slopes[column] - squares[column]);
        weights[column] +=
            (float)
                (learningRate
                    * (means[column] / (Math.sqrt(squares[column]) + MIN_SCALE)
                        - WEIGHT_DECAY * weights[column]));
      }
      Arrays.fill(slopes, 0);
    }
  }

  private static List<float[]> listRows(ScoreNetwork network) {
    return network.layers().stream().flatMap(layer -> Arrays.stream(layer.rows())).toList();
  }

  private static ScoreNetwork createNetwork(IntToDoubleFunction weightOfLayer) {
    List<DenseLayer> layers = new ArrayList<>();
    for (int layer = 0; layer + 1 < ScoreNetwork.SIZES.size(); layer++) {
      float[][] rows =
          new float[ScoreNetwork.SIZES.get(layer) + 1][ScoreNetwork.SIZES.get(layer + 1)];
      for (float[] row : rows) {
        for (int column = 0; column < row.length; column++) {
          row[column] = (float) weightOfLayer.applyAsDouble(layer);
        }
      }
      layers.add(new DenseLayer(rows));
    }
    return new ScoreNetwork(layers);
  }
}
