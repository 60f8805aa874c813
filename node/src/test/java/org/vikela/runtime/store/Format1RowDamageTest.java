package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Device;
import org.vikela.core.identity.Identity;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.node.store.JdbcConnection;
import org.vikela.node.testing.TestFiles;
import org.vikela.runtime.store.port.SqlConnection;

/** Upgrades stores of release 0.3.0 in which one value cannot be decoded. */
class Format1RowDamageTest {
  /** An unterminated varint, which is also shorter than any fixed-width value. */
  private static final byte[] UNDECODABLE_VALUE = {-1};

  /** Catalog pages, manifests and chunks, which the device verifies by signature or hash. */
  private static final Set<Integer> VERIFIED_TABLE_IDS = Set.of(30, 32, 33);

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(strings = {"amina", "clinic", "juma"})
  void upgradeLosesOnlyTheUndecodableRowAndTheDeviceLoads(String deviceId) throws IOException {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", parent.resolve("program"));
    DataDirectory template = new DataDirectory(parent.resolve("program/devices/" + deviceId));
    Map<Integer, StoreKey> lastKeys = checkpointLog(template.getStoreDirectory());
    Map<StoreKey, ByteBuffer> intactRows;
    try (SqliteStore store = migrateCopy(template, List.of())) {
      intactRows = readRows(store);
    }
    lastKeys.values().retainAll(intactRows.keySet());
    lastKeys.keySet().removeAll(VERIFIED_TABLE_IDS);
    lastKeys.values().removeIf(Format1RowDamageTest::isDerivedFromOutbox);
    assertThat(lastKeys).hasSizeGreaterThan(2);

    for (StoreKey key : lastKeys.values()) {
      try (SqliteStore store = migrateCopy(template, List.of(key))) {
        boolean isOutboxRow = key.tableId() == MessageTables.OUTBOX.id();
        Map<StoreKey, ByteBuffer> lostRows = new TreeMap<>(intactRows);
        lostRows.entrySet().removeAll(readRows(store).entrySet());
        lostRows.keySet().removeIf(lost -> isOutboxRow && isDerivedFromOutbox(lost));
        if (key.tableId() == MessageTables.INBOX.id()) {
          // The index by id has no row for the lost entry.
          lostRows
              .entrySet()
              .removeIf(
                  row ->
                      row.getKey().tableId() == MessageTables.INBOX_INDEX.id()
                          && row.getValue().equals(ByteBuffer.wrap(key.bytes())));
        }

        assertThat(lostRows).as("table %d", key.tableId()).containsOnlyKeys(key);
        assertThat(StoreModel.listDamage(store))
            .isEqualTo(
                isOutboxRow
                    ? List.of(StoreDamage.ofRow(key), StoreDamage.UNKNOWN_ROWS)
                    : List.of(StoreDamage.ofRow(key)));
        loadDevice(template.readIdentity(new FileKeyStorage(parent)), store);
      }
    }
  }

  private SqliteStore migrateCopy(DataDirectory template, List<StoreKey> damagedKeys)
      throws IOException {
    Path directory = parent.resolve("store");
    TestFiles.copyDirectory(template.getStoreDirectory(), directory);
    try (SqlConnection connection = openDatabase(directory)) {
      for (StoreKey key : damagedKeys) {
        connection.executeStatement(
            "UPDATE entry SET value = ? WHERE table_id = ? AND key = ?",
            UNDECODABLE_VALUE,
            (long) key.tableId(),
            key.bytes());
      }
    }
    return SqliteStore.open(JdbcConnection.PORTS, directory);
  }

  /**
   * Moves the logged rows to the database, which has no checksums. Returns each table's last key.
   */
  private Map<Integer, StoreKey> checkpointLog(Path directory) throws IOException {
    Map<Integer, StoreKey> lastKeys = new TreeMap<>();
    List<Object[]> rows = new ArrayList<>();
    try (Format1Store store =
        new Format1Store(JdbcConnection.PORTS, directory, parent.resolve("salvage.db"))) {
      store.scanRows(
          0,
          KeyEncoding.END_TABLE_ID,
          (key, fileId, value) -> {
            lastKeys.put(key.tableId(), key);
            rows.add(new Object[] {(long) key.tableId(), key.bytes(), fileId, value});
          });
    }
    try (SqlConnection connection = openDatabase(directory)) {
      connection.executeStatement("BEGIN");
      connection.executeStatement("DELETE FROM entry");
      for (Object[] row : rows) {
        connection.executeStatement("INSERT INTO entry VALUES (?, ?, ?, ?)", row);
      }
      connection.executeStatement("COMMIT");
    }
    Files.write(directory.resolve(CommitLog.FILE_NAME), new byte[0]);
    return lastKeys;
  }

  private static SqlConnection openDatabase(Path directory) throws IOException {
    return JdbcConnection.PORTS.sql().openConnection(directory.resolve(Database.FILE_NAME));
  }

  private static boolean isDerivedFromOutbox(StoreKey key) {
    return key.tableId() == MessageTables.OUTBOX_INDEX.id()
        || key.tableId() == MessageTables.OUTBOUND_STREAM.id();
  }

  private static Map<StoreKey, ByteBuffer> readRows(SqliteStore store) {
    List<StoreKey> keys = new ArrayList<>();
    store.scanValueLengths((key, length) -> keys.add(key));
    Map<StoreKey, ByteBuffer> rows = new TreeMap<>();
    for (StoreKey key : keys) {
      rows.put(key, ByteBuffer.wrap(store.get(new Table(key.tableId(), "any"), key.bytes())));
    }
    return rows;
  }

  private static void loadDevice(Identity identity, SqliteStore store) {
    Reading reading = new Reading(1, 1_800_000_000_000L, 6_000, 1L << 36);
    Platform platform = new Platform(store, new MemoryCounter(), new Random(1)::nextBytes);
    Device device = new Device(identity, DeviceSettings.DEFAULT, platform, reading);
    device.step(reading, List.of());
    device.call(reading, services -> services.messages().readInbox(0, 100));
    device.call(reading, services -> services.messages().listOutbox(0, 100));
    device.call(reading, services -> services.files().listFiles());
  }
}
