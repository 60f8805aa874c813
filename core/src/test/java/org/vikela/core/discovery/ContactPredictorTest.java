package org.vikela.core.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class ContactPredictorTest {
  private static final long END_MICROS = 28 * Micros.DAY;

  private final ContactPredictor predictor = new ContactPredictor(0);

  @Test
  void profileFollowsAChangedHabit() {
    runHours(hour -> hour % 24 == (hour < 14 * 24 ? 6 : 16) ? 1 : 0, hour -> 1);

    assertThat(predictHour(16)).isGreaterThan(2 * predictHour(6));
    assertThat(predictHour(6)).isGreaterThan(10 * predictHour(23));
  }

  @Test
  void hoursWithLittleListeningAreNotUnderestimated() {
    // The true rate is one an hour; in the mornings the radio catches a quarter of it.
    runHours(
        hour -> (hour % 24 >= 12 || hour / 24 % 4 == hour % 4) ? 1 : 0,
        hour -> hour % 24 >= 12 ? 1 : 0.25);

    assertThat(predictHour(6) / predictHour(18)).isCloseTo(1, within(0.2));
  }

  @Test
  void contactRaisesTheRateForMinutesOnly() {
    double initial = predictor.predictPerHour(0, 20 * Micros.MINUTE);

    predictor.recordContact();

    assertThat(predictor.predictPerHour(0, 20 * Micros.MINUTE))
        .isGreaterThan(initial)
        .isGreaterThan(1.2 * predictor.predictPerHour(Micros.DAY, 20 * Micros.MINUTE));
  }

  @Test
  void crowdCountsAsAFewContacts() {
    runHours(hour -> hour == 10 ? 400 : hour % 24 == 16 ? 1 : 0, hour -> 1);

    assertThat(predictHour(10)).isLessThan(predictHour(16));
  }

  private void runHours(IntToDoubleFunction contactCounts, IntToDoubleFunction captureRatios) {
    for (int hour = 0; hour * Micros.HOUR < END_MICROS; hour++) {
      for (int count = 0; count < contactCounts.applyAsDouble(hour); count++) {
        predictor.recordContact();
      }
      predictor.advanceTo((hour + 1) * Micros.HOUR, captureRatios.applyAsDouble(hour));
    }
  }

  private double predictHour(int hour) {
    return predictor.predictPerHour(END_MICROS + hour * Micros.HOUR, Micros.HOUR);
  }
}
