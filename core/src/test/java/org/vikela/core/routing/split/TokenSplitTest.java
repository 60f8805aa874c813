package org.vikela.core.routing.split;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenSplitTest {
  private static final TokenScores ORDINARY = new TokenScores(1, 0, 1, 0);

  @Test
  void equalCarriersShareEqually() {
    assertThat(new TokenSplit(ORDINARY, ORDINARY).countTokensToGive(12, 4, 0, 0)).isEqualTo(4);
  }

  @Test
  void lastTokenMovesOnlyForMoreThanTheTransferCost() {
    TokenSplit split = new TokenSplit(ORDINARY, new TokenScores(1.2f, 0, 1, 0));

    assertThat(split.countTokensToGive(1, 0, 0, 0.1f)).isEqualTo(1);
    assertThat(split.countTokensToGive(1, 0, 0, 0.3f)).isZero();
  }

  @Test
  void keptTokenStaysHoweverGoodTheTakerIs() {
    TokenSplit split = new TokenSplit(ORDINARY, new TokenScores(50, 50, 1, 0));

    assertThat(split.countTokensToGive(16, 0, 1, 0)).isEqualTo(15);
  }

  @Test
  void poorCarrierThatSpreadsWellGetsTheSpareTokens() {
    TokenSplit split = new TokenSplit(new TokenScores(5, 0, 0, 0), new TokenScores(-1, 3, 0, 0));

    assertThat(split.countTokensToGive(8, 0, 0, 0)).isEqualTo(7);
    assertThat(split.countTokensToGive(2, 0, 0, 0)).isZero();
  }
}
