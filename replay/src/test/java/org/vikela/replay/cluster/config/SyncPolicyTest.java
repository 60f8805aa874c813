package org.vikela.replay.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.ScanMode;
import org.vikela.replay.handset.HandsetRequest;

class SyncPolicyTest {
  /** The true time is 100, and the device's monotonic clock shows 10. */
  private static final HandsetRequest REQUEST =
      new HandsetRequest(0, 100, new Reading(10, 0, 0, 1), false, false, List.of(), List.of());

  private final SyncPolicy policy = new SyncPolicy(1_000);

  @Test
  void everyCommandButAScanRequiresASync() {
    RadioCommand scan = new RadioCommand.SetScan(ScanMode.OFF);
    assertThat(requiresSync(20, scan)).isFalse();
    assertThat(
            List.<RadioCommand>of(
                RadioCommand.SetAdvert.OFF,
                new RadioCommand.Connect(1),
                new RadioCommand.Send(1, List.of(), false),
                new RadioCommand.Close(1),
                new RadioCommand.CreateGroup(0),
                new RadioCommand.Reset()))
        .allMatch(command -> requiresSync(20, scan, command));
  }

  @Test
  void stepThatMayBeTheLastRequiresASync() {
    assertThat(requiresSync(909)).isFalse();
    assertThat(requiresSync(910)).isTrue();
    assertThat(requiresSync(Long.MAX_VALUE)).isTrue();
  }

  private boolean requiresSync(long nextTimerMicros, RadioCommand... commands) {
    return policy.requiresSync(REQUEST, new DeviceOutput(List.of(commands), nextTimerMicros, 1));
  }
}
