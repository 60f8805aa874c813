package org.vikela.replay.radio;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.WakeCycle;
import org.vikela.replay.energy.RadioMode;
import org.vikela.replay.time.HardwareClock;
import org.vikela.replay.time.MonotonicClock;
import org.vikela.replay.time.WakeSchedule;

class RadioTimelineTest {
  private static final long PERIOD_MICROS = 1_000_000;
  private static final int PERIOD_COUNT = 5_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MonotonicClock clock = new MonotonicClock(new HardwareClock(1, 0, 50, 5), 0);

  @Test
  void mostIntervalsAreSkippedButNoneWithABeacon() {
    RadioTimeline timeline = new RadioTimeline(createSegment(0, createSchedule(0)));
    int skippedCount = 0;
    for (long period = 0; period < PERIOD_COUNT; period++) {
      long startMicros = period * PERIOD_MICROS;
      long endMicros = startMicros + PERIOD_MICROS;
      if (random.nextInt(4) == 0) {
        long changeMicros = random.nextLong(startMicros, endMicros) + PERIOD_MICROS / 2;
        WakeSchedule schedule =
            random.nextBoolean() ? createSchedule(changeMicros) : timeline.getCurrent().schedule();
        timeline.appendSegment(createSegment(changeMicros, schedule));
      }
      boolean skipped = !timeline.mayHaveBeacons(startMicros, endMicros);
      List<Beacon> beacons = timeline.listBeacons(0, startMicros, endMicros);
      if (skipped) {
        skippedCount++;
        assertThat(beacons).isEmpty();
      }
    }

    assertThat(skippedCount).isBetween(PERIOD_COUNT / 2, PERIOD_COUNT * 9 / 10);
  }

  private RadioTimeline.Segment createSegment(long startMicros, WakeSchedule schedule) {
    RadioMode mode = RadioMode.values()[random.nextInt(RadioMode.values().length)];
    return new RadioTimeline.Segment(startMicros, mode, schedule, new byte[0]);
  }

  private WakeSchedule createSchedule(long startMicros) {
    WakeCycle cycle =
        new WakeCycle(
            startMicros,
            Long.MAX_VALUE,
            random.nextDouble(1, 10) * PERIOD_MICROS,
            0,
            WakeCycle.BeaconTrain.SINGLE);
    return new WakeSchedule(List.of(cycle), clock, 500);
  }
}
