package org.vikela.core.routing;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;

/** Compares two devices by the adverts that they exchanged, so that both ends judge alike. */
final class ReachRoute implements PeerRoute {
  /** The cost from any member of a village to a given one, where nothing better is known. */
  private static final int WITHIN_VILLAGE_COST = 96;

  /** One end of the session. */
  record End(Member member, Advert advert, float logContactRate) {
    End(Member member, Advert advert) {
      this(member, advert, (float) StrictMath.log(advert.contactsPerDay()));
    }
  }

  /** What the routes of one device share. */
  record Context(Membership membership, TokenSplit split, TargetDemand demand) {}

  private record Costs(int ownKey, int own, int peer) {}

  private final Context context;
  private final End own;
  private final End peer;
  private final Map<Integer, Costs> costsByDestination = new HashMap<>();

  ReachRoute(Context context, End own, End peer) {
    this.context = context;
    this.own = own;
    this.peer = peer;
  }

  @Override
  public boolean shouldOffer(RoutedNote note) {
    context.demand().recordDemand(getCosts(note.getDestination()).ownKey());
    // The more tokens the peer holds, the fewer it gets, so its least possible count decides.
    return chooseTokenCount(note, note.getSender() == peer.member().index() ? 1 : 0) > 0;
  }

  @Override
  public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
    Costs costs = getCosts(note.getDestination());
    return context
        .split()
        .countTokensToGive(
            describe(own, costs.own(), note, note.getTokenCount()),
            describe(peer, costs.peer(), note, peerTokenCount));
  }

  @Override
  public boolean isCloserTo(int destination) {
    Costs costs = getCosts(destination);
    return costs.peer() < costs.own();
  }

  private static TokenSplit.Side describe(End end, int cost, RoutedNote note, int tokenCount) {
    return new TokenSplit.Side(
        -cost / Reach.COST_PER_LOG_UNIT,
        end.logContactRate(),
        note.getSender() == end.member().index(),
        tokenCount);
  }

  private Costs getCosts(int destination) {
    return costsByDestination.computeIfAbsent(destination, this::computeCosts);
  }

  private Costs computeCosts(int destinationIndex) {
    Member destination = context.membership().findMember(destinationIndex);
    int ownKey = chooseKey(own, destination);
    return new Costs(
        ownKey, computeCost(own, ownKey), computeCost(peer, chooseKey(peer, destination)));
  }

  /** Returns the most specific target that {@code end} has a route to. */
  private int chooseKey(End end, @Nullable Member destination) {
    if (destination == null) {
      return Targets.BACKBONE_KEY;
    }
    int deviceKey = Targets.getDeviceKey(destination);
    if (end.advert().getMeanCost(deviceKey) < Reach.MAX_COST) {
      return deviceKey;
    }
    if (destination.villageIndex() == end.member().villageIndex()) {
      return Targets.getLocalKey(destination, context.membership().getBaseRoster());
    }
    int villageKey = Targets.getVillageKey(destination);
    return end.advert().getMeanCost(villageKey) < Reach.MAX_COST
        ? villageKey
        : Targets.BACKBONE_KEY;
  }

  private static int computeCost(End end, int key) {
    int cost = end.advert().getPresentCost(key);
    if (key == Targets.BACKBONE_KEY) {
      return cost + Reach.MAX_COST + WITHIN_VILLAGE_COST;
    }
    if (Targets.isLocalKey(key)) {
      return Math.min(cost, WITHIN_VILLAGE_COST);
    }
    return Targets.isVillageKey(key) ? cost + WITHIN_VILLAGE_COST : cost;
  }
}
