package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.SqlConnection;

/**
 * The SQLite database of releases 0.4.0 and 0.5.0. A scan compares the two {@link KeyTable}s, so a
 * damaged page can neither hide a key nor expose an earlier version of it. Only {@link
 * Format2Salvage} writes one.
 */
final class Format2Database implements Closeable {
  static final String JOURNAL_FILE_NAME = Database.FILE_NAME + "-journal";
  static final int PAGE_BYTES = 16_384;

  private static final List<String> PRAGMAS =
      List.of(
          "page_size = " + PAGE_BYTES,
          "locking_mode = EXCLUSIVE",
          "journal_mode = PERSIST",
          "synchronous = FULL",
          "fullfsync = ON",
          "cache_size = -4096",
          "cell_size_check = ON");

  private static final String SELECT_DESCRIPTORS =
      "SELECT (SELECT descriptor FROM entry WHERE key = ?1),"
          + " (SELECT descriptor FROM entry_mirror WHERE key = ?1)";

  private final SqlConnection connection;
  private Format2Header header = new Format2Header(Format2Header.FORMAT_VERSION, 0, 0, 0, 0);

  /** Connects to {@code file}. Call {@link #loadHeader} or {@link #createSchema} next. */
  Format2Database(SqlConnection.Driver driver, Path file) throws IOException {
    connection = driver.openConnection(file);
  }

  Format2Header loadHeader() throws IOException {
    applyPragmas(PRAGMAS);
    header = Format2Header.read(connection);
    return header;
  }

  /** Prepares a new file for bulk writes. It has no journal, so a failure leaves it unusable. */
  void createSchema() throws IOException {
    applyPragmas(PRAGMAS);
    applyPragmas(List.of("auto_vacuum = NONE", "journal_mode = OFF"));
    runTransaction(
        new SecureRandom().nextLong(),
        () -> {
          applyPragmas(List.of("user_version = " + Format2Header.FORMAT_VERSION));
          // This order keeps the root pages of the two key tables apart.
          KeyTable.PRIMARY.createTable(connection);
          connection.executeStatement("CREATE TABLE header (id INTEGER PRIMARY KEY, value BLOB)");
          connection.executeStatement(
              "CREATE TABLE blob (serial INTEGER PRIMARY KEY, key BLOB, value BLOB)");
          KeyTable.MIRROR.createTable(connection);
        });
  }

  Format2Header getHeader() {
    return header;
  }

  @Nullable Row findRow(StoreKey key) throws IOException {
    byte[] encodedKey = KeyEncoding.encodeKey(key);
    byte[][] descriptors = connection.queryRows(SELECT_DESCRIPTORS, encodedKey).get(0);
    Database.requireIntact(Arrays.equals(descriptors[0], descriptors[1]));
    return descriptors[0].length == 0 ? null : decodeRow(encodedKey, descriptors[0]);
  }

  /** Visits the rows in key order, without their blobs. */
  void scanRows(RowVisitor visitor) throws IOException {
    byte[] startKey = KeyEncoding.encodeFirstKey(0);
    byte[] endKey = KeyEncoding.encodeFirstKey(KeyEncoding.END_TABLE_ID);
    List<byte[][]> batch;
    do {
      batch = KeyTable.PRIMARY.readBatch(connection, startKey, endKey);
      List<byte[][]> mirrored = KeyTable.MIRROR.readBatch(connection, startKey, endKey);
      Database.requireIntact(Arrays.deepEquals(batch.toArray(), mirrored.toArray()));
      for (byte[][] columns : batch) {
        visitor.visitRow(decodeRow(columns[0], columns[1]));
        startKey = KeyEncoding.getNextKey(columns[0]);
      }
    } while (batch.size() == KeyTable.BATCH_ROW_COUNT);
  }

  /** Returns the blob of {@code descriptor}, or null if it is missing or altered. */
  byte @Nullable [] findBlob(Descriptor descriptor) throws IOException {
    List<byte[][]> rows =
        connection.queryRows("SELECT value FROM blob WHERE serial = ?", descriptor.position());
    return !rows.isEmpty() && descriptor.matchesValue(rows.get(0)[0]) ? rows.get(0)[0] : null;
  }

  static void runCheck(SqlConnection connection, String pragmaName) throws IOException {
    List<byte[][]> messages = connection.queryRows("PRAGMA " + pragmaName + "(1)");
    Database.requireIntact(
        !messages.isEmpty() && Arrays.equals(messages.get(0)[0], "ok".getBytes(UTF_8)));
  }

  /** Commits {@code work} and {@code logSalt} durably. A failure leaves the file unusable. */
  void runTransaction(long logSalt, Operation work) throws IOException {
    connection.executeStatement("BEGIN");
    work.run();
    header =
        new Format2Header(
            header.version(), logSalt, header.lastSerial(), header.rowCount(), header.digest());
    header.write(connection);
    connection.executeStatement("COMMIT");
  }

  /** Puts or deletes {@code row} under the next serial number. */
  void writeRow(Row row) throws IOException {
    Row numbered = row.withPosition(header.lastSerial() + 1);
    writeDescriptor(numbered);
    if (row.descriptor().isBlob()) {
      writeBlob(numbered, row.value());
    }
  }

  /** Puts or deletes {@code row} under its own serial number, without its blob. */
  void writeDescriptor(Row row) throws IOException {
    Row replaced = findRow(row.key());
    if (replaced != null) {
      countRow(replaced.descriptor(), -1);
      if (replaced.descriptor().isBlob()) {
        connection.executeStatement(
            "DELETE FROM blob WHERE serial = ?", replaced.descriptor().position());
      }
    }
    if (!row.descriptor().isDeleted()) {
      countRow(row.descriptor(), 1);
    }
    KeyTable.writeRow(connection, row);
  }

  /** Stores the key too, by which salvage recognizes a blob that SQLite cannot reach. */
  void writeBlob(Row row, byte[] value) throws IOException {
    connection.executeStatement(
        "REPLACE INTO blob VALUES (?, ?, ?)",
        row.descriptor().position(),
        KeyEncoding.encodeKey(row.key()),
        value);
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  private void countRow(Descriptor descriptor, int sign) {
    header =
        new Format2Header(
            header.version(),
            header.logSalt(),
            Math.max(header.lastSerial(), descriptor.position()),
            header.rowCount() + sign,
            header.digest() + sign * KeyTable.computeDigest(descriptor));
  }

  private void applyPragmas(List<String> pragmas) throws IOException {
    for (String pragma : pragmas) {
      connection.executeStatement("PRAGMA " + pragma);
    }
  }

  private static Row decodeRow(byte[] encodedKey, byte[] descriptor) throws DamagedFileException {
    Row row = KeyTable.decodeRow(encodedKey, descriptor);
    Database.requireIntact(row != null);
    return Objects.requireNonNull(row);
  }
}
