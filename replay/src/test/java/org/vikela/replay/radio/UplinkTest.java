package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.replay.testing.ScriptedRun.createFrames;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent.FramesReceived;
import org.vikela.core.platform.RadioEvent.LinkClosed;
import org.vikela.core.platform.RadioEvent.LinkProgressed;
import org.vikela.core.platform.RadioEvent.NetworkChanged;
import org.vikela.core.platform.RadioEvent.SendCompleted;
import org.vikela.core.platform.RadioEvent.UplinkFailed;
import org.vikela.core.platform.RadioEvent.UplinkOpened;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Installation;

class UplinkTest {
  private static final int PHONE = 0;
  private static final int HUB = 1;
  private static final int OTHER = 2;
  private static final RadioCommand DIAL = new RadioCommand.OpenUplink("device-1");

  /** One segment with its headers each second. */
  private static final long BYTES_PER_SECOND = 1_440;

  private final ScriptedRun run = new ScriptedRun(1_000);

  @BeforeEach
  void addHub() {
    run.setInstallation(HUB, Installation.HUB);
  }

  @Test
  void coverageIsReportedAfterFiveSecondsForFreeAndItsEndNever() {
    run.addCoverage(100, 200, PHONE, 1_000);
    run.addCoverage(200, 300, PHONE, 2_000);
    run.addCoverage(400, 404, PHONE, 1_000);
    run.addCoverage(500, 600, PHONE, 1_000);
    run.addCommand(550, PHONE, new RadioCommand.Reset());
    run.addCommand(550, OTHER, new RadioCommand.Reset());
    run.runScenario();

    assertThat(run.listEventSeconds(PHONE, NetworkChanged.class))
        .containsExactly(105.0, 505.0, 550.02);
    assertThat(run.listEvents(PHONE, NetworkChanged.class))
        .allMatch(received -> received.event().equals(new NetworkChanged(true, true)));
    assertThat(run.listEvents(HUB, NetworkChanged.class))
        .extracting(ScriptedRun.Received::event)
        .containsExactly(new NetworkChanged(true, false));
    assertThat(run.getTotals(PHONE).discoveryJoules())
        .isCloseTo(run.getTotals(OTHER).discoveryJoules(), within(1e-9));
    assertThat(run.getTotals(PHONE).transferJoules()).isZero();
  }

  @Test
  void framesTakeTheirWireBytesAndHalfARoundTripInBothDirections() {
    openUplink(500);
    run.addCommand(120, PHONE, createSend(2, 1_400));
    run.addCommand(130, HUB, createSend(1, 4_200));
    run.addCommand(140, PHONE, new RadioCommand.Close(1));
    run.runScenario();

    assertThat(run.listEventSeconds(PHONE, UplinkOpened.class)).containsExactly(110.6);
    assertThat(run.listEventSeconds(HUB, UplinkOpened.class)).containsExactly(121.3);
    assertThat(run.listEventSeconds(HUB, FramesReceived.class)).containsExactly(121.3, 122.3);
    assertThat(run.listEventSeconds(PHONE, SendCompleted.class)).containsExactly(122.6);
    assertThat(run.listEventSeconds(PHONE, FramesReceived.class)).containsExactly(133.3);
    assertThat(run.listEventSeconds(HUB, SendCompleted.class)).containsExactly(133.6);
    assertThat(run.listEventSeconds(HUB, LinkClosed.class)).containsExactly(140.3);
    // Five segments; an open, an accept, two acknowledgements and a close.
    assertThat(run.listRecords(HistoryRecord.UplinkTotals.class))
        .extracting(HistoryRecord.UplinkTotals::byteCount)
        .containsExactly(5 * 1_440L + 5 * 40, 5 * 1_440L + 5 * 40);
  }

  @Test
  void wakeIsChargedAfterTenSecondsOfSilenceInEitherDirection() {
    run.setValue("radio.wake_mj", 0);
    run.setValue("uplink.wake_j", 7);
    run.setValue("uplink.active_mw", 500);
    openUplink(500);
    run.addCommand(119, PHONE, new RadioCommand.Send(1, createFrames(1, 1_400), false));
    run.addCommand(200, HUB, new RadioCommand.Send(1, createFrames(1, 2_800), false));
    run.addCommand(300, PHONE, new RadioCommand.Send(1, createFrames(1, 1_400), false));
    run.runScenario();

    double activeSeconds = 4 + 2 * 40.0 / BYTES_PER_SECOND;
    assertThat(run.getTotals(PHONE).transferJoules())
        .isCloseTo(3 * 7 + 0.5 * activeSeconds, within(1e-3));
  }

  @Test
  void longFrameReportsProgressAtBothEndsAndFollowsTheRate() {
    openUplink(130);
    run.addCoverage(130, 200, PHONE, 10 * BYTES_PER_SECOND);
    run.addCommand(120, PHONE, createSend(1, 20 * 1_400));
    run.runScenario();

    assertThat(run.listEventSeconds(HUB, LinkProgressed.class)).containsExactly(125.3, 130.3);
    assertThat(run.listEventSeconds(PHONE, LinkProgressed.class)).containsExactly(125.6, 130.6);
    assertThat(run.listEventSeconds(HUB, FramesReceived.class)).containsExactly(131.3);
  }

