package org.vikela.replay.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PacedTimeTest {
  private long nanos;
  private final PacedTime time = new PacedTime(Timing.createDefault(10), () -> nanos);

  @Test
  void newRunStaysAtZeroUntilItStarts() {
    time.advanceTo(0);
    nanos += TimeUnit.SECONDS.toNanos(5);
    time.start();
    nanos += TimeUnit.SECONDS.toNanos(1);

    assertThat(time.getPresentMicros()).isEqualTo(10_000_000);
  }

  @Test
  void restartedProcessLosesNoTimeDuringItsStartUp() {
    time.advanceTo(100_000_000);
    nanos += TimeUnit.SECONDS.toNanos(5);
    time.start();

    assertThat(time.getPresentMicros()).isEqualTo(150_000_000);
  }

  @Test
  void delayedReportDoesNotMoveThePresentBack() {
    time.advanceTo(100_000_000);
    nanos += TimeUnit.SECONDS.toNanos(5);
    time.advanceTo(110_000_000);

    assertThat(time.getPresentMicros()).isEqualTo(150_000_000);
  }
}
