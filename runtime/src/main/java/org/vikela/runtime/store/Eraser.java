package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.DiskFullException;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Removes every deleted or overwritten value from a store's files. The request is a row of the
 * commit that makes it, and is deleted last, so a crash only repeats the erasure.
 */
final class Eraser {
  static final Row REQUEST_ROW =
      Row.create(InternalRows.PENDING_ERASURE, Row.NO_BYTES, Descriptor.NO_FILE);

  private final StorePorts ports;
  private final Path directory;
  private final DiskSpace space;
  private boolean isPending;
  private long freeBytesAtFailure = -1;
  private @Nullable DamagedFileException unreportedDamage;

  Eraser(StorePorts ports, Path directory, DiskSpace space) {
    this.ports = ports;
    this.directory = directory;
    this.space = space;
  }

  boolean isPending() {
    return isPending;
  }

  /** Records that the store has {@link #REQUEST_ROW}. */
  void markPending() {
    isPending = true;
    freeBytesAtFailure = -1;
  }

  /**
   * Does a pending erasure; the log must be synced. Its commit has succeeded, so damage or a full
   * disk only leaves the erasure to a later call.
   */
  void finishErasure(Entries entries) throws IOException {
    if (!isPending || space.getFreeBytes(entries.getDatabase()) <= freeBytesAtFailure) {
      return;
    }
    long reservedBytes = space.getReservedBytes();
    int loggedBytes = entries.getLog().getUsedBytes();
    try {
      space.claimReservedSpace(() -> eraseValues(entries, reservedBytes, loggedBytes));
      isPending = false;
    } catch (DamagedFileException e) {
      deferDamage(e);
      return;
    } catch (DiskFullException e) {
      LoggerFactory.getLogger(Eraser.class)
          .warn("The disk is full; deleted data in {} is erased once it has space", directory);
    }
    if (space.getReservedBytes() < reservedBytes) {
      space.restoreReserve(entries, reservedBytes);
    }
    space.extendReserve(entries);
    space.invalidateEstimate();
    freeBytesAtFailure = isPending ? space.getFreeBytes(entries.getDatabase()) : -1;
  }

  /** Keeps {@code damage}, which was found after a commit had succeeded, for the next call. */
  void deferDamage(DamagedFileException damage) {
    unreportedDamage = damage;
  }

  /** Throws, once, the deferred damage, so that the device learns of the repair. */
  void reportDamage() throws DamagedFileException {
    DamagedFileException damage = unreportedDamage;
    if (damage != null) {
      unreportedDamage = null;
      throw damage;
    }
  }

  private void eraseValues(Entries entries, long reservedBytes, int loggedBytes)
      throws IOException {
    entries.checkpointLog(List.of());
    entries.getLog().zeroOldRecords();
    if (space.getReservedBytes() < reservedBytes) {
      // The checkpoint has moved the log's values into the reserve's space, so the log repays that.
      entries.getLog().shrinkFile(loggedBytes);
    }
    Database database = entries.getDatabase();
    boolean shrinks = database.isSparse();
    while (shrinks) {
      shrinks = database.shrinkFile() && database.isSparse();
    }
    database.eraseFreeSectors();
    deleteLeftovers();
    List<Row> rows = List.of(Row.create(InternalRows.PENDING_ERASURE, null, Descriptor.NO_FILE));
    entries.getLog().allocateSpace(LogRecord.computeMaxBytes(rows));
    entries.appendRows(rows);
    entries.getLog().syncRecords();
  }

  private void deleteLeftovers() throws IOException {
    for (String name :
        List.of(
            Database.FILE_NAME + DurableFiles.DAMAGED_SUFFIX,
            CommitLog.FILE_NAME + DurableFiles.DAMAGED_SUFFIX,
            Format2Database.JOURNAL_FILE_NAME,
            DatabaseCreator.STAGING_FILE_NAME)) {
      ports.files().deleteFile(directory.resolve(name));
    }
    for (Path changed : List.of(directory, directory.resolve(ChunkFiles.DIRECTORY_NAME))) {
      if (Files.isDirectory(changed)) {
        ports.files().syncDirectory(changed);
      }
    }
  }
}
