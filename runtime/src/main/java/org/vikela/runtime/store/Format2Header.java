package org.vikela.runtime.store;

import java.io.IOException;
import java.util.List;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.SqlConnection;

/**
 * A {@link Format2Database}'s one row about itself, as tagged fields with a checksum.
 *
 * @param logSalt the salt of the log records that the database does not hold yet
 * @param lastSerial the serial number of the row that was written last
 * @param digest the sum of {@link KeyTable#computeDigest} over all rows
 */
record Format2Header(long version, long logSalt, long lastSerial, long rowCount, long digest) {
  static final int FORMAT_VERSION = 2;
  static final int VERSION_TAG = 1;
  private static final int SALT_TAG = 2;
  private static final int SERIAL_TAG = 3;
  private static final int ROW_COUNT_TAG = 4;
  private static final int DIGEST_TAG = 5;

  static Format2Header read(SqlConnection connection) throws IOException {
    List<byte[][]> rows = connection.queryRows("SELECT value FROM header WHERE id = 1");
    if (rows.isEmpty() || !Checksums.isIntact(rows.get(0)[0])) {
      throw new DamagedFileException("the database header is damaged");
    }
    byte[] row = rows.get(0)[0];
    FieldReader fields = new FieldReader(new ByteReader(row).readSlice(row.length - Integer.BYTES));
    DatabaseHeader.requireKnownVersion(fields.getVarint(VERSION_TAG));
    return new Format2Header(
        fields.getVarint(VERSION_TAG),
        fields.getLong(SALT_TAG),
        fields.getVarint(SERIAL_TAG),
        fields.getVarint(ROW_COUNT_TAG),
        fields.getLong(DIGEST_TAG));
  }

  void write(SqlConnection connection) throws IOException {
    ByteWriter row = new ByteWriter();
    new FieldWriter(row)
        .writeVarint(VERSION_TAG, version)
        .writeLong(SALT_TAG, logSalt)
        .writeVarint(SERIAL_TAG, lastSerial)
        .writeVarint(ROW_COUNT_TAG, rowCount)
        .writeLong(DIGEST_TAG, digest);
    connection.executeStatement("REPLACE INTO header VALUES (1, ?)", Checksums.appendChecksum(row));
  }
}
