package org.vikela.core.platform;

/**
 * Maps a file's nominal size, which airtime, energy and cache are charged for, to the bytes that
 * are hashed, stored and moved. They are equal on a handset; a simulator may supply another
 * mapping.
 */
public interface FileScale {
  FileScale NONE =
      new FileScale() {
        @Override
        public long toStoredBytes(long nominalBytes) {
          return nominalBytes;
        }

        @Override
        public long toNominalBytes(long storedBytes) {
          return storedBytes;
        }
      };

  /** Returns how many stored bytes represent the first {@code nominalBytes} of a file. */
  long toStoredBytes(long nominalBytes);

  /** Returns the greatest nominal size that {@code storedBytes} represent. */
  long toNominalBytes(long storedBytes);

  /** Returns the nominal bytes that one stored byte of a large file represents. */
  default int getRatio() {
    return (int) (toNominalBytes(Integer.MAX_VALUE) / Integer.MAX_VALUE);
  }
}
