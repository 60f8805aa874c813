package org.vikela.replay.radio;

/** The share of the nominal rate that survives collisions among backlogged senders. */
final class ContentionCurve {
  private static final int[] SENDER_COUNTS = {1, 10, 20, 50, 100, 200, 400};
  private static final double[] EFFICIENCIES = {1, 0.90, 0.82, 0.69, 0.56, 0.39, 0.18};

  private ContentionCurve() {}

  /** Interpolates linearly, and falls as 1 / {@code senderCount} beyond the last point. */
  static double getEfficiency(int senderCount) {
    for (int index = 1; index < SENDER_COUNTS.length; index++) {
      if (senderCount <= SENDER_COUNTS[index]) {
        double weight =
            (double) (senderCount - SENDER_COUNTS[index - 1])
                / (SENDER_COUNTS[index] - SENDER_COUNTS[index - 1]);
        return EFFICIENCIES[index - 1] + weight * (EFFICIENCIES[index] - EFFICIENCIES[index - 1]);
      }
    }
    int last = SENDER_COUNTS.length - 1;
    return EFFICIENCIES[last] * SENDER_COUNTS[last] / senderCount;
  }
}
