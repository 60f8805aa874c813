package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.vikela.core.wire.ByteReader;
import org.vikela.runtime.store.port.FilePort;

/**
 * Finds records in the bytes of a SQLite file without using its b-trees, so that a lost page header
 * or interior page costs no row. It tries each offset as a record header (section 2.1 of SQLite's
 * file format), and so also finds deleted records and random matches: the caller verifies each.
 */
final class RecordScanner {
  /** Receives a possible record, whose value it can read on demand. */
  interface Visitor {
    void visitRecord(byte[] encodedKey, int valueLength, ValueReader value) throws IOException;
  }

  /** Reads a record's last column. */
  interface ValueReader {
    byte[] readValue() throws IOException;
  }

  private static final int PAGE_BYTES = Format2Database.PAGE_BYTES;
  private static final int MAX_LOCAL_BYTES = PAGE_BYTES - 35;
  private static final int MIN_LOCAL_BYTES = (PAGE_BYTES - 12) * 32 / 255 - 23;
  private static final int OVERFLOW_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int EMPTY_BLOB_TYPE = 12;
  private static final int MAX_TYPE_BYTES = 3;
  private static final int MIN_HEADER_BYTES = 3;
  private static final int MAX_HEADER_BYTES = 2 + 2 * MAX_TYPE_BYTES;
  private static final int INDEX_INTERIOR_PAGE = 0x02;
  private static final int INDEX_LEAF_PAGE = 0x0a;

  private final SectorReader reader;
  private final long pageCount;

  RecordScanner(FilePort.Handle file) throws IOException {
    reader = new SectorReader(file);
    pageCount = (file.getLength() + PAGE_BYTES - 1) / PAGE_BYTES;
  }

  /**
   * Visits the key tables' records. It skips other pages, where a note's text could imitate one.
   */
  void scanDescriptors(Visitor visitor) throws IOException {
    for (long pageNumber = 1; pageNumber <= pageCount; pageNumber++) {
      byte[] page = readPage(pageNumber);
      if (page[0] == INDEX_INTERIOR_PAGE || page[0] == INDEX_LEAF_PAGE) {
        scanPage(page, false, visitor);
      }
    }
  }

  void scanBlobs(Visitor visitor) throws IOException {
    for (long pageNumber = 1; pageNumber <= pageCount; pageNumber++) {
      scanPage(readPage(pageNumber), true, visitor);
    }
  }

  /** A record has two BLOB columns, after a NULL if its table {@code hasRowId}. */
  private void scanPage(byte[] page, boolean hasRowId, Visitor visitor) throws IOException {
    for (int offset = 0; offset < PAGE_BYTES - MAX_HEADER_BYTES; offset++) {
      int headerBytes = page[offset];
      if (headerBytes < MIN_HEADER_BYTES
          || headerBytes > MAX_HEADER_BYTES
          || (hasRowId && page[offset + 1] != 0)) {
        continue;
      }
      ByteReader header = new ByteReader(page);
      header.skipBytes(offset + (hasRowId ? 2 : 1));
      int keyLength = readBlobLength(header);
      int valueLength = readBlobLength(header);
      if (header.getRemainingBytes() == PAGE_BYTES - offset - headerBytes
          && keyLength >= Short.BYTES
          && keyLength <= header.getRemainingBytes()
          && valueLength > 0) {
        int recordOffset = offset;
        int valueOffset = headerBytes + keyLength;
        int recordBytes = valueOffset + valueLength;
        visitor.visitRecord(
            header.readRaw(keyLength),
            valueLength,
            () ->
                Arrays.copyOfRange(
                    Arrays.copyOf(readRecord(page, recordOffset, recordBytes), recordBytes),
                    valueOffset,
                    recordBytes));
      }
    }
  }

  /** Reads a column's serial type, and returns -1 unless it is that of a BLOB. */
  private static int readBlobLength(ByteReader header) {
    int type = readVarint(header, MAX_TYPE_BYTES);
    return type >= EMPTY_BLOB_TYPE && type % 2 == 0 ? (type - EMPTY_BLOB_TYPE) / 2 : -1;
  }

  /** Reads one of SQLite's big-endian varints, and returns -1 if it exceeds {@code maxBytes}. */
  static int readVarint(ByteReader reader, int maxBytes) {
    int value = 0;
    for (int index = 0; index < maxBytes; index++) {
      int next = reader.readByte();
      value = (value << 7) | (next & 0x7f);
      if (next < 0x80) {
        return value;
      }
    }
    return -1;
  }

  /** Returns the length of the part of a table's record that precedes its overflow pages. */
  static int computeLocalBytes(int recordBytes) {
    if (recordBytes <= MAX_LOCAL_BYTES) {
      return recordBytes;
    }
    int localBytes = MIN_LOCAL_BYTES + (recordBytes - MIN_LOCAL_BYTES) % OVERFLOW_BYTES;
    return localBytes <= MAX_LOCAL_BYTES ? localBytes : MIN_LOCAL_BYTES;
  }

  /** Follows a long record's overflow pages. The result is short if their chain is broken. */
  byte[] readRecord(byte[] page, int offset, int recordBytes) throws IOException {
    byte[] record = Arrays.copyOfRange(page, offset, offset + recordBytes);
    if (recordBytes <= MAX_LOCAL_BYTES) {
      return record;
    }
    int filledBytes = computeLocalBytes(recordBytes);
    int pageNumber = ByteBuffer.wrap(record).getInt(filledBytes);
    while (filledBytes < recordBytes && pageNumber > 0 && pageNumber <= pageCount) {
      byte[] overflow = readPage(pageNumber);
      int byteCount = Math.min(OVERFLOW_BYTES, recordBytes - filledBytes);
      System.arraycopy(overflow, Integer.BYTES, record, filledBytes, byteCount);
      filledBytes += byteCount;
      pageNumber = ByteBuffer.wrap(overflow).getInt();
    }
    return Arrays.copyOf(record, filledBytes);
  }

  long getPageCount() {
    return pageCount;
  }

  byte[] readPage(long pageNumber) throws IOException {
    return reader.readBytes((pageNumber - 1) * PAGE_BYTES, PAGE_BYTES);
  }
}
