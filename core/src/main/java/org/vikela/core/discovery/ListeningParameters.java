package org.vikela.core.discovery;

import java.util.List;
import org.vikela.core.kernel.Parameter;

/** The settings of the listening policies. Each switch exists to measure one mechanism's gain. */
final class ListeningParameters {
  /** The energy that a device with an average contact rate spends to catch one more contact. */
  static final Parameter CONTACT_VALUE = new Parameter("listening.contact_value_j", 2_100, 1, 1e9);

  /** The least power of the probes for devices outside the shared windows. */
  static final Parameter FLOOR_POWER = new Parameter("listening.floor_mw", 0.1, 0.001, 100);

  static final Parameter TIME_OF_DAY = Parameter.createSwitch("listening.time_of_day", true);
  static final Parameter BURSTS = Parameter.createSwitch("listening.bursts", true);
  static final Parameter RENDEZVOUS = Parameter.createSwitch("listening.rendezvous", true);
  static final Parameter RAW_SKEW = Parameter.createSwitch("listening.raw_skew", true);
  static final Parameter PHASE_FEEDBACK = Parameter.createSwitch("listening.phase_feedback", true);
  static final Parameter CLOCK_ROOT = Parameter.createSwitch("listening.clock_root", true);
  static final Parameter FORMER_WINDOW = Parameter.createSwitch("listening.former_window", true);
  static final Parameter SILENCE_SEARCH = Parameter.createSwitch("listening.silence_search", true);
  static final Parameter ISOLATION_SEARCH =
      Parameter.createSwitch("listening.isolation_search", true);

  /** The factor on the value of a contact while the device holds an urgent note. */
  static final Parameter URGENT_FACTOR = new Parameter("listening.urgent_factor", 1.5, 1, 100);

  /**
   * The mean power of {@code periodic} and {@code linear}; 0 selects all that the budget allows.
   */
  static final Parameter PERIODIC_POWER = new Parameter("listening.periodic_mw", 0, 0, 1_000);

  /** The share by which {@code linear} raises its power around the predicted contact. */
  static final Parameter LINEAR_BOOST = new Parameter("listening.linear_boost", 0.1, 0, 1);

  static final List<Parameter> ALL =
      List.of(
          CONTACT_VALUE,
          FLOOR_POWER,
          TIME_OF_DAY,
          BURSTS,
          RENDEZVOUS,
          RAW_SKEW,
          PHASE_FEEDBACK,
          CLOCK_ROOT,
          FORMER_WINDOW,
          SILENCE_SEARCH,
          ISOLATION_SEARCH,
          URGENT_FACTOR,
          PERIODIC_POWER,
          LINEAR_BOOST);

  private ListeningParameters() {}
}
