package org.vikela.core.message.exchange;

import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.relay.Receipts;
import org.vikela.core.message.relay.Relay;
import org.vikela.core.routing.PeerRoute;
import org.vikela.core.session.Session;

/**
 * Decides what one peer gets. The router's answer is corrected in three ways: a sender keeps one
 * token and its manual token, which carriers replace once it is spent; the taker of a {@link
 * Handover} gets one token and keeps it; and one token follows a {@link LivePaths live path} to the
 * destination and never leaves it. Without such a path, one token follows the {@link UplinkPaths
 * path to a hub}, and one of an urgent note the {@link GatewayPaths path to a gateway}.
 */
final class TokenPolicy {
  /** Bounds by how much the notes for a peer can outweigh those that it would carry. */
  private static final double MIN_CARRIER_GAIN = 1.0 / 128;

  private static final double MAX_CARRIER_GAIN = 0.25;

  private final Session session;
  private final int peerIndex;
  private final PeerRoute route;
  private final boolean directOnly;
  private final LivePaths paths;
  private final UplinkPaths uplinkPaths;
  private final GatewayPaths gatewayPaths;
  private final DownlinkQuota downlinks;
  private final Membership membership;
  private final CopyBuffer buffer;
  private final Receipts receipts;
  private final ReroutingPolicy rerouting;
  private final int senderTokenCount;
  private final @Nullable Handover handover;

  TokenPolicy(
      Session session,
      PeerRoute route,
      boolean directOnly,
      LivePaths paths,
      UplinkPaths uplinkPaths,
      GatewayPaths gatewayPaths,
      DownlinkQuota downlinks,
      Membership membership,
      Relay relay,
      Kernel kernel,
      @Nullable Handover handover) {
    this.session = session;
    peerIndex = session.getPeer().index();
    this.route = route;
    this.directOnly = directOnly;
    this.paths = paths;
    this.uplinkPaths = uplinkPaths;
    this.gatewayPaths = gatewayPaths;
    this.downlinks = downlinks;
    this.membership = membership;
    buffer = relay.buffer();
    receipts = relay.receipts();
    rerouting = new ReroutingPolicy(kernel.getClock(), relay);
    senderTokenCount = 1 + kernel.getSettings().getManualTokenCount();
    this.handover = handover;
  }

  /** Returns whether the peer is the chosen taker of {@code copy}, and has not confirmed it. */
  boolean isHandedOver(Copy copy) {
    return handover != null && handover.isPending(copy);
  }

  boolean isOwn(Copy copy) {
    return buffer.isOwn(copy);
  }

  boolean isDirect(Copy copy) {
    return membership.isRecipient(peerIndex, copy.getDestination());
  }

  boolean isForPeerFacility(Copy copy) {
    return copy.getDestination() != peerIndex && isDirect(copy);
  }

  /** Returns whether a member of the facility of {@code copy} is known to have stored it. */
  boolean isReplica(Copy copy) {
    return receipts.isDelivered(copy);
  }

  /** Returns whether {@code copy} is still held and has not expired. */
  boolean isLive(Copy copy) {
    return copy.getTokenCount() > 0 && !receipts.hasExpired(copy);
  }

  /** A sender with no token to give still asks the next hop, which may have the receipt. */
  boolean shouldRelay(Copy copy) {
    if (buffer.isOwn(copy) && rerouting.isSuspended(copy)) {
      // A peer that has the second receipt offers it to the sender unasked.
      return isOnPath(copy);
    }
    return (countRoutableTokens(copy) > 0
            && !downlinks.isExhausted(session, copy)
            && route.shouldOffer(copy))
        || isHandedOver(copy)
        || canRefillSender(copy)
        || isOnPath(copy);
  }

  /** Returns whether the peer, a carrier, gets the body of {@code copy} now, and counts that. */
  boolean reserveBody(Copy copy) {
    return downlinks.reserveBody(session, copy);
  }

  /** Records that the peer gets its first token of {@code copy}. */
  void recordCarrier(Copy copy) {
    downlinks.recordCarrier(session, copy);
  }

