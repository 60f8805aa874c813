package org.vikela.replay.settings;

import org.vikela.core.platform.FileScale;

/** The {@code --file-scale} of a run: one stored byte represents {@code divisor} nominal ones. */
public record DivisorScale(int divisor) implements FileScale {
  /** The first bytes of a file are never scaled, so that small files keep distinct hashes. */
  private static final int UNSCALED_PREFIX_BYTES = 32;

  @Override
  public long toStoredBytes(long nominalBytes) {
    return Math.max(
        -Math.floorDiv(-nominalBytes, divisor), Math.min(nominalBytes, UNSCALED_PREFIX_BYTES));
  }

  @Override
  public long toNominalBytes(long storedBytes) {
    return storedBytes < UNSCALED_PREFIX_BYTES
        ? storedBytes
        : Math.min(storedBytes, Long.MAX_VALUE / divisor) * divisor;
  }
}
