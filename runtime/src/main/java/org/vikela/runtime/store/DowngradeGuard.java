package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import org.bouncycastle.util.encoders.Hex;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;
import org.vikela.runtime.store.port.FilePort;

/**
 * The first sector of a database: a read-only SQLite file of one page, whose format version makes
 * earlier releases refuse the store. They would take any other content for damage, and replace it.
 * Sections 1.3, 1.6 and 2.1 of SQLite's file format give the layout.
 */
final class DowngradeGuard {
  private static final int PAGE_BYTES = 512;
  private static final int BTREE_OFFSET = 100;
  private static final int TABLE_LEAF_PAGE = 0x0d;
  private static final int READ_ONLY_VERSION = 3;
  private static final int EMPTY_TEXT_TYPE = 13;
  private static final int ZERO_TYPE = 8;

  private DowngradeGuard() {}

  static byte[] encodeSector() {
    byte[] record = encodeSchemaRecord();
    byte[] cell =
        new ByteWriter().writeByte(record.length).writeByte(1).writeRaw(record).toByteArray();
    int cellOffset = PAGE_BYTES - cell.length;
    ByteBuffer page = ByteBuffer.allocate(FilePort.SECTOR_BYTES);
    page.put("SQLite format 3\0".getBytes(US_ASCII)).putShort((short) PAGE_BYTES);
    // The write and read versions, the reserved bytes, and three fixed fractions
    page.put(new byte[] {READ_ONLY_VERSION, 1, 0, 64, 32, 32});
    // The change counter, the page count, and an empty list of free pages
    page.putInt(1).putInt(1).putLong(0);
    // The schema's cookie and format, two unused fields, UTF-8, and the user version
    page.putInt(1).putInt(4).putLong(0).putInt(1).putInt(DatabaseHeader.FORMAT_VERSION);
    // The change counter for which the page count is valid
    page.putInt(BTREE_OFFSET - 2 * Integer.BYTES, 1);
    page.put(BTREE_OFFSET, (byte) TABLE_LEAF_PAGE).putShort(BTREE_OFFSET + 3, (short) 1);
    page.putShort(BTREE_OFFSET + 5, (short) cellOffset);
    page.putShort(BTREE_OFFSET + 8, (short) cellOffset);
    System.arraycopy(cell, 0, page.array(), cellOffset, cell.length);
    return page.array();
  }

  /** Declares a view in place of the table from which formats 2 and 3 read their header. */
  private static byte[] encodeSchemaRecord() {
    ByteWriter header = new ByteWriter();
    new FieldWriter(header).writeVarint(Format2Header.VERSION_TAG, DatabaseHeader.FORMAT_VERSION);
    String value = Hex.toHexString(Checksums.appendChecksum(header));
    String sql = "CREATE VIEW header AS SELECT 1 id,x'" + value + "'value";
    ByteWriter record = new ByteWriter().writeByte(6);
    record.writeByte(getTextType("view")).writeByte(getTextType("header"));
    record.writeByte(getTextType("header")).writeByte(ZERO_TYPE).writeByte(getTextType(sql));
    return record.writeRaw(("viewheaderheader" + sql).getBytes(US_ASCII)).toByteArray();
  }

  /** The result fits one byte for up to 57 characters. */
  private static int getTextType(String text) {
    return EMPTY_TEXT_TYPE + 2 * text.length();
  }
}
