package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.store.port.FilePort;

class RowMirrorsTest {
  private static final Table TABLE = MessageTables.INBOX;
  private static final StoreKey KEY = new StoreKey(TABLE.id(), new byte[] {1});
  private static final byte[] VALUE = createValue(3_000);

  private final FaultyDisk disk = new FaultyDisk(1);
  @TempDir Path parent;

  @ParameterizedTest
  @MethodSource("listStateTables")
  void stateRowSurvivesABitFlip(Table table) throws IOException {
    try (SqliteStore store = openStore()) {
      putValue(store, table, VALUE, true);
    }
    flipBit(VALUE);

    try (SqliteStore store = openStore()) {
      assertThat(StoreModel.listDamage(store)).containsOnly(StoreDamage.REPAIRED);
      assertThat(store.get(table, KEY.bytes())).isEqualTo(VALUE);
    }
  }

  @Test
  void loggedRowOfAnOpenStoreSurvivesTheLossOfAnySector() throws IOException {
    for (long sectorIndex = 0; sectorIndex < 4; sectorIndex++) {
      DurableFiles.deleteRecursively(getDirectory());
      try (SqliteStore store = openStore();
          FilePort.Handle log =
              new SystemFiles().openFile(getDirectory().resolve(CommitLog.FILE_NAME), true)) {
        putValue(store, TABLE, VALUE, false);
        log.writeBytes(sectorIndex * FilePort.SECTOR_BYTES, new byte[FilePort.SECTOR_BYTES]);

        assertThat(StoreModel.readRows(store)).containsEntry(KEY, ByteBuffer.wrap(VALUE));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startReplacesAMissingOrStaleMirror(boolean stale) throws IOException {
    try (SqliteStore store = openStore()) {
      putValue(store, TABLE, stale ? createValue(5_000) : null, true);
    }
    writeWithoutMirror(VALUE);
    openStore().close();
    flipBit(VALUE);

    try (SqliteStore store = openStore()) {
      assertThat(store.get(TABLE, KEY.bytes())).isEqualTo(VALUE);
    }
  }

  @Test
  void staleMirrorRestoresNoEarlierValue() throws IOException {
    try (SqliteStore store = openStore()) {
      putValue(store, TABLE, new byte[VALUE.length], true);
    }
    writeWithoutMirror(VALUE);
    flipBit(VALUE);

    try (SqliteStore store = openStore()) {
      assertThat(store.get(TABLE, KEY.bytes())).isNull();
      assertThat(StoreModel.listDamage(store)).contains(StoreDamage.ofRow(KEY));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 100, 600})
  void erasureRemovesTheMirrorOfAReplacedValue(int nextLength) throws IOException {
    try (SqliteStore store = openStore()) {
      putValue(store, TABLE, VALUE, true);
      putValue(store, TABLE, nextLength < 0 ? null : createValue(nextLength), true);
    }

    String content = Files.readString(getDirectory().resolve(Database.FILE_NAME), ISO_8859_1);
    for (int offset = 0; offset < VALUE.length; offset += 20) {
      assertThat(content.indexOf(new String(VALUE, offset, 20, ISO_8859_1))).isNegative();
    }
  }

  static List<Table> listStateTables() {
    return List.of(
        MessageTables.INBOX,
        MessageTables.INBOX_TOMBSTONE,
        MessageTables.OUTBOX_TOMBSTONE,
        MessageTables.PACKED_IDEMPOTENCY_KEY,
        MessageTables.PACKED_INBOUND_STREAM,
        MessageTables.ATTACHMENT_SET,
        new Table(2, "roster_update"));
  }

  /** Writes the row as release 0.4.0 does. */
  private void writeWithoutMirror(byte[] value) throws IOException {
    try (Entries entries = new StoreRecovery(JdbcConnection.PORTS, getDirectory()).openEntries()) {
      entries.checkpointLog(List.of(Row.create(KEY, value, Descriptor.NO_FILE)));
    }
  }

  private void flipBit(byte[] value) throws IOException {
    Path file = getDirectory().resolve(Database.FILE_NAME);
    byte[] content = Files.readAllBytes(file);
    content[new String(content, ISO_8859_1).indexOf(new String(value, ISO_8859_1))] ^= 1;
    Files.write(file, content);
  }

  private SqliteStore openStore() {
    return disk.openStore(getDirectory());
  }

  private Path getDirectory() {
    return parent.resolve("store");
  }

  private static void putValue(SqliteStore store, Table table, byte[] value, boolean erases) {
    store.commit(
        new WriteBatch(
            List.of(new WriteBatch.Write(table, KEY.bytes(), value)), List.of(), erases));
  }

  private static byte[] createValue(int length) {
    byte[] value = new byte[length];
    new Random(length).nextBytes(value);
    return value;
  }
}
