package org.vikela.runtime.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.SqlConnection;

/**
 * The database's two identical tables of keys. Beside each key is its row's serial number and
 * descriptor, and a checksum of all three. Nothing here compares the two.
 */
enum KeyTable {
  PRIMARY("entry"),
  MIRROR("entry_mirror");

  /** Bounds the heap that a scan takes. */
  static final int BATCH_ROW_COUNT = 256;

  /** Sorts after every encoded key. */
  static final int END_TABLE_ID = 0xffff;

  private final String tableName;
  private final String selectSql;
  private final String replaceSql;
  private final String deleteSql;

  KeyTable(String tableName) {
    this.tableName = tableName;
    selectSql =
        "SELECT key, descriptor FROM "
            + tableName
            + " WHERE key >= ? AND key < ? ORDER BY key LIMIT "
            + BATCH_ROW_COUNT;
    replaceSql = "REPLACE INTO " + tableName + " VALUES (?, ?)";
    deleteSql = "DELETE FROM " + tableName + " WHERE key = ?";
  }

  static byte[] encodeKey(StoreKey key) {
    return new ByteWriter(Short.BYTES + key.bytes().length)
        .writeFixed(key.tableId(), Short.BYTES)
        .writeRaw(key.bytes())
        .toByteArray();
  }

  static StoreKey decodeKey(byte[] encodedKey) {
    ByteReader reader = new ByteReader(encodedKey);
    int tableId = (int) reader.readFixed(Short.BYTES);
    return new StoreKey(tableId, reader.readRaw(reader.getRemainingBytes()));
  }

  static byte[] encodeFirstKey(int tableId) {
    return encodeKey(new StoreKey(tableId, Row.NO_BYTES));
  }

  /** Returns the lowest key that is greater than {@code encodedKey}. */
  static byte[] getNextKey(byte[] encodedKey) {
    return Arrays.copyOf(encodedKey, encodedKey.length + 1);
  }

  /** Returns the row of a table's two columns, or null if they fail their checksum. */
  static @Nullable Row decodeRow(byte[] encodedKey, byte[] descriptor) {
    if (encodedKey.length < Short.BYTES || !Checksums.isIntact(encodedKey, descriptor)) {
      return null;
    }
    ByteReader reader = new ByteReader(descriptor);
    long serial = reader.readVarint();
    return Row.readDescriptor(decodeKey(encodedKey), reader).withPosition(serial);
  }

  /** Returns a row's term of the database's digest. No two writes have the same serial number. */
  static long computeDigest(Descriptor descriptor) {
    return new SplittableRandom(descriptor.position()).nextLong();
  }

  void createTable(SqlConnection connection) throws IOException {
    connection.executeStatement(
        "CREATE TABLE " + tableName + " (key BLOB PRIMARY KEY, descriptor BLOB) WITHOUT ROWID");
  }

  /** Returns the columns of the first rows from {@code startKey} and below {@code endKey}. */
  List<byte[][]> readBatch(SqlConnection connection, byte[] startKey, byte[] endKey)
      throws IOException {
    return connection.queryRows(selectSql, startKey, endKey);
  }

  /** Puts or deletes {@code row} in both tables. */
  static void writeRow(SqlConnection connection, Row row) throws IOException {
    byte[] key = encodeKey(row.key());
    ByteWriter writer = new ByteWriter().writeVarint(row.descriptor().position());
    byte[] descriptor = Checksums.appendChecksum(key, row.writeDescriptor(writer));
    for (KeyTable table : values()) {
      if (row.descriptor().isDeleted()) {
        connection.executeStatement(table.deleteSql, key);
      } else {
        connection.executeStatement(table.replaceSql, key, descriptor);
      }
    }
  }
}
