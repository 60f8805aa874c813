package org.vikela.runtime.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.WakeCycle;

class WakeScheduleTest {
  @Test
  void agreesWithAnEnumerationOfWindows() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      WakeCycle cycle =
          new WakeCycle(
              random.nextInt(100) - 50,
              300 + random.nextInt(200),
              40 + 30 * random.nextDouble(),
              random.nextInt(80),
              new WakeCycle.BeaconTrain(
                  random.nextInt(4), random.nextInt(10), 1 + random.nextInt(10)));
      TreeSet<Long> beacons = new TreeSet<>(Set.of(WakeSchedule.NEVER));
      Set<Long> listening = new HashSet<>();
      IntStream.range(0, 20)
          .mapToLong(index -> cycle.startMicros() + (long) (index * cycle.intervalMicros()))
          .filter(opening -> opening < cycle.endMicros())
          .forEach(
              opening -> {
                IntStream.range(0, (int) cycle.listenMicros())
                    .forEach(offset -> listening.add(opening + offset));
                WakeCycle.BeaconTrain train = cycle.beacons();
                IntStream.range(0, train.count())
                    .forEach(
                        index ->
                            beacons.add(
                                opening + train.offsetMicros() + index * train.spacingMicros()));
              });

      WakeSchedule schedule = new WakeSchedule(List.of(cycle));
      for (long micros = 0; micros < 600; micros++) {
        assertThat(schedule.isListening(micros)).isEqualTo(listening.contains(micros));
        assertThat(schedule.getNextBeaconMicros(micros)).isEqualTo(beacons.higher(micros));
        assertThat(schedule.getNextTransitionMicros(micros)).isGreaterThan(micros);
      }
    }
  }
}
