package org.vikela.core.platform;

/**
 * A counter that is kept outside the data directory and never restored from a backup. A store whose
 * last commit number is lower is old or empty, and the device fences itself.
 */
public interface CommitCounter {
  /** Returns the highest value written, or 0 on a newly enrolled handset. Below 2^40. */
  long read();

  void write(long commitNumber);
}
