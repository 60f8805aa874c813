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
    DeviceClock clock = new DeviceClock(createReading(0), null, 0, outages);
    for (int index = 1; index <= OUTAGE_COUNT; index++) {
      clock =
          new DeviceClock(
              createReading(index * OUTAGE_MILLIS), clock.createCheckpoint(), 0, outages);
    }

    long elapsedMicros = OUTAGE_COUNT * OUTAGE_MILLIS * Micros.MILLISECOND;
    assertThat(clock.getAgeSince(0).estimateMicros())
        .isBetween(elapsedMicros - Micros.SECOND, elapsedMicros);
  }

  @Test
  void fractionsOfStoredOutagesAddUp() {
    MemoryStore store = new MemoryStore();
    OutageLog outages = new OutageLog(store);
    DeviceClock clock = new DeviceClock(createReading(0), null, 0, outages);
    for (int index = 1; index <= OUTAGE_COUNT; index++) {
      clock = new DeviceClock(createReading(index * 10_900L), clock.createCheckpoint(), 0, outages);
      Transaction transaction = new Transaction(store);
      outages.save(transaction);
      store.commit(transaction.drainBatch());
      outages = new OutageLog(store);
    }

    long elapsedMicros = OUTAGE_COUNT * 10_900L * Micros.MILLISECOND;
    assertThat(clock.getAgeSince(0).estimateMicros())
        .isBetween(elapsedMicros - Micros.SECOND, elapsedMicros);
    assertThat(clock.getUpperEstimateMicros(0))
        .isBetween(elapsedMicros, elapsedMicros + Micros.SECOND);
  }

  private static Reading createReading(long wallMillis) {
    return new Reading(0, wallMillis, 6_000, Micros.DAY);
  }
}
