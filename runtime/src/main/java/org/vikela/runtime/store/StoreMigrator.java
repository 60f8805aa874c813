package org.vikela.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.platform.WriteBatch;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Copies a format 1 store to a new directory in format 2, and swaps the two. Renaming the old
 * directory is the commit point: a crash before it repeats the copy, and one after it only finishes
 * the swap.
 */
final class StoreMigrator {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMigrator.class);

  private final StorePorts ports;
  private final Path directory;
  private final Path newDirectory;
  private final Path oldDirectory;

  StoreMigrator(StorePorts ports, Path directory) {
    this.ports = ports;
    this.directory = directory;
    newDirectory = directory.resolveSibling(directory.getFileName() + ".format2");
    oldDirectory = directory.resolveSibling(directory.getFileName() + ".format1");
  }

  /** Returns the directory that holds the store, which differs during the swap. */
  Path getCurrentDirectory() {
    return isSwapPending() ? newDirectory : directory;
  }

  void migrateIfNeeded(List<TableMigration> migrations) throws IOException {
    if (Format1Store.isFormat1(ports.files(), directory)) {
      LOG.debug("Migrating the store in {} to format {}", directory, DatabaseHeader.FORMAT_VERSION);
      DurableFiles.deleteRecursively(oldDirectory);
      DurableFiles.deleteRecursively(newDirectory);
      Path salvageFile = newDirectory.resolve("salvage.db");
      try (SqliteStore target = SqliteStore.open(ports, newDirectory);
          Format1Store source = new Format1Store(ports, directory, salvageFile)) {
        copyRows(source, migrations, target);
        if (source.hasLostRows() || !source.getUndecodableKeys().isEmpty()) {
          LOG.warn("The store in {} had damaged data; 'vikela status' lists any loss", directory);
          for (String name : List.of(Database.FILE_NAME, CommitLog.FILE_NAME)) {
            DurableFiles.keepDamagedFile(directory.resolve(name), newDirectory);
          }
        }
      } catch (IOException | UncheckedIOException | StoreFullException e) {
        DurableFiles.deleteRecursively(newDirectory);
        throw new IOException(
            "the migration from format 1 failed and changed nothing: " + e.getMessage(), e);
      }
      Files.deleteIfExists(salvageFile);
      moveDirectory(directory, oldDirectory);
    }
    if (isSwapPending()) {
      moveDirectory(newDirectory, directory);
    }
    DurableFiles.deleteRecursively(oldDirectory);
  }

  private boolean isSwapPending() {
    return Files.notExists(directory) && Files.exists(oldDirectory) && Files.exists(newDirectory);
  }

  private void moveDirectory(Path source, Path target) throws IOException {
    ports.files().moveFile(source, target);
    ports.files().syncDirectory(DurableFiles.getParent(target));
  }

  private static void copyRows(
      Format1Store source, List<TableMigration> migrations, SqliteStore target) throws IOException {
    Set<Integer> replacedTableIds =
        migrations.stream()
            .flatMap(migration -> migration.listReplacedTables().stream())
            .map(Table::id)
            .collect(Collectors.toSet());
    BatchWriter writer = new BatchWriter(target);
    List<Row> importedRows = new ArrayList<>();
    source.scanRows(
        0,
        KeyTable.END_TABLE_ID,
        (key, fileId, value) -> {
          if (replacedTableIds.contains(key.tableId())) {
            return;
          }
          if (fileId == Descriptor.NO_FILE) {
            writer.put(new Table(key.tableId(), "copied"), key.bytes(), value);
          } else {
            importedRows.addAll(describeFile(key, fileId, source.getChunkFiles()));
          }
        });
    target.importFiles(importedRows, source.getChunkFiles());
    boolean hasUnknownLoss = source.hasLostRows();
    for (TableMigration migration : migrations) {
      int previousCount = source.getUndecodableKeys().size();
      migration.convertRows(source, writer);
      hasUnknownLoss |=
          migration.aggregatesRows() && source.getUndecodableKeys().size() > previousCount;
    }
    source.getUndecodableKeys().forEach(key -> writer.putDamage(StoreDamage.ofRow(key)));
    if (hasUnknownLoss) {
      writer.putDamage(StoreDamage.UNKNOWN_ROWS);
    }
    writer.commitBatch();
  }

  /** Returns the row that names a chunk file, or those that record its loss. */
  private static List<Row> describeFile(StoreKey key, long fileId, ChunkFiles files)
      throws IOException {
    byte[] content = files.readFile(fileId);
    return content == null || content.length < SqliteStore.MIN_FILE_VALUE_BYTES
        ? Row.listDamageRows(StoreDamage.ofRow(key))
        : List.of(new Row(key, Row.create(key, content, fileId).descriptor(), Row.NO_BYTES));
  }

  /** Commits rows in batches of bounded size. */
  private static final class BatchWriter implements TableMigration.RowWriter {
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private final Store store;
    private List<WriteBatch.Write> writes = new ArrayList<>();
    private int batchBytes;
    private long damageCount;

    BatchWriter(Store store) {
      this.store = store;
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
      writes.add(new WriteBatch.Write(table, key, value));
      batchBytes += key.length + value.length;
      if (batchBytes >= MAX_BATCH_BYTES) {
        commitBatch();
      }
    }

    void putDamage(StoreDamage damage) {
      writes.add(damage.toWrite(damageCount++));
    }

    void commitBatch() {
      store.commit(new WriteBatch(writes, List.of()));
      writes = new ArrayList<>();
      batchBytes = 0;
    }
  }
}
