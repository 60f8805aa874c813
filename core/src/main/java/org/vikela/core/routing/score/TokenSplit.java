package org.vikela.core.routing.score;

import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.estimate.Signal;

/**
 * Divides the tokens of two carriers so that each goes where it scores highest. Scores depend on
 * the destination and never on the note, so the notes of one stream take the same carriers.
 *
 * @param airtimeCost what a new copy must gain because neighbors share the channel
 */
public record TokenSplit(TokenScores giver, TokenScores taker, float airtimeCost) implements Split {
  /** What a new copy must gain to be worth its energy. */
  private static final float COPY_COST = 0.05f;

  /** What it must gain besides for each unit of {@link Signal#NEIGHBOR_COUNT}. */
  private static final float AIRTIME_COST = 0.4f;

  public static TokenSplit scoreMeeting(
      Scorer scorer, Advert giver, Advert taker, Address destination) {
    float[][] inputs = CarrierInputs.describeMeeting(giver, taker, destination);
    return new TokenSplit(
        scorer.scoreCarrier(inputs[0]),
        scorer.scoreCarrier(inputs[1]),
        AIRTIME_COST
            * Math.max(
                giver.getSignal(Signal.NEIGHBOR_COUNT), taker.getSignal(Signal.NEIGHBOR_COUNT)));
  }

  public TokenSplit swapSides() {
    return new TokenSplit(taker, giver, airtimeCost);
  }

  /**
   * Returns the logarithm of what the taker's first token is worth, over the least valuable of the
   * giver's {@code giverCount}.
   */
  public float computeAdvantage(int giverCount) {
    return taker.first() - giver.scoreNextToken(Math.max(0, giverCount - 1));
  }

  /** Takes logarithmic time. */
  @Override
  public int countTokensToGive(int giverCount, int takerCount, boolean timeCritical) {
    float copyCost = COPY_COST + (timeCritical ? 0 : airtimeCost);
    float maxScore = taker.first() - (takerCount == 0 ? copyCost : 0);
    int low = 0;
    int high = Math.min(giverCount, Integer.MAX_VALUE - takerCount);
    while (low < high) {
      int count = (low + high + 1) >>> 1;
      float takerScore = Math.min(maxScore, taker.scoreNextToken(takerCount + count - 1));
      if (takerScore > giver.scoreNextToken(giverCount - count)) {
        low = count;
      } else {
        high = count - 1;
      }
    }
    return low;
  }
}
