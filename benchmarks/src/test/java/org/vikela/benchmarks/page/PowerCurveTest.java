package org.vikela.benchmarks.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.benchmarks.page.PowerCurve.Point;

class PowerCurveTest {
  private static final List<PowerCurve> CURVES =
      List.of(
          new PowerCurve(List.of(new Point(2, 0.4, 0), new Point(6, 0.6, 132))),
          new PowerCurve(List.of(new Point(9, 0.7, 132), new Point(20, 0.65, 132))));

  @ParameterizedTest
  @CsvSource({"0.3, NaN, 2", "0.5, NaN, 4", "0.5, 100, 5", "0.62, 100, 9", "0.8, 100, 9"})
  void powerIsTheLeastThatMatchesBothFigures(
      double share, double remoteCount, double expectedMilliwatts) {
    assertThat(PowerCurve.findPowerToMatch(CURVES, new Point(1, share, remoteCount)))
        .isCloseTo(expectedMilliwatts, within(0.05));
  }
}
