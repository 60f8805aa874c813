package org.vikela.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;

class DemandTest {
  @Test
  void theLargestFieldsFitInSixteenBits() {
    Demand largest = new Demand(5, 63, 7, Demand.MAX_AGE_HOURS);
    Demand typical = new Demand(5, 17, 2, 30);

    assertThat(largest.packFields()).isEqualTo(0xffff);
    assertThat(Demand.unpackFields(5, largest.packFields())).isEqualTo(largest);
    assertThat(Demand.unpackFields(5, typical.packFields())).isEqualTo(typical);
  }

  @ParameterizedTest
  @CsvSource({"0, 168, 7", "30, 138, 5", "0, 30, 1", "170, -2, 0", "30, 9000, 5", "900, 9000, 2"})
  void deadlineIsTheExpiryOrAWeekAfterTheRequest(
      int elapsedHours, int remainingHours, int expectedDays) {
    Demand demand =
        Demand.createOwn(0, 1, 2, elapsedHours * Micros.HOUR, remainingHours * Micros.HOUR);

    assertThat(demand.deadlineDays()).isEqualTo(expectedDays);
  }
}
