package org.vikela.core.routing;

import org.vikela.core.kernel.Policies;

/**
 * Divides a note's tokens between two devices, one at a time, by marginal score. A device's first
 * token makes it a carrier and is scored by its reach. Further tokens are only useful once they are
 * passed on, so they are also scored by how many peers it meets, with diminishing returns. Scores
 * are natural logarithms; {@code journal/forwarding.md} describes how the weights were fitted.
 */
final class TokenSplit {
  private static final float FIRST_TOKEN_BONUS = 1.6f;
  private static final float FIRST_TOKEN_RATE_WEIGHT = 0.1f;

  /** A copy moves only for a gain of this much, which saves transfers. */
  private static final float HOLDER_BONUS = 0.05f;

  /** A sender keeps more, so that a note can still travel with its successors. */
  private static final float SENDER_BONUS = 0.4f;

  /** One of the two devices. A sender never gives up its last token. */
  record Side(float logReach, float logContactRate, boolean sender, int tokenCount) {}

  private static final float[] LOGARITHMS = new float[1_024];

  static {
    for (int value = 1; value < LOGARITHMS.length; value++) {
      LOGARITHMS[value] = (float) StrictMath.log(value);
    }
  }

  private final float contactRateWeight;
  private final boolean rebalance;

  TokenSplit(Policies policies) {
    contactRateWeight = (float) policies.getValue(RoutingParameters.CONTACT_RATE_WEIGHT);
    rebalance = policies.isEnabled(RoutingParameters.REBALANCE);
  }

  /** Returns how many tokens {@code giver} should pass to {@code taker}. */
  int countTokensToGive(Side giver, Side taker) {
    if (taker.tokenCount() > 0 && !rebalance) {
      return 0;
    }
    int giverCount = giver.sender() ? 1 : 0;
    int takerCount = taker.sender() ? 1 : 0;
    while (giverCount + takerCount < giver.tokenCount() + taker.tokenCount()
        && giverCount < giver.tokenCount()) {
      if (scoreNextToken(giver, giverCount) >= scoreNextToken(taker, takerCount)) {
        giverCount++;
      } else {
        takerCount++;
      }
    }
    return Math.max(0, giver.tokenCount() - giverCount);
  }

  private float scoreNextToken(Side side, int assignedCount) {
    if (assignedCount == 0) {
      return side.logReach()
          + FIRST_TOKEN_BONUS
          + FIRST_TOKEN_RATE_WEIGHT * side.logContactRate()
          + (side.tokenCount() > 0 ? HOLDER_BONUS : 0);
    }
    return side.logReach()
        + contactRateWeight * side.logContactRate()
        + (side.sender() ? SENDER_BONUS : 0)
        - LOGARITHMS[Math.min(assignedCount, LOGARITHMS.length - 1)];
  }
}
