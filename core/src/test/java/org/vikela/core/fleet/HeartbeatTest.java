package org.vikela.core.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Reading;

class HeartbeatTest {
  @Test
  void onlyAGapInTheWakesIsAnOutage() {
    Random random = new Random(1);
    Heartbeat heartbeat = new Heartbeat(1, 0, null);
    long bootId = 1;
    long nowMicros = 0;
    for (int wakeIndex = 0; wakeIndex < 20_000; wakeIndex++) {
      boolean rebooted = random.nextInt(20) == 0;
      boolean stalled = random.nextInt(20) == 0;
      long gapMicros =
          Micros.MINUTE * (stalled ? 61 + random.nextInt(5_000) : 1 + random.nextInt(45));
      bootId += rebooted ? 1 : 0;
      nowMicros = (rebooted ? 0 : nowMicros) + gapMicros;

      Heartbeat next = heartbeat.advanceTo(bootId, nowMicros);

      assertThat(!next.equals(heartbeat) && next.endsOutage()).isEqualTo(stalled);
      if (stalled) {
        assertThat(next.outage().sinceBoot()).isEqualTo(rebooted);
        assertThat(next.outage().durationMicros())
            .isBetween(gapMicros, gapMicros + Heartbeat.INTERVAL_MICROS);
      }
      heartbeat = next;
    }
  }

  @Test
  void heartbeatIsNotRecordedWithinItsInterval() {
    Heartbeat heartbeat = new Heartbeat(1, Micros.DAY, null);

    assertThat(heartbeat.advanceTo(1, Micros.DAY + 14 * Micros.MINUTE)).isSameAs(heartbeat);
  }

  @Test
  void earlierClockRevealsARebootWithoutABootId() {
    Heartbeat heartbeat = new Heartbeat(Reading.UNKNOWN_BOOT_ID, Micros.DAY, null);

    assertThat(heartbeat.advanceTo(Reading.UNKNOWN_BOOT_ID, 2 * Micros.HOUR).outage())
        .isEqualTo(new Heartbeat.Outage(true, 2 * Micros.HOUR, 0));
  }

  @Test
  void outageIsRetainedForAWeekOfUptimeAcrossReboots() {
    Heartbeat heartbeat = new Heartbeat(1, 0, null).advanceTo(1, Micros.DAY);
    for (int hourCount = 1; hourCount <= 7 * 24; hourCount++) {
      assertThat(heartbeat.outage()).isNotNull();
      heartbeat = heartbeat.advanceTo(1 + hourCount, Micros.HOUR);
    }

    assertThat(heartbeat.outage()).isNull();
  }
}
