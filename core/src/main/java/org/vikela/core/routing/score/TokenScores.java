package org.vikela.core.routing.score;

import java.util.stream.IntStream;

/**
 * The logarithm of what each token of a note is worth at one carrier. The first token lets it carry
 * the note, and each spare one lets it make another carrier.
 *
 * @param spare the score of the first spare token
 * @param slope spare token {@code j} scores {@code spare - slope * ln(j)}
 */
public record TokenScores(float first, float spare, float slope) {
  public static final int OUTPUT_COUNT = 3;

  private static final float MIN_SLOPE = 0.05f;
  private static final double[] LOGARITHMS =
      IntStream.range(0, 128).mapToDouble(StrictMath::log).toArray();

  static TokenScores fromOutputs(float[] outputs) {
    return new TokenScores(
        Math.max(outputs[0], outputs[1]), outputs[1], Math.max(MIN_SLOPE, outputs[2]));
  }

  /** Returns the derivative of {@link #scoreNextToken} by each of the network's outputs. */
  public static float[] differentiateScore(int heldCount) {
    return heldCount == 0
        ? new float[] {1, 0, 0}
        : new float[] {0, 1, -computeLogarithm(heldCount)};
  }

  /** Returns the score of one more token at a carrier with {@code heldCount}; it never rises. */
  public float scoreNextToken(int heldCount) {
    return heldCount == 0 ? first : spare - slope * computeLogarithm(heldCount);
  }

  private static float computeLogarithm(int count) {
    return (float) (count < LOGARITHMS.length ? LOGARITHMS[count] : StrictMath.log(count));
  }
}
