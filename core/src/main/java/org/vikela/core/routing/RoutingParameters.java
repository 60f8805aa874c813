package org.vikela.core.routing;

import java.util.List;
import org.vikela.core.kernel.Parameter;

/** The routers' settings. {@code journal/forwarding.md} gives what each one gains. */
final class RoutingParameters {
  static final Parameter PRIORITY_INHERITANCE =
      Parameter.createSwitch("router.priority_inheritance", true);

  /** Whether reach depends on the hour of the day. */
  static final Parameter TIME_OF_DAY = Parameter.createSwitch("router.time_of_day", true);

  /** Whether two holders of a note divide their tokens again. */
  static final Parameter REBALANCE = Parameter.createSwitch("router.rebalance", true);

  /** A delay of this many hours lowers reach by a factor of e. */
  static final Parameter DISCOUNT_HOURS = new Parameter("router.discount_h", 16, 2, 200);

  /** How strongly spare tokens prefer the device that meets more peers. */
  static final Parameter CONTACT_RATE_WEIGHT =
      new Parameter("router.contact_rate_weight", 1.1, 0, 4);

  static final Parameter PROPHET_ENCOUNTER = new Parameter("prophet.encounter", 0.1, 0, 1);
  static final Parameter PROPHET_BETA = new Parameter("prophet.beta", 0.9, 0, 1);
  static final Parameter PROPHET_GAMMA = new Parameter("prophet.hourly_gamma", 0.999, 0, 1);

  /** A peer is a better carrier if its predictability is higher by this factor. */
  static final Parameter PROPHET_MARGIN = new Parameter("prophet.margin", 1, 0, 100);

  static final List<Parameter> ALL =
      List.of(
          PRIORITY_INHERITANCE,
          TIME_OF_DAY,
          REBALANCE,
          DISCOUNT_HOURS,
          CONTACT_RATE_WEIGHT,
          PROPHET_ENCOUNTER,
          PROPHET_BETA,
          PROPHET_GAMMA,
          PROPHET_MARGIN);

  private RoutingParameters() {}
}
