package org.vikela.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioEvent.AdvertHeard;
import org.vikela.core.platform.RadioEvent.LinkClosed;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ScanMode;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.NumberedOperation;
import org.vikela.replay.handset.Operation;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;

class FaultTest {
  private final ScriptedRun run = new ScriptedRun(60);

  @BeforeEach
  void linkAnAdvertiserToAScanner() {
    run.addContact(0, 60, 0, 1);
    run.addAdvert(0, 0, AdvertInterval.MILLIS_100);
    run.addScan(0, 1, ScanMode.CONTINUOUS);
    run.addDial(3, 0, 1);
  }

  @Test
  void crashCutsLinksClearsTheAdvertAndRestartsTheMonotonicClock() {
    run.addFault(15, 0, FaultKind.CRASH, 20, 0);

    run.runScenario();

    HandsetRequest boot = findRequest(35);
    assertThat(boot.reboot()).isTrue();
    assertThat(boot.events()).isEmpty();
    assertThat(boot.reading().monotonicMicros())
        .isNotEqualTo(findRequest(0).reading().monotonicMicros() + 35_000_000);
    assertThat(run.listEventSeconds(1, LinkClosed.class)).containsExactly(20.0);
    assertThat(run.listEvents(1, AdvertHeard.class)).hasSize(2);
  }

  @Test
  void crashDuringACommitDropsTheStepsFrames() {
    run.setCommitsPerAction(1);
    run.addCommand(15, 0, new RadioCommand.Send(1, ScriptedRun.createFrames(1, 10), false));
    run.addFault(15.01, 0, FaultKind.CRASH, 0, 0);

    run.runScenario();

    assertThat(findRequest(15.02).reboot()).isTrue();
    assertThat(run.listEvents(1, RadioEvent.FramesReceived.class)).isEmpty();
  }

  @Test
  void pauseDelaysStepsAndKeepsTheClockAndAdvert() {
    run.addFault(15, 0, FaultKind.PAUSE, 10, 0);
    run.addFault(20, 0, FaultKind.PAUSE, 15, 0);

    run.runScenario();

    assertThat(findRequest(35).reboot()).isFalse();
    assertThat(findRequest(35).reading().monotonicMicros())
        .isEqualTo(findRequest(0).reading().monotonicMicros() + 35_000_000);
    assertThat(run.listEventSeconds(0, LinkClosed.class)).containsExactly(35.0);
    assertThat(run.listEventSeconds(1, AdvertHeard.class))
        .containsExactly(1.02, 10.02, 36.02, 45.02, 54.02);
  }

  @Test
  void radioOffLeavesTheDeviceRunning() {
    run.addFault(15, 0, FaultKind.RADIO_OFF, 20, 0);
    run.addCommand(20, 0, new RadioCommand.Connect(1));

    run.runScenario();

    assertThat(run.listEventSeconds(0, LinkClosed.class)).containsExactly(15.02);
    assertThat(run.listEvents(0, RadioEvent.ConnectFailed.class)).hasSize(1);
    assertThat(run.listEvents(1, AdvertHeard.class)).hasSize(5);
  }

  @Test
  void clockStepMovesTheWallClockOnly() {
    run.addFault(15, 0, FaultKind.CLOCK_STEP, 0, -86_400);
    run.addScan(20, 0, ScanMode.OFF);

    run.runScenario();

    Reading before = findRequest(0).reading();
    Reading after = findRequest(20).reading();
    assertThat(after.wallMillis() - before.wallMillis()).isEqualTo(20_000 - 86_400_000);
    assertThat(after.monotonicMicros() - before.monotonicMicros()).isEqualTo(20_000_000);
  }

  @Test
  void diskIsFullForTheFaultsDuration() {
    run.addFault(15, 0, FaultKind.DISK_FULL, 10, 0);
    run.addScan(15, 0, ScanMode.OFF);
    run.addScan(25, 0, ScanMode.OFF);

    run.runScenario();

    assertThat(findRequest(15).diskFull()).isTrue();
    assertThat(findRequest(25).diskFull()).isFalse();
  }

  @Test
  void diskFaultsBecomeOperationsBeforeTheNextBoot() {
    run.addFault(30, 0, FaultKind.DISK_ROLLBACK, 5, 20);
    run.addFault(40, 0, FaultKind.DISK_WIPE, 0, 0);

    run.runScenario();

    assertThat(findRequest(10).operations())
        .containsExactly(new NumberedOperation(0, new Operation.TakeSnapshot(0)));
    assertThat(findRequest(35).operations())
        .containsExactly(new NumberedOperation(1, new Operation.RestoreSnapshot(0)));
    assertThat(findRequest(40).operations())
        .containsExactly(new NumberedOperation(2, new Operation.WipeDisk()));
    assertThat(run.listRequests(0)).filteredOn(HandsetRequest::reboot).hasSize(3);
  }

  @Test
  void unavailableDeviceIsOutOfRangeAndThenRebootedWithTheSameOperations() {
    run.addFault(59, 0, FaultKind.DISK_ROLLBACK, 5, 49);
    run.setInterceptor(
        request ->
            request.device() == 0 && request.timeMicros() == 10_000_000
                ? Optional.of(new HandsetReply.Unavailable(30_000_000))
                : Optional.empty());

    run.runScenario();

    assertThat(run.listEventSeconds(1, LinkClosed.class)).containsExactly(15.0);
    assertThat(findRequest(30).reboot()).isTrue();
    assertThat(findRequest(30).operations()).hasSize(1).isEqualTo(findRequest(10).operations());
  }

  private HandsetRequest findRequest(double seconds) {
    return run.listRequests(0).stream()
        .filter(request -> request.timeMicros() == Micros.fromSeconds(seconds))
        .findFirst()
        .orElseThrow();
  }
}
