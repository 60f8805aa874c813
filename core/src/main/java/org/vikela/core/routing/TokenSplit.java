package org.vikela.core.routing;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;

/**
 * Divides a note's tokens between two devices, one at a time, by marginal score. A device's first
 * token makes it a carrier. Further tokens are only useful once it passes them on, and have
 * diminishing returns. Scores are natural logarithms; {@code journal/forwarding.md} describes how
 * the weights here and in {@link CarrierScorer} were fitted.
 */
final class TokenSplit {
  /** As a note ages, carrying it now gains on spreading it later. */
  private static final float FIRST_TOKEN_BONUS_PER_DAY = 0.7f;

  private static final float MAX_AGE_DAYS = 1.5f;

  /** A copy moves only for a gain of this much, which saves transfers. */
  private static final float HOLDER_BONUS = 0.1f;

  private static final float DIMINISHING_RETURN_WEIGHT = 1.5f;
  private static final float URGENT_SENDER_BONUS = 0.25f;

  /** A sender keeps more routine tokens, so that a note can travel with an urgent successor. */
  private static final float ROUTINE_SENDER_BONUS = 0.95f;

  private static final float[] LOGARITHMS = new float[1_024];

  static {
    for (int value = 1; value < LOGARITHMS.length; value++) {
      LOGARITHMS[value] = (float) StrictMath.log(value);
    }
  }

  /** One of the two devices, with the scores of its first and second token for one destination. */
  record Side(int memberIndex, float firstScore, float secondScore) {
    private float scoreNextToken(int assignedCount) {
      return assignedCount == 0
          ? firstScore
          : secondScore
              - DIMINISHING_RETURN_WEIGHT
                  * LOGARITHMS[Math.min(assignedCount, LOGARITHMS.length - 1)];
    }
  }

  private final DeviceClock clock;
  private final boolean rebalance;

  TokenSplit(Kernel kernel) {
    clock = kernel.getClock();
    rebalance = kernel.getPolicies().isEnabled(RoutingParameters.REBALANCE);
  }

  /** Returns how many tokens {@code giver} should pass on. A sender keeps its last one. */
  int countTokensToGive(RoutedNote note, Side giver, Side taker, int takerTokenCount) {
    if (takerTokenCount > 0 && !rebalance) {
      return 0;
    }
    int giverTokenCount = note.getTokenCount();
    Side giverScores = adjustScores(note, giver, giverTokenCount);
    Side takerScores = adjustScores(note, taker, takerTokenCount);
    int kept = note.getSender() == giver.memberIndex() ? 1 : 0;
    int assigned = note.getSender() == taker.memberIndex() ? 1 : 0;
    while (kept < giverTokenCount && kept + assigned < giverTokenCount + takerTokenCount) {
      if (giverScores.scoreNextToken(kept) >= takerScores.scoreNextToken(assigned)) {
        kept++;
      } else {
        assigned++;
      }
    }
    return Math.max(0, giverTokenCount - kept);
  }

  private Side adjustScores(RoutedNote note, Side side, int tokenCount) {
    double ageDays = (double) (clock.getAgeMicros() - note.getPriorityStartMicros()) / Micros.DAY;
    float firstBonus =
        FIRST_TOKEN_BONUS_PER_DAY * (float) Math.min(MAX_AGE_DAYS, ageDays)
            + (tokenCount > 0 ? HOLDER_BONUS : 0);
    float senderBonus = note.isUrgent() ? URGENT_SENDER_BONUS : ROUTINE_SENDER_BONUS;
    return new Side(
        side.memberIndex(),
        side.firstScore() + firstBonus,
        side.secondScore() + (note.getSender() == side.memberIndex() ? senderBonus : 0));
  }
}
