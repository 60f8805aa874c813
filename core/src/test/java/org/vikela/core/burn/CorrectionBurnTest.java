package org.vikela.core.burn;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs both kinds of burn test with a {@link CorrectionWorkload}, cancellations and retention. */
class CorrectionBurnTest {
  private static final int FACILITY_SEED_COUNT = 50;

  @Test
  void personalNotesAreMarkedByWhatIsShownOrHeldBack() {
    BurnTest.runSeeds(
        "burn.seeds",
        BurnTest.SEED_COUNT,
        CorrectionBurnTest::runPersonalSeed,
        "CORRECTION shown",
        "CORRECTION held back",
        "RETRACTION shown",
        "RETRACTION held back",
        "cancelled with a placeholder",
        "attachment COMPLETE",
        "disk swapped");
  }

  @Test
  void everyMemberShowsARetractionThatOneHoldsBack() {
    BurnTest.runSeedsUntil(
        "RETRACTION held back at the facility", 65, FacilityRun::runSeedWithCorrections);
  }

  @Test
  void everyMemberShowsWhatOneHoldsBack() {
    BurnTest.runSeeds(
        "burn.facility_seeds",
        FACILITY_SEED_COUNT,
        FacilityRun::runSeedWithCorrections,
        "CORRECTION shown",
        "CORRECTION held back",
        "EDIT shown",
        "EDIT held back",
        "RETRACTION held back",
        "colleague's note announced",
        "cancelled with a placeholder",
        "attachment COMPLETE",
        "note erased by retention",
        "restored with the counter");
  }

  /** In the first seed a member once copied an edit before the fact that marks its original. */
  @Test
  void copiedEditMarksItsOriginal() {
    BurnTest.runSeedsUntil("EDIT shown", 300_038, FacilityRun::runSeedWithCorrections);
  }

  private static Map<String, Long> runPersonalSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      run.enableCancellations();
      CorrectionWorkload corrections = new CorrectionWorkload(run.getWorld(), seed, false);
      run.runActions(BurnTest.ACTION_COUNT, true);
      corrections.stopEditing();
      run.verifyProgress();
      return run.getWorld().eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.seeds=" + seed + ": " + e, e);
    }
  }
}
