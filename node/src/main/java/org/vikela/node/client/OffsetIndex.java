package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.vikela.core.identity.Hashes;

/**
 * A hash table from keys to file offsets, in a temporary file, so that the heap does not grow with
 * it. A slot has 128 bits of its key's SHA-256, and the offset plus 1, or 0 if it is free.
 */
final class OffsetIndex implements Closeable {
  private static final int SLOT_BYTES = 3 * Long.BYTES;
  private static final int MIN_SLOT_COUNT = 1_024;

  private final Path directory;
  private final ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
  private FileChannel table;
  private long slotCount;
  private long keyCount;

  OffsetIndex(Path directory, long expectedKeyCount) throws IOException {
    this.directory = directory;
    table = openTemporaryFile(directory);
    slotCount = Math.max(MIN_SLOT_COUNT, 2 * expectedKeyCount);
  }

  /** Returns an empty file that no kill leaves behind. */
  static FileChannel openTemporaryFile(Path directory) throws IOException {
    return FileChannel.open(
        Files.createTempFile(directory, ".vikela", ".index"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Fills {@code buffer} from {@code offset}, with zeros after the end of the file. */
  static void readFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
    buffer.clear();
    int count = 0;
    while (buffer.hasRemaining() && count >= 0) {
      count = channel.read(buffer, offset + buffer.position());
    }
    buffer.put(new byte[buffer.remaining()]).flip();
  }

  static void writeFully(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, offset + buffer.position());
    }
  }

  long getKeyCount() {
    return keyCount;
  }

  /** Returns -1 if {@code key} has no offset. */
  long findOffset(String key) throws IOException {
    ByteBuffer hash = computeHash(key);
    readSlot(hash.getLong(), hash.getLong());
    return slot.getLong(2 * Long.BYTES) - 1;
  }

  void putOffset(String key, long offset) throws IOException {
    if (2 * keyCount >= slotCount) {
      growTable();
    }
    ByteBuffer hash = computeHash(key);
    writeSlot(hash.getLong(), hash.getLong(), offset + 1);
  }

  @Override
  public void close() throws IOException {
    table.close();
  }

  private static ByteBuffer computeHash(String key) {
    return ByteBuffer.wrap(Hashes.computeSha256(key.getBytes(UTF_8)));
  }

  /** Reads the slot of a hash, or the free one that it would get, and returns its file offset. */
  private long readSlot(long high, long low) throws IOException {
    for (long index = Math.floorMod(high, slotCount); ; index = (index + 1) % slotCount) {
      readFully(table, slot, index * SLOT_BYTES);
      if (slot.getLong(2 * Long.BYTES) == 0 || (slot.getLong() == high && slot.getLong() == low)) {
        return index * SLOT_BYTES;
      }
    }
  }

  private void writeSlot(long high, long low, long value) throws IOException {
    long slotOffset = readSlot(high, low);
    keyCount += slot.getLong(2 * Long.BYTES) == 0 ? 1 : 0;
    writeFully(table, slot.clear().putLong(high).putLong(low).putLong(value).flip(), slotOffset);
  }

  private void growTable() throws IOException {
    try (FileChannel previous = table) {
      table = openTemporaryFile(directory);
      slotCount *= 2;
      keyCount = 0;
      ByteBuffer slots = ByteBuffer.allocate(MIN_SLOT_COUNT * SLOT_BYTES);
      for (long offset = 0; offset < previous.size(); offset += slots.capacity()) {
        readFully(previous, slots, offset);
        while (slots.hasRemaining()) {
          long high = slots.getLong();
          long low = slots.getLong();
          long value = slots.getLong();
          if (value != 0) {
            writeSlot(high, low, value);
          }
        }
      }
    }
  }
}
