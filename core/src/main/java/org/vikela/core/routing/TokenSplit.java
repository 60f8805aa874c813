package org.vikela.core.routing;

import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;

/**
 * Divides a note's tokens between two devices, one at a time, by marginal score. A device's first
 * token makes it a carrier and is scored by its reach. Further tokens are only useful once they are
 * passed on, so they are also scored by how many peers it meets, with diminishing returns. Scores
 * are natural logarithms; {@code journal/forwarding.md} describes how the weights were fitted.
 */
final class TokenSplit {
  private static final float FIRST_TOKEN_BONUS = 2.7f;

  /** As a note ages, carrying it now gains on spreading it later. */
  private static final float FIRST_TOKEN_BONUS_PER_DAY = 0.7f;

  private static final float MAX_AGE_DAYS = 1.5f;

  /** Inside the destination's village it pays to wait for a good carrier. */
  private static final float DESTINATION_VILLAGE_PENALTY = 0.55f;

  /** A copy moves only for a gain of this much, which saves transfers. */
  private static final float HOLDER_BONUS = 0.1f;

  private static final float SPARE_REACH_WEIGHT = 0.63f;
  private static final float DIMINISHING_RETURN_WEIGHT = 1.35f;
  private static final float URGENT_SENDER_BONUS = 0.3f;

  /**
   * A sender keeps more routine tokens, so that a note can still travel with an urgent successor.
   */
  private static final float ROUTINE_SENDER_BONUS = 0.82f;

  /** One of the two devices, as seen for one destination. */
  record Side(
      int memberIndex, float logReach, float logContactRate, boolean inDestinationVillage) {}

  /** The score of a device's first token and of its second. */
  private record Scores(float first, float second) {
    float scoreNextToken(int assignedCount) {
      return assignedCount == 0
          ? first
          : second
              - DIMINISHING_RETURN_WEIGHT
                  * LOGARITHMS[Math.min(assignedCount, LOGARITHMS.length - 1)];
    }
  }

  private static final float[] LOGARITHMS = new float[1_024];

  static {
    for (int value = 1; value < LOGARITHMS.length; value++) {
      LOGARITHMS[value] = (float) StrictMath.log(value);
    }
  }

  private final DeviceClock clock;
  private final float contactRateWeight;
  private final boolean rebalance;

  TokenSplit(Kernel kernel) {
    clock = kernel.getClock();
    contactRateWeight =
        (float) kernel.getPolicies().getValue(RoutingParameters.CONTACT_RATE_WEIGHT);
    rebalance = kernel.getPolicies().isEnabled(RoutingParameters.REBALANCE);
  }

  /** Returns how many tokens {@code giver} should pass on. A sender keeps its last one. */
  int countTokensToGive(RoutedNote note, Side giver, Side taker, int takerTokenCount) {
    if (takerTokenCount > 0 && !rebalance) {
      return 0;
    }
    int giverTokenCount = note.getTokenCount();
    Scores giverScores = computeScores(note, giver, giverTokenCount);
    Scores takerScores = computeScores(note, taker, takerTokenCount);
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

  private Scores computeScores(RoutedNote note, Side side, int tokenCount) {
    float ageDays =
        (float) (clock.getAgeMicros() - note.getPriorityStartMicros()) / (float) Micros.DAY;
    float first =
        side.logReach()
            + FIRST_TOKEN_BONUS
            + FIRST_TOKEN_BONUS_PER_DAY * Math.min(MAX_AGE_DAYS, ageDays);
    first += tokenCount > 0 ? HOLDER_BONUS : 0;
    first -= side.inDestinationVillage() ? DESTINATION_VILLAGE_PENALTY : 0;
    float second = SPARE_REACH_WEIGHT * side.logReach() + contactRateWeight * side.logContactRate();
    if (note.getSender() == side.memberIndex()) {
      second += note.isUrgent() ? URGENT_SENDER_BONUS : ROUTINE_SENDER_BONUS;
    }
    return new Scores(first, second);
  }
}
