package org.vikela.runtime.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.StorePorts;

/**
 * A store's rows: those in the commit log, which take precedence, and those in the database. A
 * checkpoint moves the former to the latter, so a row that is rewritten or deleted before then
 * never costs a node of the database. journal/storage.md has the measurements.
 */
final class Entries implements Closeable {
  /** A checkpoint with more deletions shows that the log is too short for the rows' lifetime. */
  static final int MAX_DELETION_COUNT = 600;

  /** Bounds the heap of the index to about 4 MB, however small the rows are. */
  private static final int MAX_LOGGED_KEY_COUNT = 32_768;

  private final Database database;
  private final CommitLog log;

  /** The latest value of each logged key. A deletion is here only if the database may have it. */
  private final Map<StoreKey, Descriptor> loggedRows = new HashMap<>();

  private final Map<StoreKey, Descriptor> fileRows = new HashMap<>();

  /** Keys that the log deletes, and whose values {@link #deletedBytes} does not count yet. */
  private final List<StoreKey> unmeasuredKeys = new ArrayList<>();

  private long deletedBytes;

  private Set<StoreKey> loadedMirrorKeys = new TreeSet<>();

  /** Opens the files in {@code directory}. Call {@link #loadRows} next. */
  Entries(StorePorts ports, Path directory) throws IOException {
    log = new CommitLog(ports.files(), directory);
    try {
      database = Database.open(ports.files(), directory.resolve(Database.FILE_NAME));
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /** Returns the result of {@link CommitLog#recoverRows}; throws if the database is damaged. */
  @Nullable StoreDamage loadRows() throws IOException {
    Consumer<Row> mirrorIndexer =
        row -> Optional.ofNullable(RowMirrors.findOwnerKey(row)).ifPresent(loadedMirrorKeys::add);
    database.loadDatabase(mirrorIndexer.andThen(this::indexFile)::accept);
    return log.recoverRows(database.getLogSalt(), mirrorIndexer.andThen(this::indexRow));
  }

  /** Returns, once, the keys that {@link #loadRows} saw with or in need of a mirror. */
  Set<StoreKey> takeLoadedMirrorKeys() {
    Set<StoreKey> keys = loadedMirrorKeys;
    loadedMirrorKeys = new TreeSet<>();
    return keys;
  }

  /** Returns {@link Descriptor#DELETED} if {@code key} has no row. Reads no blob. */
  Descriptor findDescriptor(StoreKey key) throws IOException {
    Descriptor logged = loggedRows.get(key);
    if (logged != null) {
      return logged;
    }
    Row row = database.findRow(key);
    return row == null ? Descriptor.DELETED : row.descriptor();
  }

  /** Returns the row of {@code key}, with its value unless that is in a chunk file. */
  @Nullable Row findRow(StoreKey key) throws IOException {
    Descriptor logged = loggedRows.get(key);
    if (logged != null) {
      return logged.isDeleted() ? null : readLoggedRow(key, logged);
    }
    Row row = database.findRow(key);
    return row == null ? null : readBlob(row);
  }

  /**
   * Visits a table's rows in key order, as {@link #findRow} returns them. The visitor may cause a
   * checkpoint, so each logged key is looked up when its turn comes.
   */
  void scanRows(int tableId, RowVisitor visitor) throws IOException {
    NavigableSet<StoreKey> unvisited = new TreeSet<>();
    loggedRows.keySet().stream().filter(key -> key.tableId() == tableId).forEach(unvisited::add);
    Set<StoreKey> loggedKeys = new HashSet<>(unvisited);
    database.scanRows(
        tableId,
        tableId + 1,
        row -> {
          if (!loggedKeys.contains(row.key())) {
            // A checkpoint would move the blob.
            Row whole = readBlob(row);
            visitAndRemove(unvisited.headSet(row.key()), visitor);
            visitor.visitRow(whole);
          }
        });
    visitAndRemove(unvisited, visitor);
  }

  /** Visits the rows of all the device's tables, as {@link #findRow} returns them. */
  void scanDeviceRows(RowVisitor visitor) throws IOException {
    Set<Integer> tableIds = new TreeSet<>();
    scanDescriptors((key, descriptor) -> tableIds.add(key.tableId()));
    for (int tableId : tableIds) {
      scanRows(tableId, visitor);
    }
  }

  /** Visits every key of the device's tables in no order, and reads no blob. */
  void scanDescriptors(BiConsumer<StoreKey, Descriptor> visitor) throws IOException {
    scanUnloggedRows(
        InternalRows.TABLE_ID + 1,
        KeyEncoding.END_TABLE_ID,
        row -> visitor.accept(row.key(), row.descriptor()));
    loggedRows.forEach(
        (key, descriptor) -> {
          if (!descriptor.isDeleted() && key.tableId() != InternalRows.TABLE_ID) {
            visitor.accept(key, descriptor);
          }
        });
  }

  List<StoreKey> listDamagedLogKeys() throws IOException {
    List<StoreKey> keys = new ArrayList<>();
    for (Map.Entry<StoreKey, Descriptor> entry : loggedRows.entrySet()) {
      if (hasLoggedValue(entry.getValue()) && log.findValue(entry.getValue()) == null) {
        keys.add(entry.getKey());
      }
    }
    return keys;
  }

  List<StoreKey> listDamagedDatabaseKeys() throws IOException {
    List<StoreKey> keys = new ArrayList<>();
    scanUnloggedRows(
        0,
        KeyEncoding.END_TABLE_ID,
        row -> {
          if (row.descriptor().isBlob() && database.findBlob(row.descriptor()) == null) {
            keys.add(row.key());
          }
        });
    return keys;
  }

  /** Returns the live map of the rows whose values are in chunk files. */
  Map<StoreKey, Descriptor> getFileRows() {
    return fileRows;
  }

  List<Long> listReplacedFileIds(List<Row> rows) {
    List<Long> fileIds = new ArrayList<>();
    for (Row row : rows) {
      Descriptor replaced = fileRows.get(row.key());
      if (replaced != null) {
        fileIds.add(replaced.fileId());
      }
    }
    return fileIds;
  }

  List<Long> listFileIds() {
    return fileRows.values().stream().map(Descriptor::fileId).collect(Collectors.toList());
  }

  /**
   * Returns whether {@code byteCount} more take the log over its target and {@code overrunBytes}.
   */
  boolean isCheckpointDue(int byteCount, int overrunBytes) {
    return !log.hasRoom(byteCount, overrunBytes) || loggedRows.size() >= MAX_LOGGED_KEY_COUNT;
  }

  /** Returns the size of the deleted values whose space the next checkpoint frees. */
  long measureDeletedBytes() throws IOException {
    for (int index = unmeasuredKeys.size() - 1; index >= 0; index--) {
      Row row = database.findRow(unmeasuredKeys.get(index));
      deletedBytes += row == null ? 0 : getStoredBytes(row.descriptor());
      unmeasuredKeys.remove(index);
    }
    return deletedBytes;
  }

  /** Returns the size of the values in the log or the database that {@code rows} would delete. */
  long measureDeletedBytes(List<Row> rows) throws IOException {
    long byteCount = 0;
    for (Row row : rows) {
      byteCount += row.descriptor().isDeleted() ? getStoredBytes(findDescriptor(row.key())) : 0;
    }
    return byteCount;
  }

  /** Applies {@code rows} in allocated log space, without a sync. */
  void appendRows(List<Row> rows) throws IOException {
    log.appendRows(rows).forEach(this::indexRow);
  }

  /**
   * Moves the log's rows to the database. One transaction ends the log's records, and applies
   * {@code overridingRows} in place of logged rows with their keys. The log must be synced, since a
   * power loss may leave only some of a batch's rows in the database.
   */
  void checkpointLog(List<Row> overridingRows) throws IOException {
    Set<StoreKey> overriddenKeys =
        overridingRows.stream().map(Row::key).collect(Collectors.toSet());
    List<StoreKey> keys = new ArrayList<>(loggedRows.keySet());
    keys.removeIf(overriddenKeys::contains);
    Collections.sort(keys);
    List<StoreKey> changedKeys = new ArrayList<>(keys.size());
    int deletionCount = 0;
    for (StoreKey key : keys) {
      boolean isDeleted = getLoggedDescriptor(key).isDeleted();
      if (!isDeleted || database.findRow(key) != null) {
        changedKeys.add(key);
        deletionCount += isDeleted ? 1 : 0;
      }
    }
    database.writeRows(
        changedKeys,
        key -> readLoggedRow(key, getLoggedDescriptor(key)),
        overridingRows,
        new SecureRandom().nextLong());
    if (deletionCount > MAX_DELETION_COUNT) {
      log.raiseTarget();
    }
    loggedRows.clear();
    unmeasuredKeys.clear();
    deletedBytes = 0;
    overridingRows.forEach(this::indexFile);
    log.restartLog(database.getLogSalt());
    database.maintainFile();
  }

  CommitLog getLog() {
    return log;
  }

  Database getDatabase() {
    return database;
  }

  @Override
  public void close() throws IOException {
    try (log) {
      database.close();
    }
  }

  private Descriptor getLoggedDescriptor(StoreKey key) {
    return Objects.requireNonNull(loggedRows.get(key));
  }

  private void indexRow(Row row) {
    indexFile(row);
    if (!row.descriptor().isDeleted()) {
      loggedRows.put(row.key(), row.descriptor());
      return;
    }
    boolean mayBeInDatabase = database.mayContain(row.key());
    Descriptor logged =
        mayBeInDatabase
            ? loggedRows.put(row.key(), Descriptor.DELETED)
            : loggedRows.remove(row.key());
    if (logged != null) {
      deletedBytes += getStoredBytes(logged);
    } else if (mayBeInDatabase) {
      unmeasuredKeys.add(row.key());
    }
  }

  private void indexFile(Row row) {
    if (row.descriptor().isInFile()) {
      fileRows.put(row.key(), row.descriptor());
    } else if (!fileRows.isEmpty()) {
      fileRows.remove(row.key());
    }
  }

  private void scanUnloggedRows(int firstTableId, int endTableId, RowVisitor visitor)
      throws IOException {
    database.scanRows(
        firstTableId,
        endTableId,
        row -> {
          if (!loggedRows.containsKey(row.key())) {
            visitor.visitRow(row);
          }
        });
  }

  private void visitAndRemove(Set<StoreKey> keys, RowVisitor visitor) throws IOException {
    for (StoreKey key : keys) {
      Row row = findRow(key);
      if (row != null) {
        visitor.visitRow(row);
      }
    }
    keys.clear();
  }

  private Row readLoggedRow(StoreKey key, Descriptor descriptor) throws IOException {
    return attachValue(
        key, descriptor, hasLoggedValue(descriptor) ? log.findValue(descriptor) : Row.NO_BYTES);
  }

  private Row readBlob(Row row) throws IOException {
    return row.descriptor().isBlob()
        ? attachValue(row.key(), row.descriptor(), database.findBlob(row.descriptor()))
        : row;
  }

  private static int getStoredBytes(Descriptor descriptor) {
    return hasLoggedValue(descriptor) ? descriptor.length() : 0;
  }

  private static boolean hasLoggedValue(Descriptor descriptor) {
    return !descriptor.isDeleted() && !descriptor.isInFile();
  }

  private static Row attachValue(StoreKey key, Descriptor descriptor, byte @Nullable [] value)
      throws DamagedFileException {
    if (value == null) {
      throw new DamagedFileException("a value of table " + key.tableId() + " is damaged");
    }
    return new Row(key, descriptor, value);
  }
}
