package org.vikela.core.cache;

/**
 * The requests that would go unmet without a copy, for a scheduler of shared airtime.
 *
 * @param openRequests those that are open now
 * @param forecastRequests those that the device's village is expected to make later
 */
public record ImportValue(double openRequests, double forecastRequests) {
  /** The forecast for any title, and for each past requester of it. */
  private static final double PRIOR_REQUESTS = 0.032;

  private static final double REQUESTS_PER_REQUESTER = 0.021;

  /** The probability that a copy reaches a requester in its holder's village. */
  private static final double DELIVERY_PROBABILITY = 0.72;

  /** Added to that if the holder is sure to meet the requester. */
  private static final double MEETING_PROBABILITY = 0.2;

  /** With less time until the deadline, the probability falls in proportion. */
  private static final double DELIVERY_DAYS = 3.5;

  /** The probability that the village's copy fails a new request, and what expiry adds to it. */
  private static final double EARLY_MISS_PROBABILITY = 0.03;

  private static final double LATE_MISS_PROBABILITY = 0.35;

  /** Values a request of this device, of whose lifetime {@code elapsedShare} has passed. */
  public static ImportValue estimateForRequest(
      CacheKnowledge knowledge, int slot, double elapsedShare) {
    return new ImportValue(
        knowledge.getEvidence().isKnownInVillage(slot)
            ? EARLY_MISS_PROBABILITY + LATE_MISS_PROBABILITY * elapsedShare * elapsedShare
            : 1,
        0);
  }

  /** Values a title for the other members of this device's village. */
  public static ImportValue estimateForVillage(CacheKnowledge knowledge, int slot, long titleKey) {
    if (knowledge.getEvidence().isKnownInVillage(slot)) {
      return new ImportValue(0, 0);
    }
    DemandTable demand = knowledge.getDemand();
    double forecast = PRIOR_REQUESTS + REQUESTS_PER_REQUESTER * demand.getRequesterCount(slot);
    OpenDemand open = demand.findOpenDemand(slot);
    if (open == null || !open.local()) {
      return new ImportValue(0, forecast);
    }
    double meeting = knowledge.getHistory().estimateMeeting(titleKey, open.requesterTag());
    double timeShare = open.estimateRemainingDays(knowledge.getMinute()) / DELIVERY_DAYS;
    return new ImportValue(
        (DELIVERY_PROBABILITY + MEETING_PROBABILITY * meeting)
            * Math.max(0, Math.min(1, timeShare)),
        forecast);
  }

  /** Returns whether the device is a requester, or often meets one that has time to wait. */
  public boolean isDirectDelivery() {
    return openRequests > DELIVERY_PROBABILITY;
  }
}
