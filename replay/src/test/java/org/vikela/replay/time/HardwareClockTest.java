package org.vikela.replay.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.scenario.Micros;

class HardwareClockTest {
  @Test
  void inverseIsTheFirstTrueTimeWithThatReading() {
    SplittableRandom random = new SplittableRandom(1);
    for (int device = 0; device < 2_000; device++) {
      HardwareClock clock = new HardwareClock(1, device, random.nextDouble(-390, 390), 5);
      long reading = random.nextLong(1_000 * Micros.PER_DAY);

      long trueMicros = clock.toTrueMicros(reading);

      assertThat(clock.toHardwareMicros(trueMicros)).isGreaterThanOrEqualTo(reading);
      assertThat(clock.toHardwareMicros(trueMicros - 1)).isLessThan(reading);
    }
  }

  @Test
  void rateHasTheDriftAsMeanAndTheWanderAsStandardDeviation() {
    HardwareClock clock = new HardwareClock(1, 7, 30, 2);
    double[] ratesPpm =
        IntStream.range(0, 24 * 365)
            .mapToLong(
                hour ->
                    clock.toHardwareMicros((hour + 1) * Micros.PER_HOUR)
                        - clock.toHardwareMicros(hour * Micros.PER_HOUR))
            .mapToDouble(elapsed -> 1e6 * (elapsed - Micros.PER_HOUR) / Micros.PER_HOUR)
            .toArray();

    double variance =
        Arrays.stream(ratesPpm).map(rate -> (rate - 30) * (rate - 30)).average().orElseThrow();

    assertThat(Arrays.stream(ratesPpm).average().orElseThrow()).isCloseTo(30, within(0.05));
    assertThat(Math.sqrt(variance)).isCloseTo(2, within(0.05));
  }
}
