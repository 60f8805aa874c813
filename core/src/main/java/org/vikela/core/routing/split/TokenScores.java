package org.vikela.core.routing.split;

/**
 * What each token of a note is worth to one device: the natural logarithm, up to a constant that
 * both ends share, of the chance that this token decides whether the note is on time. The first
 * token makes the device a carrier; spare ones count only once it passes them on.
 *
 * @param decay spare token {@code j} scores {@code spare - decay * ln(j)}
 */
public record TokenScores(float first, float spare, float decay) {
  private static final float[] LOGARITHMS = new float[1_024];

  static {
    for (int value = 1; value < LOGARITHMS.length; value++) {
      LOGARITHMS[value] = (float) StrictMath.log(value);
    }
  }

  public TokenScores addToSpare(float bonus) {
    return new TokenScores(first, spare + bonus, decay);
  }

  /** Returns the score of one more token for a device that has {@code tokenCount}. */
  public float scoreNextToken(int tokenCount) {
    return tokenCount == 0
        ? first
        : spare - decay * LOGARITHMS[Math.min(tokenCount, LOGARITHMS.length - 1)];
  }
}
