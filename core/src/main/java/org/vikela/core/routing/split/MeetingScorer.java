package org.vikela.core.routing.split;

import org.vikela.core.routing.reach.Activity;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.reach.Reach;
import org.vikela.core.routing.reach.Route;

/** Scores the two ends of one meeting against each other. */
public final class MeetingScorer {
  /** In a crowd, a first token gains this much over a spare one. */
  private static final float CROWD_FIRST_TOKEN_BONUS = 0.4f;

  /** In a crowd, costlier routes are as good as none. */
  private static final int MAX_CROWD_COST = 200;

  private final ScoreNetwork network;
  private final boolean inCrowd;
  private final Activity giverActivity;
  private final Activity takerActivity;
  private final float[] giverSums;
  private final float[] takerSums;

  public MeetingScorer(
      ScoreNetwork network, CarrierProfile giver, CarrierProfile taker, boolean inCrowd) {
    this.network = network;
    this.inCrowd = inCrowd;
    giverActivity = giver.activity();
    takerActivity = taker.activity();
    giverSums = network.weighMeeting(CarrierFeatures.describeMeeting(giver, taker, inCrowd));
    takerSums = network.weighMeeting(CarrierFeatures.describeMeeting(taker, giver, inCrowd));
  }

  public TokenSplit createSplit(Candidate giver, Candidate taker) {
    if (giverActivity.mixing() || takerActivity.mixing()) {
      return new TokenSplit(
          MixingScorer.scoreCarrier(giverActivity, giver.route()),
          MixingScorer.scoreCarrier(takerActivity, taker.route()));
    }
    return new TokenSplit(
        scoreCandidate(giverSums, giver, taker), scoreCandidate(takerSums, taker, giver));
  }

  private TokenScores scoreCandidate(float[] meetingSums, Candidate scored, Candidate other) {
    TokenScores scores =
        TokenScores.fromOutputs(
            network.computeOutputs(meetingSums, CarrierFeatures.describeNote(scored, other)),
            scored.canReserve());
    return inCrowd ? addCrowdRank(scores, scored.route()) : scores;
  }

  /**
   * In a crowd the network's scores differ by less than the transfer cost. Adding the rank by which
   * partners are chosen moves tokens towards the carriers that were dialled for them.
   */
  private static TokenScores addCrowdRank(TokenScores scores, Route route) {
    float rank = -Math.min(MAX_CROWD_COST, route.getCrowdCost()) / Reach.COST_PER_LOG_UNIT;
    return new TokenScores(
        scores.first() + rank + CROWD_FIRST_TOKEN_BONUS,
        scores.spare() + rank,
        scores.decay(),
        scores.reserve());
  }
}
