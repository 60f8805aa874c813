package org.vikela.core.routing.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TokenSplitTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void atMostOneEndGivesAndNothingMovesAfterwards() {
    for (int trial = 0; trial < 10_000; trial++) {
      TokenSplit split = new TokenSplit(drawScores(), drawScores(), 0.4f);
      int giverCount = random.nextInt(1, 49);
      int takerCount = random.nextBoolean() ? 0 : random.nextInt(20);
      boolean timeCritical = random.nextBoolean();

      int count = split.countTokensToGive(giverCount, takerCount, timeCritical);

      assertThat(count).isBetween(0, giverCount);
      if (count > 0) {
        assertThat(split.swapSides().countTokensToGive(takerCount, giverCount, timeCritical))
            .isZero();
        assertThat(
                split
                    .swapSides()
                    .countTokensToGive(takerCount + count, giverCount - count, timeCritical))
            .isZero();
      }
    }
  }

  @Test
  void spareTokensFollowTheRatioOfTheirWorth() {
    TokenSplit split =
        new TokenSplit(new TokenScores(5, 0, 1), new TokenScores(5, (float) Math.log(3), 1), 0);

    assertThat(split.countTokensToGive(42, 0, true)).isEqualTo(31);
    assertThat(split.countTokensToGive(30, 12, true)).isEqualTo(19);
    assertThat(split.countTokensToGive(1 << 30, Integer.MAX_VALUE, true)).isZero();
  }

  @Test
  void onlyTimeCriticalNoteIgnoresAirtimeCost() {
    TokenSplit split = new TokenSplit(new TokenScores(1, 0, 1), new TokenScores(1.2f, 0, 1), 0.4f);

    assertThat(split.countTokensToGive(1, 0, true)).isOne();
    assertThat(split.countTokensToGive(1, 0, false)).isZero();
  }

  private TokenScores drawScores() {
    return TokenScores.fromOutputs(
        new float[] {
          (float) random.nextDouble(-1, 3),
          (float) random.nextDouble(-1, 1),
          (float) random.nextDouble(-0.2, 2)
        });
  }
}
