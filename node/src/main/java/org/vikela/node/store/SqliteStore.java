package org.vikela.node.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

/**
 * A {@link Store} in one directory: a SQLite database, and a file for each large value. A commit of
 * small values costs one fsync. One thread at a time uses it. Any I/O failure other than a full
 * disk is an {@link UncheckedIOException} and leaves the last commit's outcome unknown: the host
 * must close the store.
 */
public final class SqliteStore implements Store, AutoCloseable {
  /** Values of this size go to files, which are written once and not twice. Notes are smaller. */
  static final int MIN_FILE_VALUE_BYTES = 128 << 10;

  /** File systems report ENOSPC with up to this much space still shown as usable. */
  private static final long FULL_DISK_MARGIN_BYTES = 4 << 20;

  private static final long FREE_BYTES_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final String DELETE = "DELETE FROM entry WHERE table_id = ? AND key = ?";
  private static final String UPSERT =
      "INSERT INTO entry VALUES (?, ?, ?, ?) ON CONFLICT (table_id, key)"
          + " DO UPDATE SET file_id = excluded.file_id, value = excluded.value";
  private static final String SELECT_FILES =
      "SELECT table_id, key, file_id FROM entry WHERE file_id IS NOT NULL";

  private final Path directory;
  private final Database database;
  private final ChunkFiles chunkFiles;
  private final EntryReader reader;
  private final Map<StoreKey, Long> fileIds = new HashMap<>();
  private long lastFileId;
  private long freeBytes;
  private long freeBytesExpiryNanos = System.nanoTime();

  private SqliteStore(Path directory) throws SQLException, IOException {
    this.directory = directory;
    database = new Database(directory);
    chunkFiles = new ChunkFiles(directory);
    reader = new EntryReader(database, directory);
    try (PreparedStatement select = database.prepareUncachedStatement(SELECT_FILES);
        ResultSet rows = select.executeQuery()) {
      while (rows.next()) {
        fileIds.put(new StoreKey(rows.getInt(1), rows.getBytes(2)), rows.getLong(3));
        lastFileId = Math.max(lastFileId, rows.getLong(3));
      }
      chunkFiles.deleteAllExcept(fileIds.values());
    } catch (SQLException | IOException e) {
      database.close();
      throw e;
    }
  }

