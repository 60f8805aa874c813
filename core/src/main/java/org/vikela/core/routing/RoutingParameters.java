package org.vikela.core.routing;

import java.util.List;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.routing.reach.ReachEstimator;
import org.vikela.core.routing.split.AgePolicy;

/** The routers' settings. {@code journal/forwarding.md} gives what each one gains. */
final class RoutingParameters {
  static final Parameter ROUTINE_SPEND =
      new Parameter("copy_limit.routine_spend", 16, 2, 1_000_000);

  static final Parameter PRIORITY_INHERITANCE =
      Parameter.createSwitch("router.priority_inheritance", true);

  /** Whether reach depends on the hour of the day. */
  static final Parameter TIME_OF_DAY = Parameter.createSwitch("router.time_of_day", true);

  /** Whether two holders of a note divide their tokens again. */
  static final Parameter REBALANCE = Parameter.createSwitch("router.rebalance", true);

  /** A delay of this many hours lowers reach by a factor of e. */
  static final Parameter DISCOUNT_HOURS =
      new Parameter("router.discount_h", ReachEstimator.Settings.DEFAULT.discountHours(), 2, 200);

  /**
   * The limit on how strongly a sender holds back the tokens of a routine note for an urgent
   * successor.
   */
  static final Parameter RESERVE_BONUS = new Parameter("router.reserve_bonus", 0, 0, 10);

  /** What each day of a note's age after the first adds to the gain that a new copy must bring. */
  static final Parameter DAILY_TRANSFER_COST =
      new Parameter("router.daily_transfer_cost", AgePolicy.DEFAULT.dailyTransferCost(), 0, 10);

  static final Parameter MAX_TRANSFER_COST =
      new Parameter("router.max_transfer_cost", AgePolicy.DEFAULT.maxTransferCost(), 0, 10);

  static final Parameter PROPHET_ENCOUNTER = new Parameter("prophet.encounter", 0.1, 0, 1);
  static final Parameter PROPHET_BETA = new Parameter("prophet.beta", 0.9, 0, 1);
  static final Parameter PROPHET_GAMMA = new Parameter("prophet.hourly_gamma", 0.999, 0, 1);

  /** A peer is a better carrier if its predictability is higher by this factor. */
  static final Parameter PROPHET_MARGIN = new Parameter("prophet.margin", 1, 0, 100);

  static final List<Parameter> ALL =
      List.of(
          ROUTINE_SPEND,
          PRIORITY_INHERITANCE,
          TIME_OF_DAY,
          REBALANCE,
          DISCOUNT_HOURS,
          RESERVE_BONUS,
          DAILY_TRANSFER_COST,
          MAX_TRANSFER_COST,
          PROPHET_ENCOUNTER,
          PROPHET_BETA,
          PROPHET_GAMMA,
          PROPHET_MARGIN);

  private RoutingParameters() {}
}
