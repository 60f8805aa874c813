package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The burn test with narrowband gateways. It takes the properties of {@link BurnTest}. */
class GatewayBurnTest {
  private static final int SEED_COUNT = 8;
  private static final String[] EXPECTED_EVENTS = {
    "gateway restarted between frames",
    "narrowband link cut",
    "narrowband frame repeated",
    "note verified over gateways",
    "restored with the counter",
    "cancelled with a placeholder"
  };

  @Test
  void promisesHoldWithGateways() {
    BurnTest.runSeeds("burn.seeds", SEED_COUNT, GatewayBurnTest::runSeed, EXPECTED_EVENTS);
  }

  @Test
  void promisesHoldAtAFacilityWithGateways() {
    BurnTest.runSeeds(
        "burn.facility_seeds", SEED_COUNT, FacilityRun::runSeedWithGateways, EXPECTED_EVENTS);
  }

  /** In this seed, a destination drops the body of a predecessor that has no spare token. */
  @Test
  void droppedBodyCrossesAgainInTheSameSession() {
    assertThat(runSeed(6_200_179)).containsKey("note verified over gateways");
  }

  /** Every third seed also has hubs. */
  private static Map<String, Long> runSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      run.enableCancellations();
      if (seed % 3 == 0) {
        run.enableHubs(seed);
      }
      GatewayWorkload gateways = new GatewayWorkload(run.getWorld(), seed);
      run.runActions(BurnTest.ACTION_COUNT, true);
      gateways.stopFaults();
      run.verifyProgressOverGateways(gateways);
      run.verifyProgress();
      return run.getWorld().eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.seeds=" + seed + ": " + e, e);
    }
  }
}
