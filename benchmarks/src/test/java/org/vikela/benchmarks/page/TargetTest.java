package org.vikela.benchmarks.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TargetTest {
  private static final Sample SAMPLE = Sample.of(DoubleStream.of(1, 2, 6));

  @ParameterizedTest
  @CsvSource({
    "MEAN_AT_LEAST, 3, 4, figure | 3 | 1 | ≥3 met | ≥4 **MISSED**",
    "MEAN_AT_MOST, 3, 2, figure | 3 | 6 | ≤3 met | ≤2 **MISSED**",
    "EACH_AT_LEAST, 1, 2, figure† | 3 | 1 | ≥1 met | ≥2 **MISSED**",
    "EACH_AT_MOST, 6, 5, figure† | 3 | 6 | ≤6 met | ≤5 **MISSED**"
  })
  void verdictFollowsTheRule(Target.Rule rule, double required, double goal, String expectedRow) {
    assertThat(Target.renderTable(List.of(new Target("figure", SAMPLE, rule, required, goal))))
        .endsWith("| " + expectedRow + " |");
  }

  @ParameterizedTest
  @CsvSource({
    "MEAN_AT_LEAST, 0.9999",
    "EACH_AT_LEAST, NaN",
    "EACH_AT_MOST, NaN",
    "MEAN_AT_MOST, NaN"
  })
  void roundedOrUndefinedValueMeetsNothing(Target.Rule rule, double value) {
    List<Target> targets =
        List.of(new Target("figure", Sample.of(DoubleStream.of(1, value)), rule, 1, Target.NONE));

    assertThat(Target.formatMetCount(targets, Target::required)).isEqualTo("0 of 1");
    assertThat(Target.formatMetCount(targets, Target::goal)).isEqualTo("0 of 0");
  }

  @Test
  void nearMissIsNotRoundedToItsThreshold() {
    Target target =
        new Target("GB", Sample.of(DoubleStream.of(40.98)), Target.Rule.MEAN_AT_LEAST, 35, 41);

    assertThat(target.formatCells())
        .containsExactly("GB", "40.98", "", "≥35 met", "≥41 **MISSED**");
  }

  @Test
  void samplesOfDifferentSeedsAreNotCompared() {
    Sample first = new Sample(List.of("31"), List.of(1.0));

    assertThatThrownBy(() -> first.divideBy(new Sample(List.of("32"), List.of(1.0))))
        .hasMessageContaining("[31] with [32]");
  }
}
