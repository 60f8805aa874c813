package org.vikela.core.routing.score;

import org.vikela.core.routing.estimate.Advert;

/**
 * The networks that score carriers. Without an uplink in reach, the second plays no part.
 *
 * @param uplinkNetwork scores the meetings in which a carrier {@link Advert#reachesUplink}
 */
public record Scorer(Network contactNetwork, Network uplinkNetwork) {
  public static final String CONTACT_FILE_NAME = "score-network.txt";
  public static final String UPLINK_FILE_NAME = "uplink-score-network.txt";

  /** Reads the shipped weights. */
  public static Scorer loadResources() {
    return new Scorer(
        Network.loadResource(CONTACT_FILE_NAME, CarrierInputs.MEETING_COUNT),
        Network.loadResource(UPLINK_FILE_NAME, CarrierInputs.UPLINK_MEETING_COUNT));
  }

  TokenScores scoreCarrier(float[] inputs) {
    Network network = inputs.length == CarrierInputs.MEETING_COUNT ? contactNetwork : uplinkNetwork;
    return TokenScores.fromOutputs(network.computeActivations(inputs).outputs());
  }
}
