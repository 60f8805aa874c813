package org.vikela.core.routing.score;

/** Divides the tokens of two devices for one destination. */
@FunctionalInterface
public interface Split {
  /**
   * Returns how many of the giver's tokens should move, from 0 to all.
   *
   * @param timeCritical whether the note is worth any airtime or mobile data
   */
  int countTokensToGive(int giverCount, int takerCount, boolean timeCritical);
}
