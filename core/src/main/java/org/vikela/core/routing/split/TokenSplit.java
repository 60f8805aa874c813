package org.vikela.core.routing.split;

/** Divides the tokens of two devices so that the sum of their scores is highest. */
public record TokenSplit(TokenScores giver, TokenScores taker) {
  boolean hasReserve() {
    return giver.reserve() != 0 || taker.reserve() != 0;
  }

  TokenSplit applyReserve(float maxBonus) {
    return new TokenSplit(giver.applyReserve(maxBonus), taker.applyReserve(maxBonus));
  }

  public TokenSplit swapSides() {
    return new TokenSplit(taker, giver);
  }

  /**
   * Returns how many of the giver's tokens should move.
   *
   * @param keptCount the tokens that the giver must keep
   * @param transferCost what a taker with no token must gain
   */
  public int countTokensToGive(int giverCount, int takerCount, int keptCount, float transferCost) {
    float gain = takerCount == 0 ? -transferCost : 0;
    float bestGain = 0;
    int bestCount = 0;
    for (int count = 1; count <= giverCount - keptCount; count++) {
      gain +=
          taker.scoreNextToken(takerCount + count - 1) - giver.scoreNextToken(giverCount - count);
      if (gain > bestGain) {
        bestGain = gain;
        bestCount = count;
      }
    }
    return bestCount;
  }
}
