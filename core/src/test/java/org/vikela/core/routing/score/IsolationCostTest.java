package org.vikela.core.routing.score;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.routing.estimate.Address;
import org.vikela.core.routing.estimate.Advert;
import org.vikela.core.routing.estimate.CarrierEstimator;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.wire.FieldReader;

class IsolationCostTest {
  private static final Network NETWORK =
      Network.loadResource("score-network.txt", CarrierInputs.MEETING_COUNT);
  private static final Address HOST = new Address(0, 0);
  private static final Address RESIDENT = new Address(1, 0);
  private static final Address VISITOR = new Address(2, 1);
  private static final Address CLINIC = new Address(3, 2);
  private static final double ISOLATED_RATE = 0.5;
  private static final double CONNECTED_RATE = 20;

  @Test
  void isolatedHostGivesVisitorMoreTokens() {
    int connectedCount =
        scoreMeeting(CONNECTED_RATE, VISITOR, CLINIC).countTokensToGive(48, 0, true);

    assertThat(scoreMeeting(ISOLATED_RATE, VISITOR, CLINIC).countTokensToGive(48, 0, true))
        .isGreaterThan(connectedCount);
  }

  @Test
  void isolationDoesNotAffectPeerOrDestinationInSameVillage() {
    assertThat(scoreMeeting(ISOLATED_RATE, RESIDENT, CLINIC))
        .isEqualTo(scoreMeeting(CONNECTED_RATE, RESIDENT, CLINIC));
    assertThat(scoreMeeting(ISOLATED_RATE, VISITOR, RESIDENT))
        .isEqualTo(scoreMeeting(CONNECTED_RATE, VISITOR, RESIDENT));
  }

  private static TokenSplit scoreMeeting(double hostRate, Address peer, Address destination) {
    return TokenSplit.scoreMeeting(
        NETWORK, createAdvert(HOST, hostRate), createAdvert(peer, CONNECTED_RATE), destination);
  }

  private static Advert createAdvert(Address device, double outsideContactsPerDay) {
    Advert advert =
        new CarrierEstimator(device, (peerIndex, row) -> {})
            .createAdvert(
                0, CarrierEstimator.NO_PEER, new Situation(1, null, outsideContactsPerDay));
    return Advert.read(device, new FieldReader(advert.toFields().toByteArray()));
  }
}
