package org.vikela.runtime.store;

/**
 * Where a value is, and how to verify it.
 *
 * @param length the value's length, or -1 for a deletion
 * @param fileId the chunk file that holds the value, or {@link #NO_FILE}
 * @param position the value's offset in the log or the database; in format 2, its row's serial
 *     number
 */
record Descriptor(int length, int checksum, long fileId, long position) {
  static final long NO_FILE = 0;
  static final Descriptor DELETED = new Descriptor(-1, 0, NO_FILE, 0);

  /**
   * A value up to this size is stored with each of the two copies of its key. A sector holds dozens
   * of such values, and they are the ones that cannot be fetched again: cursors, counts and tokens.
   */
  static final int MAX_INLINE_BYTES = 512;

  boolean isDeleted() {
    return length < 0;
  }

  boolean isInline() {
    return length <= MAX_INLINE_BYTES;
  }

  boolean isInFile() {
    return fileId != NO_FILE;
  }

  /** Returns whether the value is stored once, in the log or the database. */
  boolean isBlob() {
    return !isInline() && !isInFile();
  }

  Descriptor withPosition(long newPosition) {
    return new Descriptor(length, checksum, fileId, newPosition);
  }

  boolean matchesValue(byte[] value) {
    return value.length == length && Checksums.computeChecksum(value) == checksum;
  }
}
