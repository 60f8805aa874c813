package org.vikela.replay.cluster.replayer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Reading;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.handset.HandsetRequest;

class ClockJumpsTest {
  private static final long START_MICROS = 1_000_000;
  private static final long END_MICROS = 9_000_000;

  private final ClockJumps jumps = new ClockJumps(Timing.createDefault(1));

  @Test
  void deviceRunsUntilAJumpAndRebootsAfterIt() {
    jumps.startRecording();
    assertThat(jumps.recordJump(START_MICROS, END_MICROS)).isTrue();

    assertThat(jumps.findRetryMicros(0, createRequest(START_MICROS, false))).isEmpty();
    assertThat(jumps.findRetryMicros(0, createRequest(START_MICROS + 1, true)))
        .hasValue(END_MICROS);
    assertThat(jumps.findRetryMicros(START_MICROS, createRequest(END_MICROS + 5, false)))
        .hasValue(END_MICROS + 6);
    assertThat(jumps.findRetryMicros(START_MICROS, createRequest(END_MICROS, true))).isEmpty();
    assertThat(jumps.findRetryMicros(END_MICROS, createRequest(END_MICROS + 1, false))).isEmpty();
  }

  @Test
  void jitterAndJumpsBeforeAnyClientRebootNothing() {
    assertThat(jumps.recordJump(START_MICROS, END_MICROS)).isFalse();
    jumps.startRecording();
    assertThat(jumps.recordJump(END_MICROS, END_MICROS + 1_000)).isFalse();

    assertThat(jumps.findRetryMicros(0, createRequest(2 * END_MICROS, false))).isEmpty();
  }

  private static HandsetRequest createRequest(long timeMicros, boolean reboot) {
    Reading reading = new Reading(timeMicros, 0, 1, 1);
    return new HandsetRequest(0, timeMicros, reading, reboot, false, List.of(), List.of());
  }
}
