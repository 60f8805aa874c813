package org.vikela.cli.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutcomeDeadlineTest {
  @Test
  void clockAdvancesByTheCountdownAndAtLeastToACharge() {
    assertThat(OutcomeDeadline.computeMinElapsedMillis(2_000, 1_970)).isEqualTo(30_000);
    assertThat(OutcomeDeadline.computeMinElapsedMillis(2_000, 255_000)).isEqualTo(2_000_000);
  }

  @Test
  void firstStatusAndAStaleOneAddNothing() {
    assertThat(OutcomeDeadline.computeMinElapsedMillis(0, 255_000)).isZero();
    assertThat(OutcomeDeadline.computeMinElapsedMillis(2_000, 2_001)).isZero();
  }
}
