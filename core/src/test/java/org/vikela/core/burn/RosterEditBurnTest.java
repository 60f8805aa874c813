package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;

/**
 * The burn test with edits of names, villages and rights, each of which spreads from one device. A
 * second laptop edits, enrols, replaces and revokes too, and the two merge now and then.
 */
class RosterEditBurnTest {
  private static final long SEED_COUNT = Long.getLong("burn.edit_seed_count", 30);
  private static final int EDIT_COUNT = 30;

  private final Set<String> events = ConcurrentHashMap.newKeySet();

  @Test
  void promisesHoldWhileDevicesMoveAndLoseTheRightToPublish() {
    LongStream.rangeClosed(1, SEED_COUNT).parallel().forEach(this::runSeed);

    assertThat(events)
        .contains(
            "own move learned",
            "laptops merged",
            "enrolment by another laptop",
            "replacement by another laptop",
            "revocation by another laptop",
            "note DELIVERED",
            "tokens RECEIVED",
            "file COMPLETE",
            "custody released");
  }

  private void runSeed(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      World world = run.getWorld();
      ProgramAuthority first = run.getAuthority().getAuthority();
      ProgramAuthority second = run.addLaptop("second").getAuthority();
      for (int index = 0; index < EDIT_COUNT; index++) {
        run.runActions(BurnTest.ACTION_COUNT / EDIT_COUNT, true);
        editDevice(world, world.random.nextBoolean() ? first : second, "Name " + index);
        if (world.random.nextInt(5) == 0) {
          mergeLaptop(world.random.nextBoolean() ? first : second, first, second);
        }
      }
      mergeLaptop(first, first, second);
      run.verifyProgress();
      events.addAll(world.eventCounts.keySet());
      world.listEnrolled().forEach(this::verifyOwnEntry);
      assertThat(world.listEnrolled().stream().map(RosterEditBurnTest::getDigest).distinct())
          .as("roster digests")
          .hasSize(1);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + ": " + e, e);
    }
  }

  private void mergeLaptop(
      ProgramAuthority reader, ProgramAuthority first, ProgramAuthority second) {
    Roster other = (reader.equals(first) ? second : first).getRoster();
    if (reader.getMerger().mergeRoster(other.getLog()) > 0) {
      events.add("laptops merged");
    }
    reader.getMerger().repairRoster();
  }

  private static long getDigest(TestDevice device) {
    return device.read(Services::membership).getRoster().getEntrySet().getDigest();
  }

  private static void editDevice(World world, ProgramAuthority authority, String name) {
    String deviceId = world.pickFrom(world.listEnrolled()).getDeviceId();
    Member known = authority.findMember(deviceId);
    if (known == null || known.revoked()) {
      return;
    }
    authority.editMember(
        new Enrolment(
            deviceId, name, "village-" + world.random.nextInt(4), world.random.nextInt(3) > 0));
    Roster roster = authority.getRoster();
    world.tryCall(world.pickDevice(), services -> TestAuthority.importRoster(services, roster));
  }

  private void verifyOwnEntry(TestDevice device) {
    Membership membership = device.read(Services::membership);
    assertThat(membership.getSelf()).isEqualTo(membership.findMember(device.getIndex()));
    if (!membership.isOfOwnVillage(device.getIdentity().getMember())) {
      events.add("own move learned");
    }
  }
}
