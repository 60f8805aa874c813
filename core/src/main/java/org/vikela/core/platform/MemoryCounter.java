package org.vikela.core.platform;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A {@link CommitCounter} for simulations and tests. */
public final class MemoryCounter implements CommitCounter {
  private final List<byte[]> rosterRecords = new ArrayList<>();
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

  /** Returns the mutable list of the appended roster records. */
  public List<byte[]> getRosterRecords() {
    return rosterRecords;
  }

  @Override
  public void scanRosterRecords(Consumer<byte[]> visitor) {
    rosterRecords.forEach(visitor);
  }

  @Override
  public boolean appendRosterRecords(List<byte[]> records) {
    rosterRecords.addAll(records);
    return true;
  }
}
