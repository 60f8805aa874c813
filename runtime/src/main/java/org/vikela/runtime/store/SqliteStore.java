package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

/**
 * A {@link Store} in one directory: a SQLite database behind a commit log, and a file for each
 * large value. A commit of small values costs one write and one fdatasync. One thread at a time
 * uses it. Any I/O failure other than a full disk is an {@link UncheckedIOException} and leaves the
 * last commit's outcome unknown: the host must close the store.
 */
public final class SqliteStore implements Store, AutoCloseable {
  /** Values of this size go to files, which are written once and not twice. Notes are smaller. */
  static final int MIN_FILE_VALUE_BYTES = 128 << 10;

  /** File systems report ENOSPC with up to this much space still shown as usable. */
  private static final long FULL_DISK_MARGIN_BYTES = 4 << 20;

  private static final long FREE_BYTES_MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path directory;
  private final ChunkFiles chunkFiles;
  private final Entries entries;
  private final Map<StoreKey, Long> fileIds;
  private int logOverrunBytes;
  private long lastFileId;
  private long freeBytes;
  private long freeBytesExpiryNanos = System.nanoTime();

  private SqliteStore(Path directory) throws SQLException, IOException {
    this.directory = directory;
    chunkFiles = new ChunkFiles(directory);
    entries = new Entries(directory, chunkFiles);
    try {
      fileIds = entries.listFileIds();
      chunkFiles.deleteAllExcept(fileIds.values());
    } catch (SQLException | IOException e) {
      entries.close();
      throw e;
    }
    lastFileId = fileIds.values().stream().reduce(Row.NO_FILE, Math::max);
  }

