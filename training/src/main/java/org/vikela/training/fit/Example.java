package org.vikela.training.fit;

/**
 * A note that is on time if {@code tokenCount} tokens go to {@code winner}, and late if they go to
 * {@code loser}.
 */
public record Example(Holder winner, Holder loser, int tokenCount, float weight) {
  /**
   * One side's network inputs, and the tokens that it has in either case.
   *
   * @param reserving whether the side is a sender that may hold back the note's tokens
   */
  public record Holder(float[] inputs, int otherTokenCount, boolean reserving) {}
}
