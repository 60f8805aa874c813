package org.vikela.core;

import org.vikela.core.kernel.Micros;

/**
 * How long the flash has stayed full since a note was refused. The note can be offered again,
 * whereas an evicted last copy is unrecoverable, so only a lasting shortage evicts from custody.
 */
public final class FlashShortage {
  /** How long the flash must stay full before a refused note evicts a copy in custody. */
  public static final long CUSTODY_EVICTION_DELAY_MICROS = 5 * Micros.SECOND;

  /** No event reports that another program has freed space. */
  private static final long SAMPLE_INTERVAL_MICROS = Micros.SECOND;

  /** A refusal that is not repeated within this time is forgotten, and the sampling ends. */
  private static final long TIMEOUT_MICROS = 15 * Micros.SECOND;

  private static final long NONE = Long.MAX_VALUE;

  private long firstRefusalMicros = NONE;
  private long lastRefusalMicros;

  /** Records the state at the end of a transaction, at the monotonic time {@code nowMicros}. */
  void recordSample(long nowMicros, boolean hasSpareSpace, boolean noteRefused) {
    if (hasSpareSpace || (!noteRefused && nowMicros - lastRefusalMicros >= TIMEOUT_MICROS)) {
      firstRefusalMicros = NONE;
    }
    if (noteRefused) {
      firstRefusalMicros = Math.min(firstRefusalMicros, nowMicros);
      lastRefusalMicros = nowMicros;
    }
  }

  boolean isActive() {
    return firstRefusalMicros != NONE;
  }

  boolean allowsCustodyEviction() {
    return isActive() && lastRefusalMicros - firstRefusalMicros >= CUSTODY_EVICTION_DELAY_MICROS;
  }

  /** Returns the monotonic time by which a step must run, or {@link Long#MAX_VALUE}. */
  long getNextSampleMicros(long nowMicros) {
    return isActive() ? nowMicros + SAMPLE_INTERVAL_MICROS : Long.MAX_VALUE;
  }
}
