package org.vikela.replay.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.Reading;
import org.vikela.history.HistoryWriter;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.cluster.recording.SharedHistory;
import org.vikela.replay.handset.HandsetFactory;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.runtime.driver.DeviceUnavailableException;
import org.vikela.scenario.Micros;
import org.vikela.scenario.ScenarioHeader;

/** A device whose encounter waits for a lagging one, so that its calls get no step. */
class OverdueCallTest {
  private static final long LATEST_REQUEST_MICROS = Micros.PER_HOUR;
  private static final long PRESENT_MICROS = 3 * Micros.PER_HOUR;

  @TempDir Path directory;
  private HostedDevice device;
  private boolean callsAllowed = true;
  private long diskOperationMicros;
  private boolean stepsBeforeDiskOperation;

  @BeforeEach
  void startHost() throws IOException {
    ScenarioHeader header = new ScenarioHeader(Micros.PER_DAY, 0, ScriptedRun.createDevices(2));
    HandsetFactory factory =
        new HandsetFactory(header.devices(), Map.of(), RunSettings.resolve(header, Map.of(), 1));
    SharedHistory history = new SharedHistory(HistoryWriter.open(directory, "test"));
    DiskStorage storage =
        new DiskStorage(
            0, new RunLayout(directory), factory.getProgramKeys(), history, Runnable::run);
    device =
        new HostedDevice(
            factory.createHandset(0, storage),
            storage,
            new CallQueue(0, this::answerMessage, 300),
            new SyncPolicy(0));
  }

  @AfterEach
  void stopHost() {
    device.close();
  }

  @Test
  void callRunsAtTheLastStepWithItsLag() {
    assertThat(runStep(LATEST_REQUEST_MICROS, true)).isInstanceOf(HandsetReply.Stepped.class);

    assertThat(readLagMicros()).isEqualTo(PRESENT_MICROS - LATEST_REQUEST_MICROS);
    assertThat(runStep(LATEST_REQUEST_MICROS + 1, false)).isInstanceOf(HandsetReply.Stepped.class);
  }

  @Test
  void restartedHostRunsTheCallAndStillRequiresAReboot() {
    assertThat(readLagMicros()).isEqualTo(PRESENT_MICROS - LATEST_REQUEST_MICROS);

    assertThat(runStep(PRESENT_MICROS, false)).isInstanceOf(HandsetReply.Unavailable.class);
    assertThat(runStep(LATEST_REQUEST_MICROS - 1, true))
        .isInstanceOf(HandsetReply.Unavailable.class);
    assertThat(runStep(PRESENT_MICROS, true)).isInstanceOf(HandsetReply.Stepped.class);
  }

  @Test
  void callIsRefusedUnlessTheReplayerAllowsIt() {
    runStep(LATEST_REQUEST_MICROS, true);
    callsAllowed = false;

    assertThatThrownBy(this::readLagMicros).isInstanceOf(DeviceUnavailableException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callIsRefusedUntilTheDeviceReachesAPastDiskOperation(boolean deviceSteps) {
    runStep(LATEST_REQUEST_MICROS, true);
    diskOperationMicros = 2 * Micros.PER_HOUR;
    stepsBeforeDiskOperation = deviceSteps;
    assertThatThrownBy(this::readLagMicros).isInstanceOf(DeviceUnavailableException.class);

    stepsBeforeDiskOperation = false;
    runStep(diskOperationMicros, false);
    assertThat(readLagMicros()).isEqualTo(PRESENT_MICROS - diskOperationMicros);
  }

  private long readLagMicros() {
    return device.call(services -> device.getLagMicros());
  }

  private HandsetReply runStep(long timeMicros, boolean reboot) {
    return device.handleRequest(createRequest(timeMicros, reboot), 0, () -> true);
  }

  private void answerMessage(Message message) {
    if (message instanceof Message.CallsQueued queued) {
      device.getCalls().scheduleCalls(queued.ticket(), PRESENT_MICROS, diskOperationMicros);
      if (stepsBeforeDiskOperation) {
        runStep(diskOperationMicros - 1, false);
      }
    } else if (message instanceof Message.CallsOverdue overdue && callsAllowed) {
      List<HandsetRequest> bootRequests =
          overdue.bootRequired() ? List.of(createRequest(LATEST_REQUEST_MICROS, false)) : List.of();
      device.runOverdueCalls(new Message.CallsAllowed(0, bootRequests), 0);
    }
  }

  private static HandsetRequest createRequest(long timeMicros, boolean reboot) {
    Reading reading = new Reading(timeMicros, 0, 6_000, Micros.PER_DAY);
    return new HandsetRequest(0, timeMicros, reading, reboot, false, List.of(), List.of());
  }
}