  @Test
  void endOfCoverageLosesTheLinkSilentlyAndForGood() {
    openUplink(122.5);
    run.addCoverage(150, 300, PHONE, BYTES_PER_SECOND);
    run.addCommand(120, PHONE, createSend(5, 1_400));
    run.addCommand(160, PHONE, createSend(1, 100));
    run.addCommand(160, HUB, createSend(1, 100));
    run.addCommand(400, PHONE, DIAL);
    run.runScenario();

    assertThat(run.listEventSeconds(HUB, FramesReceived.class)).containsExactly(121.3, 122.3);
    assertThat(run.listEvents(PHONE, FramesReceived.class)).isEmpty();
    for (int device : List.of(PHONE, HUB)) {
      assertThat(run.listEvents(device, SendCompleted.class)).isEmpty();
      assertThat(run.listEvents(device, LinkClosed.class)).isEmpty();
    }
    assertThat(run.listEventSeconds(PHONE, UplinkFailed.class)).containsExactly(415.0);
    assertThat(run.getTotals(PHONE).transferJoules()).isGreaterThan(3 * 5);
  }

  @Test
  void linkAndFramesInTransitOutlastContacts() {
    openUplink(500);
    run.addContact(110.2, 120.5, PHONE, OTHER);
    run.addContact(131.1, 400, PHONE, OTHER);
    run.addContact(121.1, 130.5, HUB, 3);
    run.addCommand(120, PHONE, createSend(1, 1_400));
    run.addCommand(130, HUB, createSend(1, 1_400));
    run.runScenario();

    assertThat(run.listEventSeconds(HUB, FramesReceived.class)).containsExactly(121.3);
    assertThat(run.listEventSeconds(PHONE, FramesReceived.class)).containsExactly(131.3);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE", "RADIO_OFF", "DISK_WIPE"})
  void stoppedHubIsSilentAndThenRefusesItsEarlierLinks(FaultKind kind) {
    openUplink(500);
    run.addCommand(120, PHONE, createSend(1, 1_400));
    run.addFault(200, HUB, kind, 100, 0);
    run.addCommand(210, PHONE, createSend(1, 1_400));
    run.addCommand(220, PHONE, DIAL);
    run.addCommand(310, PHONE, createSend(1, 1_400));
    run.addCommand(320, PHONE, DIAL);
    run.runScenario();

    assertThat(run.listEventSeconds(HUB, FramesReceived.class)).containsExactly(121.3);
    assertThat(run.listEventSeconds(PHONE, UplinkFailed.class)).containsExactly(235.0);
    assertThat(run.listEventSeconds(PHONE, LinkClosed.class)).containsExactly(311.6);
    assertThat(run.listEventSeconds(PHONE, UplinkOpened.class)).containsExactly(110.6, 320.6);
    assertThat(run.listEventSeconds(HUB, NetworkChanged.class)).containsExactly(5.0, 300.02);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "PAUSE", "RADIO_OFF", "DISK_WIPE"})
  void stoppedPhoneLosesItsLinkAndLearnsOfCoverageAgain(FaultKind kind) {
    openUplink(500);
    run.addCommand(120, PHONE, createSend(1, 1_400));
    run.addFault(200, PHONE, kind, 100, 0);
    run.addCommand(210, HUB, createSend(1, 100));
    run.addCommand(310, HUB, createSend(1, 100));
    run.runScenario();

    assertThat(run.listEvents(PHONE, FramesReceived.class)).isEmpty();
    assertThat(run.listEvents(HUB, LinkClosed.class)).isEmpty();
    assertThat(run.listEventSeconds(PHONE, NetworkChanged.class)).containsExactly(105.0, 300.02);
  }

  @Test
  void emptyBatteryEndsAnUplinkButMainsHasNoBudget() {
    run.setValue("energy.budget_j", 30);
    run.setInstallation(OTHER, Installation.MAINS);
    openUplink(900);
    run.addCoverage(100, 900, OTHER, BYTES_PER_SECOND);
    run.addCommand(110, OTHER, DIAL);
    run.addCommand(120, PHONE, createSend(1, 100 * 1_400));
    run.addCommand(120, OTHER, createSend(1, 100 * 1_400));
    run.runScenario();

    assertThat(run.listEvents(PHONE, LinkClosed.class)).hasSize(1);
    assertThat(run.listEvents(PHONE, SendCompleted.class)).isEmpty();
    assertThat(run.listEventSeconds(OTHER, SendCompleted.class)).containsExactly(220.6);
    assertThat(run.getTotals(OTHER).transferJoules()).isGreaterThan(85);
  }

  @Test
  void hubsReachEachOtherAndNobodyElseAccepts() {
    run.setInstallation(OTHER, Installation.HUB);
    run.addCoverage(0, 500, PHONE, BYTES_PER_SECOND);
    run.addCommand(10, OTHER, DIAL);
    run.addCommand(20, OTHER, createSend(1, 1_210));
    run.addCommand(30, HUB, new RadioCommand.OpenUplink("device-0"));
    run.runScenario();

    assertThat(run.listEventSeconds(HUB, FramesReceived.class)).containsExactly(20.3001);
    assertThat(run.listEventSeconds(HUB, UplinkFailed.class)).containsExactly(30.02);
  }

  /** Gives the phone coverage from 100 s, and dials at 110 s. */
  private void openUplink(double coverageEndSeconds) {
    run.addCoverage(100, coverageEndSeconds, PHONE, BYTES_PER_SECOND);
    run.addCommand(110, PHONE, DIAL);
  }

  private static RadioCommand createSend(int frameCount, int airBytes) {
    return new RadioCommand.Send(1, createFrames(frameCount, airBytes), true);
  }
}
