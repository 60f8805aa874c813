package org.vikela.history;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32;
import org.vikela.history.codec.ByteOutput;

/**
 * Appends records to a new part file. Thread-safe, but busy threads should each open their own.
 * After a failed write, such as on a full disk, the records stay buffered and a later flush repeats
 * the block.
 */
public final class HistoryWriter implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;

  private final RandomAccessFile file;
  private final ByteOutput buffer = new ByteOutput();
  private long blockOffset = HistoryFormat.HEADER_BYTES;
  private boolean closed;

  private HistoryWriter(RandomAccessFile file) {
    this.file = file;
  }

  /**
   * Creates a part named {@code namePrefix} plus a unique suffix, so a restart overwrites nothing.
   */
  public static HistoryWriter open(Path historyDirectory, String namePrefix) {
    try {
      Files.createDirectories(historyDirectory);
      Path path =
          historyDirectory.resolve(
              namePrefix + "-" + UUID.randomUUID() + HistoryFormat.PART_SUFFIX);
      Files.write(
          path,
          ByteBuffer.allocate(HistoryFormat.HEADER_BYTES)
              .putInt(HistoryFormat.MAGIC)
              .putInt(HistoryFormat.VERSION)
              .array());
      return new HistoryWriter(new RandomAccessFile(path.toFile(), "rw"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Buffers {@code record}, and flushes when a block is full. */
  public synchronized void append(HistoryRecord record) {
    HistoryFormat.RECORDS.encode(record, buffer);
    if (buffer.getSize() >= BLOCK_BYTES) {
      flush();
    }
  }

  /** Writes the buffered records; they then survive a kill of this process. */
  public synchronized void flush() {
    if (buffer.getSize() == 0) {
      return;
    }
    byte[] payload = buffer.toByteArray();
    ByteBuffer block = ByteBuffer.allocate(HistoryFormat.HEADER_BYTES + payload.length);
    block.putInt(payload.length).putInt(computeChecksum(payload)).put(payload);
    try {
      file.seek(blockOffset);
      file.write(block.array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    blockOffset += block.capacity();
    buffer.clear();
  }

  /** Flushes and calls fsync; the records then survive a power loss. */
  public synchronized void sync() {
    flush();
    try {
      file.getFD().sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flushes and closes the file, without fsync. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (file) {
      flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static int computeChecksum(byte[] payload) {
    CRC32 checksum = new CRC32();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
