package org.vikela.core.burn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.FaultyStore;
import org.vikela.core.testing.TestRadio;

/**
 * {@code -Dburn.seeds=FIRST-LAST} selects the seeds, as does {@code burn.facility_seeds}; a failure
 * names its seed.
 */
class BurnTest {
  static final int SEED_COUNT = 100;
  private static final int MAX_SEARCHED_SEEDS = 500;
  static final int ACTION_COUNT = 150;
  private static final int EXHAUSTIVE_ACTION_COUNT = 25;
  private static final long EXHAUSTIVE_SEED = 3;

  @Test
  @ExpectedToFail(message = "headquarters has no new report")
  void fleetReportsResumeAfterTheFaultsOfSeed6300061() {
    runSeed(6_300_061);
  }

  @Test
  void promisesHoldUnderRandomFaults() {
    runSeeds(
        "burn.seeds",
        SEED_COUNT,
        BurnTest::runSeed,
        "inbox gap",
        "note held back",
        "tokens REFUNDED",
        "copy REFUNDED",
        "note DELIVERED",
        "note EXPIRED_UNCONFIRMED",
        "note UNDELIVERABLE",
        "attachment COMPLETE",
        "attachment DELIVERED",
        "attachment EXPIRED_UNCONFIRMED",
        "attachment UNDELIVERABLE",
        "alert verified",
        "assignment verified",
        "copy GIVEN",
        "tokens RECEIVED",
        "disk swapped",
        "restored with the counter",
        "counter lost",
        "device enrolled",
        "note readdressed",
        "commit after a proven outage",
        "handover COMPLETE",
        "handover INCOMPLETE",
        "note file IMPORTED",
        "note file DUPLICATE",
        "note file EXPIRED",
        "note file UNDELIVERABLE",
        "custody released",
        "file COMPLETE",
        "file evicted",
        "commit in a crowd");
  }

  @Test
  void promisesHoldAtAFacility() {
    runSeeds(
        "burn.facility_seeds",
        SEED_COUNT,
        FacilityRun::runSeed,
        "inbox GAP",
        "inbox ELSEWHERE",
        "inbox DELETED",
        "note copied",
        "note recovered",
        "note held back",
        "key rotated",
        "handover COMPLETE",
        "note file IMPORTED",
        "device enrolled",
        "sent note deleted",
        "attachment COMPLETE",
        "attachment deleted",
        "confirmed with attachment DELIVERED",
        "restored with the counter",
        "loss suspected when PENDING",
        "lost note warned",
        "replication UNCONFIRMED",
        "replication SINGLE_MEMBER");
  }

  @Test
  void membersAgreeOnRetractionsAndDisputes() {
    runSeeds(
        "burn.facility_seeds",
        SEED_COUNT,
        FacilityRun::runSeedWithDisputes,
        "retraction applied",
        "retraction disputed",
        "retraction accepted",
        "retraction rejected",
        "revoked note trusted");
  }

  @Test
  void cancelledNotesAreNeverShownAndBlockNothing() {
    String[] expectedEvents = {"cancelled with a placeholder", "cancelled with no placeholder"};
    runSeeds("burn.seeds", SEED_COUNT, seed -> runSeed(seed, true), expectedEvents);
    runSeeds(
        "burn.facility_seeds", SEED_COUNT, seed -> FacilityRun.runSeed(seed, true), expectedEvents);
  }

  @Test
  void progressNeedsNoRebootAndNoLargerCache() {
    runSeeds(
        "burn.seeds",
        SEED_COUNT,
        BurnTest::runSeedWithoutReboot,
        "carrier verified",
        "request fitted a small cache");
  }

