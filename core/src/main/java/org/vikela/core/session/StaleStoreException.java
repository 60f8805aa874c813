package org.vikela.core.session;

/** A peer proved that this device once made a commit that its store and counter both lack. */
public final class StaleStoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final long witnessedCommitNumber;

  StaleStoreException(long witnessedCommitNumber) {
    super("a peer witnessed commit " + witnessedCommitNumber + ", which the store lacks");
    this.witnessedCommitNumber = witnessedCommitNumber;
  }

  public long getWitnessedCommitNumber() {
    return witnessedCommitNumber;
  }
}
