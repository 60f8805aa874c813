package org.vikela.core.cache;

import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.EnergyUse;

/**
 * Values a copy by the requests that it is expected to serve, per megabyte. The gain of one more
 * copy falls exponentially with the copies ahead of it: those seen on peers, and those that devices
 * earlier in the title's {@link Placement} order will hold.
 */
final class UtilityPolicy implements CachePolicy {
  private static final double MEGABYTE = 1e6;

  /** The requesters assumed for a title before any has been heard of. */
  private static final double PRIOR_REQUESTERS = 0.5;

  private static final double HOLDER_SHARE_DECAY = 20;

  /** In a smaller village a rank stands for fewer devices, so it counts for less. */
  private static final double FULL_VILLAGE_SIZE = 60;

  /** A download must be worth this many times the copy that it evicts, which prevents churn. */
  private static final double EVICTION_MARGIN = 2.5;

  /** Only a request or a publish evicts a file that the app used this recently. */
  private static final int APP_RETENTION_MINUTES = 7 * MinuteClock.DAY;

  private static final double APP_RETENTION_VALUE = 1e9;

  /** A device counts as a carrier for the share of its peers above this that lack a title. */
  private static final double CARRIER_SHARE = 0.08;

  /** The gain of the first cached copy, over the expected requesters. */
  private static final double PLACEMENT_GAIN = 2;

  /** This share of the cache fills without a minimum gain, so that visitors carry rare titles. */
  private static final double UNCONDITIONAL_SHARE = 0.4;

  /** Multiplies an open request on a device that is sure to meet the requester. */
  private static final double MEETING_GAIN = 2;

  private final UtilityWeights weights;
  private final CacheKnowledge knowledge;
  private final DemandTable demand;
  private final ReplicaTable replicas;
  private final double rankScale;

  UtilityPolicy(UtilityWeights weights, CacheKnowledge knowledge) {
    this.weights = weights;
    this.knowledge = knowledge;
    demand = knowledge.getDemand();
    replicas = knowledge.getReplicas();
    rankScale = Math.min(1, knowledge.getVillageSize() / FULL_VILLAGE_SIZE);
  }

  @Override
  public @Nullable Valuation evaluateDownload(CacheItem item, boolean confinedAtPeer) {
    int slot = item.slot();
    double gain = computeGain(item, confinedAtPeer);
    double priority = divideBySize(gain, item.missingBytes());
    DemandTable.OpenDemand open = demand.findOpenDemand(slot);
    boolean needed =
        confinedAtPeer
            || (weights.importFactor() > 0 && !knowledge.getEvidence().isKnownInVillage(slot))
            || (open != null
                && ((open.firstHand() && !open.local()) || open.urgency() == Demand.MAX_URGENCY));
    if (!needed
        && priority < weights.minimumGainPerMegabyte()
        && item.filledShare() > UNCONDITIONAL_SHARE
        && !knowledge.canCacheWholeCatalog()) {
      return null;
    }
    return new Valuation(
        needed || replicas.isConfined(slot) ? EnergyUse.CUSTODY : EnergyUse.PREFETCH,
        priority,
        divideBySize(gain, item.sizeBytes()) / EVICTION_MARGIN);
  }

  @Override
  public double getRetentionValue(CacheItem item) {
    int idleMinutes = demand.getMinutesSinceAppUse(item.slot());
    return idleMinutes < APP_RETENTION_MINUTES
        ? APP_RETENTION_VALUE - idleMinutes
        : divideBySize(computeGain(item, false), item.sizeBytes());
  }

  @Override
  public boolean usesCustody() {
    return true;
  }

  @Override
  public boolean importsForVillage() {
    return true;
  }

  private double computeGain(CacheItem item, boolean confinedAtPeer) {
    int slot = item.slot();
    double rank =
        knowledge.getOwnRank(item.key()) * rankScale / knowledge.getHistory().getRelativeRate();
    double seenCopies = HOLDER_SHARE_DECAY * replicas.getHolderShare(slot);
    double firstCopyFactor =
        (knowledge.getEvidence().isKnownInVillage(slot) || knowledge.isAloneInVillage()
                ? 0
                : weights.importFactor())
            + weights.exportFactor()
                * Math.max(0, replicas.getForeignLackShare(slot) - CARRIER_SHARE);
    double expectedGain =
        PRIOR_REQUESTERS
            + demand.getRequesterCount(slot)
            + (confinedAtPeer || replicas.isConfined(slot) ? weights.spreadGain() : 0);
    double gain =
        expectedGain
            * (firstCopyFactor
                + PLACEMENT_GAIN * StrictMath.exp(-weights.placementDecay() * rank - seenCopies));
    DemandTable.OpenDemand open = demand.findOpenDemand(slot);
    if (open == null) {
      return gain;
    }
    // The longer a request waits, the more devices help, so it cannot stall behind a high rank.
    double copiesAhead =
        seenCopies + (open.firstHand() && !open.local() ? 0 : weights.demandDecay() * rank);
    double remainingShare = 1 - open.urgency() / (double) Demand.MAX_URGENCY;
    double meetingFactor =
        MEETING_GAIN
            * knowledge.getHistory().estimateMeeting(item.key(), open.requesterTag())
            * StrictMath.exp(-seenCopies);
    return gain
        + weights.demandGain()
            * (firstCopyFactor + meetingFactor + StrictMath.exp(-copiesAhead * remainingShare));
  }

  /** Adds a megabyte for the fixed cost of a transfer, which also bounds the result. */
  private static double divideBySize(double gain, long sizeBytes) {
    return gain / (1 + sizeBytes / MEGABYTE);
  }
}