  /** Opens the store in {@code directory}, creating it or recovering from a crash as needed. */
  public static SqliteStore open(Path directory) {
    try {
      DurableFiles.createDirectories(directory);
      return new SqliteStore(directory);
    } catch (SQLException | IOException e) {
      throw Entries.wrapFailure(directory, e);
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return entries.get(table, key);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    entries.scan(table, visitor);
  }

  @Override
  public void commit(WriteBatch batch) {
    applyBatch(batch);
    syncBatches();
  }

  /**
   * Applies {@code batch} atomically. Until {@link #syncBatches}, a power loss may undo it,
   * together with all later batches, so the caller must not release anything that depends on it.
   *
   * @throws StoreFullException if nothing was applied because there is no space
   */
  public void applyBatch(WriteBatch batch) {
    List<Row> rows = new ArrayList<>(batch.writes().size());
    Map<Long, byte[]> newFiles = new HashMap<>();
    for (WriteBatch.Write write : batch.writes()) {
      StoreKey key = new StoreKey(write.table().id(), write.key());
      byte[] value = write.value();
      freeBytes -= value == null ? 0 : value.length;
      if (value != null && value.length >= MIN_FILE_VALUE_BYTES) {
        newFiles.put(++lastFileId, value);
        rows.add(new Row(key, new byte[0], lastFileId));
      } else {
        rows.add(new Row(key, value, Row.NO_FILE));
      }
    }
    try {
      byte[] payload = LogIndex.encodeRows(rows);
      if (!tryPrepareCommit(payload.length, logOverrunBytes, newFiles)) {
        throw new StoreFullException("the device's storage is full; nothing was saved");
      }
      entries.appendRows(payload);
      deleteReplacedFiles(rows);
    } catch (SQLException | IOException e) {
      throw Entries.wrapFailure(directory, e);
    }
  }

  /** Makes every applied batch durable, with at most one fdatasync. */
  public void syncBatches() {
    try {
      entries.getLog().syncRecords();
    } catch (IOException e) {
      throw Entries.wrapFailure(directory, e);
    }
  }

  /** Asks the file system at most once a second, and subtracts the bytes written since. */
  @Override
  public long getFreeBytes() {
    if (System.nanoTime() - freeBytesExpiryNanos >= 0) {
      try {
        freeBytes = directory.toFile().getUsableSpace() + getDatabase().measureReusableBytes();
      } catch (SQLException e) {
        throw Entries.wrapFailure(directory, e);
      }
      freeBytesExpiryNanos = System.nanoTime() + FREE_BYTES_MAX_AGE_NANOS;
    }
    return Math.max(0, freeBytes);
  }

  /**
   * Does the checkpoint and the allocation that the next {@code byteCount} bytes of commits would
   * need, so that those cost one sync each. A host calls this while the device is idle. It at most
   * doubles the space that the log uses. From the first call on, a commit leaves a checkpoint to
   * the next call unless the log is 8 MiB over its usual size.
   */
  public void reserveLogSpace(int byteCount) {
    logOverrunBytes = CommitLog.MAX_OVERRUN_BYTES;
    try {
      int reservedBytes = Math.min(byteCount, entries.getLog().getUsedBytes());
      if (tryPrepareCommit(reservedBytes, 0, Map.of())) {
        entries.getLog().syncReservedSpace();
      }
    } catch (SQLException | IOException e) {
      throw Entries.wrapFailure(directory, e);
    }
  }

  /** Visits every key, in no order, with the length of its value; that of a chunk file is 0. */
  public void scanValueLengths(ObjIntConsumer<StoreKey> visitor) {
    try {
      entries.scanValueLengths(visitor);
    } catch (SQLException | IOException e) {
      throw Entries.wrapFailure(directory, e);
    }
  }

  /**
   * Writes a durable copy of this store to the new directory {@code target}. Copies the database
   * and hard-links the chunk files. The copy appears whole or not at all.
   */
  public void takeSnapshot(Path target) {
    Path staging = target.resolveSibling(target.getFileName() + ".tmp");
    try {
      entries.checkpointLog();
      DurableFiles.deleteRecursively(staging);
      DurableFiles.createDirectories(staging);
      DurableFiles.syncFile(
          Files.copy(directory.resolve(Database.FILE_NAME), staging.resolve(Database.FILE_NAME)));
      chunkFiles.linkFiles(fileIds.values(), new ChunkFiles(staging));
      Files.move(staging, target);
      DurableFiles.syncDirectory(DurableFiles.getParent(target));
    } catch (SQLException | IOException e) {
      throw Entries.wrapFailure(directory, e);
    }
  }

  @Override
  public void close() {
    entries.close();
  }

  Database getDatabase() {
    return entries.getDatabase();
  }

  /** Does all of a commit that needs new space, and changes no row. False on a full disk. */
  private boolean tryPrepareCommit(int payloadBytes, int overrunBytes, Map<Long, byte[]> newFiles)
      throws SQLException, IOException {
    try {
      entries.prepareAppend(payloadBytes, overrunBytes);
      chunkFiles.writeFiles(newFiles);
      return true;
    } catch (SQLException | IOException e) {
      // An IOException has no error number, and its message depends on the locale.
      boolean diskFull =
          e instanceof SQLException failure
              ? failure.getErrorCode() == SQLiteErrorCode.SQLITE_FULL.code
              : directory.toFile().getUsableSpace() < FULL_DISK_MARGIN_BYTES;
      if (!diskFull) {
        throw e;
      }
      chunkFiles.deleteFiles(newFiles.keySet());
      freeBytesExpiryNanos = System.nanoTime();
      return false;
    }
  }

  private void deleteReplacedFiles(List<Row> rows) throws IOException {
    for (Row row : rows) {
      Long replaced =
          row.fileId() == Row.NO_FILE
              ? fileIds.remove(row.key())
              : fileIds.put(row.key(), row.fileId());
      if (replaced != null) {
        // A power loss must not restore a row whose file is gone.
        entries.getLog().syncRecords();
        chunkFiles.deleteFiles(List.of(replaced));
        freeBytesExpiryNanos = System.nanoTime();
      }
    }
  }
}
