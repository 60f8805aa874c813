package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.FilePort;

/**
 * An append-only file of redundant records, whose failures do not stop the device. Each has a
 * marker, its length, its bytes and a checksum, so a scan skips damage and finds the later ones.
 * Zeros at the end reserve space for appends on a full disk.
 */
final class RecordFile {
  private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);

  /** The high half of a header; the low half is the length. */
  private static final int MARKER = 0xA55A_0000;

  private static final int MAX_RECORD_BYTES = 0xFFFF;
  private static final int FRAMING_BYTES = 2 * Integer.BYTES;
  private static final int RESERVED_BYTES = 32 << 10;
  private static final int WINDOW_BYTES = 256 << 10;
  private static final int MAX_BATCH_COUNT = 4_096;
  private static final long UNKNOWN_OFFSET = -1;

  private final FilePort files;
  private final Path path;
  private long endOffset = UNKNOWN_OFFSET;
  private boolean appendFailed;

  RecordFile(FilePort files, Path path) {
    this.files = files;
    this.path = path;
  }

  /** Creates the file if it is missing, and there is space. */
  void reserveSpace() {
    if (!Files.exists(path)) {
      appendRecords(List.of());
    }
  }

  /** Calls {@link #reserveSpace}, and appends the records that only {@code source} has. */
  void copyMissingRecords(RecordFile source) {
    reserveSpace();
    Set<Long> digests = new HashSet<>();
    scanRecords(record -> digests.add(computeDigest(record)));
    List<byte[]> batch = new ArrayList<>();
    source.scanRecords(
        record -> {
          if (digests.add(computeDigest(record))) {
            batch.add(record);
          }
          if (batch.size() == MAX_BATCH_COUNT) {
            appendRecords(batch);
            batch.clear();
          }
        });
    if (!batch.isEmpty()) {
      appendRecords(batch);
    }
  }

  /** Passes each intact record to {@code visitor}, oldest first. */
  void scanRecords(Consumer<byte[]> visitor) {
    try {
      endOffset = Files.exists(path) ? readRecords(visitor) : 0;
    } catch (IOException e) {
      LOG.warn("Reading {} failed: {}", path, e.toString());
    }
  }

  /** Returns whether {@code records} are durable. */
  boolean appendRecords(List<byte[]> records) {
    try {
      if (!Files.exists(path)) {
        DurableFiles.writeAtomically(path, new byte[RESERVED_BYTES]);
        endOffset = 0;
      } else if (endOffset == UNKNOWN_OFFSET) {
        endOffset = readRecords(record -> {});
      }
      writeRecords(records);
      appendFailed = false;
    } catch (IOException e) {
      if (!appendFailed) {
        LOG.warn("Appending to {} failed: {}", path, e.toString());
      }
      appendFailed = true;
    }
    return !appendFailed;
  }

  private void writeRecords(List<byte[]> records) throws IOException {
    try (FilePort.Handle file = files.openFile(path, true)) {
      long offset = endOffset;
      for (byte[] record : records) {
        byte[] frame = encodeFrame(record);
        file.writeBytes(offset, frame);
        offset += frame.length;
      }
      if (file.getLength() - offset < RESERVED_BYTES / 2) {
        extendReserve(file, offset);
      }
      file.syncContent();
      endOffset = offset;
    }
  }

  private void extendReserve(FilePort.Handle file, long offset) {
    try {
      file.writeBytes(offset, new byte[RESERVED_BYTES]);
    } catch (IOException e) {
      LOG.warn("Reserving space in {} failed: {}", path, e.toString());
    }
  }

  private static long computeDigest(byte[] record) {
    return ByteBuffer.wrap(Hashes.computeSha256(record)).getLong();
  }

  private static byte[] encodeFrame(byte[] record) {
    if (record.length > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "a record has " + record.length + " bytes, over the limit of " + MAX_RECORD_BYTES);
    }
    return Checksums.appendChecksum(
        new ByteWriter().writeInt(MARKER | record.length).writeRaw(record));
  }

  /** Returns the offset after the last intact record. */
  private long readRecords(Consumer<byte[]> visitor) throws IOException {
    try (FilePort.Handle file = files.openFile(path, false)) {
      long fileBytes = file.getLength();
      long intactEndOffset = 0;
      for (long offset = 0; offset < fileBytes; ) {
        // The buffer has all of any frame that starts in the window.
        int windowBytes = (int) Math.min(WINDOW_BYTES, fileBytes - offset);
        int bufferBytes =
            (int) Math.min(WINDOW_BYTES + MAX_RECORD_BYTES + FRAMING_BYTES, fileBytes - offset);
        byte[] buffer = new SectorReader(file).readBytes(offset, bufferBytes);
        int index = 0;
        while (index < windowBytes) {
          int frameBytes = visitFrame(buffer, index, visitor);
          index += Math.max(1, frameBytes);
          if (frameBytes > 0) {
            intactEndOffset = offset + index;
          }
        }
        offset += index;
      }
      return intactEndOffset;
    }
  }

  /** Returns the size of the frame at {@code index}, or 0 if no intact one starts there. */
  private static int visitFrame(byte[] buffer, int index, Consumer<byte[]> visitor) {
    int header = index + FRAMING_BYTES <= buffer.length ? ByteBuffer.wrap(buffer).getInt(index) : 0;
    int frameBytes = (header & MAX_RECORD_BYTES) + FRAMING_BYTES;
    if ((header & ~MAX_RECORD_BYTES) != MARKER || index + frameBytes > buffer.length) {
      return 0;
    }
    byte[] frame = Arrays.copyOfRange(buffer, index, index + frameBytes);
    if (!Checksums.isIntact(frame)) {
      return 0;
    }
    visitor.accept(Arrays.copyOfRange(frame, Integer.BYTES, frameBytes - Integer.BYTES));
    return frameBytes;
  }
}
