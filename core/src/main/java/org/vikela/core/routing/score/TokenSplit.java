package org.vikela.core.routing.score;

import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;

/**
 * Divides the tokens of two carriers so that each goes where it scores highest. Scores depend on
 * the destination and never on the note, so the notes of one stream take the same carriers.
 */
public record TokenSplit(TokenScores giver, TokenScores taker) {
  /** What a new copy must gain to be worth its airtime and energy. */
  private static final float URGENT_COPY_COST = 0.05f;

  private static final float ROUTINE_COPY_COST = 0.5f;

  public static TokenSplit scoreMeeting(
      Network network, Advert giver, Advert taker, Address destination) {
    float[][] inputs = CarrierInputs.describeMeeting(giver, taker, destination);
    return new TokenSplit(
        TokenScores.fromOutputs(network.computeActivations(inputs[0]).outputs()),
        TokenScores.fromOutputs(network.computeActivations(inputs[1]).outputs()));
  }

  public TokenSplit swapSides() {
    return new TokenSplit(taker, giver);
  }

  /** Returns how many of the giver's tokens should move, from 0 to all, in logarithmic time. */
  public int countTokensToGive(int giverCount, int takerCount, boolean urgent) {
    float copyCost = urgent ? URGENT_COPY_COST : ROUTINE_COPY_COST;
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
