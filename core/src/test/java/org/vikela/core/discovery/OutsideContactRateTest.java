package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class OutsideContactRateTest {
  @Test
  void earlierRateOmitsOnlyCurrentMeeting() {
    OutsideContactRate rate = new OutsideContactRate();
    rate.advanceTime(14 * Micros.DAY);
    double initialRate = rate.getContactsPerDay();

    rate.recordMeeting(12, 1);
    assertThat(rate.getEarlierContactsPerDay()).isCloseTo(initialRate, within(1e-9));

    rate.advanceTime(30 * Micros.MINUTE);
    assertThat(rate.getEarlierContactsPerDay()).isGreaterThan(initialRate + 1);
  }
}
