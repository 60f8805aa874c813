package org.vikela.baselines.listening;

import java.util.List;
import java.util.stream.Stream;
import org.vikela.core.discovery.Discovery;
import org.vikela.core.discovery.ListeningPolicy;
import org.vikela.core.discovery.PredictivePolicy;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Parameter;

/**
 * The listening policies that the product's is compared with. All run under its energy governor.
 */
public final class ListeningBaselines {
  private static final String PERIODIC = "periodic";
  private static final String LINEAR = "linear";
  private static final String NO_PREDICTION = "no-prediction";

  /**
   * The index in {@link PeriodicPolicy#MODES} of the mode of {@code periodic} and {@code linear}.
   */
  private static final Parameter LEVEL =
      new Parameter("listening.level", 3, 0, PeriodicPolicy.MODES.size() - 1);

  public static final List<String> NAMES =
      Stream.concat(Discovery.POLICY_NAMES.stream(), Stream.of(PERIODIC, LINEAR, NO_PREDICTION))
          .toList();
  public static final List<Parameter> PARAMETERS = List.of(LEVEL);

  private ListeningBaselines() {}

  /** Returns the policy that the {@code listening} setting names, which may be the product's. */
  public static ListeningPolicy createPolicy(Kernel kernel) {
    int level = (int) kernel.getPolicies().getValue(LEVEL);
    return switch (kernel.getPolicies().listening()) {
      case PERIODIC -> new PeriodicPolicy(level);
      case LINEAR -> new LinearPolicy(kernel.getClock(), level);
      case NO_PREDICTION -> removePrediction(new PredictivePolicy(kernel.getSettings()));
      default -> Discovery.createPolicy(kernel);
    };
  }

  /**
   * Gives {@code policy} the device's mean contact rate at every hour, and all its other inputs.
   */
  private static ListeningPolicy removePrediction(ListeningPolicy policy) {
    return (conditions, energyPrice) ->
        policy.selectMode(
            new ListeningPolicy.Conditions(
                conditions.aheadMicros(),
                conditions.meanContactsPerHour(),
                conditions.meanContactsPerHour(),
                conditions.outsideContactsPerDay(),
                conditions.stranded(),
                conditions.permanentNeighborCount()),
            energyPrice);
  }
}
