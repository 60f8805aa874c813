package org.vikela.training.mobility;

import org.vikela.scenario.Scenario;
import org.vikela.scenario.generate.Parameter;
import org.vikela.scenario.generate.Preset;
import org.vikela.scenario.generate.Recipe;
import org.vikela.scenario.generate.Sampler;
import org.vikela.scenario.generate.ScenarioGenerator;

/** The kinds of mobility that the router is trained on. */
public enum Family {
  /** Whoever travels that day is the carrier. */
  IRREGULAR,
  /** Riders, supervisors and meetings keep weekly schedules. */
  WEEKLY,
  /**
   * Daily couriers and habits, as in the presets; sometimes with a hamlet or many small villages.
   */
  DAILY,
  /** Random moves between sites. */
  WAYPOINT,
  /** People who mix in one place for a few days. */
  VENUE,
  /** {@link #IRREGULAR} with mobile data in some places. */
  IRREGULAR_SIGNAL,
  /** {@link #WEEKLY} with mobile data in some places. */
  WEEKLY_SIGNAL;

  public Scenario generateScenario(long seed) {
    Sampler sampler = new Sampler(seed, name());
    Recipe ward =
        Recipe.of(Preset.WARD, seed)
            .with(Parameter.TITLES, 0)
            .with(Parameter.MARKET_SIZE, sampler.nextInt(60, 400));
    return switch (this) {
      case IRREGULAR, WEEKLY -> new RuralModel(sampler, this == WEEKLY, false).load();
      case IRREGULAR_SIGNAL, WEEKLY_SIGNAL ->
          new RuralModel(sampler, this == WEEKLY_SIGNAL, true).load();
      case DAILY -> ScenarioGenerator.generate(varyWard(ward, sampler)).load();
      case WAYPOINT -> ScenarioGenerator.generate(ward.with(Parameter.MOBILITY, "waypoint")).load();
      case VENUE -> VenueModel.generateScenario(sampler);
    };
  }

  private static Recipe varyWard(Recipe ward, Sampler sampler) {
    return switch (sampler.nextInt(0, 3)) {
      case 0 ->
          ward.with(Parameter.VILLAGES, 30)
              .with(Parameter.DEVICES, 900)
              .with(Parameter.MARKET_SIZE, 120);
      case 1 -> ward.with(Parameter.HAMLET_SIZE, sampler.nextInt(8, 30));
      default -> ward;
    };
  }
}
