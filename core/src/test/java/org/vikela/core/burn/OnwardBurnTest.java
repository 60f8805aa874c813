package org.vikela.core.burn;

import org.junit.jupiter.api.Test;

/** Runs an {@link OnwardRun} for each seed. */
class OnwardBurnTest {
  private static final int SEED_COUNT = 40;

  @Test
  void hospitalSeesTheTrueOriginIsWarnedAndReachesTheWorker() {
    BurnTest.runSeeds(
        "burn.onward_seeds",
        SEED_COUNT,
        OnwardRun::runSeed,
        "origin verified",
        "retraction applied at the hospital",
        "warning RETRACTED",
        "warning CORRECTED",
        "correction verified",
        "photo verified",
        "late photo added",
        "late photo sent apart",
        "outcome verified at the worker",
        "outcome verified after a deletion");
  }
}
