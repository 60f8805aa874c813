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

class CrowdTransferTest {
  private static final int DEVICE_COUNT = 30;
  private static final long VIDEO_BYTES = 100_000_000;
  private static final int VIDEO_SEGMENTS = 14;

  private final CrowdScenario scenario = new CrowdScenario(DEVICE_COUNT, 1_300);

  @Test
  void rotatingSendersBroadcastAPopularTitleOnceAndALateArrivalGetsItToo() {
    scenario.setAttendance(DEVICE_COUNT - 1, 1_000, 1_300);

    CrowdRun run = runRelease(Map.of());

    for (int device = 1; device < DEVICE_COUNT; device++) {
      assertThat(run.listEventSeconds(device, CommitEvent.FileCompleted.class)).hasSize(1);
    }
    assertThat(run.listBroadcasts()).hasSizeBetween(VIDEO_SEGMENTS, VIDEO_SEGMENTS + 2);
    assertThat(run.listBroadcasts().stream().map(CrowdRun.Transmission::device).distinct())
        .hasSizeGreaterThan(1);
  }

  @Test
  void aCrashOfTheCoordinatorOrTheBroadcasterStallsTheChannelForUnderThirtySeconds() {
    CrowdRun reference = runRelease(Map.of());
    CrowdRun.Transmission burst = reference.listBroadcasts().get(2);
    double seconds = burst.startSeconds() + 0.1;

    for (int device : List.of(burst.device(), reference.getCoordinator(burst.device(), seconds))) {
      assertThat(
              reference
                  .repeatWithCrash(device, seconds)
                  .computeLongestStallSeconds(seconds, seconds + 120))
          .as("stall after the crash of device %d", device)
          .isLessThan(30);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "ble-wifi"})
  void aRareFormReachesItsRequesterAndACustodianInEveryVillage(String profile) {
    scenario.addTitle(20, 6_000_000, IntStream.of(25));

    CrowdRun run = new CrowdRun(scenario.buildScenario(), Map.of("radio.profile", profile));

    assertThat(run.listEventSeconds(25, CommitEvent.FileCompleted.class)).hasSize(1);
    assertThat(
            IntStream.range(0, DEVICE_COUNT)
                .filter(
                    device ->
                        !run.listEventSeconds(device, CommitEvent.CustodyChanged.class).isEmpty())
                .map(device -> device % CrowdScenario.VILLAGE_COUNT)
                .distinct())
        .hasSize(CrowdScenario.VILLAGE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "ble-wifi"})
  void noRadioRunsOutOfEnergyWhenTheBudgetIsSmallerThanTheDemand(String profile) {
    scenario.addTitle(1, 10 * VIDEO_BYTES, IntStream.range(2, DEVICE_COUNT));

    CrowdRun run =
        runRelease(
            Map.of("radio.profile", profile, "energy.budget_j", "600", "energy.period_s", "20000"));

    assertThat(run.computeLongestStallSeconds(100, 700)).isLessThan(500);
    assertThat(run.streamRecords(HistoryRecord.DeviceTotals.class))
        .isNotEmpty()
        .allMatch(totals -> totals.exhaustedMicros() == 0);
  }

  @Test
  void publisherThatSpentItsSpareEnergyStillDeliversItsVideo() {
    CrowdScenario drained = new CrowdScenario(DEVICE_COUNT, 3_990);
    drained.addTitle(0, 1_800_000_000, IntStream.rangeClosed(1, 3));
    for (int peer = 1; peer <= 3; peer++) {
      drained.addContact(0, peer, 1_000 * (peer - 1), 1_000 * peer - 110);
      drained.setAttendance(peer, 3_980, 3_990);
    }
    drained.setAttendance(0, 3_000, 3_990);
    drained.addTitle(0, VIDEO_BYTES, IntStream.range(4, DEVICE_COUNT));

    CrowdRun run = new CrowdRun(drained.buildScenario(), Map.of());

    for (int device = 4; device < DEVICE_COUNT; device++) {
      assertThat(run.listEventSeconds(device, CommitEvent.FileCompleted.class))
          .as("copies completed on device %d", device)
          .hasSize(1);
    }
  }

  @Test
  void requestsAreMetFromAnInventoryThatSpansSeveralBeacons() {
    int titleCount = 330;
    CrowdScenario large = new CrowdScenario(14, 3_000);
    for (int title = 0; title < titleCount; title++) {
      large.addTitle(
          0, 1_100_000 + title, title < 26 ? IntStream.of(1 + title / 2) : IntStream.empty());
    }
    large.setAttendance(0, 300, 3_000);

    CrowdRun run = new CrowdRun(large.buildScenario(), Map.of());

    assertThat(
            run.streamRecords(HistoryRecord.Commit.class)
                .flatMap(commit -> commit.decodeEvents().stream()))
        .filteredOn(
            event ->
                event instanceof CommitEvent.RequestChanged change
                    && change.state() == CommitEvent.RequestState.COMPLETE)
        .hasSize(26);
  }

  @Test
  void popularVideoIsSentAheadOfFormsThatWouldFillTheChannel() {
    for (int title = 0; title < 150; title++) {
      scenario.addTitle(
          title % 14, 5_000_000 + title, IntStream.range(0, 5).map(offset -> 16 + offset));
    }

    CrowdRun run = runRelease(Map.of());

    assertThat(IntStream.range(21, DEVICE_COUNT))
        .as("devices whose only request was opened and then completed")
        .allMatch(
            device -> run.listEventSeconds(device, CommitEvent.RequestChanged.class).size() == 2);
  }

  @Test
  void scarceAirtimeBringsEveryTitleToTheHostsRegionBeforeAnyToAllItsVillages() {
    int visitorCount = 4;
    int titleCount = 40;
    CrowdScenario market =
        new CrowdScenario(
            DEVICE_COUNT,
            1_700,
            device -> device < visitorCount ? device : visitorCount + device % 4);
    for (int title = 0; title < titleCount; title++) {
      market.addTitle(title % visitorCount, 30_000_000 + title, IntStream.empty());
    }

    CrowdRun run = new CrowdRun(market.buildScenario(), Map.of());

    assertThat(
            run.streamRecords(HistoryRecord.Commit.class)
                .filter(commit -> commit.device() >= visitorCount)
                .flatMap(commit -> commit.decodeEvents().stream())
                .filter(CommitEvent.FileCompleted.class::isInstance)
                .map(event -> ((CommitEvent.FileCompleted) event).title())
                .distinct())
        .hasSize(titleCount);
  }

  private CrowdRun runRelease(Map<String, String> settings) {
    scenario.addTitle(
        15, VIDEO_BYTES, IntStream.range(0, DEVICE_COUNT).filter(device -> device != 15));
    return new CrowdRun(scenario.buildScenario(), settings);
  }
}
