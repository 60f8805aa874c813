package org.vikela.core.routing.split;

import org.vikela.core.routing.reach.Activity;
import org.vikela.core.routing.reach.CarrierProfile;

/** Scores the two ends of one meeting against each other. */
public final class MeetingScorer {
  private final ScoreNetwork network;
  private final Activity giverActivity;
  private final Activity takerActivity;
  private final float[] giverSums;
  private final float[] takerSums;

  public MeetingScorer(
      ScoreNetwork network, CarrierProfile giver, CarrierProfile taker, boolean inCrowd) {
    this.network = network;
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
    return TokenScores.fromOutputs(
        network.computeOutputs(meetingSums, CarrierFeatures.describeNote(scored, other)),
        scored.canReserve());
  }
}
