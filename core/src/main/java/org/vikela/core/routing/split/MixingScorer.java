package org.vikela.core.routing.split;

import org.vikela.core.routing.reach.Activity;
import org.vikela.core.routing.reach.Reach;
import org.vikela.core.routing.reach.Route;

/**
 * Scores carriers where strangers mix, as at a conference. The network was fitted to generated
 * meetings, and does worse there than this rule: a token is worth the square of the carrier's reach
 * times the number of its peers.
 */
final class MixingScorer {
  /** These divide spare tokens almost evenly, because any one carrier may leave for good. */
  private static final float FIRST_TOKEN_BONUS = 40;

  private static final float DECAY = 8;

  /** Longer routes are as good as none. */
  private static final int MAX_COST = 96;

  private MixingScorer() {}

  static TokenScores scoreCarrier(Activity activity, Route route) {
    float score =
        activity.getSignal(Activity.PEER_COUNT_SIGNAL)
            - 2 * Math.min(MAX_COST, route.meanCost()) / Reach.COST_PER_LOG_UNIT;
    return new TokenScores(score + FIRST_TOKEN_BONUS, score, DECAY, 0);
  }
}
