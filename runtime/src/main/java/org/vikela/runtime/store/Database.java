package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.SqlConnection;

/**
 * The checkpointed rows in SQLite. Every read compares the two {@link KeyTable}s, so a damaged page
 * can neither hide a key nor expose an earlier version of it.
 */
final class Database implements Closeable {
  static final String FILE_NAME = "store.db";
  static final String JOURNAL_FILE_NAME = FILE_NAME + "-journal";

  /** With large pages a checkpoint writes few, contiguous blocks. */
  static final int PAGE_BYTES = 16_384;

  /** Limits the page cache to 192 KiB. */
  private static final String SMALL_CACHE_PRAGMA = "cache_size = -192";

  /** 16 MiB, which the dirty pages of a full commit log take in any case. */
  private static final String CHECKPOINT_CACHE_PRAGMA = "cache_size = -16384";

  /**
   * Exclusive locking saves the lock calls of each query. A rollback journal writes new pages once,
   * where SQLite's own log writes them twice, and a persistent one allocates no space. With no
   * cache spill a transaction syncs its journal once, and the cache shrinks again afterwards.
   * journal/storage.md has the measurements.
   */
  private static final List<String> PRAGMAS =
      List.of(
          "page_size = " + PAGE_BYTES,
          "locking_mode = EXCLUSIVE",
          "journal_mode = PERSIST",
          "journal_size_limit = 2097152",
          "synchronous = FULL",
          "fullfsync = ON",
          SMALL_CACHE_PRAGMA,
          "cache_spill = OFF",
          "cell_size_check = ON",
          "secure_delete = ON");

  private static final String SELECT_DESCRIPTORS =
      "SELECT (SELECT descriptor FROM entry WHERE key = ?1),"
          + " (SELECT descriptor FROM entry_mirror WHERE key = ?1)";

  private final SqlConnection.Driver driver;
  private final Path file;
  private SqlConnection connection;
  private DatabaseHeader header = new DatabaseHeader(DatabaseHeader.FORMAT_VERSION, 0, 0, 0, 0);
  private KeyFilter keys = new KeyFilter(0);
  private long reusableBytes;

  /** Connects to {@code file}. Call {@link #loadDatabase} or {@link #createSchema} next. */
  Database(SqlConnection.Driver driver, Path file) throws IOException {
    this.driver = driver;
    this.file = file;
    connection = driver.openConnection(file);
  }

  /** Verifies the keys of an existing database, and visits its rows. */
  void loadDatabase(RowVisitor visitor) throws IOException {
    applyPragmas(PRAGMAS);
    header = DatabaseHeader.read(connection);
    loadKeys(visitor);
    measureReusableBytes();
  }

  /** Prepares a new file for bulk writes. It has no journal, so a failure leaves it unusable. */
  void createSchema() throws IOException {
    applyPragmas(PRAGMAS);
    applyPragmas(List.of("auto_vacuum = NONE", "journal_mode = OFF", "cache_spill = ON"));
    runTransaction(
        new SecureRandom().nextLong(),
        () -> {
          applyPragmas(List.of("user_version = " + DatabaseHeader.FORMAT_VERSION));
          // This order keeps the root pages of the two key tables apart.
          KeyTable.PRIMARY.createTable(connection);
          connection.executeStatement("CREATE TABLE header (id INTEGER PRIMARY KEY, value BLOB)");
          connection.executeStatement(
              "CREATE TABLE blob (serial INTEGER PRIMARY KEY, key BLOB, value BLOB)");
          KeyTable.MIRROR.createTable(connection);
        });
  }

  void raiseFormatVersion() throws IOException {
    runTransaction(
        header.logSalt(),
        () ->
            header =
                new DatabaseHeader(
                    DatabaseHeader.FORMAT_VERSION,
                    header.logSalt(),
                    header.lastSerial(),
                    header.rowCount(),
                    header.digest()));
  }

  DatabaseHeader getHeader() {
    return header;
  }

  /** Returns the size of the free pages. */
  long getReusableBytes() {
    return reusableBytes;
  }

  boolean mayContain(StoreKey key) {
    return keys.mayContain(key);
  }

  @Nullable Row findRow(StoreKey key) throws IOException {
    if (!keys.mayContain(key)) {
      return null;
    }
    byte[] encodedKey = KeyTable.encodeKey(key);
    byte[][] descriptors = connection.queryRows(SELECT_DESCRIPTORS, encodedKey).get(0);
    requireIntact(Arrays.equals(descriptors[0], descriptors[1]));
    return descriptors[0].length == 0 ? null : decodeRow(encodedKey, descriptors[0]);
  }

  /** Visits, in key order, the rows from {@code firstTableId} and below {@code endTableId}. */
  void scanRows(int firstTableId, int endTableId, RowVisitor visitor) throws IOException {
    byte[] startKey = KeyTable.encodeFirstKey(firstTableId);
    byte[] endKey = KeyTable.encodeFirstKey(endTableId);
    List<byte[][]> batch;
    do {
      batch = KeyTable.PRIMARY.readBatch(connection, startKey, endKey);
      List<byte[][]> mirrored = KeyTable.MIRROR.readBatch(connection, startKey, endKey);
      requireIntact(Arrays.deepEquals(batch.toArray(), mirrored.toArray()));
      for (byte[][] columns : batch) {
        visitor.visitRow(decodeRow(columns[0], columns[1]));
        startKey = KeyTable.getNextKey(columns[0]);
      }
    } while (batch.size() == KeyTable.BATCH_ROW_COUNT);
  }

