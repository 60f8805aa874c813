package org.vikela.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.DiskFullException;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.StorePorts;

/**
 * A {@link Store} in one directory: a {@link Database} behind a commit log, and a file for each
 * large value. Rows pass through a {@link RowCipher}. A commit of small values costs one fdatasync.
 * One thread at a time uses it. An I/O failure other than a full disk or damaged data is an {@link
 * UncheckedIOException} and leaves the last commit's outcome unknown: the host must close the
 * store.
 */
public final class SqliteStore implements Store, AutoCloseable {
  /** Values of this size go to files, which are written once and not twice. Notes are smaller. */
  static final int MIN_FILE_VALUE_BYTES = 128 << 10;

  private final FilePort files;
  private final Path directory;
  private final RowCipher cipher;
  private final ChunkFiles chunkFiles;
  private final DiskSpace space;
  private final Eraser eraser;
  private final StoreRecovery recovery;
  private final Set<StoreKey> damagedKeys = new HashSet<>();
  private Entries entries;
  private boolean rebuildRequired;
  private boolean hasFoundDamagedFile;
  private int logOverrunBytes;
  private long lastFileId;

  /** Opens or creates a store of the present format, and finishes an interrupted erasure. */
  SqliteStore(StorePorts ports, Path directory, RowCipher cipher) throws IOException {
    this.directory = directory;
    this.cipher = cipher;
    files = ports.files();
    chunkFiles = new ChunkFiles(files, directory);
    space = new DiskSpace(files, directory);
    eraser = new Eraser(ports, directory, space);
    recovery = new StoreRecovery(ports, directory);
    DurableFiles.createDirectories(directory);
    entries = recovery.openEntries();
    try {
      chunkFiles.deleteAllExcept(entries.listFileIds());
      if (entries.findRow(InternalRows.PENDING_ERASURE) != null) {
        eraser.markPending();
        eraser.finishErasure(entries);
      }
      completeMirrors();
    } catch (IOException e) {
      entries.close();
      throw e;
    }
    lastFileId = entries.listFileIds().stream().reduce(Descriptor.NO_FILE, Math::max);
    findDamagedFiles(false);
  }

