package org.vikela.core.crowd.presence;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Schedule;
import org.vikela.core.crowd.beacon.Term;

/**
 * Keeps one coordinator in a crowd. Every device hears all that the coordinator knows, so a
 * takeover transfers no state, and two coordinators at once only waste a round of airtime.
 */
public final class Election {
  private static final int TERM_ROUNDS = 15;
  private static final int NO_DEPUTY = -1;

  /** If the deputy is gone too, about this many devices claim the next term in each round. */
  private static final double EXPECTED_CANDIDATES = 4;

  private final int ownIndex;
  private final SplittableRandom random;
  private Term term;
  private int deputy = NO_DEPUTY;
  private int termRoundCount;
  private int missedRoundCount;

  public Election(int ownIndex, SplittableRandom random, Term term) {
    this.ownIndex = ownIndex;
    this.random = random;
    this.term = term;
  }

  public Term getTerm() {
    return term;
  }

  public boolean isCoordinator() {
    return term.coordinator() == ownIndex;
  }

  /** Returns the rounds that have ended in the current term. */
  public int getTermRoundCount() {
    return termRoundCount;
  }

  public boolean isHandoverDue() {
    return termRoundCount >= TERM_ROUNDS;
  }

  /** Adopts {@code heard} if it supersedes the current term, and returns whether it did. */
  public boolean observeTerm(Term heard) {
    boolean superseded = heard.supersedes(term);
    if (superseded) {
      startTerm(heard, NO_DEPUTY);
    }
    return superseded;
  }

  /** Ends a round; {@code schedule} is null if the coordinator was not heard. */
  public void endRound(@Nullable Schedule schedule, int crowdSize) {
    termRoundCount++;
    if (schedule == null) {
      missedRoundCount++;
      if (deputy == ownIndex
          || (missedRoundCount > 1 && random.nextDouble() * crowdSize < EXPECTED_CANDIDATES)) {
        startTerm(term.createSuccessor(ownIndex), NO_DEPUTY);
      }
    } else if (schedule.handover()) {
      startTerm(term.createSuccessor(schedule.deputy()), term.coordinator());
    } else {
      missedRoundCount = 0;
      deputy = schedule.deputy();
    }
  }

  private void startTerm(Term next, int nextDeputy) {
    term = next;
    deputy = nextDeputy;
    termRoundCount = 0;
    missedRoundCount = 0;
  }
}
