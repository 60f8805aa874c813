package org.vikela.core.crowd.presence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.vikela.core.crowd.beacon.Schedule;
import org.vikela.core.crowd.beacon.Term;

class ElectionTest {
  private static final int CROWD_SIZE = 400;
  private static final Term FIRST_TERM = new Term(3, 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Election> followers =
      IntStream.range(1, CROWD_SIZE)
          .mapToObj(index -> new Election(index, random, FIRST_TERM))
          .toList();

  @Test
  void onlyTheDeputyTakesOverAfterOneMissedWindow() {
    endRound(new Schedule(7, false, 0, false, List.of()));
    assertThat(listClaimedTerms()).isEmpty();

    endRound(null);
    assertThat(listClaimedTerms()).containsExactly(new Term(4, 7));
  }

  @Test
  void withoutTheDeputyFewDevicesClaimTheTermAndOneRemains() {
    endRound(new Schedule(CROWD_SIZE, false, 0, false, List.of()));
    endRound(null);
    assertThat(listClaimedTerms()).isEmpty();

    endRound(null);
    List<Term> claimed = listClaimedTerms();
    assertThat(claimed).hasSizeBetween(1, 12);

    followers.forEach(follower -> claimed.forEach(follower::observeTerm));
    assertThat(listClaimedTerms()).containsExactly(claimed.get(0));
  }

  @Test
  void aHandoverMovesEveryFollowerToTheDeputyAndAnOldTermDoesNotUndoIt() {
    endRound(new Schedule(7, true, 0, false, List.of()));
    followers.forEach(follower -> follower.observeTerm(FIRST_TERM));

    assertThat(followers).extracting(Election::getTerm).containsOnly(new Term(4, 7));
  }

  private void endRound(@Nullable Schedule schedule) {
    followers.forEach(follower -> follower.endRound(schedule, CROWD_SIZE));
  }

  private List<Term> listClaimedTerms() {
    return followers.stream().filter(Election::isCoordinator).map(Election::getTerm).toList();
  }
}
