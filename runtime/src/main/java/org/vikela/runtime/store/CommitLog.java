package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;

/**
 * A reusable file of records: a salt, a length, a checksum and the payload. Records overwrite space
 * that is already allocated, so an append costs one write, and its fdatasync allocates nothing. The
 * log ends at the first record with another salt or a wrong checksum. Each checksum covers the
 * previous one, so no record after a damaged one can become valid again.
 */
final class CommitLog implements Closeable {
  static final String FILE_NAME = "commit.log";

  /** A longer log keeps more short-lived rows out of the database, and needs a larger index. */
  static final int INITIAL_TARGET_BYTES = 4 << 20;

  /** How far the log may pass its target between a device's idle periods; one market fits. */
  static final int MAX_OVERRUN_BYTES = 8 << 20;

  private static final int MAX_TARGET_BYTES = 16 << 20;
  private static final int GROWTH_BYTES = 512 << 10;

  /**
   * The size of a write becomes that of a page-cache folio, which some file systems write whole.
   */
  private static final byte[] ZERO_BLOCK = new byte[32 << 10];

  private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private final RandomAccessFile file;
  private long allocatedBytes;
  private int targetBytes = INITIAL_TARGET_BYTES;
  private long salt;
  private int endOffset;
  private int lastChecksum;
  private boolean hasUnsyncedSpace;
  private boolean hasUnsyncedRecords;

  CommitLog(Path directory) throws IOException {
    file = new RandomAccessFile(directory.resolve(FILE_NAME).toFile(), "rw");
    allocatedBytes = file.length();
    if (allocatedBytes == 0) {
      DurableFiles.syncDirectory(directory);
    } else {
      // A killed process may have left a record in the page cache only; recovery exposes it.
      syncFile();
    }
  }

  /** Passes each valid record's payload and its offset to {@code visitor}. */
  void recoverRecords(long expectedSalt, ObjIntConsumer<byte[]> visitor) throws IOException {
    salt = expectedSalt;
    while (endOffset + HEADER_BYTES <= allocatedBytes) {
      ByteBuffer header = ByteBuffer.wrap(readBytes(endOffset, HEADER_BYTES));
      int payloadOffset = endOffset + HEADER_BYTES;
      long recordSalt = header.getLong();
      int length = header.getInt();
      if (recordSalt != salt || length < 0 || length > allocatedBytes - payloadOffset) {
        return;
      }
      byte[] payload = readBytes(payloadOffset, length);
      int checksum = computeChecksum(payload);
      if (header.getInt() != checksum) {
        return;
      }
      visitor.accept(payload, payloadOffset);
      endOffset = payloadOffset + length;
      lastChecksum = checksum;
    }
  }

  /** Allocates space for a record. A failure leaves the log's records as they were. */
  void reserveSpace(int payloadBytes) throws IOException {
    long requiredBytes = (long) endOffset + HEADER_BYTES + payloadBytes;
    while (allocatedBytes < requiredBytes) {
      file.seek(allocatedBytes);
      for (int offset = 0; offset < GROWTH_BYTES; offset += ZERO_BLOCK.length) {
        file.write(ZERO_BLOCK);
      }
      allocatedBytes += GROWTH_BYTES;
      hasUnsyncedSpace = true;
    }
  }

  /** Writes the space that was reserved since the last sync, so that no record waits for it. */
  void syncReservedSpace() throws IOException {
    if (hasUnsyncedSpace) {
      syncFile();
    }
  }

  /** Makes the appended records durable. */
  void syncRecords() throws IOException {
    if (hasUnsyncedRecords) {
      syncFile();
    }
  }

  /** Appends a record into reserved space, and returns the payload's offset. */
  int appendRecord(byte[] payload) throws IOException {
    int checksum = computeChecksum(payload);
    file.seek(endOffset);
    file.write(
        ByteBuffer.allocate(HEADER_BYTES)
            .putLong(salt)
            .putInt(payload.length)
            .putInt(checksum)
            .array());
    file.write(payload);
    hasUnsyncedRecords = true;
    lastChecksum = checksum;
    endOffset += HEADER_BYTES + payload.length;
    return endOffset - payload.length;
  }

  byte[] readBytes(int offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }

  int getUsedBytes() {
    return endOffset;
  }

  /** An empty log has room for a record of any size. */
  boolean hasRoom(int payloadBytes, int overrunBytes) {
    return endOffset == 0
        || (long) endOffset + HEADER_BYTES + payloadBytes <= (long) targetBytes + overrunBytes;
  }

  /** Doubles the size at which the log is full, up to a limit and until it is closed. */
  void raiseTarget() {
    targetBytes = Math.min(MAX_TARGET_BYTES, 2 * targetBytes);
  }

  /** Empties the log. The caller has made {@code newSalt} durable, which ended the old records. */
  void restartLog(long newSalt) throws IOException {
    salt = newSalt;
    endOffset = 0;
    lastChecksum = 0;
    long maxBytes = (long) targetBytes + MAX_OVERRUN_BYTES;
    if (allocatedBytes > maxBytes) {
      allocatedBytes = maxBytes;
      file.setLength(allocatedBytes);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void syncFile() throws IOException {
    file.getChannel().force(false);
    hasUnsyncedSpace = false;
    hasUnsyncedRecords = false;
  }

  private int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(2 * Integer.BYTES).putInt(lastChecksum).putInt(payload.length).array());
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
