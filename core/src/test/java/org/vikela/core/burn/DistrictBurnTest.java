package org.vikela.core.burn;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

/**
 * The burn test in a programme with two districts, between which devices move. Each move spreads
 * from one device. It takes the properties of {@link BurnTest}.
 */
class DistrictBurnTest {
  private static final int SEED_COUNT = 30;
  private static final int MOVE_COUNT = 6;
  private static final List<String> DISTRICTS = List.of("West", "East", "West", "East", "");

  @Test
  void promisesHoldWhileDevicesMoveBetweenDistricts() {
    BurnTest.runSeeds(
        "burn.seeds",
        SEED_COUNT,
        DistrictBurnTest::runSeed,
        "own move learned",
        "note DELIVERED",
        "file COMPLETE",
        "custody released",
        "alert verified",
        "assignment verified");
  }

  static Map<String, Long> runSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      World world = run.getWorld();
      TestAuthority authority = run.getAuthority();
      List<TestDevice> devices = List.copyOf(world.network.getDevices());
      for (int index = 1; index < devices.size(); index++) {
        String district = DISTRICTS.get(2 * index / (devices.size() + 1));
        moveDevice(authority.getAuthority(), devices.get(index), district);
      }
      authority.pushRoster(devices.toArray(TestDevice[]::new));
      if (seed % 3 == 0) {
        run.enableHubs(seed);
      }
      for (int count = 0; count < MOVE_COUNT; count++) {
        run.runActions(BurnTest.ACTION_COUNT / MOVE_COUNT, true);
        moveRandomDevice(world, authority.getAuthority());
      }
      run.verifyProgress();
      return world.eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.seeds=" + seed + ": " + e, e);
    }
  }

  private static void moveRandomDevice(World world, ProgramAuthority authority) {
    TestDevice mover = world.pickFrom(world.listEnrolled());
    moveDevice(authority, mover, world.pickFrom(DISTRICTS));
    Roster roster = authority.getRoster();
    TestDevice informed = world.random.nextBoolean() ? mover : world.pickDevice();
    if (world
            .tryCall(informed, services -> TestAuthority.importRoster(services, roster))
            .isPresent()
        && informed.equals(mover)) {
      world.countEvent("own move learned");
    }
  }

  private static void moveDevice(ProgramAuthority authority, TestDevice device, String district) {
    Member member = authority.getMember(device.getDeviceId());
    authority.editMember(member.enrolment().withDistrict(district), "");
  }
}
