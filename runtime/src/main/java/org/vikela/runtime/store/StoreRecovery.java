package org.vikela.runtime.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.runtime.store.port.DamagedFileException;
import org.vikela.runtime.store.port.StorePorts;

/**
 * Opens a store's database and log in whatever state they are. It repairs what has a second copy,
 * and replaces each other damaged row by a {@link StoreDamage}. Every step is atomic and leaves the
 * remaining damage detectable, so a crash only repeats work.
 */
final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);

  private final StorePorts ports;
  private final Path directory;
  private final RepairReserve reserve;

  StoreRecovery(StorePorts ports, Path directory) {
    this.ports = ports;
    this.directory = directory;
    reserve = new RepairReserve(ports.files(), directory);
  }

  Entries openEntries() throws IOException {
    if (Files.notExists(directory.resolve(Database.FILE_NAME)) && !findLogSalt().isPresent()) {
      CommitLog.createEmptyLog(ports.files(), directory);
      DatabaseHeader header =
          DatabaseHeader.create(DatabaseHeader.FORMAT_VERSION, new SecureRandom().nextLong());
      DatabaseCreator.createDatabase(ports.files(), directory, header, visitor -> {});
    }
    Format2Converter converter = new Format2Converter(ports, directory);
    if (converter.isRequired()) {
      converter.convertDatabase(chooseLogSalt());
    }
    try {
      return loadEntries(false, 0);
    } catch (DamagedFileException e) {
      return rebuildEntries(0);
    }
  }

  /**
   * Opens a store that is known to be damaged.
   *
   * @param usedLogBytes the length of the records that the log is known to have had
   */
  Entries rebuildEntries(int usedLogBytes) throws IOException {
    LOG.warn("The store in {} is damaged, and is being repaired", directory);
    reserve.releaseSpace();
    DatabaseSalvage.repairDatabase(
        ports.files(), directory.resolve(Database.FILE_NAME), chooseLogSalt());
    return loadEntries(true, usedLogBytes);
  }

  private Entries loadEntries(boolean isRebuilt, int usedLogBytes) throws IOException {
    Entries entries = new Entries(ports, directory);
    try {
      List<StoreDamage> damage = findDamage(entries, isRebuilt, usedLogBytes);
      if (damage.isEmpty()) {
        return entries;
      }
      LOG.warn("The store in {} had damaged data; 'vikela status' lists any loss", directory);
      if (damage.contains(StoreDamage.UNKNOWN_ROWS)) {
        DurableFiles.keepDamagedFile(directory.resolve(CommitLog.FILE_NAME));
      }
      List<Row> rows = new ArrayList<>();
      for (StoreDamage each : damage) {
        rows.addAll(listRepairRows(entries, each));
      }
      reserve.releaseSpace();
      entries.checkpointLog(rows);
    } catch (IOException | RuntimeException e) {
      entries.close();
      throw e;
    }
    entries.close();
    CommitLog.createEmptyLog(ports.files(), directory);
    return loadRepairedEntries();
  }

  /** Returns the rows that restore a damaged value from its mirror, or else record the loss. */
  private static List<Row> listRepairRows(Entries entries, StoreDamage damage) throws IOException {
    StoreKey key = damage.lostKey();
    byte[] value = key == null ? null : new RowMirrors(entries).findValue(key);
    if (key == null || value == null) {
      return Row.listDamageRows(damage);
    }
    List<Row> rows = new ArrayList<>(Row.listDamageRows(StoreDamage.REPAIRED));
    rows.add(Row.create(key, value, Descriptor.NO_FILE));
    return rows;
  }

  private Entries loadRepairedEntries() throws IOException {
    Entries entries = new Entries(ports, directory);
    try {
      if (entries.loadRows() != null) {
        throw new IOException("a newly written log is damaged");
      }
      return entries;
    } catch (IOException | RuntimeException e) {
      entries.close();
      throw e;
    }
  }

  private List<StoreDamage> findDamage(Entries entries, boolean isRebuilt, int usedLogBytes)
      throws IOException {
    List<StoreDamage> damage = new ArrayList<>();
    Optional.ofNullable(entries.loadRows()).ifPresent(damage::add);
    if (entries.getLog().getUsedBytes() < usedLogBytes) {
      damage.add(StoreDamage.UNKNOWN_ROWS);
    }
    List<StoreKey> lostKeys = new ArrayList<>();
    if (isRebuilt || entries.getDatabase().isSmall()) {
      lostKeys.addAll(entries.listDamagedDatabaseKeys());
    } else {
      // Opening the store reads these rows before any caller can handle damage to their leaves.
      entries.getDatabase().findRow(InternalRows.WRAPPED_KEY);
      entries.getDatabase().findRow(InternalRows.PENDING_ERASURE);
    }
    lostKeys.addAll(entries.listDamagedLogKeys());
    lostKeys.forEach(key -> damage.add(StoreDamage.ofRow(key)));
    return damage;
  }

  /** Returns the salt for a database that has lost its own. */
  private long chooseLogSalt() throws IOException {
    return findLogSalt().orElseGet(new SecureRandom()::nextLong);
  }

  private OptionalLong findLogSalt() throws IOException {
    try (CommitLog log = new CommitLog(ports.files(), directory)) {
      return log.findSalt();
    }
  }
}
