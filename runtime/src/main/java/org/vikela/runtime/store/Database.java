package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.sqlite.SQLiteConfig;

/** One SQLite connection: its settings, schema, prepared statements and transactions. */
final class Database implements AutoCloseable {
  static final String FILE_NAME = "store.db";
  static final String JOURNAL_FILE_NAME = FILE_NAME + "-journal";

  /** Covers the schema, the commit log and the chunk files. */
  private static final int FORMAT_VERSION = 1;

  private static final long UNKNOWN_BYTES = -1;

  /**
   * With large pages a checkpoint writes few, contiguous blocks; an existing database keeps its
   * page size. Exclusive locking saves the lock calls of each query. A rollback journal writes new
   * pages once, where SQLite's own log writes them twice, and a persistent one allocates no space.
   * With no cache spill a transaction syncs its journal once, and the cache shrinks again
   * afterwards. journal/storage.md has the measurements.
   */
  private static final String SETTINGS =
      """
      PRAGMA page_size = 16384;
      PRAGMA locking_mode = EXCLUSIVE;
      PRAGMA journal_mode = PERSIST;
      PRAGMA journal_size_limit = 2097152;
      PRAGMA synchronous = FULL;
      PRAGMA fullfsync = ON;
      PRAGMA cache_size = -192;
      PRAGMA cache_spill = OFF;
      """;

  private static final String SCHEMA =
      """
      CREATE TABLE entry (table_id INTEGER, key BLOB, file_id INTEGER, value BLOB);
      CREATE UNIQUE INDEX entry_by_key ON entry (table_id, key);
      CREATE INDEX entry_by_file ON entry (file_id) WHERE file_id > 0;
      CREATE TABLE commit_log AS SELECT random() AS salt;
      """;

  /** The statements of one transaction. */
  interface Work {
    void run() throws SQLException, IOException;
  }

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private long reusableBytes = UNKNOWN_BYTES;

  Database(Path directory) throws SQLException, IOException {
    SQLiteConfig config = new SQLiteConfig();
    config.setGetGeneratedKeys(false);
    connection = config.createConnection("jdbc:sqlite:" + directory.resolve(FILE_NAME).toUri());
    try {
      // In auto-commit mode the driver runs an extra BEGIN and COMMIT after every statement.
      connection.setAutoCommit(false);
      executeScript("COMMIT;" + SETTINGS);
      requireSchema(directory);
    } catch (SQLException | IOException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** Returns the cached statement for {@code sql}; the caller does not close it. */
  PreparedStatement prepareStatement(String sql) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    return statement;
  }

  /** Returns a statement that the caller closes, for queries that may be nested. */
  PreparedStatement prepareUncachedStatement(String sql) throws SQLException {
    return connection.prepareStatement(sql);
  }

  /** Returns the salt of the log records that this database does not hold yet. */
  long readLogSalt() throws SQLException {
    return queryLong("SELECT salt FROM commit_log");
  }

  void renewLogSalt() throws SQLException {
    executeScript("UPDATE commit_log SET salt = random()");
  }

  /** Returns the size of the free pages, which is queried once after each transaction. */
  long measureReusableBytes() throws SQLException {
    if (reusableBytes == UNKNOWN_BYTES) {
      reusableBytes = queryLong("PRAGMA freelist_count") * queryLong("PRAGMA page_size");
    }
    return reusableBytes;
  }

  private long queryLong(String sql) throws SQLException {
    try (ResultSet rows = prepareStatement(sql).executeQuery()) {
      rows.next();
      return rows.getLong(1);
    }
  }

  /** Commits {@code work} durably, or rolls it back and throws. */
  void runTransaction(Work work) throws SQLException, IOException {
    reusableBytes = UNKNOWN_BYTES;
    try {
      prepareStatement("BEGIN").executeUpdate();
      work.run();
      prepareStatement("COMMIT").executeUpdate();
    } catch (SQLException | IOException | RuntimeException e) {
      try {
        // The driver finalizes a statement that failed, so the cache is invalid.
        closeStatements();
        executeScript("ROLLBACK");
      } catch (SQLException alreadyRolledBack) {
        e.addSuppressed(alreadyRolledBack);
      }
      throw e;
    }
  }

  void executeScript(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    closeStatements();
    connection.close();
  }

  private void closeStatements() throws SQLException {
    List<PreparedStatement> closing = List.copyOf(statements.values());
    statements.clear();
    for (PreparedStatement statement : closing) {
      statement.close();
    }
  }

  private void requireSchema(Path directory) throws SQLException, IOException {
    long version = queryLong("PRAGMA user_version");
    if (version == 0) {
      runTransaction(() -> executeScript(SCHEMA + "PRAGMA user_version = " + FORMAT_VERSION));
    } else if (version != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "%s has store format version %d, but this release reads version %d; upgrade Vikela"
              .formatted(directory, version, FORMAT_VERSION));
    }
  }
}
