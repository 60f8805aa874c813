package org.vikela.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;

/**
 * A store's rows: those in the commit log, which take precedence, and those in the database. A
 * checkpoint moves the former to the latter, so a row that is rewritten or deleted before then
 * never costs a database page. journal/storage.md has the measurements.
 */
final class Entries implements StoreReader, AutoCloseable {
  private static final String SELECT_ONE =
      "SELECT file_id, value FROM entry WHERE table_id = ? AND key = ?";
  private static final String DELETE = "DELETE FROM entry WHERE table_id = ? AND key = ?";
  private static final String UPSERT =
      "INSERT INTO entry VALUES (?, ?, ?, ?) ON CONFLICT (table_id, key)"
          + " DO UPDATE SET file_id = excluded.file_id, value = excluded.value";

  /** Bounds the heap of the index to about 4 MB, however small the rows are. */
  private static final int MAX_LOGGED_KEY_COUNT = 32_768;

  /** A checkpoint with more deletions shows that the log is too short for the rows' lifetime. */
  static final int MAX_DELETION_COUNT = 600;

  private final Path directory;
  private final ChunkFiles chunkFiles;
  private final Database database;
  private final CommitLog log;
  private final LogIndex index = new LogIndex();
  private KeyFilter databaseKeys;

  /** Opens the database and log in {@code directory}, whose rows name {@code chunkFiles}. */
  Entries(Path directory, ChunkFiles chunkFiles) throws SQLException, IOException {
    this.directory = directory;
    this.chunkFiles = chunkFiles;
    database = new Database(directory);
    try {
      databaseKeys = new KeyFilter(database);
      log = new CommitLog(directory);
      log.recoverRecords(
          database.readLogSalt(),
          (payload, offset) -> index.addRecord(payload, offset, databaseKeys));
    } catch (SQLException | IOException e) {
      database.close();
      throw e;
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      LogIndex.Location location = index.getLocations().get(new StoreKey(table.id(), key));
      if (location != null) {
        return readLoggedValue(location);
      }
      PreparedStatement select = database.prepareStatement(SELECT_ONE);
      select.setInt(1, table.id());
      select.setBytes(2, key);
      try (ResultSet rows = select.executeQuery()) {
        return rows.next() ? readRowValue(rows, 1) : null;
      }
    } catch (SQLException | IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    NavigableMap<StoreKey, LogIndex.Location> unvisited = index.copyTable(table.id());
    try {
      forEachUnloggedRow(
          "file_id, value",
          "table_id = " + table.id() + " ORDER BY key",
          (key, row) -> {
            visitAndRemove(unvisited.headMap(key), visitor);
            Optional.ofNullable(readRowValue(row, 3))
                .ifPresent(value -> visitor.accept(key.bytes(), value));
          });
      visitAndRemove(unvisited, visitor);
    } catch (SQLException | IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  Map<StoreKey, Long> listFileIds() throws SQLException, IOException {
    Map<StoreKey, Long> fileIds = new HashMap<>();
    forEachUnloggedRow("file_id", "file_id > 0", (key, row) -> fileIds.put(key, row.getLong(3)));
    index
        .getLocations()
        .forEach(
            (key, location) -> {
              if (location.fileId() != Row.NO_FILE) {
                fileIds.put(key, location.fileId());
              }
            });
    return fileIds;
  }

  void scanValueLengths(ObjIntConsumer<StoreKey> visitor) throws SQLException, IOException {
    forEachUnloggedRow("length(value)", "TRUE", (key, row) -> visitor.accept(key, row.getInt(3)));
    index
        .getLocations()
        .forEach(
            (key, location) -> {
              if (!location.isDeleted()) {
                visitor.accept(key, location.length());
              }
            });
  }

  /**
   * Makes room for {@code payloadBytes} in a log that may pass its target by {@code overrunBytes}.
   * A failure changes no row.
   */
  void prepareAppend(int payloadBytes, int overrunBytes) throws SQLException, IOException {
    if (!log.hasRoom(payloadBytes, overrunBytes)
        || index.getLocations().size() >= MAX_LOGGED_KEY_COUNT) {
      checkpointLog();
    }
    log.reserveSpace(payloadBytes);
  }

  /** Applies a prepared result of {@link LogIndex#encodeRows}, without a sync. */
  void appendRows(byte[] payload) throws IOException {
    index.addRecord(payload, log.appendRecord(payload), databaseKeys);
  }

  /** Moves the log's rows to the database; the same transaction ends the log's records. */
  void checkpointLog() throws SQLException, IOException {
    Map<StoreKey, LogIndex.Location> sorted = new TreeMap<>(index.getLocations());
    database.runTransaction(
        () -> {
          // Deletions come first, so that insertions reuse their pages.
          for (boolean deletions : new boolean[] {true, false}) {
            for (Map.Entry<StoreKey, LogIndex.Location> entry : sorted.entrySet()) {
              if (entry.getValue().isDeleted() == deletions) {
                writeRow(entry.getKey(), entry.getValue());
              }
            }
          }
          database.renewLogSalt();
        });
    if (sorted.values().stream().filter(LogIndex.Location::isDeleted).count()
        > MAX_DELETION_COUNT) {
      log.raiseTarget();
    }
    index.getLocations().clear();
    log.restartLog(database.readLogSalt());
    if (databaseKeys.isSaturated()) {
      databaseKeys = new KeyFilter(database);
    }
  }

  @Override
  public void close() {
    try (log) {
      database.close();
    } catch (SQLException | IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  CommitLog getLog() {
    return log;
  }

  Database getDatabase() {
    return database;
  }

  static UncheckedIOException wrapFailure(Path directory, Exception cause) {
    return new UncheckedIOException(
        new IOException("store " + directory + ": " + cause.getMessage(), cause));
  }

  private void writeRow(StoreKey key, LogIndex.Location location) throws SQLException, IOException {
    PreparedStatement statement = database.prepareStatement(location.isDeleted() ? DELETE : UPSERT);
    statement.setInt(1, key.tableId());
    statement.setBytes(2, key.bytes());
    if (!location.isDeleted()) {
      databaseKeys.addKey(key);
      statement.setLong(3, location.fileId());
      statement.setBytes(4, log.readBytes(location.offset(), location.length()));
    }
    statement.executeUpdate();
  }

  /** Visits the database rows that the log has not replaced; {@code columns} start at index 3. */
  private void forEachUnloggedRow(String columns, String condition, RowVisitor visitor)
      throws SQLException, IOException {
    String sql = "SELECT table_id, key, " + columns + " FROM entry WHERE " + condition;
    try (PreparedStatement select = database.prepareUncachedStatement(sql);
        ResultSet rows = select.executeQuery()) {
      while (rows.next()) {
        StoreKey key = new StoreKey(rows.getInt(1), rows.getBytes(2));
        if (!index.getLocations().containsKey(key)) {
          visitor.visitRow(key, rows);
        }
      }
    }
  }

  private void visitAndRemove(
      Map<StoreKey, LogIndex.Location> locations, BiConsumer<byte[], byte[]> visitor)
      throws IOException {
    for (Map.Entry<StoreKey, LogIndex.Location> entry : locations.entrySet()) {
      Optional.ofNullable(readLoggedValue(entry.getValue()))
          .ifPresent(value -> visitor.accept(entry.getKey().bytes(), value));
    }
    locations.clear();
  }

  private byte @Nullable [] readLoggedValue(LogIndex.Location location) throws IOException {
    if (location.fileId() != Row.NO_FILE) {
      return chunkFiles.readFile(location.fileId());
    }
    return location.isDeleted() ? null : log.readBytes(location.offset(), location.length());
  }

  private byte @Nullable [] readRowValue(ResultSet row, int fileIdColumn)
      throws SQLException, IOException {
    long fileId = row.getLong(fileIdColumn);
    return fileId == Row.NO_FILE ? row.getBytes(fileIdColumn + 1) : chunkFiles.readFile(fileId);
  }

  private interface RowVisitor {
    void visitRow(StoreKey key, ResultSet row) throws SQLException, IOException;
  }
}