  /**
   * Opens the store in {@code directory} without a key: it neither encrypts nor decrypts. It is
   * created, migrated or repaired as needed. A device uses {@link DataDirectory#openStore}.
   */
  public static SqliteStore open(StorePorts ports, Path directory) {
    try {
      return new StoreMigrator(ports, directory).openStore();
    } catch (IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  static SqliteStore open(
      StorePorts ports, Path directory, DataKey key, StoreMigrator.KeyLoader otherKeys) {
    try {
      return new StoreMigrator(ports, directory).openStore(key, otherKeys);
    } catch (IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    try {
      repairDamage();
      Row row = entries.findRow(cipher.encryptKey(table.id(), key));
      return row == null ? null : readValue(row);
    } catch (IOException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    runOperation(
        () ->
            entries.scanRows(
                table.id(), row -> visitor.accept(readKey(row.key()), readValue(row))));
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
    List<Row> newFileRows = new ArrayList<>();
    for (WriteBatch.Write write : batch.writes()) {
      byte[] value = write.value();
      boolean isLarge = value != null && value.length >= MIN_FILE_VALUE_BYTES;
      StoreKey key = cipher.encryptKey(write.table().id(), write.key());
      byte[] storedValue = value == null ? null : cipher.encryptValue(key, value);
      Row row = Row.create(key, storedValue, isLarge ? ++lastFileId : Descriptor.NO_FILE);
      space.subtractBytes(row.value().length);
      rows.add(row);
      if (isLarge) {
        newFileRows.add(row);
      }
    }
    if (batch.requiresErasure()) {
      rows.add(Eraser.REQUEST_ROW);
    }
    runOperation(
        () -> {
          space.reclaimSpace(entries);
          for (Row row : List.copyOf(rows)) {
            rows.addAll(new RowMirrors(entries).listUpdates(row));
          }
          applyRows(rows, newFileRows, batch.usesReserve());
        });
  }

  /** Makes every applied batch durable, with at most one fdatasync, and does their erasure. */
  public void syncBatches() {
    try {
      entries.getLog().syncRecords();
      if (!rebuildRequired) {
        eraser.finishErasure(entries);
        space.reclaimSpace(entries);
      }
    } catch (DamagedFileException e) {
      eraser.deferDamage(e);
    } catch (IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  @Override
  public boolean finishErasure() {
    space.invalidateEstimate();
    runOperation(
        () -> {
          syncBatches();
          eraser.reportDamage();
        });
    return !eraser.isPending();
  }

  @Override
  public void raiseFormatVersion() {
    runOperation(() -> space.claimReservedSpace(entries.getDatabase()::raiseFormatVersion));
  }

  @Override
  public long getFreeBytes() {
    return space.getFreeBytes(entries.getDatabase());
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
      if (!rebuildRequired) {
        prepareLog(Math.min(byteCount, entries.getLog().getUsedBytes()), 0);
      }
    } catch (DamagedFileException e) {
      rebuildRequired = true;
    } catch (IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  /** Returns whether {@link #reserveLogSpace} has been called before, and would now do nothing. */
  public boolean hasLogSpace(int byteCount) {
    return logOverrunBytes > 0
        && isLogPrepared(Math.min(byteCount, entries.getLog().getUsedBytes()), 0);
  }

  /**
   * From now on, holds the disk space that a repair or an erasure needs on a full disk. A host
   * whose disk is not shared with other apps does without.
   */
  public void keepRepairReserve() {
    space.enableReserve();
    space.extendReserve(entries);
  }

  /** Visits every key, in no order, with the length of its value; that of a chunk file is 0. */
  public void scanValueLengths(ObjIntConsumer<StoreKey> visitor) {
    runOperation(
        () ->
            entries.scanDescriptors(
                (key, descriptor) ->
                    visitor.accept(
                        new StoreKey(key.tableId(), readKey(key)),
                        descriptor.isInFile()
                            ? 0
                            : descriptor.length() - cipher.getOverheadBytes(key.tableId()))));
  }

  /**
   * Writes a durable copy of this store to the new directory {@code target}. Copies the database
   * and hard-links the chunk files. The copy appears whole or not at all.
   */
  public void takeSnapshot(Path target) {
    Path staging = target.resolveSibling(target.getFileName() + ".tmp");
    checkpointLog();
    runOperation(
        () -> {
          DurableFiles.deleteRecursively(staging);
          DurableFiles.createDirectories(staging);
          DurableFiles.syncFile(
              Files.copy(
                  directory.resolve(Database.FILE_NAME), staging.resolve(Database.FILE_NAME)));
          CommitLog.createEmptyLog(files, staging);
          chunkFiles.linkFiles(entries.listFileIds(), new ChunkFiles(files, staging));
          files.moveFile(staging, target);
          files.syncDirectory(DurableFiles.getParent(target));
        });
  }

  @Override
  public void close() {
    try {
      entries.close();
    } catch (IOException e) {
      throw wrapFailure(directory, e);
    }
  }

  RowCipher getCipher() {
    return cipher;
  }

  Optional<WrappedKey> findWrappedKey() throws IOException {
    return Optional.ofNullable(entries.findRow(InternalRows.WRAPPED_KEY))
        .flatMap(row -> WrappedKey.decode(row.value()));
  }

  void saveWrappedKey(WrappedKey key) throws IOException {
    Row row = Row.create(InternalRows.WRAPPED_KEY, key.getEncoded(), Descriptor.NO_FILE);
    applyRows(List.of(row), List.of(), false);
    entries.getLog().syncRecords();
  }

  void scanStoredRows(RowSource.Visitor visitor) throws IOException {
    entries.scanDeviceRows(
        row -> visitor.visitRow(row.key(), row.descriptor().fileId(), row.value()));
  }

  /** Moves the logged rows to the database. */
  void checkpointLog() {
    runOperation(
        () -> {
          entries.getLog().syncRecords();
          entries.checkpointLog(List.of());
        });
  }

  /**
   * Reads every value and drops the damaged ones, so that no later read finds damage. Returns the
   * keys of the damaged chunk files.
   */
  Set<StoreKey> verifyAllValues() throws IOException {
    findDamagedFiles(true);
    Set<StoreKey> damagedFileKeys = new HashSet<>(damagedKeys);
    try {
      eraser.reportDamage();
      Database.requireIntact(entries.listDamagedDatabaseKeys().isEmpty());
    } catch (DamagedFileException e) {
      rebuildRequired = true;
    }
    repairDamage();
    return damagedFileKeys;
  }

  /** Applies {@code rows} whose chunk files exist in {@code source}, and links those files. */
  void importFiles(List<Row> rows, ChunkFiles source) throws IOException {
    applyRows(rows, List.of(), false);
    source.linkFiles(entries.listFileIds(), chunkFiles);
    lastFileId = entries.listFileIds().stream().reduce(lastFileId, Math::max);
  }

  /** On a full disk or after damage, the next start does the rest. */
  private void completeMirrors() throws IOException {
    try {
      for (StoreKey key : entries.takeLoadedMirrorKeys()) {
        List<Row> rows = new RowMirrors(entries).listMissingUpdates(key);
        if (!rows.isEmpty()) {
          applyRows(rows, List.of(), false);
        }
      }
    } catch (DamagedFileException e) {
      rebuildRequired = true;
    } catch (DiskFullException e) {
      space.invalidateEstimate();
    }
    entries.getLog().syncRecords();
  }

  private void runOperation(Operation operation) {
    try {
      repairDamage();
      operation.run();
    } catch (IOException e) {
      throw translateFailure(e);
    }
  }

  private RuntimeException translateFailure(IOException failure) {
    if (failure instanceof DamagedFileException) {
      rebuildRequired = true;
      return new StoreDamagedException("store " + directory + ": " + failure.getMessage());
    }
    if (failure instanceof DiskFullException) {
      space.invalidateEstimate();
      return new StoreFullException("the device's storage is full; nothing was saved");
    }
    return wrapFailure(directory, failure);
  }

  private static UncheckedIOException wrapFailure(Path directory, IOException cause) {
    return new UncheckedIOException(
        new IOException("store " + directory + ": " + cause.getMessage(), cause));
  }

  private void repairDamage() throws IOException {
    eraser.reportDamage();
    if (rebuildRequired) {
      entries.getLog().syncRecords();
      entries.close();
      space.claimSpace(() -> entries = recovery.rebuildEntries(entries.getLog().getUsedBytes()));
      rebuildRequired = false;
    }
    if (!damagedKeys.isEmpty()) {
      List<Row> rows = new ArrayList<>();
      damagedKeys.forEach(key -> rows.addAll(Row.listDamageRows(StoreDamage.ofRow(key))));
      applyRows(rows, List.of(), true);
      damagedKeys.clear();
    }
  }

  private byte[] readValue(Row row) throws IOException {
    byte[] value =
        row.descriptor().isInFile() ? chunkFiles.findValue(row.descriptor()) : row.value();
    if (value == null) {
      damagedKeys.add(row.key());
      // Damage to a second file is no isolated fault, and each repair reloads the device.
      findDamagedFiles(hasFoundDamagedFile);
      hasFoundDamagedFile = true;
      throw new StoreDamagedException(
          "store " + directory + ": chunk file " + row.descriptor().fileId() + " is damaged");
    }
    return requireAuthentic(row.key(), cipher.decryptValue(row.key(), value));
  }

  private byte[] readKey(StoreKey storedKey) {
    return requireAuthentic(storedKey, cipher.decryptKey(storedKey));
  }

  private byte[] requireAuthentic(StoreKey storedKey, byte @Nullable [] plaintext) {
    if (plaintext == null) {
      damagedKeys.add(storedKey);
      throw new StoreDamagedException("store " + directory + ": a row fails authentication");
    }
    return plaintext;
  }

  private void findDamagedFiles(boolean verifyContent) throws IOException {
    for (Map.Entry<StoreKey, Descriptor> row : entries.getFileRows().entrySet()) {
      if (!chunkFiles.hasFile(row.getValue())
          || (verifyContent && chunkFiles.findValue(row.getValue()) == null)) {
        damagedKeys.add(row.getKey());
      }
    }
  }

  /** Claims all the space that {@code rows} need before it changes any. */
  private void applyRows(List<Row> rows, List<Row> newFileRows, boolean usesReserve)
      throws IOException {
    List<Long> replacedFileIds = entries.listReplacedFileIds(rows);
    int recordBytes = LogRecord.computeMaxBytes(rows);
    prepareLog(recordBytes, logOverrunBytes);
    boolean requiresErasure = rows.contains(Eraser.REQUEST_ROW);
    boolean freesSpace =
        requiresErasure
            || !replacedFileIds.isEmpty()
            || (!entries.getLog().hasAllocatedSpace(recordBytes + CommitLog.RESERVE_BYTES)
                && entries.measureDeletedBytes(rows) > recordBytes);
    int reserveBytes = freesSpace ? 0 : CommitLog.RESERVE_BYTES;
    if (usesReserve) {
      space.claimReservedSpace(() -> entries.getLog().allocateSpace(recordBytes));
      space.invalidateEstimate();
    } else {
      space.claimSpace(() -> entries.getLog().allocateSpace(recordBytes + reserveBytes));
    }
    if (usesReserve || requiresErasure) {
      space.claimReservedSpace(() -> chunkFiles.writeFiles(newFileRows));
    } else {
      space.claimSpace(() -> chunkFiles.writeFiles(newFileRows));
    }
    entries.appendRows(rows);
    if (requiresErasure) {
      eraser.markPending();
    }
    for (long fileId : replacedFileIds) {
      // A power loss must not restore a row whose file is gone.
      entries.getLog().syncRecords();
      chunkFiles.deleteFile(fileId);
      space.invalidateEstimate();
    }
  }

  private boolean isLogPrepared(int byteCount, int overrunBytes) {
    return !entries.isCheckpointDue(byteCount, overrunBytes)
        && entries.getLog().hasAllocatedSpace(byteCount + CommitLog.RESERVE_BYTES);
  }

  /** Does a due checkpoint and extends the log, as far as the disk has space. */
  private void prepareLog(int byteCount, int overrunBytes) throws IOException {
    if (isLogPrepared(byteCount, overrunBytes)) {
      return;
    }
    try {
      if (entries.isCheckpointDue(byteCount, overrunBytes)) {
        entries.getLog().syncRecords();
        space.claimSpace(() -> entries.checkpointLog(List.of()));
      }
      space.claimSpace(() -> entries.getLog().allocateSpace(byteCount + CommitLog.RESERVE_BYTES));
    } catch (DiskFullException e) {
      space.invalidateEstimate();
    }
    space.extendReserve(entries);
  }
}
