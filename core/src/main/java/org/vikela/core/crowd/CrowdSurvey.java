package org.vikela.core.crowd;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.CrowdHints.Contention;
import org.vikela.core.discovery.IntMap;
import org.vikela.core.session.SessionPolicy;

/** What the neighbors' adverts say about the load and the demand, from one pass over them. */
final class CrowdSurvey {
  /**
   * The mean number of large transfers that start on an idle channel in one scan window. With one,
   * over a third of the windows would start none.
   */
  private static final double IDLE_CHANNEL_STARTS = 2;

  /** The neighbors that request one title, and those that wait to send it. */
  private static final class Demand {
    int requesterCount;
    int contenderCount;

    /** The requester that lacks least, drawn from the {@code tieCount} that do. */
    int peerIndex;

    long missingBytes = Long.MAX_VALUE;
    int tieCount;

    /** Titles weigh the same, except one with more requesters than senders, which must multiply. */
    double computeWeight(int senderCount) {
      return requesterCount == 0 || senderCount == 0
          ? 0
          : Math.max(1, (double) requesterCount / senderCount);
    }

    /** Returns this device's part of the weight, if it contends too. */
    double computeOwnWeight() {
      return computeWeight(contenderCount + 1) / (contenderCount + 1);
    }
  }

  private final SplittableRandom random;
  private final double[] backlogBytes;
  private final double[] delayBytes;
  private final IntMap<Demand> demandsByTag = new IntMap<>();
  private final List<Demand> demands = new ArrayList<>();
  private final List<Demand> servedDemands = new ArrayList<>();
  private int requestedCount;
  private int deferredCount;
  private int freshCount;
  private int linkedCount;

  CrowdSurvey(int channelCount, SplittableRandom random) {
    this.random = random;
    backlogBytes = new double[channelCount];
    delayBytes = new double[channelCount];
  }

  /** Adds a neighbor. Links last seconds, so only {@code fresh} hints count for them. */
  void addHints(int peerIndex, long hints, boolean fresh) {
    if (fresh) {
      freshCount++;
      linkedCount += CrowdHints.isLinked(hints) ? 1 : 0;
    }
    int channel = CrowdHints.getChannel(hints);
    if (channel == SessionPolicy.NO_CHANNEL) {
      addIdleHints(peerIndex, hints);
    } else if (channel < backlogBytes.length) {
      backlogBytes[channel] += (double) CrowdHints.getBacklogBytes(hints);
      delayBytes[channel] = Math.max(delayBytes[channel], (double) CrowdHints.getDelayBytes(hints));
      servedDemands.add(getDemand(CrowdHints.getTag(hints, 0)));
    }
  }

  /**
   * Returns the probability with which an unlinked device should dial, so that about {@code
   * targetCount} sessions are open among {@code deviceCount} devices.
   */
  double computeDialProbability(int deviceCount, double targetCount) {
    double linkedShare = (double) linkedCount / (freshCount + 1);
    return (targetCount / deviceCount - linkedShare / 2) / (1 - linkedShare);
  }

  /** Returns whether a request waits for a neighbor that contends for, or sends, its title. */
  boolean hasServableRequest() {
    return requestedCount > 0
        || servedDemands.stream().anyMatch(demand -> demand.requesterCount > 0);
  }

  /** Returns the channel with the least backlog, a random one of several. */
  int selectChannel() {
    int first = random.nextInt(backlogBytes.length);
    int best = first;
    for (int offset = 1; offset < backlogBytes.length; offset++) {
      int channel = (first + offset) % backlogBytes.length;
      best = getLoadBytes(channel) < getLoadBytes(best) ? channel : best;
    }
    return best;
  }

  boolean isRequested(long titleKey) {
    Demand demand = demandsByTag.get(CrowdHints.computeTag(titleKey));
    return demand != null && demand.requesterCount > 0;
  }