  /** Returns whether the peer may carry {@code copy} although it knows the first receipt. */
  boolean canRelayAfterReceipt(Copy copy) {
    return isLive(copy)
        && !isDirect(copy)
        && receipts.isDelivered(copy)
        && (!rerouting.isSuspended(copy) || isOnPath(copy));
  }

  /**
   * Returns whether the peer starts a live path to the target of {@code rumor} or, with none, to a
   * hub or gateway.
   */
  boolean isNextHop(Rumor rumor) {
    int nextHop = paths.findNextHop(rumor.getTarget());
    return (nextHop == LivePaths.NO_PATH ? paths.findUplinkHop() : nextHop) == peerIndex
        || (rumor.isUrgent() && gatewayPaths.leadsToGateway(session, rumor.getTarget()));
  }

  /**
   * Returns the tokens to give now. A destination that asks for any gets one. A note that one
   * member of a facility has follows only live paths until its second receipt is overdue.
   */
  int chooseTokenCount(Copy copy, int peerTokenCount) {
    int spareCount = isLive(copy) ? countSpareTokens(copy) : 0;
    if (spareCount == 0 || isDirect(copy)) {
      return Math.min(1, spareCount);
    }
    boolean suspended = rerouting.isSuspended(copy);
    if ((suspended && !isOnPath(copy)) || downlinks.isKeptFromHub(session, copy)) {
      return 0;
    }
    int routableCount = suspended ? 0 : countRoutableTokens(copy);
    int tokenCount =
        routableCount > 0
            ? Math.min(routableCount, route.chooseTokenCount(copy, peerTokenCount))
            : 0;
    if (peerTokenCount == 0 && isHandedOver(copy)) {
      return Math.max(1, tokenCount);
    } else if (peerTokenCount > 0 && peerTokenCount < senderTokenCount && canRefillSender(copy)) {
      tokenCount = Math.max(1, tokenCount);
    }
    int nextHop = findNextHop(copy);
    if (isOnPath(copy)) {
      int peerSpareCount = peerTokenCount - (copy.getSender() == peerIndex ? 1 : 0);
      tokenCount = Math.max(tokenCount, peerSpareCount > 0 ? 0 : 1);
    }
    return (nextHop == LivePaths.NO_PATH && !gatewayPaths.keepsToken(session, copy))
            || nextHop == peerIndex
        ? tokenCount
        : Math.max(0, Math.min(tokenCount, spareCount - 1));
  }

  /**
   * Returns the share of a delivery that giving {@code copy} to the peer is worth. A carrier that
   * the sender chose, or that starts a path, is as good as the best that the router knows.
   */
  double estimateGain(Copy copy) {
    if (isDirect(copy)) {
      return 1;
    }
    return isHandedOver(copy) || isOnPath(copy)
        ? MAX_CARRIER_GAIN
        : Math.max(MIN_CARRIER_GAIN, Math.min(MAX_CARRIER_GAIN, route.estimateGain(copy)));
  }

  /** A delivered copy needs a member other than the one who has it. */
  private int findNextHop(Copy copy) {
    return paths.findNextHop(copy.getDestination(), receipts.findHolderIndex(copy));
  }

  private boolean isOnPath(Copy copy) {
    if (session.getPlan().isNarrowband()) {
      return gatewayPaths.isOnPath(session, copy);
    }
    return findNextHop(copy) == peerIndex
        || uplinkPaths.isOnPath(session, copy)
        || gatewayPaths.isOnPath(session, copy);
  }

  private boolean canRefillSender(Copy copy) {
    return copy.getSender() == peerIndex
        && senderTokenCount > 1
        && copy.isUrgent()
        && copy.getTokenCount() > 1;
  }

  private int countRoutableTokens(Copy copy) {
    if (directOnly && !(copy.isUrgent() && paths.getOnlineNeighbors().isOnline(peerIndex))) {
      return 0;
    }
    return buffer.isOwn(copy)
        ? copy.getTokenCount() - senderTokenCount
        : copy.getTokenCount() - (copy.isPinned() ? 1 : 0);
  }

  private int countSpareTokens(Copy copy) {
    return copy.getTokenCount()
        - (buffer.isOwn(copy) || (copy.isPinned() && !isDirect(copy)) ? 1 : 0);
  }
}
