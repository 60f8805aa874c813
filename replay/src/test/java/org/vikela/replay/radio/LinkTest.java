package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.replay.testing.ScriptedRun.createFrames;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioCommand.Connect;
import org.vikela.core.platform.RadioCommand.Send;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioEvent.ConnectFailed;
import org.vikela.core.platform.RadioEvent.FramesReceived;
import org.vikela.core.platform.RadioEvent.LinkClosed;
import org.vikela.core.platform.RadioEvent.LinkOpened;
import org.vikela.core.platform.RadioEvent.LinkProgressed;
import org.vikela.core.platform.RadioEvent.SendCompleted;
import org.vikela.core.platform.ScanMode;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.Contact;

class LinkTest {
  private static final long FIRST_LINK = 1;

  private final ScriptedRun run = new ScriptedRun(200);

  @BeforeEach
  void connectTwoDevices() {
    run.addContact(0, 50, 0, 1);
    run.addDial(3, 0, 1);
  }

  @Test
  void batchArrivesAsOneEventAfterItsAirtimeAndTheLatency() {
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(4, 10_000), true));

    run.runScenario();

    assertThat(run.listEventSeconds(1, LinkOpened.class)).containsExactly(6.0);
    assertThat(run.listEventSeconds(0, SendCompleted.class)).containsExactly(10.8008);
    assertThat(run.listEventSeconds(1, FramesReceived.class)).containsExactly(10.8208);
    assertThat(run.listRecords(HistoryRecord.SessionEnded.class))
        .containsExactly(
            new HistoryRecord.SessionEnded(
                0, 1, 6_000_000, 50_000_000, 0, 40_000, 800_000, 10_800_800, false));
  }

  @Test
  void bothEndsHearOfALongFrameWhileItIsOnTheAir() {
    run.setValue("radio.ble_bytes_per_s", 1_000);
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(1, 17_000), false));

    run.runScenario();

    assertThat(run.listEventSeconds(0, LinkProgressed.class)).containsExactly(15.0, 20.0, 25.0);
    assertThat(run.listEventSeconds(1, LinkProgressed.class)).containsExactly(15.02, 20.02, 25.02);
  }

  @ParameterizedTest
  @CsvSource({"android, 55", "android-slow, 70"})
  void lossOfRangeIsSilentAndLosesWhatWasSentMeanwhile(String profile, double closedSeconds) {
    run.setValue("radio.profile", profile);
    run.setValue("radio.ble_bytes_per_s", 50_000);
    run.addCommand(48.8, 0, new Send(FIRST_LINK, createFrames(4, 25_000), true));
    run.addCommand(52, 0, new Send(FIRST_LINK, createFrames(1, 25_000), true));
    run.addContact(53, 54, 0, 2);

    run.runScenario();

    assertThat(run.listEvents(1, FramesReceived.class))
        .flatExtracting(received -> received.event().frames())
        .containsExactly(new byte[] {0}, new byte[] {1});
    assertThat(run.listEventSeconds(0, SendCompleted.class)).containsExactly(50.8008, 52.5002);
    assertThat(run.listEventSeconds(0, LinkClosed.class)).containsExactly(closedSeconds);
    assertThat(run.listEventSeconds(1, LinkClosed.class)).containsExactly(closedSeconds);
  }

  @Test
  void coalescingDelaysTimersAndEventsToTheNextTick() {
    run.setCoalescingSeconds(0.5);
    run.addCommand(10.1, 0, new Send(FIRST_LINK, createFrames(1, 5_000), true));
    run.addCommand(10.3, 0, new Send(FIRST_LINK, createFrames(2, 5_000), true));

    run.runScenario();

    assertThat(run.listEventSeconds(0, SendCompleted.class)).containsExactly(11.02, 11.02);
    assertThat(run.listEventSeconds(1, FramesReceived.class)).containsExactly(11.02, 11.02);
    assertThat(run.listEvents(1, FramesReceived.class))
        .extracting(received -> received.event().frames().size())
        .containsExactly(1, 2);
  }

  @Test
  void longBatchArrivesInParts() {
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(12, 10_000), false));

    run.runScenario();

    assertThat(run.listEvents(1, FramesReceived.class))
        .extracting(received -> received.event().frames().size())
        .containsExactly(5, 5, 2);
  }

  @Test
  void closeFollowsTheQueuedFramesAndIsReportedToThePeerOnly() {
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(1, 50_000), false));
    run.addCommand(10, 0, new RadioCommand.Close(FIRST_LINK));

    run.runScenario();

    assertThat(run.listEvents(1, RadioEvent.class))
        .extracting(ScriptedRun.Received::event)
        .hasExactlyElementsOfTypes(LinkOpened.class, FramesReceived.class, LinkClosed.class);
    assertThat(run.listEventSeconds(1, LinkClosed.class)).containsExactly(11.0202);
    assertThat(run.listEvents(0, LinkClosed.class)).isEmpty();
  }

  @Test
  void resetDropsQueuedFramesWithoutAnEventForItsDevice() {
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(1, 50_000), true));
    run.addCommand(10.5, 0, new RadioCommand.Reset());

    run.runScenario();

    assertThat(run.listEventSeconds(0, RadioEvent.class)).endsWith(6.0);
    assertThat(run.listEvents(1, FramesReceived.class)).isEmpty();
    assertThat(run.listEventSeconds(1, LinkClosed.class)).containsExactly(10.52);
  }

  @Test
  void crossedDialsOpenOneLinkWithOneInitiator() {
    run.addDial(4, 1, 0);

    run.runScenario();

    assertThat(run.listEvents(0, LinkOpened.class))
        .extracting(ScriptedRun.Received::event)
        .containsExactly(new LinkOpened(FIRST_LINK, 1, true));
    assertThat(run.listEvents(1, LinkOpened.class))
        .extracting(ScriptedRun.Received::event)
        .containsExactly(new LinkOpened(FIRST_LINK, 0, false));
    assertThat(run.listEvents(1, ConnectFailed.class)).isEmpty();
  }

  @Test
  void dialNeedsAnAdvertisingPeerThatWasHeardWithinAMinute() {
    run.addContact(0, 200, 2, 3);
    run.addScan(0, 2, ScanMode.CONTINUOUS);
    run.addCommand(5, 2, new Connect(3));
    run.addAdvert(10, 3, AdvertInterval.MILLIS_100);
    run.addAdvert(12, 3, AdvertInterval.OFF);
    run.addCommand(15, 2, new Connect(3));
    run.addScan(20, 2, ScanMode.OFF);
    run.addAdvert(21, 3, AdvertInterval.MILLIS_100);
    run.addCommand(72, 2, new Connect(3));

    run.runScenario();

    assertThat(run.listEventSeconds(2, ConnectFailed.class)).containsExactly(5.02, 18.0, 72.02);
  }

  @Test
  void secondDialFailsWhileOneIsPending() {
    run.addContact(0, 50, 0, 2);
    run.addDial(4, 0, 2);

    run.runScenario();

    assertThat(run.listEvents(0, ConnectFailed.class))
        .containsExactly(new ScriptedRun.Received<>(4_020_000, new ConnectFailed(2)));
    assertThat(run.listEventSeconds(0, LinkOpened.class)).containsExactly(6.0);
  }

  @Test
  void dialFailsIfThePeerLeavesMeanwhile() {
    run.addContact(0, 11, 2, 3);
    run.addContact(12, 20, 2, 3);
    run.addDial(10, 2, 3);

    run.runScenario();

    assertThat(run.listEventSeconds(2, ConnectFailed.class)).containsExactly(13.0);
    assertThat(run.listEvents(3, RadioEvent.class)).isEmpty();
  }

  @Test
  void dialsFailWithTheProfilesProbability() {
    ScriptedRun repeated = new ScriptedRun(20_010);
    repeated.setValue("radio.dial_failure", 0.15);
    repeated.setValue("radio.wake_mj", 0);
    repeated.addContact(0, 20_010, 0, 1);
    for (int seconds = 3; seconds < 20_000; seconds += 10) {
      repeated.addDial(seconds, 0, 1);
      repeated.addCommand(seconds + 4, 0, new RadioCommand.Reset());
    }

    repeated.runScenario();

    assertThat(repeated.listEvents(0, ConnectFailed.class).size()).isCloseTo(300, within(45));
  }

  @Test
  void limitOfThreeLinksAppliesToBothEnds() {
    run.addAttendees(0, 50, 10, 5);
    IntStream.range(11, 15).forEach(device -> run.addDial(device, device, 10));
    run.addDial(30, 10, 14);

    run.runScenario();

    assertThat(run.listEvents(10, LinkOpened.class)).hasSize(3);
    assertThat(run.listEventSeconds(14, ConnectFailed.class)).containsExactly(17.0);
    assertThat(run.listEventSeconds(10, ConnectFailed.class)).containsExactly(30.02);
  }

  @Test
  void pendingDialHoldsALink() {
    run.addAttendees(0, 50, 10, 5);
    IntStream.range(11, 14).forEach(device -> run.addDial(device, device, 10));
    run.addDial(15.5, 10, 14);

    run.runScenario();

    assertThat(run.listEventSeconds(13, ConnectFailed.class)).containsExactly(16.0);
    assertThat(run.listEventSeconds(14, LinkOpened.class)).containsExactly(18.5);
  }

  @ParameterizedTest
  @CsvSource({"1000, 13.0002", "1000000, 10.0602"})
  void contactRateCapsTheBearer(long bytesPerSecond, double expectedSeconds) {
    run.addContact(new Contact(0, 50_000_000, 2, 3, bytesPerSecond));
    run.addDial(3, 2, 3);
    run.addCommand(10, 2, new Send(FIRST_LINK, createFrames(1, 3_000), true));

    run.runScenario();

    assertThat(run.listEventSeconds(2, SendCompleted.class)).containsExactly(expectedSeconds);
  }

  @Test
  void linkSurvivesIntoAGatheringUntilAMoveOutOfRange() {
    run.addAttendeeAt(50, 100, 0, 0);
    run.addAttendeeAt(50, 60, 1, 10);
    run.addAttendeeAt(60, 70, 1, 30);
    run.addAttendeeAt(70, 100, 1, 50);

    run.runScenario();

    assertThat(run.listEventSeconds(0, LinkClosed.class)).containsExactly(75.0);
  }

  @Test
  void commandsWaitForTheCommit() {
    run.setCommitsPerAction(1);

    run.runScenario();

    assertThat(run.listEventSeconds(0, LinkOpened.class)).containsExactly(6.04);
  }

  @Test
  void oversizedFrameFailsTheRun() {
    run.addCommand(
        10, 0, new Send(FIRST_LINK, createFrames(1, Frame.MAX_UNICAST_BYTES + 1), false));

    assertThatThrownBy(run::runScenario).hasMessageContaining("over the limit of 2097152");
  }
}
