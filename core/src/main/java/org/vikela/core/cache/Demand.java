package org.vikela.core.cache;

/**
 * News of an open request. It does not name the requester.
 *
 * @param requesterTag a 6-bit hash of the requester and the title, for counting distinct requesters
 * @param urgency from 0 to {@link #MAX_URGENCY}; grows as the request's lifetime is used up
 * @param ageHours time since the requester stated it; 0 if the sender is the requester
 */
public record Demand(int slot, int requesterTag, int urgency, int ageHours) {
  public static final int MAX_URGENCY = 3;
  public static final int TAG_COUNT = Long.SIZE;

  /** Urgency is highest once this share of the request's lifetime has passed. */
  private static final double FULL_URGENCY_SHARE = 0.6;

  /** Returns the news of a request of which {@code elapsedShare} of the lifetime has passed. */
  public static Demand createOwn(int slot, long titleKey, int memberIndex, double elapsedShare) {
    int urgency = (int) Math.min(MAX_URGENCY, MAX_URGENCY * elapsedShare / FULL_URGENCY_SHARE);
    return new Demand(slot, computeTag(titleKey, memberIndex), urgency, 0);
  }

  static int computeTag(long titleKey, int memberIndex) {
    return (int) (Placement.getRank(titleKey, memberIndex) * TAG_COUNT);
  }
}
