package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.replay.testing.ScriptedRun.createFrames;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioCommand.Connect;
import org.vikela.core.platform.RadioCommand.Send;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioEvent.ConnectFailed;
import org.vikela.core.platform.RadioEvent.FramesReceived;
import org.vikela.core.platform.RadioEvent.LinkClosed;
import org.vikela.core.platform.RadioEvent.LinkOpened;
import org.vikela.core.platform.RadioEvent.SendCompleted;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.Contact;

class LinkTest {
  private static final long FIRST_LINK = 1;

  private final ScriptedRun run = new ScriptedRun(100);

  @BeforeEach
  void connectTwoDevices() {
    run.addContact(0, 50, 0, 1);
    run.addListening(0, 1);
    run.addCommand(1, 0, new Connect(1));
  }

  @Test
  void batchArrivesAsOneEventAfterItsAirtimeAndTheLatency() {
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(4, 1_000_000), true));

    run.runScenario();

    assertThat(run.listEventSeconds(1, LinkOpened.class)).containsExactly(3.0);
    assertThat(run.listEventSeconds(0, SendCompleted.class)).containsExactly(12.0008);
    assertThat(run.listEventSeconds(1, FramesReceived.class)).containsExactly(12.0208);
    assertThat(run.listRecords(HistoryRecord.SessionEnded.class))
        .containsExactly(
            new HistoryRecord.SessionEnded(
                0, 1, 3_000_000, 50_000_000, 0, 4_000_000, 2_000_000, 12_000_800, false));
  }

  @Test
  void cutDeliversOnlyTheWholeFrames() {
    run.addCommand(48.8, 0, new Send(FIRST_LINK, createFrames(4, 1_000_000), true));

    run.runScenario();

    assertThat(run.listEvents(1, FramesReceived.class).get(0).event().frames())
        .containsExactly(new byte[] {0}, new byte[] {1});
    assertThat(run.listEvents(0, SendCompleted.class)).isEmpty();
    assertThat(run.listEventSeconds(0, LinkClosed.class)).containsExactly(50.02);
    assertThat(run.listEventSeconds(1, LinkClosed.class)).containsExactly(50.02);
  }

  @Test
  void longBatchArrivesInParts() {
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(12, 2_000_000), false));

    run.runScenario();

    assertThat(run.listEvents(1, FramesReceived.class))
        .extracting(received -> received.event().frames().size())
        .containsExactly(5, 5, 2);
  }

  @Test
  void closeFollowsTheQueuedFramesAndIsReportedToThePeerOnly() {
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(1, 2_000_000), false));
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
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(1, 2_000_000), true));
    run.addCommand(10.5, 0, new RadioCommand.Reset());

    run.runScenario();

    assertThat(run.listEventSeconds(0, RadioEvent.class)).containsExactly(3.0);
    assertThat(run.listEvents(1, FramesReceived.class)).isEmpty();
    assertThat(run.listEventSeconds(1, LinkClosed.class)).containsExactly(10.52);
  }

  @Test
  void crossedConnectsOpenOneLinkWithOneInitiator() {
    run.addCommand(0.5, 1, new Connect(0));
    run.addCommand(1.5, 1, new Connect(0));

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
  void sleepingPeerIsReachableOnlyAfterItsBeaconWasHeard() {
    run.addContact(0, 50, 2, 3);
    run.addListening(0, 2);
    run.addCommand(5, 2, new Connect(3));
    run.addCycle(10, 3, 1_000, 0, 1);
    run.addCommand(15, 2, new Connect(3));

    run.runScenario();

    assertThat(run.listEventSeconds(2, ConnectFailed.class)).containsExactly(7.0);
    assertThat(run.listEventSeconds(2, LinkOpened.class)).containsExactly(17.0);
  }

  @Test
  void connectFailsIfThePeerIsOutOfRangeOrLeavesDuringSetup() {
    run.addContact(10, 11, 1, 2);
    run.addCommand(5, 2, new Connect(1));
    run.addCommand(10, 2, new Connect(1));

    run.runScenario();

    assertThat(run.listEventSeconds(2, RadioEvent.class)).containsExactly(7.0, 12.0);
    assertThat(run.listEvents(2, ConnectFailed.class)).hasSize(2);
    assertThat(run.listEvents(1, ConnectFailed.class)).isEmpty();
  }

  @Test
  void linkLimitAppliesToBothEnds() {
    run.setValue("radio.max_links", 1);
    run.addContact(0, 50, 1, 2);
    run.addListening(0, 2);
    run.addCommand(5, 2, new Connect(1));
    run.addCommand(10, 1, new Connect(2));

    run.runScenario();

    assertThat(run.listEvents(2, ConnectFailed.class)).hasSize(1);
    assertThat(run.listEvents(1, ConnectFailed.class)).hasSize(1);
    assertThat(run.listEvents(2, LinkOpened.class)).isEmpty();
  }

  @Test
  void contactRateReplacesTheDefault() {
    run.addContact(new Contact(0, 50_000_000, 1, 2, 1_000));
    run.addCommand(1, 2, new Connect(1));
    run.addCommand(10, 2, new Send(FIRST_LINK, createFrames(1, 3_000), true));

    run.runScenario();

    assertThat(run.listEventSeconds(2, SendCompleted.class)).containsExactly(13.0002);
  }

  @Test
  void linkSurvivesFromAContactIntoAGathering() {
    run.addAttendees(50, 70, 0, 2);

    run.runScenario();

    assertThat(run.listEventSeconds(0, LinkClosed.class)).containsExactly(70.02);
  }

  @Test
  void coalescingDelaysLinkEventsToTheNextTickAndKeepsTheirOrder() {
    run.addCommand(2, 1, new RadioCommand.SetSchedule(List.of(), 0, 400_000));
    run.addCommand(10, 0, new Send(FIRST_LINK, createFrames(1, 10), false));
    run.addCommand(10.1, 0, new Send(FIRST_LINK, createFrames(1, 10), false));
    run.addCommand(10.2, 1, new RadioCommand.SetSchedule(List.of(), 0));
    run.addCommand(10.3, 0, new RadioCommand.Close(FIRST_LINK));

    run.runScenario();

    assertThat(run.listEventSeconds(0, RadioEvent.class)).containsExactly(3.0);
    assertThat(run.listEventSeconds(1, RadioEvent.class)).containsExactly(3.2, 10.4, 10.4, 10.4);
    assertThat(run.listEvents(1, RadioEvent.class).get(3).event()).isInstanceOf(LinkClosed.class);
  }

  @Test
  void commandsWaitForTheCommit() {
    run.setCommitsPerAction(2);

    run.runScenario();

    assertThat(run.listEventSeconds(0, LinkOpened.class)).containsExactly(3.04);
  }

  @Test
  void oversizedFrameFailsTheRun() {
    run.addCommand(
        10, 0, new Send(FIRST_LINK, createFrames(1, Frame.MAX_UNICAST_BYTES + 1), false));

    assertThatThrownBy(run::runScenario).hasMessageContaining("over the limit of 2097152");
  }
}
