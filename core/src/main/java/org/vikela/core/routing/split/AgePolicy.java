package org.vikela.core.routing.split;

import org.vikela.core.kernel.Micros;
import org.vikela.core.routing.reach.Route;

/**
 * Applies the two parts of a split that depend on a note's age and priority: a sender's reserve,
 * and the gain that a new copy must bring.
 *
 * @param dailyTransferCost what each day of age after the first adds to that gain
 */
public record AgePolicy(
    float maxReserveBonus, float dailyTransferCost, float maxTransferCost, int routineCopyLimit) {
  public static final AgePolicy DEFAULT = new AgePolicy(5, 1, 1.3f, 16);

  /** A sender's reserve ends after this fraction of the note's lifetime, or the maximum. */
  private static final int RESERVE_LIFETIME_DIVISOR = 6;

  private static final long MAX_RESERVE_MICROS = 28 * Micros.HOUR;

  /** The cost of a route that takes about two days. */
  private static final int SHORT_ROUTE_COST = 90;

  private static final float MIN_TRANSFER_COST = 0.1f;
  private static final float MAX_LONG_ROUTE_TRANSFER_COST = 0.45f;

  /** A crowd shares one channel, and its many sessions would pass tokens in circles. */
  private static final float CROWD_TRANSFER_COST = 0.2f;

  /** Returns how many of its {@code giverCount} tokens {@code giver} should pass on. */
  public int countTokensToGive(
      TokenSplit split,
      Candidate giver,
      NoteAge age,
      boolean inCrowd,
      int giverCount,
      int takerCount) {
    int keptCount = giver.origin() == Origin.SENDER ? 1 : 0;
    float cost = computeTransferCost(age, giver) + (inCrowd ? CROWD_TRANSFER_COST : 0);
    if (!split.hasReserve() || !isReserving(age)) {
      return split.countTokensToGive(giverCount, takerCount, keptCount, cost);
    }
    int count =
        split
            .applyReserve(maxReserveBonus)
            .countTokensToGive(giverCount, takerCount, keptCount, cost);
    // A reserve never denies a note its first carrier.
    return count == 0 && giverCount >= routineCopyLimit
        ? Math.min(1, split.countTokensToGive(giverCount, takerCount, keptCount, cost))
        : count;
  }

  /**
   * The cost grows with age, because most old notes are delivered already, and grows furthest on a
   * short, popular route, where nearly all are. It does not grow once a note has entered its
   * destination's village, where receipts soon remove the stale copies.
   */
  private float computeTransferCost(NoteAge age, Candidate giver) {
    Route route = giver.route();
    boolean arrived = route.resident() && giver.origin() == Origin.OTHER_VILLAGE;
    float overdueDays =
        arrived ? 0 : (float) Math.max(0, age.ageMicros() - Micros.DAY) / Micros.DAY;
    float limit =
        route.forecast() && route.meanCost() < SHORT_ROUTE_COST
            ? maxTransferCost
            : Math.min(maxTransferCost, MAX_LONG_ROUTE_TRANSFER_COST);
    return Math.min(limit, MIN_TRANSFER_COST + dailyTransferCost * overdueDays);
  }

  /**
   * A sender holds back the tokens of a young routine note, so that they can leave together with an
   * urgent successor, which ends the reserve.
   */
  public static boolean isReserving(NoteAge age) {
    return !age.urgent()
        && age.ageMicros()
            < Math.min(MAX_RESERVE_MICROS, age.lifetimeMicros() / RESERVE_LIFETIME_DIVISOR);
  }
}
