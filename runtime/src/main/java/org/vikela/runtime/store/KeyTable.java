package org.vikela.runtime.store;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.SqlConnection;

/**
 * The two identical tables of keys in a {@link Format2Database}. Beside each key is its row's
 * serial number and descriptor, and a checksum of all three. Nothing here compares the two.
 */
enum KeyTable {
  PRIMARY("entry"),
  MIRROR("entry_mirror");

  /** Bounds the heap that a scan takes. */
  static final int BATCH_ROW_COUNT = 256;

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

  /** Returns the row of a table's two columns, or null if they fail their checksum. */
  static @Nullable Row decodeRow(byte[] encodedKey, byte[] descriptor) {
    if (encodedKey.length < Short.BYTES || !Checksums.isIntact(encodedKey, descriptor)) {
      return null;
    }
    ByteReader reader = new ByteReader(descriptor);
    long serial = reader.readVarint();
    return Row.readDescriptor(KeyEncoding.decodeKey(encodedKey), reader).withPosition(serial);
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
    byte[] key = KeyEncoding.encodeKey(row.key());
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