  /** A roster import leaves one member, who issues a sole receipt in the same step. */
  @Test
  void soleReceiptInTheStepOfARemovalIsTruthful() {
    assertThat(FacilityRun.runSeed(611)).isNotEmpty();
    assertThat(FacilityRun.runSeed(165)).isNotEmpty();
    assertThat(FacilityRun.runSeed(2_309)).isNotEmpty();
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(FacilityRun.runSeedWithSoleReceipt(seed))
          .containsKey("sole receipt in the step of a removal");
    }
  }

  /** The checker once rejected a sole receipt in this seed. */
  @Test
  void promisesHoldAcrossMemberRemovals() {
    assertThat(FacilityRun.runSeed(556)).containsKey("key rotated");
  }

  /** In each seed a sender once named a placeholder's successor as its oldest pending note. */
  @ParameterizedTest
  @ValueSource(longs = {35, 79})
  void oldestPendingNoteReleasesNoGapForACancelledOne(long seed) {
    assertThat(runSeed(seed, true)).doesNotContainKey("entry for a cancelled note");
  }

  /** In each seed a member far behind once had an {@code elsewhere} entry for a cancelled note. */
  @ParameterizedTest
  @ValueSource(longs = {70, 79})
  void memberFarBehindHasNoEntryForACancelledNote(long seed) {
    assertThat(FacilityRun.runSeed(seed, true)).containsKey("cancelled with no placeholder");
  }

  /** In each seed a note once waited for the lifetime of a cancelled one. */
  @ParameterizedTest
  @ValueSource(longs = {1_655, 3_300, 5_455, 6_444, 6_968, 7_250})
  void noteAfterAnExpiredAndACancelledOneGetsASecondReceipt(long seed) {
    assertThat(FacilityRun.runSeed(seed, true)).containsKey("cancelled with a placeholder");
  }

  /** In each seed a member once skipped a note whose sequence a restored sender had reused. */
  @ParameterizedTest
  @ValueSource(longs = {2_242, 2_971, 5_280, 6_195, 70_130})
  void noteWithAReusedSequenceGetsAnEntry(long seed) {
    assertThat(FacilityRun.runSeed(seed, true)).containsKey("restored with the counter");
  }

  /** In this seed a sender once discarded an attachment that a later member needed. */
  @Test
  void attachmentConfirmedByTheOnlyMemberGetsASecondReceipt() {
    assertThat(FacilityRun.runSeed(273, true)).containsKey("replication CONFIRMED");
  }

  @Test
  void promisesHoldWithCrashBeforeAndAfterEveryCommit() {
    int deviceCount = new World(EXHAUSTIVE_SEED).network.getDevices().size();
    int crashCount = 0;
    for (int deviceIndex = 0; deviceIndex < deviceCount; deviceIndex++) {
      boolean crashed = true;
      for (int boundary = 0; crashed; boundary++) {
        BurnRun run = new BurnRun(EXHAUSTIVE_SEED);
        FaultyStore store = run.getWorld().network.getDevice(deviceIndex).getStore();
        store.scheduleCrash(boundary);
        crashed =
            runScheduledFault(
                run,
                store::isCrashPending,
                "device " + deviceIndex + ", commit boundary " + boundary);
        crashCount += crashed ? 1 : 0;
      }
    }
    assertThat(crashCount).isGreaterThan(50);
  }

  @Test
  void promisesHoldWithCutAtEveryFrame() {
    int frameIndex = 0;
    for (boolean cut = true; cut; frameIndex++) {
      BurnRun run = new BurnRun(EXHAUSTIVE_SEED);
      TestRadio radio = run.getWorld().network.getRadio();
      radio.scheduleCut(frameIndex);
      cut = runScheduledFault(run, radio::isCutPending, "cut at frame " + frameIndex);
    }
    assertThat(frameIndex).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void sameSeedGivesSameCommitsAndFrames(long seed) {
    List<byte[]> digests = new ArrayList<>();
    for (long runSeed : new long[] {seed, seed, -seed}) {
      BurnRun run = new BurnRun(runSeed);
      run.runActions(ACTION_COUNT, true);
      digests.add(run.verifyProgress());
    }
    assertThat(digests.get(0)).isEqualTo(digests.get(1)).isNotEqualTo(digests.get(2));
  }

  /** In each seed a sender with one token once met its destination and failed to deliver. */
  @Test
  void senderWithoutSpareTokensMakesProgress() {
    for (long seed : new long[] {2_644, 6_290, 10_255, 18_354}) {
      assertThat(runSeed(seed)).isNotEmpty();
    }
  }

  /** In this seed only the revoked headquarters has its revocation when the faults end. */
  @Test
  void reportsReachTheSuccessorOfARevokedHeadquarters() {
    assertThat(runSeed(706)).isNotEmpty();
  }

  /** In this seed the only device that got the revocation of headquarters loses its store. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsArriveAfterTheRevocationOfHeadquartersIsLost(boolean reboots) {
    assertThat(reboots ? runSeed(4_775, true) : runSeedWithoutReboot(4_775)).isNotEmpty();
  }

  /** In this seed a restored member's load once required a commit, which its full store refused. */
  @Test
  void memberWithUnsharedFragmentsLoadsOnAFullStore() {
    assertThat(FacilityRun.runSeed(4_932)).containsKey("restored with the counter");
  }

  /** In each seed the original of a cloned destination once showed both forms of a note. */
  @ParameterizedTest
  @ValueSource(longs = {2_092, 2_995, 3_198})
  void clonedDestinationShowsAReaddressedNoteOnce(long seed) {
    new CloneRun(seed, CloneRun.Role.DESTINATION).runAndVerify();
  }

  /** In each seed a reload, or an image from before a fence, once defeated a carrier's session. */
  @ParameterizedTest
  @ValueSource(longs = {1_593, 2_212})
  void carrierDeliversUnlessItsDestinationCannotReceive(long seed) {
    runSeedsUntil("carrier verified", seed, BurnTest::runSeedWithoutReboot);
  }

  @ParameterizedTest
  @ValueSource(longs = {2_334, 2_404, 2_442, 2_489, 2_491, 2_581, 71_548})
  void seedThatOnceLeftACopyWithoutASecondReceiptPasses(long seed) {
    assertThat(FacilityRun.runSeed(seed)).isNotEmpty();
  }

  /** In a few seeds, an enrolled device gets no second receipt for a copy. */
  @ParameterizedTest
  @ValueSource(longs = {2_367, 2_374})
  void copyWithoutASecondReceiptEndsWithItsGracePeriod(long seed) {
    runSeedsUntil("copy in its grace period", seed, FacilityRun::runSeed);
  }

  /** In this seed a copy once lacked its second receipt until its grace period. */
  @Test
  void secondReceiptsEndEveryCopyBeforeItsGracePeriod() {
    assertThat(FacilityRun.runSeed(2_394)).doesNotContainKey("note in its grace period");
  }

  /**
   * In each seed the members once had only the tombstone of a note with a delivered attachment.
   * {@link FacilityCheckerTest} scripts that case.
   */
  @ParameterizedTest
  @ValueSource(longs = {1_763, 1_919})
  void promisesHoldWithDeletionsAndCancellations(long seed) {
    assertThatNoException().isThrownBy(() -> FacilityRun.runSeed(seed, true));
  }

  /**
   * Runs the seeds from {@code firstSeed} until one has {@code expectedEvent}. Any change of a
   * frame moves a rare event to other seeds, and each seed on the way must pass too.
   */
  static void runSeedsUntil(
      String expectedEvent, long firstSeed, Function<Long, Map<String, Long>> runner) {
    assertThat(
            LongStream.range(firstSeed, firstSeed + MAX_SEARCHED_SEEDS)
                .anyMatch(seed -> runner.apply(seed).containsKey(expectedEvent)))
        .as("'%s' in %d seeds from %d", expectedEvent, MAX_SEARCHED_SEEDS, firstSeed)
        .isTrue();
  }

  static void runSeeds(
      String property,
      int defaultCount,
      Function<Long, Map<String, Long>> runner,
      String... expectedEvents) {
    long[] range =
        Arrays.stream(System.getProperty(property, "1-" + defaultCount).split("-", 2))
            .mapToLong(Long::parseLong)
            .toArray();
    long lastSeed = range[range.length - 1];
    Map<String, Long> eventCounts = new ConcurrentHashMap<>();
    LongStream.rangeClosed(range[0], lastSeed)
        .parallel()
        .forEach(
            seed ->
                runner
                    .apply(seed)
                    .forEach((name, count) -> eventCounts.merge(name, count, Long::sum)));
    System.out.println(
        "burn seeds " + range[0] + "-" + lastSeed + ": " + new TreeMap<>(eventCounts));
    if (lastSeed - range[0] >= defaultCount - 1) {
      assertThat(eventCounts).containsKeys(expectedEvents);
    }
  }

  private static Map<String, Long> runSeed(long seed) {
    return runSeed(seed, false);
  }

  private static Map<String, Long> runSeed(long seed, boolean cancelsNotes) {
    try {
      BurnRun run = new BurnRun(seed);
      if (cancelsNotes) {
        run.enableCancellations();
      }
      run.runActions(ACTION_COUNT, true);
      run.verifyProgress();
      for (CloneRun.Role role : CloneRun.Role.values()) {
        new CloneRun(seed, role).runAndVerify();
      }
      return run.getWorld().eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.seeds=" + seed + ": " + e, e);
    }
  }

  private static Map<String, Long> runSeedWithoutReboot(long seed) {
    try {
      BurnRun run = new BurnRun(seed);
      if (seed % 4 >= 2) {
        run.enableCancellations();
      }
      run.runActions(ACTION_COUNT, true);
      run.verifyProgressWithoutReboot();
      return run.getWorld().eventCounts;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("rerun with -Dburn.seeds=" + seed + ": " + e, e);
    }
  }

  /** Returns whether the workload reached the scheduled fault. */
  private static boolean runScheduledFault(
      BurnRun run, Supplier<Boolean> isPending, String description) {
    try {
      run.runActions(EXHAUSTIVE_ACTION_COUNT, false);
      boolean reached = !isPending.get();
      run.verifyProgress();
      return reached;
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + EXHAUSTIVE_SEED + ", " + description + ": " + e, e);
    }
  }
}
