package org.vikela.core.routing.split;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/**
 * A perceptron with two rectified hidden layers that maps {@link CarrierFeatures} to {@link
 * TokenScores}. The module {@code training} produces its weights.
 */
public record ScoreNetwork(List<DenseLayer> layers) {
  /** The number of inputs, then the size of each layer. */
  public static final List<Integer> SIZES =
      List.of(CarrierFeatures.MEETING_COUNT + CarrierFeatures.NOTE_COUNT, 64, 32, 4);

  private static final String WEIGHTS_RESOURCE = "score-network.txt";

  /** Loads the weights on first use, so that training can start without them. */
  private static final class Shipped {
    static final ScoreNetwork NETWORK = loadResource();
  }

  public static ScoreNetwork getDefault() {
    return Shipped.NETWORK;
  }

  /** Reads the rows of each layer in order, one line of space-separated numbers for each. */
  public static ScoreNetwork parseLines(Iterator<String> lines) {
    List<DenseLayer> layers = new ArrayList<>();
    for (int layer = 1; layer < SIZES.size(); layer++) {
      float[][] rows = new float[SIZES.get(layer - 1) + 1][SIZES.get(layer)];
      for (float[] row : rows) {
        String[] fields = lines.next().split(" ", row.length);
        for (int column = 0; column < row.length; column++) {
          row[column] = Float.parseFloat(fields[column]);
        }
      }
      layers.add(new DenseLayer(rows));
    }
    return new ScoreNetwork(layers);
  }

  /** Returns the part of the first layer's sums that all notes of a meeting share. */
  float[] weighMeeting(float[] meetingFeatures) {
    DenseLayer first = layers.get(0);
    return first.addInputs(first.copyBiases(), 0, meetingFeatures);
  }

  /** Takes about 3,000 multiplications. */
  float[] computeOutputs(float[] meetingSums, float[] noteFeatures) {
    float[] sums =
        layers.get(0).addInputs(meetingSums.clone(), CarrierFeatures.MEETING_COUNT, noteFeatures);
    return computeLayers(sums)[layers.size() - 1];
  }

  /** Returns the outputs of each layer, given the first layer's {@code sums}, which it changes. */
  public float[][] computeLayers(float[] sums) {
    float[][] outputs = new float[layers.size()][];
    outputs[0] = sums;
    for (int index = 1; index < outputs.length; index++) {
      DenseLayer layer = layers.get(index);
      outputs[index] =
          layer.addInputs(layer.copyBiases(), 0, DenseLayer.rectifyValues(outputs[index - 1]));
    }
    return outputs;
  }

  private static ScoreNetwork loadResource() {
    InputStream stream =
        Objects.requireNonNull(
            ScoreNetwork.class.getResourceAsStream(WEIGHTS_RESOURCE), WEIGHTS_RESOURCE);
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8))) {
      return parseLines(reader.lines().iterator());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
