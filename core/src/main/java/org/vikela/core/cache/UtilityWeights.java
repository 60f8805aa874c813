package org.vikela.core.cache;

import java.util.List;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;

/**
 * The weights of {@link UtilityPolicy}; journal/file-regions.md says how they were fitted.
 *
 * @param minimumGainPerMegabyte speculative downloads of lower value are not started
 * @param placementDecay how fast gain falls with the device's rank in the title's placement order
 * @param demandGain the gain of a request that is known to be open
 * @param demandDecay how fast that gain falls with the rank, while the request is new
 * @param importFactor multiplies demand for a title that has no custodian in the village
 * @param exportFactor multiplies demand for a title that the villages of recent peers lack
 * @param spreadGain the gain of taking a title out of the only village that has it
 */
record UtilityWeights(
    double minimumGainPerMegabyte,
    double placementDecay,
    double demandGain,
    double demandDecay,
    double importFactor,
    double exportFactor,
    double spreadGain) {
  private static final Parameter MINIMUM_GAIN = new Parameter("caching.minimum_gain", 0.25, 0, 100);
  private static final Parameter PLACEMENT_DECAY =
      new Parameter("caching.placement_decay", 22, 0, 100);
  private static final Parameter DEMAND_GAIN = new Parameter("caching.demand_gain", 6, 0, 1000);
  private static final Parameter DEMAND_DECAY = new Parameter("caching.demand_decay", 13, 0, 100);
  private static final Parameter IMPORT_FACTOR =
      new Parameter("caching.import_factor", 2.3, 0, 100);
  private static final Parameter EXPORT_FACTOR =
      new Parameter("caching.export_factor", 150, 0, 1000);
  private static final Parameter SPREAD_GAIN = new Parameter("caching.spread_gain", 50, 0, 1000);

  static final List<Parameter> PARAMETERS =
      List.of(
          MINIMUM_GAIN,
          PLACEMENT_DECAY,
          DEMAND_GAIN,
          DEMAND_DECAY,
          IMPORT_FACTOR,
          EXPORT_FACTOR,
          SPREAD_GAIN);

  static UtilityWeights read(Policies policies) {
    return new UtilityWeights(
        policies.getValue(MINIMUM_GAIN),
        policies.getValue(PLACEMENT_DECAY),
        policies.getValue(DEMAND_GAIN),
        policies.getValue(DEMAND_DECAY),
        policies.getValue(IMPORT_FACTOR),
        policies.getValue(EXPORT_FACTOR),
        policies.getValue(SPREAD_GAIN));
  }
}
