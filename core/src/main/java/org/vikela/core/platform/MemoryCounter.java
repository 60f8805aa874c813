package org.vikela.core.platform;

/** A {@link CommitCounter} for simulations and tests. */
public final class MemoryCounter implements CommitCounter {
  private long value;

  @Override
  public long read() {
    return value;
  }

  @Override
  public void write(long commitNumber) {
    value = commitNumber;
  }
}
