package org.vikela.scenario;

import java.util.Locale;

/** The values of the {@code kind} column of {@code faults.csv}. */
public enum FaultKind {
  CRASH,
  PAUSE,
  RADIO_OFF,
  DISK_FULL,
  CLOCK_STEP,
  DISK_WIPE,
  DISK_ROLLBACK;

  /** Returns the spelling that {@code faults.csv} uses. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
