package org.vikela.runtime.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.FilePort;

/**
 * One commit in the log: its header, its blobs, padding up to a sector boundary, and the header
 * again. The header lists the keys and descriptors. No sector holds both copies, so the loss of one
 * sector leaves every key known.
 *
 * <p>An end marker is a single header with no rows. The next record overwrites it.
 *
 * <p>The end marker follows the sync, so an invalid record before it is damage, and one after it is
 * a write that a power loss tore.
 *
 * @param syncedOffset the log was durable up to this offset when the record was written
 * @param previousChecksum that of the preceding header, so that a discarded record stays invalid
 * @param header the encoded header, which ends with its checksum
 */
record LogRecord(
    long salt,
    int startOffset,
    int syncedOffset,
    int previousChecksum,
    int blobBytes,
    byte[] header) {
  /** The salt and the header's length. */
  static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;

  private static final int ROWS_OFFSET = PREFIX_BYTES + 4 * Integer.BYTES;
  private static final int END_MARKER_BYTES = ROWS_OFFSET + Integer.BYTES;

  /** Covers a row's table id, lengths, checksum and file id. */
  private static final int MAX_ROW_OVERHEAD_BYTES = 24;

  static LogRecord create(
      long salt, int startOffset, int syncedOffset, int previousChecksum, List<Row> rows) {
    ByteWriter descriptors = new ByteWriter();
    int blobBytes = 0;
    for (Row row : rows) {
      row.writeDescriptor(
          descriptors.writeVarint(row.key().tableId()).writeBytes(row.key().bytes()));
      blobBytes += row.descriptor().isBlob() ? row.value().length : 0;
    }
    int headerBytes = END_MARKER_BYTES + descriptors.size();
    ByteWriter header = new ByteWriter(headerBytes).writeLong(salt).writeInt(headerBytes);
    header.writeInt(startOffset).writeInt(syncedOffset).writeInt(previousChecksum);
    header.writeInt(blobBytes).writeRaw(descriptors.toByteArray());
    return decodeHeader(Checksums.appendChecksum(header));
  }

  static LogRecord decodeHeader(byte[] header) {
    ByteReader reader = new ByteReader(header);
    long salt = reader.readLong();
    reader.skipBytes(Integer.BYTES);
    return new LogRecord(
        salt, reader.readInt(), reader.readInt(), reader.readInt(), reader.readInt(), header);
  }

  /** Returns an upper bound on the log space that a record of {@code rows} takes. */
  static int computeMaxBytes(List<Row> rows) {
    int byteCount = 2 * END_MARKER_BYTES + FilePort.SECTOR_BYTES;
    for (Row row : rows) {
      int copyCount = row.descriptor().isInFile() ? 0 : row.descriptor().isBlob() ? 1 : 2;
      byteCount += 2 * (MAX_ROW_OVERHEAD_BYTES + row.key().bytes().length);
      byteCount += copyCount * row.value().length;
    }
    return byteCount;
  }

  boolean isEndMarker() {
    return header.length == END_MARKER_BYTES;
  }

  int getChecksum() {
    return Checksums.getAppendedChecksum(header);
  }

  int getCopyOffset() {
    return SectorReader.alignToNextSector(startOffset + header.length + blobBytes);
  }

  int getEndOffset() {
    return getCopyOffset() + header.length;
  }

  /**
   * Returns this record of {@code rows}, padded so that writing it and its end marker makes the
   * operating system read no sector.
   */
  byte[] encode(List<Row> rows) {
    int paddedOffset = SectorReader.alignToNextSector(getEndOffset() + END_MARKER_BYTES);
    ByteBuffer buffer = ByteBuffer.allocate(paddedOffset - startOffset).put(header);
    for (Row row : rows) {
      if (row.descriptor().isBlob()) {
        buffer.put(row.value());
      }
    }
    System.arraycopy(header, 0, buffer.array(), getCopyOffset() - startOffset, header.length);
    return buffer.array();
  }

  /** Returns the rows. Inline values have their positions in the header at {@code headerOffset}. */
  List<Row> listRows(int headerOffset) {
    List<Row> rows = new ArrayList<>();
    ByteReader reader = new ByteReader(header);
    reader.skipBytes(ROWS_OFFSET);
    long blobOffset = (long) startOffset + header.length;
    long headerEndOffset = (long) headerOffset + header.length;
    while (reader.getRemainingBytes() > Integer.BYTES) {
      StoreKey key = new StoreKey(reader.readBounded(Integer.MAX_VALUE), reader.readBytes());
      Row row = Row.readDescriptor(key, reader);
      if (row.descriptor().isBlob()) {
        rows.add(row.withPosition(blobOffset));
        blobOffset += row.descriptor().length();
      } else {
        rows.add(
            row.withPosition(headerEndOffset - reader.getRemainingBytes() - row.value().length));
      }
    }
    return rows;
  }
}
