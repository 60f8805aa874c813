package org.vikela.core.routing;

import java.util.HashMap;
import java.util.Map;

/** Compares two devices by the adverts that they exchanged, so that both ends judge alike. */
final class ReachRoute implements PeerRoute {
  /** The split was fitted to costs up to this; both ends' costs are lowered together to meet it. */
  private static final int MAX_FITTED_COST = 160;

  /** Larger differences are mostly a lack of history, and would stop a note from spreading. */
  private static final int MAX_COST_DIFFERENCE = 44;

  private static final double TYPICAL_CONTACTS_PER_DAY = 5;

  /** What the routes of one device share. */
  record Context(TokenSplit split, TargetDemand demand) {}

  private record Comparison(int ownKey, TokenSplit.Side own, TokenSplit.Side peer) {}

  private final Context context;
  private final AdvertisedReach own;
  private final AdvertisedReach peer;
  private final Map<Integer, Comparison> comparisons = new HashMap<>();

  ReachRoute(Context context, AdvertisedReach own, AdvertisedReach peer) {
    this.context = context;
    this.own = own;
    this.peer = peer;
  }

  @Override
  public boolean shouldOffer(RoutedNote note) {
    Comparison comparison = getComparison(note.getDestination());
    context.demand().recordDemand(comparison.ownKey());
    // The more tokens the peer holds, the fewer it gets, so its least possible count decides.
    int leastCount = note.getSender() == peer.member().index() ? 1 : 0;
    return context.split().countTokensToGive(note, comparison.own(), comparison.peer(), leastCount)
        > 0;
  }

  @Override
  public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
    Comparison comparison = getComparison(note.getDestination());
    return context
        .split()
        .countTokensToGive(note, comparison.own(), comparison.peer(), peerTokenCount);
  }

  @Override
  public boolean isCloserTo(int destination) {
    Comparison comparison = getComparison(destination);
    return comparison.peer().logReach() > comparison.own().logReach();
  }

  private Comparison getComparison(int destination) {
    return comparisons.computeIfAbsent(destination, this::compareEnds);
  }

  private Comparison compareEnds(int destination) {
    int ownKey = own.chooseKey(destination);
    int ownCost = own.computeCost(ownKey);
    int peerCost = peer.computeCost(peer.chooseKey(destination));
    int leastCost = Math.min(ownCost, peerCost);
    return new Comparison(
        ownKey,
        describeSide(own, limitCost(ownCost, leastCost), destination),
        describeSide(peer, limitCost(peerCost, leastCost), destination));
  }

  private static int limitCost(int cost, int leastCost) {
    return Math.min(leastCost, MAX_FITTED_COST) + Math.min(cost - leastCost, MAX_COST_DIFFERENCE);
  }

  private static TokenSplit.Side describeSide(AdvertisedReach end, int cost, int destination) {
    float logContactRate =
        (float) StrictMath.log(end.advert().contactsPerDay() / TYPICAL_CONTACTS_PER_DAY);
    return new TokenSplit.Side(
        end.member().index(),
        -cost / Reach.COST_PER_LOG_UNIT,
        logContactRate,
        end.isInVillageOf(destination));
  }
}
