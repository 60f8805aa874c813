package org.vikela.core.routing.split;

/**
 * What each token of a note is worth to one device: the natural logarithm, up to a constant that
 * both ends share, of the chance that this token decides whether the note is on time. The first
 * token makes the device a carrier; spare ones count only once it passes them on.
 *
 * @param decay spare token {@code j} scores {@code spare - decay * ln(j)}
 * @param reserve what a sender's spare token gains while the note may get an urgent successor
 */
public record TokenScores(float first, float spare, float decay, float reserve) {
  private static final float[] LOGARITHMS = new float[1_024];

  static {
    for (int value = 1; value < LOGARITHMS.length; value++) {
      LOGARITHMS[value] = (float) StrictMath.log(value);
    }
  }

  /** Reads the network's {@code outputs}; the reserve is 0 unless {@code reserving}. */
  public static TokenScores fromOutputs(float[] outputs, boolean reserving) {
    return new TokenScores(outputs[0], outputs[1], outputs[2], reserving ? outputs[3] : 0);
  }

  public TokenScores applyReserve(float maxBonus) {
    return new TokenScores(
        first, spare + Math.max(-maxBonus, Math.min(maxBonus, reserve)), decay, 0);
  }

  /** Returns the score of one more token for a device that has {@code tokenCount}. */
  public float scoreNextToken(int tokenCount) {
    return tokenCount == 0
        ? first
        : spare - decay * LOGARITHMS[Math.min(tokenCount, LOGARITHMS.length - 1)];
  }
}
