package org.vikela.core.routing.split;

import org.vikela.core.routing.reach.CarrierProfile;

/** Scores the two ends of one meeting against each other. */
public final class MeetingScorer {
  private final ScoreNetwork network;
  private final float[] giverSums;
  private final float[] takerSums;

  public MeetingScorer(
      ScoreNetwork network, CarrierProfile giver, CarrierProfile taker, boolean inCrowd) {
    this.network = network;
    giverSums = network.weighMeeting(CarrierFeatures.describeMeeting(giver, taker, inCrowd));
    takerSums = network.weighMeeting(CarrierFeatures.describeMeeting(taker, giver, inCrowd));
  }

  public TokenSplit createSplit(Candidate giver, Candidate taker) {
    return new TokenSplit(
        network.computeScores(giverSums, CarrierFeatures.describeNote(giver, taker)),
        network.computeScores(takerSums, CarrierFeatures.describeNote(taker, giver)));
  }
}