  /** Opens the store in {@code directory}, creating it or recovering from a crash as needed. */
  public static SqliteStore open(Path directory) {
    try {
      DurableFiles.createDirectories(directory);
      Path logFile = directory.resolve(Database.LOG_FILE_NAME);
      if (Files.exists(logFile)) {
        // A killed process may have left a commit in the page cache only; recovery exposes it.
        DurableFiles.syncFile(logFile);
      }
      return new SqliteStore(directory);
    } catch (SQLException | IOException e) {
      throw EntryReader.wrapFailure(directory, e);
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return reader.get(table, key);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    reader.scan(table, visitor);
  }

  @Override
  public void commit(WriteBatch batch) {
    List<Row> rows = new ArrayList<>(batch.writes().size());
    Map<Long, byte[]> newFiles = new HashMap<>();
    for (WriteBatch.Write write : batch.writes()) {
      byte[] value = write.value();
      Long fileId = null;
      if (value != null) {
        freeBytes -= value.length;
        if (value.length >= MIN_FILE_VALUE_BYTES) {
          fileId = ++lastFileId;
          newFiles.put(fileId, value);
        }
      }
      rows.add(new Row(new StoreKey(write.table().id(), write.key()), value, fileId));
    }
    try {
      writeFiles(newFiles);
      writeRows(rows, newFiles.keySet());
      deleteReplacedFiles(rows);
    } catch (SQLException | IOException e) {
      throw EntryReader.wrapFailure(directory, e);
    }
  }

  /** Asks the file system at most once a second, and subtracts the bytes written since. */
  @Override
  public long getFreeBytes() {
    if (System.nanoTime() - freeBytesExpiryNanos >= 0) {
      try {
        long reusableBytes = database.queryLong("PRAGMA freelist_count") * Database.PAGE_BYTES;
        freeBytes = directory.toFile().getUsableSpace() + reusableBytes;
      } catch (SQLException e) {
        throw EntryReader.wrapFailure(directory, e);
      }
      freeBytesExpiryNanos = System.nanoTime() + FREE_BYTES_MAX_AGE_NANOS;
    }
    return Math.max(0, freeBytes);
  }

  /** Returns the bytes of keys and values in a range of tables, without chunk files. Scans them. */
  public long measureBytes(int firstTableId, int lastTableId) {
    try {
      return database.queryLong(
          "SELECT sum(length(key) + ifnull(length(value), 0)) FROM entry WHERE table_id BETWEEN "
              + firstTableId
              + " AND "
              + lastTableId);
    } catch (SQLException e) {
      throw EntryReader.wrapFailure(directory, e);
    }
  }

  /**
   * Writes a durable copy of this store to the new directory {@code target}, on the same file
   * system. Copies the database and hard-links the chunk files. The copy appears whole or not at
   * all.
   */
  public void takeSnapshot(Path target) {
    Path staging = target.resolveSibling(target.getFileName() + ".tmp");
    try {
      database.executeScript("PRAGMA wal_checkpoint");
      DurableFiles.deleteRecursively(staging);
      DurableFiles.createDirectories(staging);
      Path copy =
          Files.copy(directory.resolve(Database.FILE_NAME), staging.resolve(Database.FILE_NAME));
      DurableFiles.syncFile(copy);
      chunkFiles.linkFiles(fileIds.values(), new ChunkFiles(staging));
      Files.move(staging, target);
      DurableFiles.syncDirectory(DurableFiles.getParent(target));
    } catch (SQLException | IOException e) {
      throw EntryReader.wrapFailure(directory, e);
    }
  }

  @Override
  public void close() {
    try {
      database.close();
    } catch (SQLException e) {
      throw EntryReader.wrapFailure(directory, e);
    }
  }

  Database getDatabase() {
    return database;
  }

  private void writeFiles(Map<Long, byte[]> newFiles) throws IOException {
    try {
      chunkFiles.writeFiles(newFiles);
    } catch (IOException e) {
      // Java exposes no error number, and the message depends on the locale.
      if (directory.toFile().getUsableSpace() < FULL_DISK_MARGIN_BYTES) {
        throw abortFullCommit(newFiles.keySet());
      }
      throw e;
    }
  }

  private void writeRows(List<Row> rows, Set<Long> newFileIds) throws SQLException, IOException {
    try {
      database.runTransaction(
          () -> {
            for (Row row : rows) {
              writeRow(row);
            }
          });
    } catch (SQLException e) {
      if (e.getErrorCode() == SQLiteErrorCode.SQLITE_FULL.code) {
        throw abortFullCommit(newFileIds);
      }
      throw e;
    }
  }

  private void writeRow(Row row) throws SQLException {
    PreparedStatement statement = database.prepareStatement(row.value() == null ? DELETE : UPSERT);
    statement.setInt(1, row.key().tableId());
    statement.setBytes(2, row.key().bytes());
    if (row.value() != null) {
      statement.setObject(3, row.fileId());
      statement.setBytes(4, row.fileId() == null ? row.value() : null);
    }
    statement.executeUpdate();
  }

  private StoreFullException abortFullCommit(Set<Long> newFileIds) throws IOException {
    chunkFiles.deleteFiles(newFileIds);
    freeBytesExpiryNanos = System.nanoTime();
    return new StoreFullException("the device's storage is full; nothing was saved");
  }

  private void deleteReplacedFiles(List<Row> rows) throws IOException {
    for (Row row : rows) {
      Long replaced =
          row.fileId() == null ? fileIds.remove(row.key()) : fileIds.put(row.key(), row.fileId());
      if (replaced != null) {
        chunkFiles.deleteFiles(List.of(replaced));
        freeBytesExpiryNanos = System.nanoTime();
      }
    }
  }

  /** A write, with the chunk file that holds its value if the value is large. */
  private record Row(StoreKey key, byte @Nullable [] value, @Nullable Long fileId) {}
}
