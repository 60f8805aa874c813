package org.vikela.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Reading;

class OutageEstimateTest {
  private static final int OUTAGE_COUNT = 5;
  private static final long OUTAGE_MILLIS = 10_100;

  @Test
  void repeatedRebootsDoNotOverstateAnAge() {
    OutageLog outages = new OutageLog(new MemoryStore());
    DeviceClock clock = new DeviceClock(createReading(0), null, outages);
    for (int index = 1; index <= OUTAGE_COUNT; index++) {
      clock =
          new DeviceClock(createReading(index * OUTAGE_MILLIS), clock.createCheckpoint(), outages);
    }

    long elapsedMicros = OUTAGE_COUNT * OUTAGE_MILLIS * Micros.MILLISECOND;
    assertThat(clock.getAgeSince(0).estimateMicros())
        .isBetween(elapsedMicros - Micros.SECOND, elapsedMicros);
  }

  private static Reading createReading(long wallMillis) {
    return new Reading(0, wallMillis, 6_000, Micros.DAY);
  }
}
