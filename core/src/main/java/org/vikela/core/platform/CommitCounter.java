package org.vikela.core.platform;

import java.util.List;
import java.util.function.Consumer;

/**
 * A counter that is kept outside the data directory and never restored from a backup. A store whose
 * last commit number is lower is old or empty, and the device fences itself. It also does so if the
 * counter is lost or lags by more than one commit, since the store may then be of any age.
 */
public interface CommitCounter {
  /** The value of a counter that is damaged, or missing although the device has run. */
  long LOST = -1;

  /** The highest valid value. */
  long MAX_VALUE = (1L << 40) - (1L << 32);

  /** The limit on the length of {@link #writeRecords}. */
  int MAX_RECORDS_BYTES = 4_016;

  /** Returns the highest value written, 0 on a newly enrolled handset, or {@link #LOST}. */
  long read();

  void write(long commitNumber);

  /**
   * Returns the roster version of the latest revocation that the device has learned, or 0. It
   * outlives a wipe, after which the device knows that it has forgotten one.
   */
  int readRevocationVersion();

  void writeRevocationVersion(int version);

  /**
   * Returns the bytes of the last {@link #writeRecords}, or none if they are lost. Without them, a
   * restored device knows only that its store is old. See {@link CounterRecord}.
   */
  default byte[] readRecords() {
    return new byte[0];
  }

  /**
   * Returns true, once, if the host has evidence that this counter was itself restored or copied.
   * Its records may then lack the latest commits.
   */
  default boolean takeRestoredFlag() {
    return false;
  }

  /** Replaces the records atomically, and returns once they are durable. */
  default void writeRecords(byte[] records) {}

  /** As {@link #writeRecords}, but they need only become durable with the next {@link #write}. */
  default void stageRecords(byte[] records) {
    writeRecords(records);
  }

  /** Passes each intact record of {@link #appendRosterRecords} to {@code visitor}, oldest first. */
  default void scanRosterRecords(Consumer<byte[]> visitor) {}

  /**
   * Durably extends the copy of the roster that outlives a restore. Each record is under 64 KiB.
   *
   * @return false if they were not written, as on a full disk; the device then tries again later
   */
  default boolean appendRosterRecords(List<byte[]> records) {
    return true;
  }
}
