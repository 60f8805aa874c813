package org.vikela.core.file.model;

/**
 * The one rule that maps a file's nominal size, which airtime, energy and cache are charged for, to
 * the bytes that are really hashed, stored and moved. At scale 1 the two are equal.
 */
public final class FileScale {
  /** The first bytes of a file are never scaled, so that small files keep distinct hashes. */
  private static final int UNSCALED_PREFIX_BYTES = 32;

  private FileScale() {}

  /** Returns how many stored bytes stand for the first {@code nominalBytes} of a file. */
  public static long toStoredBytes(long nominalBytes, int fileScale) {
    return Math.max(
        (nominalBytes + fileScale - 1) / fileScale, Math.min(nominalBytes, UNSCALED_PREFIX_BYTES));
  }
}
