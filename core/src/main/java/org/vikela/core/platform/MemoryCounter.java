package org.vikela.core.platform;

/** A {@link CommitCounter} for simulations and tests. */
public final class MemoryCounter implements CommitCounter {
  private long value;
  private int revocationVersion;
  private byte[] records = {};
  private boolean restored;

  /** Makes the next {@link #takeRestoredFlag} return true. */
  public void markRestored() {
    restored = true;
  }

  @Override
  public boolean takeRestoredFlag() {
    boolean wasRestored = restored;
    restored = false;
    return wasRestored;
  }

  @Override
  public long read() {
    return value;
  }

  @Override
  public void write(long commitNumber) {
    value = commitNumber;
  }

  @Override
  public int readRevocationVersion() {
    return revocationVersion;
  }

  @Override
  public void writeRevocationVersion(int version) {
    revocationVersion = version;
  }

  @Override
  public byte[] readRecords() {
    return records;
  }

  @Override
  public void writeRecords(byte[] records) {
    this.records = records;
  }
}