  /** Returns the blob of {@code descriptor}, or null if it is missing or altered. */
  byte @Nullable [] findBlob(Descriptor descriptor) throws IOException {
    List<byte[][]> rows =
        connection.queryRows("SELECT value FROM blob WHERE serial = ?", descriptor.position());
    return !rows.isEmpty() && descriptor.matchesValue(rows.get(0)[0]) ? rows.get(0)[0] : null;
  }

  /** Checks what only a write would use, such as the list of free pages. Reads the whole file. */
  void verifyStructure() throws IOException {
    runCheck(connection, "quick_check");
  }

  static void runCheck(SqlConnection connection, String pragmaName) throws IOException {
    List<byte[][]> messages = connection.queryRows("PRAGMA " + pragmaName + "(1)");
    requireIntact(!messages.isEmpty() && Arrays.equals(messages.get(0)[0], "ok".getBytes(UTF_8)));
  }

  long measureFileBytes() throws IOException {
    return connection.queryLong("PRAGMA page_count") * PAGE_BYTES;
  }

  /** Commits {@code work} and {@code logSalt} durably, or rolls them back and throws. */
  void runTransaction(long logSalt, Operation work) throws IOException {
    DatabaseHeader committed = header;
    try {
      connection.executeStatement("BEGIN");
      work.run();
      header =
          new DatabaseHeader(
              header.version(), logSalt, header.lastSerial(), header.rowCount(), header.digest());
      header.write(connection);
      measureReusableBytes();
      connection.executeStatement("COMMIT");
    } catch (IOException | RuntimeException e) {
      header = committed;
      reusableBytes = 0;
      try {
        connection.executeStatement("ROLLBACK");
      } catch (IOException alreadyRolledBack) {
        e.addSuppressed(alreadyRolledBack);
      }
      throw e;
    }
  }

  /**
   * Like {@link #runTransaction}, but caches the pages that {@code work} reads until it returns.
   * Dirty pages would fill the small cache, and each statement would read its path from the root
   * page again.
   */
  @SuppressWarnings("try") // The resource exists only to be closed.
  void runCheckpoint(long logSalt, Operation work) throws IOException {
    runTransaction(
        logSalt,
        () -> {
          applyPragmas(List.of(CHECKPOINT_CACHE_PRAGMA));
          try (Closeable unused = () -> applyPragmas(List.of(SMALL_CACHE_PRAGMA))) {
            work.run();
          }
        });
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
      if (replaced == null) {
        keys.addKey(row.key());
      }
    }
    KeyTable.writeRow(connection, row);
  }

  /** Stores the key too, by which salvage recognizes a blob that SQLite cannot reach. */
  void writeBlob(Row row, byte[] value) throws IOException {
    connection.executeStatement(
        "REPLACE INTO blob VALUES (?, ?, ?)",
        row.descriptor().position(),
        KeyTable.encodeKey(row.key()),
        value);
  }

  /** Verifies every row, and writes it to {@code target} under its own serial number. */
  void copyRowsTo(Database target) throws IOException {
    scanRows(
        0,
        KeyTable.END_TABLE_ID,
        row -> {
          target.writeDescriptor(row);
          if (row.descriptor().isBlob()) {
            byte[] value = findBlob(row.descriptor());
            requireIntact(value != null);
            target.writeBlob(row, Objects.requireNonNull(value));
          }
        });
  }

  /** Runs {@code operation}, which may rewrite the file but not change its rows, and reconnects. */
  void runWhileClosed(Operation operation) throws IOException {
    connection.close();
    try {
      operation.run();
    } finally {
      connection = driver.openConnection(file);
      applyPragmas(PRAGMAS);
    }
    measureReusableBytes();
  }

  void renewSaturatedFilter() throws IOException {
    if (keys.isSaturated()) {
      loadKeys(row -> {});
    }
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  private void loadKeys(RowVisitor visitor) throws IOException {
    KeyFilter loaded = new KeyFilter(header.rowCount());
    LongAdder digest = new LongAdder();
    scanRows(
        0,
        KeyTable.END_TABLE_ID,
        row -> {
          loaded.addKey(row.key());
          digest.add(KeyTable.computeDigest(row.descriptor()));
          visitor.visitRow(row);
        });
    requireIntact(digest.sum() == header.digest());
    keys = loaded;
  }

  private void countRow(Descriptor descriptor, int sign) {
    header =
        new DatabaseHeader(
            header.version(),
            header.logSalt(),
            Math.max(header.lastSerial(), descriptor.position()),
            header.rowCount() + sign,
            header.digest() + sign * KeyTable.computeDigest(descriptor));
  }

  private void measureReusableBytes() throws IOException {
    reusableBytes = connection.queryLong("PRAGMA freelist_count") * PAGE_BYTES;
  }

  private void applyPragmas(List<String> pragmas) throws IOException {
    for (String pragma : pragmas) {
      connection.executeStatement("PRAGMA " + pragma);
    }
  }

  private static Row decodeRow(byte[] encodedKey, byte[] descriptor) throws DamagedFileException {
    Row row = KeyTable.decodeRow(encodedKey, descriptor);
    requireIntact(row != null);
    return Objects.requireNonNull(row);
  }

  static void requireIntact(boolean intact) throws DamagedFileException {
    if (!intact) {
      throw new DamagedFileException(FILE_NAME + " failed verification");
    }
  }
}
