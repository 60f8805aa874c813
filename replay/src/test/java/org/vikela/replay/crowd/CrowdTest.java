package org.vikela.replay.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord;

class CrowdTest {
  private static final int DEVICE_COUNT = 60;
  private static final long VIDEO_BYTES = 200_000_000;
  private static final double END_SECONDS = 1_900;

  private final CrowdScenario scenario = new CrowdScenario(DEVICE_COUNT, END_SECONDS);

  /** Three channels carry 45 videos in the 1,620 s, of which the first doublings take 200. */
  @Test
  void admissionControlCompletesMoreVideosThanGreedyPairs() {
    addVideo();

    int ownCount = countVideos(runScenario(Map.of()));
    int pairwiseCount = countVideos(runScenario(Map.of("crowd", "pairwise")));

    assertThat(ownCount).isGreaterThanOrEqualTo(40).isGreaterThan(pairwiseCount);
  }

  @Test
  void videoCrossesAGatheringThatIsSixRangesLong() {
    scenario.setSpacing(4);
    scenario.addTitle(0, VIDEO_BYTES / 10, IntStream.range(1, DEVICE_COUNT));

    assertThat(countVideos(runScenario(Map.of()))).isEqualTo(DEVICE_COUNT - 1);
  }

  /**
   * Senders take a free channel by chance, so one crash says little. See
   * journal/crowd-admission.md.
   */
  @Test
  void crashOfAGroupsOwnerOrClientStallsItsChannelForUnderThirtySeconds() {
    addVideo();
    CrowdRun reference = runScenario(Map.of());
    List<CrowdRun.Batch> batches = reference.listBatches();

    List<Double> stallSeconds =
        IntStream.range(0, 18)
            .parallel()
            .mapToObj(
                index -> {
                  CrowdRun.Batch batch = batches.get(batches.size() * (6 + index / 2) / 20);
                  return reference
                      .repeatWithCrash(
                          index % 2 == 0 ? batch.device() : batch.receiver(), batch.seconds())
                      .computeLongestStallSeconds(
                          batch.channel(), batch.seconds(), batch.seconds() + 120);
                })
            .toList();

    assertThat(stallSeconds).allMatch(seconds -> seconds < 30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"android", "android-slow"})
  void urgentNotesArriveWithinAMinuteDuringFileTransfers(String profile) {
    addVideo();
    IntStream.range(0, 30)
        .forEach(sender -> scenario.addNote(600 + 30 * sender, sender, sender + 30, true));

    CrowdRun run = runScenario(Map.of("radio.profile", profile));

    for (int sender = 0; sender < 30; sender++) {
      assertThat(run.listEventSeconds(sender + 30, CommitEvent.NoteShown.class).get(0))
          .isLessThan(660 + 30 * sender);
    }
  }

  @Test
  void deviceDialsOnceAMinuteAfterItsFirstDozen() {
    long sessionCount =
        runScenario(Map.of()).streamRecords(HistoryRecord.SessionEnded.class).count();

    assertThat(sessionCount / DEVICE_COUNT).isBetween(25L, 12L + 30);
  }

  @Test
  void routineNotesReachAttendees() {
    IntStream.range(0, 30).forEach(sender -> scenario.addNote(50, sender, sender + 30, false));

    CrowdRun run = runScenario(Map.of());

    for (int destination = 30; destination < DEVICE_COUNT; destination++) {
      assertThat(run.listEventSeconds(destination, CommitEvent.NoteShown.class).get(0))
          .isLessThan(600);
    }
  }