  /** Returns the eligible offer with the greatest share of airtime for its size, or null. */
  @Nullable TransferOffer selectOffer(
      Map<Long, Long> heldBytesByKey, BiPredicate<Long, TransferOffer> eligible) {
    TransferOffer best = null;
    double bestScore = 0;
    for (Map.Entry<Long, Long> held : heldBytesByKey.entrySet()) {
      if (isRequested(held.getKey())) {
        int tag = CrowdHints.computeTag(held.getKey());
        Demand demand = getDemand(tag);
        TransferOffer offer =
            new TransferOffer(
                demand.peerIndex, tag, Math.min(held.getValue(), demand.missingBytes));
        double score = demand.computeOwnWeight() / (double) offer.byteCount();
        if (score > bestScore && eligible.test(held.getKey(), offer)) {
          best = offer;
          bestScore = score;
        }
      }
    }
    return best;
  }

  /**
   * Returns the share of new airtime that is due to an offer from {@link #selectOffer}. The titles
   * on offer divide the airtime by weight, and each title's contenders divide its share equally.
   */
  double computeRequestedShare(TransferOffer offer) {
    Demand own = getDemand(offer.tag());
    double totalWeight = 0;
    for (Demand demand : demands) {
      totalWeight += demand.computeWeight(demand.contenderCount + (demand == own ? 1 : 0));
    }
    return own.computeOwnWeight() / totalWeight;
  }

  /** Returns the share of new airtime that is due to a deferred transfer. */
  double computeDeferredShare() {
    return hasServableRequest() ? 0 : 1.0 / (deferredCount + 1);
  }

  /**
   * Returns the probability, which may exceed 1, with which to start a transfer of {@code
   * byteCount}. On average it adds {@code share} of the bytes by which the channels' backlogs fall
   * short of {@code targetBytes}.
   */
  double computeStartProbability(double share, long byteCount, long targetBytes) {
    double deficitBytes = 0;
    for (int channel = 0; channel < backlogBytes.length; channel++) {
      double loadBytes = getLoadBytes(channel);
      deficitBytes +=
          loadBytes == 0 ? IDLE_CHANNEL_STARTS * targetBytes : Math.max(0, targetBytes - loadBytes);
    }
    // A larger file fills one channel, as a file of the target's size does.
    return share * deficitBytes / (double) Math.min(byteCount, targetBytes);
  }

  /**
   * A sender that is slower than the heard backlog explains shares its channel with unheard ones.
   */
  private double getLoadBytes(int channel) {
    return Math.max(backlogBytes[channel], delayBytes[channel]);
  }

  private void addIdleHints(int peerIndex, long hints) {
    if (CrowdHints.hasContention(hints, Contention.REQUESTED)) {
      requestedCount++;
      getDemand(CrowdHints.getOfferedTag(hints)).contenderCount++;
    } else if (CrowdHints.hasContention(hints, Contention.DEFERRED)) {
      deferredCount++;
    }
    for (int index = 0; index < CrowdHints.REQUEST_COUNT; index++) {
      long missingBytes = CrowdHints.getMissingBytes(hints, index);
      if (missingBytes > 0) {
        addRequest(getDemand(CrowdHints.getTag(hints, index)), peerIndex, missingBytes);
      }
    }
  }

  private void addRequest(Demand demand, int peerIndex, long missingBytes) {
    demand.requesterCount++;
    if (missingBytes < demand.missingBytes) {
      demand.missingBytes = missingBytes;
      demand.tieCount = 0;
    }
    if (missingBytes == demand.missingBytes && random.nextInt(++demand.tieCount) == 0) {
      demand.peerIndex = peerIndex;
    }
  }

  private Demand getDemand(int tag) {
    Demand demand = demandsByTag.get(tag);
    if (demand == null) {
      demand = new Demand();
      demandsByTag.put(tag, demand);
      demands.add(demand);
    }
    return demand;
  }
}
