package org.vikela.core.burn;

import java.util.Map;
import org.vikela.core.routing.Router;

/** The burn test for a module that has its own router. */
public final class RouterBurn {
  private RouterBurn() {}

  /** Runs {@code seed} with {@code router} on every device, and returns its event counts. */
  public static Map<String, Long> runSeed(long seed, Router.Factory router) {
    try {
      BurnRun run = new BurnRun(seed);
      run.getWorld().network.setRouter(router);
      run.runActions(BurnTest.ACTION_COUNT, true);
      run.verifyProgress();
      return run.getWorld().eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("burn seed " + seed + ": " + e, e);
    }
  }
}
