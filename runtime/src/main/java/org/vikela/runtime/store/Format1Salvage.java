package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.SqlConnection;

/**
 * Copies the rows of a damaged format 1 database to a new one. It reads the table's pages itself
 * (section 1.6 of SQLite's file format), so a bad page costs only its own rows. Format 1 has no
 * checksums: a row is dropped if its structure is invalid, or it shares a sector with such a row.
 */
final class Format1Salvage {
  private static final int ROOT_PAGE_NUMBER = 2;
  private static final byte INTERIOR_PAGE = 0x05;
  private static final byte LEAF_PAGE = 0x0d;
  private static final int CELL_COUNT_OFFSET = 3;
  private static final int LEAF_HEADER_BYTES = 8;
  private static final int COLUMN_COUNT = 4;
  private static final int CONSTANT_ONE_TYPE = 9;
  private static final int EMPTY_BLOB_TYPE = 12;

  /** The length of an integer by its serial type. */
  private static final List<Integer> INTEGER_BYTES =
      List.of(-1, 1, 2, 3, 4, 6, 8, -1, 0, 0, -1, -1);

  /** A row's table id, key, file id and value, and the sectors of its page that it occupies. */
  private record Cell(List<Object> columns, BitSet sectors) {}

  private final RecordScanner pages;

  private Format1Salvage(FilePort.Handle damaged) throws IOException {
    pages = new RecordScanner(damaged);
  }

  static void copyRows(FilePort.Handle damaged, SqlConnection target) throws IOException {
    target.executeStatement("BEGIN");
    target.executeStatement(
        "CREATE TABLE entry (table_id INTEGER, key BLOB, file_id INTEGER, value BLOB, UNIQUE (table_id, key))");
    Format1Salvage salvage = new Format1Salvage(damaged);
    for (int pageNumber : salvage.listPages()) {
      for (Cell cell : salvage.listIntactCells(pageNumber)) {
        target.executeStatement(
            "INSERT OR IGNORE INTO entry VALUES (?, ?, ?, ?)", cell.columns().toArray());
      }
    }
    target.executeStatement("COMMIT");
  }

  /** Returns the table's leaves, then all other pages if a lost interior page hides some. */
  private Set<Integer> listPages() throws IOException {
    Set<Integer> pageNumbers = new LinkedHashSet<>();
    boolean hasLostPointers = false;
    for (List<Integer> level = List.of(ROOT_PAGE_NUMBER); !level.isEmpty(); ) {
      List<Integer> children = new ArrayList<>();
      int childlessCount = 0;
      int leafCount = 0;
      for (int pageNumber : level) {
        if (pageNumber < ROOT_PAGE_NUMBER
            || pageNumber > pages.getPageCount()
            || !pageNumbers.add(pageNumber)) {
          hasLostPointers = true;
          continue;
        }
        ByteBuffer page = ByteBuffer.wrap(pages.readPage(pageNumber));
        if (page.get(0) == INTERIOR_PAGE) {
          listCellOffsets(page, LEAF_HEADER_BYTES + Integer.BYTES)
              .forEach(offset -> children.add(page.getInt(offset)));
          children.add(page.getInt(LEAF_HEADER_BYTES));
        } else {
          childlessCount++;
          leafCount += page.get(0) == LEAF_PAGE ? 1 : 0;
        }
      }
      // All leaves have the same depth.
      hasLostPointers |= childlessCount > 0 && leafCount == 0;
      level = children;
    }
    for (int pageNumber = ROOT_PAGE_NUMBER;
        hasLostPointers && pageNumber <= pages.getPageCount();
        pageNumber++) {
      pageNumbers.add(pageNumber);
    }
    return pageNumbers;
  }

  private List<Cell> listIntactCells(int pageNumber) throws IOException {
    ByteBuffer page = ByteBuffer.wrap(pages.readPage(pageNumber));
    List<Cell> cells = new ArrayList<>();
    if (page.get(0) != LEAF_PAGE) {
      return cells;
    }
    BitSet damagedSectors = new BitSet();
    for (int offset : listCellOffsets(page, LEAF_HEADER_BYTES)) {
      try {
        cells.add(readCell(page.array(), offset));
      } catch (MalformedDataException e) {
        damagedSectors.set(offset / FilePort.SECTOR_BYTES);
      }
    }
    cells.removeIf(cell -> cell.sectors().intersects(damagedSectors));
    return cells;
  }

  private static List<Integer> listCellOffsets(ByteBuffer page, int headerBytes) {
    int cellCount =
        Math.min(
            page.getChar(CELL_COUNT_OFFSET),
            (Format2Database.PAGE_BYTES - headerBytes) / Character.BYTES);
    return IntStream.range(0, cellCount)
        .map(index -> page.getChar(headerBytes + index * Character.BYTES))
        .mapToObj(offset -> Math.min(offset, Format2Database.PAGE_BYTES - Integer.BYTES))
        .collect(Collectors.toList());
  }

  private Cell readCell(byte[] page, int offset) throws IOException {
    ByteReader cell = new ByteReader(page);
    cell.skipBytes(offset);
    int recordBytes = readVarint(cell);
    int rowId = readVarint(cell);
    requireValid(rowId > 0 && recordBytes < 2 * SqliteStore.MIN_FILE_VALUE_BYTES);
    int recordOffset = page.length - cell.getRemainingBytes();
    ByteReader record = new ByteReader(pages.readRecord(page, recordOffset, recordBytes));
    int headerBytes = readVarint(record);
    int[] types = new int[COLUMN_COUNT];
    Arrays.setAll(types, index -> readVarint(record));
    requireValid(record.getRemainingBytes() == recordBytes - headerBytes);
    List<Object> columns =
        List.of(
            readInteger(record, types[0]),
            readBlob(record, types[1]),
            readInteger(record, types[2]),
            readBlob(record, types[3]));
    requireValid(!record.hasRemaining());
    BitSet sectors = new BitSet();
    int lastOffset = recordOffset + RecordScanner.computeLocalBytes(recordBytes) - 1;
    sectors.set(offset / FilePort.SECTOR_BYTES, lastOffset / FilePort.SECTOR_BYTES + 1);
    return new Cell(columns, sectors);
  }

  private static long readInteger(ByteReader record, int type) {
    requireValid(type < EMPTY_BLOB_TYPE && INTEGER_BYTES.get(type) >= 0);
    return type == CONSTANT_ONE_TYPE ? 1 : record.readFixed(INTEGER_BYTES.get(type));
  }

  private static byte[] readBlob(ByteReader record, int type) {
    requireValid(type >= EMPTY_BLOB_TYPE && type % 2 == 0);
    return record.readRaw((type - EMPTY_BLOB_TYPE) / 2);
  }

  private static int readVarint(ByteReader reader) {
    int value = RecordScanner.readVarint(reader, Integer.BYTES);
    requireValid(value >= 0);
    return value;
  }

  private static void requireValid(boolean valid) {
    if (!valid) {
      throw new MalformedDataException("a cell is not a row of the table 'entry'");
    }
  }
}
