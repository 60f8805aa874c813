package org.vikela.core.kernel;

/**
 * A peer proved that this device once made a commit that its store lacks. The device fences itself.
 */
public final class StaleStoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final long counterValue;

  /** {@code counterValue} comes from {@link Kernel#chooseCommitNumberAbove}. */
  public StaleStoreException(long counterValue) {
    super("the store lacks a witnessed commit; the commit counter moves to " + counterValue);
    this.counterValue = counterValue;
  }

  public long getCounterValue() {
    return counterValue;
  }
}
