package org.vikela.core.routing;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.routing.reach.Route;
import org.vikela.core.routing.split.TokenSplit;

/** The two parts of a split that depend on a note's age and priority. */
final class AgePolicy {
  /** A sender's reserve ends after this fraction of the note's lifetime, or the maximum. */
  private static final int RESERVE_LIFETIME_DIVISOR = 6;

  private static final long MAX_RESERVE_MICROS = 28 * Micros.HOUR;

  /** The cost of a route that takes about two days. */
  private static final int SHORT_ROUTE_COST = 90;

  private static final float MAX_LONG_ROUTE_TRANSFER_COST = 0.45f;

  private final DeviceClock clock;
  private final int routineCopyLimit;
  private final float reserveBonus;
  private final float costPerMicro;
  private final float maxCost;

  AgePolicy(Kernel kernel) {
    clock = kernel.getClock();
    routineCopyLimit = kernel.getSettings().routineCopyLimit();
    Policies policies = kernel.getPolicies();
    reserveBonus = (float) policies.getValue(RoutingParameters.RESERVE_BONUS);
    costPerMicro = (float) (policies.getValue(RoutingParameters.DAILY_TRANSFER_COST) / Micros.DAY);
    maxCost = (float) policies.getValue(RoutingParameters.MAX_TRANSFER_COST);
  }

  /**
   * Returns the gain that a new copy must bring. It grows with age, because most old notes are
   * delivered already, and grows furthest on a short, popular {@code route}, where nearly all are.
   */
  float computeTransferCost(RoutedNote note, Route route) {
    long overdueMicros = Math.max(0, getAgeMicros(note) - Micros.DAY);
    float limit =
        route.forecast() && route.meanCost() < SHORT_ROUTE_COST
            ? maxCost
            : Math.min(maxCost, MAX_LONG_ROUTE_TRANSFER_COST);
    return Math.min(limit, TokenSplit.TRANSFER_COST + costPerMicro * overdueMicros);
  }

  /**
   * Returns the bonus of a sender's spare tokens. It holds back those of a young routine note, so
   * that they can leave together with an urgent successor, which ends the reserve.
   */
  float computeReserveBonus(RoutedNote note) {
    long lifetimeMicros = note.getExpiryMicros() - note.getPriorityStartMicros();
    long reserveMicros = Math.min(MAX_RESERVE_MICROS, lifetimeMicros / RESERVE_LIFETIME_DIVISOR);
    return !note.isUrgent() && getAgeMicros(note) < reserveMicros ? reserveBonus : 0;
  }

  boolean hasAllRoutineTokens(RoutedNote note) {
    return note.getTokenCount() >= routineCopyLimit;
  }

  private long getAgeMicros(RoutedNote note) {
    return clock.getAgeMicros() - note.getPriorityStartMicros();
  }
}
