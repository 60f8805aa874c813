package org.vikela.core.routing.reach;

import java.util.List;

/**
 * One device's route to one destination. A cost is {@code -32 ln(reach)}.
 *
 * @param key the most specific target of the destination that the device has a route to
 * @param resident whether the device lives in the destination's village
 * @param forecast whether the hour is known to matter; if not, all costs are equal
 * @param laterCosts the costs at {@link #LATER_HOURS} from now
 */
public record Route(
    int key, boolean resident, boolean forecast, int cost, int[] laterCosts, int meanCost) {
  public static final List<Integer> LATER_HOURS = List.of(1, 3, 7, 14, 20);

  /**
   * In a crowd, outsiders rank as this much more costly. Each resident is an independent chance,
   * whereas the outsiders of a village all depend on the same few travellers.
   */
  private static final int CROWD_OUTSIDER_COST = 39;

  /** Returns the cost by which a crowd ranks its carriers. */
  public int getCrowdCost() {
    return cost + (resident ? 0 : CROWD_OUTSIDER_COST);
  }

  /** Returns whether the destination is busy, and so has a route of its own in other villages. */
  public boolean isToBusyDestination() {
    return Targets.isDeviceKey(key);
  }

  /** Returns whether the route leads only to the destination's village or to the backbone. */
  public boolean isIndirect() {
    return !Targets.isDeviceKey(key) && !Targets.isLocalKey(key);
  }
}
