package org.vikela.history;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Streams the records of part files, one block in memory at a time. */
public final class HistoryReader {
  /** How a part file ends. */
  public enum PartState {
    INTACT,
    /** The last block is incomplete or zero-filled, as after a crash or power loss. */
    TORN_TAIL,
    /** A block before the last is invalid; the records from there on were not read. */
    CORRUPT
  }

  private HistoryReader() {}

  /** Returns the part files of {@code historyDirectory}, sorted by name. */
  public static List<Path> listParts(Path historyDirectory) {
    try {
      return HistoryFormat.listFiles(historyDirectory, HistoryFormat.PART_SUFFIX);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes the records of each block before the first invalid one to {@code consumer}. */
  public static PartState readPart(Path part, Consumer<HistoryRecord> consumer) {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(part)))) {
      long remainingBytes = Files.size(part) - HistoryFormat.HEADER_BYTES;
      if (remainingBytes < 0) {
        return PartState.TORN_TAIL;
      }
      if (input.readInt() != HistoryFormat.MAGIC) {
        return classifyRemainder(input);
      }
      HistoryFormat.checkVersion(part, input.readInt(), HistoryFormat.VERSION);
      return readBlocks(input, remainingBytes, consumer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PartState readBlocks(
      DataInputStream input, long byteCount, Consumer<HistoryRecord> consumer) throws IOException {
    long remainingBytes = byteCount;
    while (remainingBytes >= HistoryFormat.HEADER_BYTES) {
      int length = input.readInt();
      int checksum = input.readInt();
      remainingBytes -= HistoryFormat.HEADER_BYTES;
      if (length > remainingBytes) {
        return PartState.TORN_TAIL;
      }
      byte[] payload = new byte[Math.max(0, length)];
      input.readFully(payload);
      if (length <= 0 || HistoryWriter.computeChecksum(payload) != checksum) {
        return classifyRemainder(input);
      }
      HistoryFormat.RECORDS.decodeAll(payload).forEach(consumer);
      remainingBytes -= length;
    }
    return remainingBytes == 0 ? PartState.INTACT : PartState.TORN_TAIL;
  }

  private static PartState classifyRemainder(DataInputStream input) throws IOException {
    int value = input.read();
    while (value == 0) {
      value = input.read();
    }
    return value < 0 ? PartState.TORN_TAIL : PartState.CORRUPT;
  }
}
