package org.vikela.core.routing;

import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;

/** Scores a device against its peer as a carrier and as a spreader of notes for one destination. */
final class CarrierScorer {
  /**
   * The weights were fitted to costs up to this; both ends' costs are lowered together to meet it.
   */
  private static final int MAX_FITTED_COST = 160;

  /**
   * In the first days a larger difference is mostly a lack of history, and would stop spreading.
   */
  private static final int FIRST_COST_DIFFERENCE_LIMIT = 32;

  private static final int COST_DIFFERENCE_LIMIT_PER_DAY = 8;
  private static final int FINAL_COST_DIFFERENCE_LIMIT = 96;
  private static final double TYPICAL_CONTACTS_PER_DAY = 5;

  /**
   * An outsider who meets a resident is probably on the way to the destination, and keeps a copy.
   */
  private static final float RESIDENT_FIRST_PENALTY = 0.68f;

  private static final float RESIDENT_SPARE_BONUS = 0.45f;

  /**
   * In a crowd, outsiders count as this much more costly. Each resident is an independent chance,
   * whereas the outsiders of a village all depend on the same few travellers.
   */
  static final int CROWD_OUTSIDER_COST = 39;

  /** How readily a note spreads to new carriers, and how strongly spare tokens follow reach. */
  private record Weights(float firstTokenBonus, float spareReachWeight) {}

  private static final Weights WITHIN_VILLAGE = new Weights(3.48f, 0.38f);
  private static final Weights TO_BUSY_DESTINATION = new Weights(2.77f, 0.72f);

  /** Outsiders rarely meet an ordinary member by chance, so tokens wait for a good carrier. */
  private static final Weights TO_OTHER_VILLAGE = new Weights(0.72f, 0.72f);

  private final float contactRateWeight;
  private final int costDifferenceLimit;
  private final boolean inCrowd;

  CarrierScorer(Kernel kernel, boolean inCrowd) {
    this.inCrowd = inCrowd;
    contactRateWeight =
        (float) kernel.getPolicies().getValue(RoutingParameters.CONTACT_RATE_WEIGHT);
    long dayCount = kernel.getClock().getHabitMicros() / Micros.DAY;
    costDifferenceLimit =
        (int)
            Math.min(
                FINAL_COST_DIFFERENCE_LIMIT,
                FIRST_COST_DIFFERENCE_LIMIT + COST_DIFFERENCE_LIMIT_PER_DAY * dayCount);
  }

  TokenSplit.Side scoreCarrier(AdvertisedReach.Route route, AdvertisedReach.Route other) {
    int leastCost = Math.min(route.cost(), other.cost());
    int cost =
        Math.min(leastCost, MAX_FITTED_COST)
            + Math.min(route.cost() - leastCost, costDifferenceLimit);
    float logReach = -cost / Reach.COST_PER_LOG_UNIT;
    float logContactRate =
        (float) StrictMath.log(route.contactsPerDay() / TYPICAL_CONTACTS_PER_DAY);
    Weights weights = selectWeights(route, other);
    float first = logReach + weights.firstTokenBonus();
    float second = weights.spareReachWeight() * logReach + contactRateWeight * logContactRate;
    if (route.resident() && !other.resident()) {
      first += inCrowd ? CROWD_OUTSIDER_COST / Reach.COST_PER_LOG_UNIT : -RESIDENT_FIRST_PENALTY;
      second += RESIDENT_SPARE_BONUS;
    }
    return new TokenSplit.Side(route.memberIndex(), first, second);
  }

  private static Weights selectWeights(AdvertisedReach.Route route, AdvertisedReach.Route other) {
    if (route.resident() && other.resident()) {
      return WITHIN_VILLAGE;
    }
    boolean busy = Targets.isDeviceKey(route.key()) || Targets.isDeviceKey(other.key());
    boolean villageKnown = Targets.isVillageKey(route.key()) || Targets.isVillageKey(other.key());
    return villageKnown && !busy ? TO_OTHER_VILLAGE : TO_BUSY_DESTINATION;
  }
}
