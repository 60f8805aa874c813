package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.replay.testing.ScriptedRun.createFrames;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioEvent.BearerChanged;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.replay.testing.ScriptedRun.Received;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

/** Groups are created at 10 s, and joined at 12 s. */
class WifiGroupTest {
  private final ScriptedRun run = new ScriptedRun(100);

  @BeforeEach
  void addGathering() {
    run.addAttendees(0, 100, 0, 9);
  }

  /** BLE moves 500 kB from 10 s to 20 s, and Wi-Fi the other 1.5 MB of the frame. */
  @Test
  void frameContinuesOnWifiAfterTheJoin() {
    run.setValue("radio.frame_overhead_s", 0);
    run.addGroup(0, 2, 1);
    run.addCommand(10, 0, new RadioCommand.Send(1, createFrames(1, 2_000_000), false));
    run.addCommand(30, 0, new RadioCommand.LeaveGroup());

    run.runScenario();

    assertThat(run.listEventSeconds(0, RadioEvent.GroupCreated.class)).containsExactly(12.0);
    assertThat(run.listEventSeconds(1, RadioEvent.FramesReceived.class)).containsExactly(20.77);
    for (int device : List.of(0, 1)) {
      assertThat(run.listEvents(device, BearerChanged.class))
          .containsExactly(createChange(20, Bearer.WIFI), createChange(30, Bearer.BASE));
    }
  }

  @Test
  void joinFailsIfTheGroupEndsMeanwhile() {
    run.addGroup(0, 0, 1);
    run.addCommand(15, 0, new RadioCommand.LeaveGroup());

    run.runScenario();

    assertThat(run.listEvents(1, BearerChanged.class))
        .containsExactly(createChange(20, Bearer.BASE));
    assertThat(run.listEvents(0, BearerChanged.class)).isEmpty();
  }

  @Test
  void groupHoldsSevenClientsOfWhichThreeReturnToBle() {
    run.addGroup(0, 0);
    for (int client = 1; client <= 8; client++) {
      run.addDial(5 + 5 * client, client, 0);
      run.addCommand(9 + 5 * client, client, new RadioCommand.JoinGroup(1));
    }
    run.addCommand(60, 8, new RadioCommand.Close(1));
    run.addCommand(70, 0, new RadioCommand.LeaveGroup());

    run.runScenario();

    assertThat(run.listEvents(7, BearerChanged.class))
        .containsExactly(createChange(52, Bearer.WIFI));
    assertThat(run.listEvents(8, BearerChanged.class))
        .containsExactly(createChange(57, Bearer.BASE));
    assertThat(run.listEvents(3, BearerChanged.class)).endsWith(createChange(70, Bearer.BASE));
    assertThat(run.listEventSeconds(4, RadioEvent.LinkClosed.class)).containsExactly(70.02);
  }

  @Test
  void clientLearnsOfItsOwnersCrashAfterTheTimeout() {
    run.addGroup(0, 0, 1);
    run.addFault(30, 0, FaultKind.CRASH, 50, 0);

    run.runScenario();

    assertThat(run.listEvents(1, BearerChanged.class))
        .containsExactly(createChange(20, Bearer.WIFI));
    assertThat(run.listEventSeconds(1, RadioEvent.LinkClosed.class)).containsExactly(35.0);
  }

  @Test
  void channelOutOfRangeFailsTheRun() {
    run.addGroup(0, 3);

    assertThatThrownBy(run::runScenario)
        .hasMessageContaining("selected channel 3, but channelCount is 3");
  }

  private static Received<BearerChanged> createChange(double seconds, Bearer bearer) {
    return new Received<>(Micros.fromSeconds(seconds), new BearerChanged(1, bearer));
  }
}
