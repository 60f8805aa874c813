package org.vikela.core.crowd.beacon;

/** One device's tenure as coordinator. */
public record Term(int number, int coordinator) {
  static final int MAX_NUMBER = (1 << 28) - 1;

  /** Returns whether this term is later or, for equal numbers, has the lower coordinator index. */
  public boolean supersedes(Term other) {
    return number != other.number ? number > other.number : coordinator < other.coordinator;
  }

  public Term createSuccessor(int nextCoordinator) {
    return new Term(Math.min(MAX_NUMBER, number + 1), nextCoordinator);
  }
}
