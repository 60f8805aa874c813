package org.vikela.baselines.routing;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.routing.PlainSplit;
import org.vikela.core.routing.RoutedNote;
import org.vikela.core.routing.Router;
import org.vikela.core.routing.Routing;

/** The routers by name, and their settings. */
public final class RoutingBaselines {
  static final Parameter PROPHET_ENCOUNTER = new Parameter("prophet.encounter", 0.03, 0, 1);
  static final Parameter PROPHET_BETA = new Parameter("prophet.beta", 0.9, 0, 1);
  static final Parameter PROPHET_GAMMA = new Parameter("prophet.hourly_gamma", 0.999, 0, 1);

  /** A peer is a better carrier if its predictability is higher by this factor. */
  static final Parameter PROPHET_MARGIN = new Parameter("prophet.margin", 1, 0, 100);

  /** The predictability of a hub for any destination. A hub advertises no table. */
  static final Parameter PROPHET_HUB = new Parameter("prophet.hub", 0.9, 0, 1);

  public static final List<Parameter> PARAMETERS =
      List.of(
          PROPHET_ENCOUNTER,
          PROPHET_BETA,
          PROPHET_GAMMA,
          PROPHET_MARGIN,
          PROPHET_HUB,
          Routing.PRIORITY_INHERITANCE);

  private static final String EPIDEMIC = "epidemic";
  private static final Map<String, Router.Factory> FACTORIES =
      Map.of(
          Policies.OWN,
          Routing.DEFAULT_ROUTER,
          "direct",
          (kernel, membership) -> new Direct(),
          "spray-and-wait",
          (kernel, membership) -> new PlainSplit(),
          "spray-and-focus",
          (kernel, membership) ->
              new ProphetRouter(kernel, membership, ProphetRouter.Rule.SPRAY_THEN_FOCUS),
          "prophet",
          (kernel, membership) ->
              new ProphetRouter(kernel, membership, ProphetRouter.Rule.BETTER_CARRIERS_ONLY),
          EPIDEMIC,
          (kernel, membership) -> new Epidemic());

  public static final Set<String> NAMES = FACTORIES.keySet();

  private RoutingBaselines() {}

  /** Returns the router called {@code name}, which is one of {@link #NAMES}. */
  public static Router.Factory getFactory(String name) {
    return Objects.requireNonNull(FACTORIES.get(name), name);
  }

  /** Returns the settings that replace a scenario's under the router called {@code name}. */
  public static Map<String, String> getForcedSettings(String name) {
    String unlimited = Integer.toString(1 << 30);
    return name.equals(EPIDEMIC)
        ? Map.of(
            "copy_limit.urgent",
            unlimited,
            "copy_limit.routine",
            unlimited,
            Routing.ROUTINE_SPEND.key(),
            unlimited)
        : Map.of();
  }

  /** Only the sender carries a note. */
  private static final class Direct extends PlainSplit {
    @Override
    public boolean allowsRelaying() {
      return false;
    }

    @Override
    public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
      return 0;
    }
  }

  /** Every peer gets a copy, and a holder that runs low on tokens gets more. */
  private static final class Epidemic extends PlainSplit {
    private static final int REFILL_RATIO = 64;

    @Override
    public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
      return peerTokenCount <= note.getTokenCount() / REFILL_RATIO ? note.getTokenCount() / 2 : 0;
    }

    @Override
    public boolean isCloserTo(int destination) {
      return true;
    }
  }
}
