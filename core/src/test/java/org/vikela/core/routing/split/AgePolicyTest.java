package org.vikela.core.routing.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.routing.reach.Route;

class AgePolicyTest {
  private static final TokenScores ORDINARY = new TokenScores(1, 0, 1, 0);

  @Test
  void oldNoteMovesForASmallGainOnlyInItsDestinationsVillage() {
    TokenSplit split = new TokenSplit(ORDINARY, new TokenScores(1.2f, 0, 1, 0));
    NoteAge age = new NoteAge(4 * Micros.DAY, 7 * Micros.DAY, false);
    Candidate outsider = createCandidate(false, 40, Origin.OTHER_VILLAGE);
    Candidate resident = createCandidate(true, 40, Origin.OTHER_VILLAGE);

    assertThat(AgePolicy.DEFAULT.countTokensToGive(split, outsider, age, false, 1, 0)).isZero();
    assertThat(AgePolicy.DEFAULT.countTokensToGive(split, resident, age, false, 1, 0)).isEqualTo(1);
  }

  @Test
  void senderHoldsBackRoutineTokensUntilTheNoteIsUrgentOrOld() {
    TokenSplit split = new TokenSplit(new TokenScores(1, 0, 1, 2), ORDINARY);
    Candidate sender = createCandidate(false, 40, Origin.SENDER);

    assertThat(
            List.of(
                new NoteAge(0, 7 * Micros.DAY, false),
                new NoteAge(0, 7 * Micros.DAY, true),
                new NoteAge(2 * Micros.DAY, 7 * Micros.DAY, false)))
        .extracting(age -> AgePolicy.DEFAULT.countTokensToGive(split, sender, age, false, 16, 0))
        .containsExactly(2, 8, 8);
  }

  @Test
  void smallGainMovesATokenOnlyOutsideACrowd() {
    TokenSplit split = new TokenSplit(ORDINARY, new TokenScores(1.2f, 0, 1, 0));
    NoteAge age = new NoteAge(0, Micros.DAY, true);
    Candidate giver = createCandidate(false, 40, Origin.SAME_VILLAGE);

    assertThat(AgePolicy.DEFAULT.countTokensToGive(split, giver, age, false, 1, 0)).isEqualTo(1);
    assertThat(AgePolicy.DEFAULT.countTokensToGive(split, giver, age, true, 1, 0)).isZero();
  }

  @Test
  void reserveNeverDeniesTheFirstCarrier() {
    TokenSplit split = new TokenSplit(new TokenScores(1, 0, 1, 5), ORDINARY);
    NoteAge age = new NoteAge(0, 7 * Micros.DAY, false);
    Candidate sender = createCandidate(false, 40, Origin.SENDER);

    assertThat(AgePolicy.DEFAULT.countTokensToGive(split, sender, age, false, 16, 0)).isEqualTo(1);
    assertThat(AgePolicy.DEFAULT.countTokensToGive(split, sender, age, false, 15, 0)).isZero();
  }

  @Test
  void senderOnALongRouteHasNoReserve() {
    assertThat(createCandidate(false, 40, Origin.SENDER).canReserve()).isTrue();
    assertThat(createCandidate(false, 140, Origin.SENDER).canReserve()).isFalse();
  }

  private static Candidate createCandidate(boolean resident, int cost, Origin origin) {
    return new Candidate(new Route(0, resident, true, cost, new int[0], cost), false, origin);
  }
}
