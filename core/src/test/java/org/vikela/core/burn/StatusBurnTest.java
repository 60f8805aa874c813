package org.vikela.core.burn;

import org.junit.jupiter.api.Test;

/** Runs the facility's burn test with a {@link StatusWorkload}. */
class StatusBurnTest {
  private static final int SEED_COUNT = 45;

  @Test
  void aStatusWasSetBySomebodyAndChangesBackOnlyByACorrection() {
    BurnTest.runSeeds(
        "burn.facility_seeds",
        SEED_COUNT,
        FacilityRun::runSeedWithStatuses,
        "sender shows HANDLED",
        "sender shows SEEN",
        "sender shows COMPLETED",
        "sender's status corrected",
        "member's status corrected",
        "status verified at the sender",
        "retraction applied",
        "retraction disputed",
        "note erased by retention",
        "sent note deleted",
        "note verified over hubs",
        "restored with the counter");
  }
}
