package org.vikela.core.burn;

import java.util.function.Supplier;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestFlash;

/** The burn test for a module that has a real store. */
public final class FlashBurn {
  private FlashBurn() {}

  /** Runs {@code seed} with a store from {@code flashFactory} under each initial device. */
  public static void runSeed(long seed, Supplier<TestFlash> flashFactory) {
    try {
      BurnRun run = new BurnRun(seed);
      for (TestDevice device : run.getWorld().network.getDevices()) {
        device.getStore().attachFlash(flashFactory.get());
      }
      run.runActions(BurnTest.ACTION_COUNT, true);
      run.verifyProgress();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("burn seed " + seed + ": " + e, e);
    }
  }
}
