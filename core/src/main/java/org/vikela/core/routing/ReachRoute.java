package org.vikela.core.routing;

import java.util.HashMap;
import java.util.Map;

/** Compares two devices by the adverts that they exchanged, so that both ends judge alike. */
final class ReachRoute implements PeerRoute {
  /** What the routes of one device share. */
  record Context(TokenSplit split, TargetDemand demand) {}

  private record Comparison(
      int ownKey, boolean peerCloser, TokenSplit.Side own, TokenSplit.Side peer) {}

  private final Context context;
  private final CarrierScorer scorer;
  private final AdvertisedReach own;
  private final AdvertisedReach peer;
  private final Map<Integer, Comparison> comparisons = new HashMap<>();

  ReachRoute(Context context, CarrierScorer scorer, AdvertisedReach own, AdvertisedReach peer) {
    this.context = context;
    this.scorer = scorer;
    this.own = own;
    this.peer = peer;
  }

  @Override
  public boolean shouldOffer(RoutedNote note) {
    context.demand().recordDemand(getComparison(note.getDestination()).ownKey());
    // The more tokens the peer holds, the fewer it gets, so its least possible count decides.
    return chooseTokenCount(note, note.getSender() == peer.member().index() ? 1 : 0) > 0;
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
    return getComparison(destination).peerCloser();
  }

  private Comparison getComparison(int destination) {
    return comparisons.computeIfAbsent(destination, this::compareEnds);
  }

  private Comparison compareEnds(int destination) {
    AdvertisedReach.Route ownRoute = own.findRoute(destination);
    AdvertisedReach.Route peerRoute = peer.findRoute(destination);
    return new Comparison(
        ownRoute.key(),
        peerRoute.cost() < ownRoute.cost(),
        scorer.scoreCarrier(ownRoute, peerRoute),
        scorer.scoreCarrier(peerRoute, ownRoute));
  }
}
