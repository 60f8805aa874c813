package org.vikela.baselines.routing;

import java.util.List;
import org.vikela.core.identity.Hub;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.routing.RoutedNote;
import org.vikela.core.routing.Router;
import org.vikela.core.routing.estimate.Situation;
import org.vikela.core.wire.ByteWriter;

/** The baselines that compare carriers by PRoPHET's delivery predictability. */
final class ProphetRouter implements Router {
  /** How tokens follow the predictability. */
  enum Rule {
    /** Spare tokens go to better carriers only, and a last token stays. */
    BETTER_CARRIERS_ONLY,
    /** Spare tokens go to anyone, and a last token moves to a better carrier. */
    SPRAY_THEN_FOCUS
  }

  private final PredictabilityTable table;
  private final Membership membership;
  private final Rule rule;
  private final double margin;
  private final double hubPredictability;

  ProphetRouter(Kernel kernel, Membership membership, Rule rule) {
    this.membership = membership;
    this.rule = rule;
    table = new PredictabilityTable(kernel);
    margin = kernel.getPolicies().getValue(RoutingBaselines.PROPHET_MARGIN);
    hubPredictability = kernel.getPolicies().getValue(RoutingBaselines.PROPHET_HUB);
  }

  @Override
  public String getAdvertName() {
    return "prophet";
  }

  @Override
  public AdvertHandler meetPeer(Member peer, Situation situation, ByteWriter advert) {
    float[] ownValues = table.publish(advert);
    return peerAdvert ->
        new Route(
            ownValues,
            table.recordMeeting(peer.index(), membership.listFacilities(peer.index()), peerAdvert));
  }

  /** An uplink counts as a meeting with every hub. */
  @Override
  public void onUplinkOpen() {
    table.recordUplink(membership.getRoster().listHubs());
  }

  private final class Route implements PeerRoute {
    private final float[] ownValues;
    private final float[] peerValues;
    private final List<Hub> hubs = membership.getRoster().listHubs();

    Route(float[] ownValues, float[] peerValues) {
      this.ownValues = ownValues;
      this.peerValues = peerValues;
    }

    @Override
    public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
      int tokenCount = peerTokenCount > 0 ? 0 : note.getTokenCount();
      boolean closer = isCloserTo(note.getDestination());
      return switch (rule) {
        case BETTER_CARRIERS_ONLY -> closer && tokenCount > 1 ? (tokenCount + 1) / 2 : 0;
        case SPRAY_THEN_FOCUS -> (tokenCount + (closer ? 1 : 0)) / 2;
      };
    }

    @Override
    public boolean isCloserTo(int destination) {
      return predictDelivery(peerValues, destination)
          > predictDelivery(ownValues, destination) * margin;
    }

    private double predictDelivery(float[] values, int destination) {
      double best = PredictabilityTable.getValue(values, destination);
      for (Hub hub : hubs) {
        best =
            Math.max(
                best, hubPredictability * PredictabilityTable.getValue(values, hub.deviceIndex()));
      }
      return best;
    }
  }
}
