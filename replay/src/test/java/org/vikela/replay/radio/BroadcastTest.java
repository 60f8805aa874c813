package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.vikela.replay.testing.ScriptedRun.createFrames;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent.BroadcastCompleted;
import org.vikela.core.platform.RadioEvent.BroadcastReceived;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.FaultKind;

class BroadcastTest {
  /** With the frame overhead, a frame of this size takes 0.1 s. */
  private static final int FRAME_BYTES = 49_900;

  private final ScriptedRun run = new ScriptedRun(100);

  @BeforeEach
  void broadcastForTenSeconds() {
    run.addAttendees(0, 50, 0, 30);
    run.addCommand(10, 0, new RadioCommand.Broadcast(createFrames(100, FRAME_BYTES)));
  }

  @Test
  void burstReachesListenersInRangeAsOneEvent() {
    run.addListening(0, 1);
    run.addListening(0, 40);

    run.runScenario();

    assertThat(run.listEventSeconds(0, BroadcastCompleted.class)).containsExactly(20.0);
    assertThat(run.listEventSeconds(1, BroadcastReceived.class)).containsExactly(20.02);
    assertThat(listFrameIndexes(1)).hasSize(100).isSorted();
    assertThat(listFrameIndexes(2)).as("asleep").isEmpty();
    assertThat(listFrameIndexes(40)).as("out of range").isEmpty();
    assertThat(run.getTotals(0).transferJoules()).isCloseTo(10 * 0.9 + 0.03, within(1e-6));
    assertThat(run.getTotals(1).transferJoules()).isCloseTo(10 * (0.5 - 0.15), within(1e-6));
  }

  @Test
  void onlyFramesWhollyInsideListeningTimeAreHeard() {
    run.addCycle(10.05, 1, 5, 0.3, 0);
    run.addListening(12.05, 2);
    run.addListening(12.15, 2);
    run.addCommand(12.35, 2, new RadioCommand.SetSchedule(List.of(), 0));

    run.runScenario();

    assertThat(listFrameIndexes(1)).containsExactly(1, 2, 51, 52);
    assertThat(listFrameIndexes(2)).containsExactly(21, 22);
  }

  @Test
  void receiverThatArrivesAndLeavesGetsTheFramesBetween() {
    run.addAttendees(15.05, 15.45, 30, 1);
    run.addListening(0, 30);

    run.runScenario();

    assertThat(listFrameIndexes(30)).containsExactly(51, 52, 53);
  }

  @Test
  void lossIsIndependentForEachReceiver() {
    run.setValue("radio.broadcast_loss", 0.1);
    IntStream.range(1, 30).forEach(device -> run.addListening(0, device));

    run.runScenario();

    List<List<Integer>> received = IntStream.range(1, 30).mapToObj(this::listFrameIndexes).toList();
    assertThat(received).doesNotHaveDuplicates();
    assertThat(received.stream().mapToInt(List::size).average().orElseThrow())
        .isCloseTo(90, within(2.0));
  }

  @Test
  void restrictedProfileReachesLinkedPeersOnly() {
    run.setValue("radio.profile", "ble-wifi");
    run.addListening(0, 1);
    run.addListening(0, 2);
    run.addCommand(1, 0, new RadioCommand.Connect(1));

    run.runScenario();

    assertThat(listFrameIndexes(1)).hasSize(100);
    assertThat(listFrameIndexes(2)).isEmpty();
  }

  @Test
  void radioFailureTruncatesTheBurstAndStillCompletesIt() {
    run.addListening(0, 1);
    run.addFault(10.25, 0, FaultKind.RADIO_OFF, 80, 0);
    run.addCommand(30, 0, new RadioCommand.Broadcast(createFrames(1, FRAME_BYTES)));

    run.runScenario();

    assertThat(listFrameIndexes(1)).containsExactly(0, 1);
    assertThat(run.listEvents(0, BroadcastCompleted.class)).hasSize(2);
  }

  private List<Integer> listFrameIndexes(int device) {
    return run.listEvents(device, BroadcastReceived.class).stream()
        .flatMap(received -> received.event().frames().stream())
        .map(frame -> (int) frame[0])
        .toList();
  }
}