  @Test
  void senderGetsTheReceiptOfANoteThatACarrierDelivered() {
    scenario.addNote(1, 0, 2, false);
    scenario.addContact(0, 1, 10, 200);
    scenario.addContact(1, 2, 300, 500);
    scenario.setAttendance(0, 700, END_SECONDS);
    scenario.setAttendance(2, 750, END_SECONDS);
    scenario.setAttendance(1, END_SECONDS - 10, END_SECONDS);

    CrowdRun run = runScenario(Map.of());

    assertThat(run.listEventSeconds(2, CommitEvent.NoteShown.class).get(0)).isLessThan(500);
    assertThat(run.listEventSeconds(0, CommitEvent.OutboxChanged.class))
        .singleElement()
        .satisfies(seconds -> assertThat(seconds).isBetween(750.0, 1_100.0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"android", "android-slow"})
  void rareFormReachesItsRequesterAndASecondCustodian(String profile) {
    scenario.addTitle(0, 6_000_000, IntStream.of(25));

    CrowdRun run = runScenario(Map.of("radio.profile", profile));

    assertThat(run.countCompletedFiles(25)).isOne();
    assertThat(IntStream.range(1, DEVICE_COUNT))
        .anyMatch(
            device -> !run.listEventSeconds(device, CommitEvent.CustodyChanged.class).isEmpty());
  }

  @Test
  void moreRareRequestsThanAnAdvertHoldsAreMetBesideAPopularVideo() {
    scenario.addTitle(0, VIDEO_BYTES, IntStream.range(2, DEVICE_COUNT));
    IntStream.range(20, 25)
        .forEach(publisher -> scenario.addTitle(publisher, 6_000_000, IntStream.of(1)));

    CrowdRun run = runScenario(Map.of());

    assertThat(run.countCompletedFiles(1)).isGreaterThanOrEqualTo(5);
  }

  @Test
  void titleThatNobodyRequestsGetsASecondCustodian() {
    scenario.addTitle(DEVICE_COUNT - 1, 6_000_000, IntStream.empty());

    CrowdRun run = runScenario(Map.of());

    assertThat(IntStream.range(0, DEVICE_COUNT - 1))
        .anyMatch(
            device -> !run.listEventSeconds(device, CommitEvent.CustodyChanged.class).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"android", "android-slow"})
  void noRadioRunsOutOfEnergyWhenTheBudgetIsSmallerThanTheDemand(String profile) {
    scenario.addTitle(0, VIDEO_BYTES / 2, IntStream.range(1, DEVICE_COUNT));
    scenario.addTitle(1, 5 * VIDEO_BYTES, IntStream.range(2, DEVICE_COUNT));

    CrowdRun run =
        runScenario(
            Map.of("radio.profile", profile, "energy.budget_j", "600", "energy.period_s", "20000"));

    assertThat(countVideos(run)).isPositive();
    assertNoRadioExhausted(run);
  }

  @Test
  void publisherThatSpentItsSpareEnergyStillDeliversItsVideo() {
    int deviceCount = 30;
    CrowdScenario drained = new CrowdScenario(deviceCount, 3_990);
    drained.addTitle(0, 1_800_000_000, IntStream.rangeClosed(1, 3));
    for (int peer = 1; peer <= 3; peer++) {
      drained.addContact(0, peer, 1_000 * (peer - 1), 1_000 * peer - 110);
      drained.setAttendance(peer, 3_980, 3_990);
    }
    drained.setAttendance(0, 3_000, 3_990);
    drained.addTitle(0, 100_000_000, IntStream.range(4, deviceCount));

    CrowdRun run = new CrowdRun(drained.buildScenario(), Map.of());

    for (int device = 4; device < deviceCount; device++) {
      assertThat(run.countCompletedFiles(device))
          .as("files completed on device %d", device)
          .isOne();
    }
    assertNoRadioExhausted(run);
  }

  private static void assertNoRadioExhausted(CrowdRun run) {
    assertThat(run.streamRecords(HistoryRecord.DeviceTotals.class))
        .isNotEmpty()
        .allMatch(totals -> totals.exhaustedMicros() == 0);
  }

  /** The publisher arrives last. */
  private void addVideo() {
    scenario.addTitle(DEVICE_COUNT - 1, VIDEO_BYTES, IntStream.range(1, DEVICE_COUNT - 1));
  }

  private CrowdRun runScenario(Map<String, String> settings) {
    return new CrowdRun(scenario.buildScenario(), settings);
  }

  private static int countVideos(CrowdRun run) {
    return IntStream.range(1, DEVICE_COUNT).map(run::countCompletedFiles).sum();
  }
}
