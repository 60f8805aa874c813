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

class CrowdPresenceTest {
  /** In Meshtastic, every device answered each newcomer's identity, which swamped large events. */
  @Test
  void identityTrafficPerDeviceDoesNotGrowWithTheCrowd() {
    CrowdRun small = runScenario(new CrowdScenario(25, 1_500));
    CrowdRun large = runScenario(new CrowdScenario(150, 1_500));

    assertThat(large.getControlSeconds() / 150).isLessThan(small.getControlSeconds() / 25);
    assertThat(large.getControlSeconds()).isLessThan(0.01 * 1_400);
    assertThat(large.streamRecords(HistoryRecord.SessionEnded.class).count()).isLessThan(4 * 150);
  }

  @Test
  void devicesThatArriveAtOneInstantElectOneCoordinator() {
    CrowdScenario scenario = new CrowdScenario(80, 900);
    IntStream.range(0, 80).forEach(device -> scenario.setAttendance(device, 100, 900));
    scenario.addNote(50, 3, 70, true);

    CrowdRun run = runScenario(scenario);

    assertThat(listCoordinators(run, 0, 80, 250)).hasSize(1).doesNotContain(CrowdRun.OUTSIDE);
    assertShownBetween(run, 70, 100, 220);
  }

  @Test
  void devicesThatArriveTogetherLateDeliverToEachOtherWithinTwoMinutes() {
    CrowdScenario scenario = new CrowdScenario(100, 1_200);
    IntStream.range(80, 100).forEach(device -> scenario.setAttendance(device, 400, 1_200));
    IntStream.range(80, 90).forEach(device -> scenario.addNote(50, device, device + 10, true));

    CrowdRun run = runScenario(scenario);

    IntStream.range(90, 100).forEach(device -> assertShownBetween(run, device, 400, 520));
  }

  @Test
  void fewDevicesFormNoCrowd() {
    assertThat(listCoordinators(runScenario(new CrowdScenario(8, 900)), 0, 8, 800))
        .containsExactly(CrowdRun.OUTSIDE);
  }

  @Test
  void devicesLeaveCrowdModeWhenTheyDepartOrTheCrowdThins() {
    CrowdScenario scenario = new CrowdScenario(40, 900);
    IntStream.range(0, 4).forEach(device -> scenario.setAttendance(device, 100, 2_000));

    CrowdRun run = runScenario(scenario);

    assertThat(listCoordinators(run, 0, 40, 890)).doesNotContain(CrowdRun.OUTSIDE);
    assertThat(listCoordinators(run, 4, 40, 990)).containsExactly(CrowdRun.OUTSIDE);
    assertThat(listCoordinators(run, 0, 4, 1_300)).containsExactly(CrowdRun.OUTSIDE);
  }

  @Test
  void twoCrowdsThatMeetMerge() {
    CrowdScenario scenario = new CrowdScenario(32, 1_200);
    IntStream.range(0, 32).forEach(device -> scenario.setAttendance(device, 600, 1_200));
    scenario.addGroup(0, 16, 100, 600);
    scenario.addGroup(16, 32, 207, 600);
    scenario.addNote(590, 2, 30, true);

    CrowdRun run = runScenario(scenario);

    assertThat(listCoordinators(run, 0, 32, 590)).hasSize(2).doesNotContain(CrowdRun.OUTSIDE);
    assertThat(listCoordinators(run, 0, 32, 700)).hasSize(1).doesNotContain(CrowdRun.OUTSIDE);
    assertShownBetween(run, 30, 600, 720);
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "ble-wifi", "wifi-direct"})
  void urgentNotesArriveWithinTwoMinutesDuringFileTransfers(String profile) {
    CrowdScenario scenario = new CrowdScenario(60, 1_200);
    scenario.addTitle(0, 200_000_000, IntStream.range(1, 20));
    scenario.setAttendance(58, 700, 1_200);
    scenario.setAttendance(59, 800, 1_200);
    scenario.addNote(600, 10, 11, true);
    scenario.addNote(650, 58, 12, true);
    scenario.addNote(650, 13, 59, true);

    CrowdRun run =
        new CrowdRun(
            scenario.buildScenario(), Map.of("radio.profile", profile, "energy.period_s", "50000"));

    assertThat(run.computeLongestStallSeconds(600, 900)).isLessThan(100);
    assertShownBetween(run, 11, 600, 720);
    assertShownBetween(run, 12, 700, 820);
    assertShownBetween(run, 59, 800, 920);
  }

  @Test
  void routineNotesReachAttendeesAndTheVillagesOfAbsentDestinations() {
    CrowdScenario scenario = new CrowdScenario(60, 1_000);
    scenario.setAttendance(59, 1_100, 1_400);
    for (int device = 59 % CrowdScenario.VILLAGE_COUNT;
        device < 59;
        device += CrowdScenario.VILLAGE_COUNT) {
      scenario.setAttendance(device, 100, 1_400);
    }
    scenario.addNote(500, 1, 20, false);
    scenario.addNote(500, 2, 59, false);

    CrowdRun run = runScenario(scenario);

    assertShownBetween(run, 20, 500, 1_000);
    assertShownBetween(run, 59, 1_100, 1_400);
  }

  @Test
  void aSenderFetchesTheReceiptOfANoteThatACarrierDelivered() {
    CrowdScenario scenario = new CrowdScenario(60, 1_200);
    scenario.setAttendance(0, 700, 1_200);
    scenario.setAttendance(1, 1_190, 1_200);
    scenario.setAttendance(2, 750, 1_200);
    scenario.addNote(1, 0, 2, false);
    scenario.addGroup(0, 2, 10, 200);
    scenario.addGroup(1, 3, 300, 500);

    assertThat(runScenario(scenario).listEventSeconds(0, CommitEvent.OutboxChanged.class))
        .singleElement()
        .matches(seconds -> seconds > 750 && seconds < 1_100);
  }

  private static CrowdRun runScenario(CrowdScenario scenario) {
    return new CrowdRun(scenario.buildScenario(), Map.of());
  }

  private static void assertShownBetween(
      CrowdRun run, int device, double startSeconds, double endSeconds) {
    List<Double> seconds = run.listEventSeconds(device, CommitEvent.NoteShown.class);
    assertThat(seconds).hasSize(1);
    assertThat(seconds.get(0)).isBetween(startSeconds, endSeconds);
  }

  private static List<Integer> listCoordinators(
      CrowdRun run, int firstDevice, int endDevice, double seconds) {
    return IntStream.range(firstDevice, endDevice)
        .mapToObj(device -> run.getCoordinator(device, seconds))
        .distinct()
        .toList();
  }
}
