package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.platform.Reading;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.scenario.Micros;

/**
 * When a replayer lets a host run calls without a step. The device is off in hour 1, and wiped at
 * hour 3.
 */
class CallPermissionTest {
  private static final double REMAINING_JOULES = 1_000;
  private static final Message.CallsOverdue OVERDUE = new Message.CallsOverdue(0, false);
  private static final Message.CallsOverdue OVERDUE_AFTER_RESTART =
      new Message.CallsOverdue(0, true);

  @TempDir Path directory;

  @Test
  void callsAreAllowedUnlessTheScenarioHasStoppedTheDevice() throws IOException {
    Components components = createReplayer(1);
    assertThat(components.allowCalls(OVERDUE)).contains(new Message.CallsAllowed(0, List.of()));
    assertThat(components.devices().listOutageStarts()).isEmpty();

    components.clock().advanceTo(Micros.PER_HOUR);
    assertThat(components.allowCalls(OVERDUE)).isEmpty();

    components.clock().advanceTo(2 * Micros.PER_HOUR);
    assertThat(components.allowCalls(OVERDUE)).isPresent();
  }

  @Test
  void unpacedRunAllowsNoCall() throws IOException {
    assertThat(createReplayer(Double.POSITIVE_INFINITY).allowCalls(OVERDUE)).isEmpty();
  }

  @Test
  void restartedHostBootsAfterTheLatestRequestAndAnOutageBeginsThere() throws IOException {
    Components components = createReplayer(1);
    assertThat(components.allowCalls(OVERDUE_AFTER_RESTART)).isEmpty();
    startStep(components, 7);

    HandsetRequest boot = readBootRequest(components);

    assertThat(boot.timeMicros()).isEqualTo(8);
    assertThat(boot.reading().remainingJoules()).isCloseTo(REMAINING_JOULES, within(0.001));
    assertThat(components.devices().listOutageStarts()).isEqualTo(Map.of(0, 8L));
  }

  @Test
  void restartedHostOfARestartedReplayerBootsAtTheResumeTime() throws IOException {
    Components components = createReplayer(1);
    long resumeMicros = 600 * Micros.PER_SECOND;
    assertThat(components.scheduler().start(List.of(), resumeMicros)).isNotDone();

    assertThat(readBootRequest(components).timeMicros()).isEqualTo(resumeMicros);
  }

  @Test
  void noBootIsAllowedInACrashOrAheadOfADiskOperation() throws IOException {
    Components components = createReplayer(1);

    startStep(components, Micros.PER_HOUR);
    assertThat(components.allowCalls(OVERDUE_AFTER_RESTART)).isEmpty();
    startStep(components, 2 * Micros.PER_HOUR);
    assertThat(components.allowCalls(OVERDUE_AFTER_RESTART)).isPresent();
    startStep(components, 4 * Micros.PER_HOUR);
    assertThat(components.allowCalls(OVERDUE_AFTER_RESTART)).isEmpty();
  }

  @Test
  void diskOperationLimitsExpeditedCallsFromItsTimeOn() throws IOException {
    Scheduler scheduler = createReplayer(1).scheduler();
    long wipeMicros = 3 * Micros.PER_HOUR;

    assertThat(scheduler.findLastDiskOperationMicros(0, wipeMicros - 1)).isZero();
    assertThat(scheduler.findLastDiskOperationMicros(0, wipeMicros)).isEqualTo(wipeMicros);
    assertThat(scheduler.findLastDiskOperationMicros(0, 2 * wipeMicros)).isEqualTo(wipeMicros);
  }

  private static HandsetRequest readBootRequest(Components components) {
    return components.allowCalls(OVERDUE_AFTER_RESTART).orElseThrow().bootRequests().get(0);
  }

  private static void startStep(Components components, long timeMicros) {
    Reading reading = new Reading(0, 0, REMAINING_JOULES, 1);
    HandsetRequest request =
        new HandsetRequest(0, timeMicros, reading, true, false, List.of(), List.of());
    assertThat(components.devices().stepHandsets(List.of(request))).isNotDone();
  }

  private Components createReplayer(double speed) throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 86400\n");
    Files.writeString(directory.resolve("devices.csv"), "device_id,village,role\na,A,clinic\n");
    Files.writeString(directory.resolve("contacts.csv"), "start_s,end_s,device_a,device_b\n");
    Files.writeString(
        directory.resolve("faults.csv"),
        "time_s,device_id,kind,duration_s\n3600,a,crash,3600\n10800,a,disk_wipe,0\n");
    return TestReplayers.createComponents(directory, speed);
  }
}
