package org.vikela.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.StoreMigrations;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteWriter;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Opens a store. One that has format 1, or is not encrypted with the required key, is first copied
 * to a new directory, and the two are swapped. Renaming the old directory is the commit point: a
 * crash before it repeats the copy, and one after it only finishes the swap.
 */
final class StoreMigrator {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMigrator.class);
  private static final List<String> FILE_NAMES = List.of(Database.FILE_NAME, CommitLog.FILE_NAME);
  private static final int DAMAGED_SEGMENT_BYTES = 1 << 20;

  /** Supplies the key of a store that came from another data directory. */
  interface KeyLoader {
    DataKey loadKey(WrappedKey wrapped) throws IOException;
  }

  private interface Copy {
    void copyTo(RowCopier target) throws IOException;
  }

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

  /** Opens the store without a key, so that rows are read and written as they are stored. */
  SqliteStore openStore() throws IOException {
    migrateFormat(null);
    return new SqliteStore(ports, directory, RowCipher.NONE);
  }

  /** Opens the store, with every secret row encrypted by {@code key}. */
  SqliteStore openStore(DataKey key, KeyLoader otherKeys) throws IOException {
    migrateFormat(key);
    SqliteStore store = new SqliteStore(ports, directory, RowCipher.create(key));
    try {
      Optional<RowCipher> oldCipher = findOldCipher(store, key, otherKeys);
      if (!oldCipher.isPresent()) {
        return store;
      }
      fillNewDirectory(key, target -> copyFormat2Store(store, oldCipher.get(), key, target));
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
    store.close();
    moveDirectory(directory, oldDirectory);
    finishSwap();
    return new SqliteStore(ports, directory, RowCipher.create(key));
  }

  /** Returns the cipher of the rows of {@code store}, unless it is that of {@code key}. */
  private static Optional<RowCipher> findOldCipher(
      SqliteStore store, DataKey key, KeyLoader otherKeys) throws IOException {
    Optional<WrappedKey> named = store.findWrappedKey();
    if (named.isPresent()) {
      return named.get().matchesKey(key.secret())
          ? Optional.empty()
          : Optional.of(RowCipher.create(otherKeys.loadKey(named.get())));
    }
    if (hasOnlyPlaintext(store)) {
      return Optional.of(RowCipher.NONE);
    }
    store.saveWrappedKey(key.wrapped());
    return Optional.empty();
  }

  /** A store that names no key may also be new, or have lost that row to damage. */
  private static boolean hasOnlyPlaintext(SqliteStore store) throws IOException {
    RowCipher cipher = store.getCipher();
    Set<Boolean> authenticationResults = new HashSet<>();
    store.verifyAllValues();
    store.scanStoredRows(
        (key, fileId, value) -> {
          if (fileId == Descriptor.NO_FILE && cipher.requiresCiphertext(key.tableId())) {
            authenticationResults.add(cipher.decryptValue(key, value) != null);
          }
        });
    return authenticationResults.equals(Set.of(false));
  }

  private void migrateFormat(@Nullable DataKey key) throws IOException {
    if (Format1Store.isFormat1(ports.files(), directory)) {
      fillNewDirectory(key, target -> copyFormat1Store(key, target));
      moveDirectory(directory, oldDirectory);
    }
    finishSwap();
  }

  private void fillNewDirectory(@Nullable DataKey key, Copy copy) throws IOException {
    if (Files.isSymbolicLink(directory)) {
      // The target may hold other files, or be a mount point, so it cannot be swapped either.
      throw new IOException(
          "it is a symbolic link, so encrypting it would leave the old notes readable in "
              + directory.toRealPath()
              + "; nothing was changed. Move the store's files to a directory at the link's path, and"
              + " start once; you can then move and link it again");
    }
    LOG.debug("Migrating the store in {}", directory);
    DurableFiles.deleteRecursively(oldDirectory);
    DurableFiles.deleteRecursively(newDirectory);
    RowCipher cipher = key == null ? RowCipher.NONE : RowCipher.create(key);
    try (SqliteStore target = new SqliteStore(ports, newDirectory, cipher)) {
      if (key != null) {
        target.saveWrappedKey(key.wrapped());
      }
      RowCopier copier = new RowCopier(target);
      copy.copyTo(copier);
      copier.commitBatch();
    } catch (IOException | UncheckedIOException | StoreFullException e) {
      DurableFiles.deleteRecursively(newDirectory);
      throw new IOException("the migration failed and changed nothing: " + e.getMessage(), e);
    }
    ports.files().syncDirectory(newDirectory);
  }

  private void finishSwap() throws IOException {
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

  private void copyFormat2Store(SqliteStore source, RowCipher cipher, DataKey key, RowCopier target)
      throws IOException {
    source.verifyAllValues();
    target.copyRows(source::scanStoredRows, new ChunkFiles(ports.files(), directory), cipher);
    for (String name : FILE_NAMES) {
      keepDamagedFile(directory.resolve(name + DurableFiles.DAMAGED_SUFFIX), name, key);
    }
  }

  private void copyFormat1Store(@Nullable DataKey key, RowCopier target) throws IOException {
    Path salvageFile = newDirectory.resolve("salvage.db");
    try (Format1Store source = new Format1Store(ports, directory, salvageFile)) {
      convertRows(source, StoreMigrations.listMigrations(), target);
      if (source.hasLostRows() || !source.getUndecodableKeys().isEmpty()) {
        LOG.warn("The store in {} had damaged data; 'vikela status' lists any loss", directory);
        for (String name : FILE_NAMES) {
          keepDamagedFile(directory.resolve(name), name, key);
        }
      }
    }
    Files.deleteIfExists(salvageFile);
  }

  private static void convertRows(
      Format1Store source, List<TableMigration> migrations, RowCopier target) throws IOException {
    Set<Integer> replacedTableIds =
        migrations.stream()
            .flatMap(migration -> migration.listReplacedTables().stream())
            .map(Table::id)
            .collect(Collectors.toSet());
    RowSource unchangedRows =
        visitor ->
            source.scanRows(
                0,
                KeyEncoding.END_TABLE_ID,
                (key, fileId, value) -> {
                  if (!replacedTableIds.contains(key.tableId())) {
                    visitor.visitRow(key, fileId, value);
                  }
                });
    target.copyRows(unchangedRows, source.getChunkFiles(), RowCipher.NONE);
    boolean hasUnknownLoss = source.hasLostRows();
    for (TableMigration migration : migrations) {
      int previousCount = source.getUndecodableKeys().size();
      migration.convertRows(source, target);
      hasUnknownLoss |=
          migration.aggregatesRows() && source.getUndecodableKeys().size() > previousCount;
    }
    source.getUndecodableKeys().forEach(key -> target.putDamage(StoreDamage.ofRow(key)));
    if (hasUnknownLoss) {
      target.putDamage(StoreDamage.UNKNOWN_ROWS);
    }
  }

  /** Keeps {@code file}, which may hold plaintext, in the new directory if there is space. */
  private void keepDamagedFile(Path file, String name, @Nullable DataKey key) throws IOException {
    if (key == null) {
      DurableFiles.keepDamagedFile(file, newDirectory);
    } else if (Files.exists(file)) {
      Path kept = newDirectory.resolve(name + DurableFiles.DAMAGED_SUFFIX);
      try {
        encryptSegments(file, kept, new Aead(key.secret(), "vikela damaged file"));
      } catch (IOException e) {
        LOG.warn("Cannot keep {}: {}", file, e.toString());
        ports.files().deleteFile(kept);
      }
    }
  }

  /** Encrypts each segment of {@code file} with its offset as the context. */
  private void encryptSegments(Path file, Path targetFile, Aead aead) throws IOException {
    try (FilePort.Handle source = ports.files().openFile(file, false);
        FilePort.Handle target = ports.files().openFile(targetFile, true)) {
      for (long offset = 0; offset < source.getLength(); offset += DAMAGED_SEGMENT_BYTES) {
        int length = (int) Math.min(DAMAGED_SEGMENT_BYTES, source.getLength() - offset);
        byte[] context = new ByteWriter().writeLong(offset).toByteArray();
        byte[] segment = new SectorReader(source).readBytes(offset, length);
        target.writeBytes(target.getLength(), aead.encryptBytes(context, segment));
      }
      target.syncContent();
    }
  }
}
