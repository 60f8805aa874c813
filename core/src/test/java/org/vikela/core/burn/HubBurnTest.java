package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The burn test with hubs and flapping coverage. It takes the properties of {@link BurnTest}. */
class HubBurnTest {
  private static final int SEED_COUNT = 20;
  private static final String[] EXPECTED_EVENTS = {
    "hub wiped",
    "uplink cut between frames",
    "note verified over hubs",
    "restored with the counter",
    "cancelled with a placeholder",
    "attachment COMPLETE"
  };

  @Test
  void promisesHoldWithHubs() {
    BurnTest.runSeeds("burn.seeds", SEED_COUNT, HubBurnTest::runSeed, EXPECTED_EVENTS);
  }

  @Test
  void promisesHoldAtAFacilityWithHubs() {
    BurnTest.runSeeds(
        "burn.facility_seeds", SEED_COUNT, FacilityRun::runSeedWithHubs, EXPECTED_EVENTS);
  }

  /** In this seed a hub that was short of flash once dropped the last copy of a title. */
  @Test
  void aHubKeepsATitleUntilItHasTwoCustodians() {
    assertThat(runSeed(83)).isNotEmpty();
  }

  /** In this seed a readmitted member has the only tombstone of an ODK edit. */
  @Test
  void membersWarnOfAnEditThatOneDeletedLocally() {
    assertThat(FacilityRun.runSeedWithHubs(400_072)).isNotEmpty();
  }

  static Map<String, Long> runSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      run.enableCancellations();
      run.enableHubs(seed);
      run.runActions(BurnTest.ACTION_COUNT, true);
      run.verifyProgress();
      return run.getWorld().eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.seeds=" + seed + ": " + e, e);
    }
  }
}
