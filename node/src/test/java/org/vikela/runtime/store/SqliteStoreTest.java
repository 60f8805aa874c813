package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.store.JdbcConnection;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.store.port.FilePort;

class SqliteStoreTest {
  private static final Table TABLE = new Table(100, "test");
  private static final byte[] KEY = {1};
  private static final byte[] LARGE_VALUE =
      TestNode.createRandomBytes(SqliteStore.MIN_FILE_VALUE_BYTES);

  @TempDir Path directory;

  @Test
  void agreesWithTheMemoryStoreAcrossRestartsAndCheckpoints() {
    Random random = new Random(1);
    MemoryStore expected = new MemoryStore();
    int[] sizes = {-1, -1, 0, 300, 100_000, LARGE_VALUE.length - 1, LARGE_VALUE.length};
    byte[][] keys = {{}, {0}, {0, 0}, {1}, {127}, {-128}, {-1}, {-1, 0}};
    for (int restart = 0; restart < 15; restart++) {
      try (SqliteStore store =
          SqliteStore.open(JdbcConnection.PORTS, directory.resolve("a b?c=%20#"))) {
        for (int commit = 0; commit < 15; commit++) {
          assertThat(dumpRows(store)).isEqualTo(dumpRows(expected));
          WriteBatch batch =
              new WriteBatch(
                  random
                      .ints(3, 0, sizes.length)
                      .map(index -> sizes[index])
                      .mapToObj(
                          size ->
                              new WriteBatch.Write(
                                  TABLE,
                                  keys[random.nextInt(keys.length)],
                                  size < 0 ? null : TestNode.createRandomBytes(size)))
                      .toList(),
                  List.of());
          store.commit(batch);
          expected.commit(batch);
          Stream.of(keys)
              .forEach(
                  key -> assertThat(store.get(TABLE, key)).isEqualTo(expected.get(TABLE, key)));
        }
        assertThat(store.get(new Table(101, "other"), KEY)).isNull();
      }
    }
  }

  @Test
  void deletesReplacedAndOrphanedChunkFiles() throws IOException {
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      putValue(store, LARGE_VALUE);
    }
    Files.write(directory.resolve("chunks/2"), new byte[] {9});
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      putValue(store, LARGE_VALUE);
      assertThat(store.get(TABLE, KEY)).isEqualTo(LARGE_VALUE);
      assertThat(directory.resolve("chunks").toFile().list()).hasSize(1);
    }
  }

  @Test
  void snapshotRestoresEarlierValues() throws IOException {
    DataDirectory data = new DataDirectory(directory.resolve("data"));
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, data.getStoreDirectory())) {
      putValue(store, LARGE_VALUE);
      store.takeSnapshot(directory.resolve("snapshot"));
      putValue(store, null);
    }
    data.restoreStore(directory.resolve("snapshot"));
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, data.getStoreDirectory())) {
      assertThat(store.get(TABLE, KEY)).isEqualTo(LARGE_VALUE);
    }
  }

  @Test
  void readOnlyStoreSeesTheLogOfAnOpenStoreAndChangesNoFile() throws IOException {
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      putValue(store, LARGE_VALUE);
      List<String> filesBefore = describeFiles();
      try (ReadOnlyStore reader = ReadOnlyStore.open(JdbcConnection.PORTS, directory)) {
        assertThat(reader.getReader().get(TABLE, KEY)).isEqualTo(LARGE_VALUE);
      }
      assertThat(describeFiles()).isEqualTo(filesBefore);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, KeyFilter.MIN_CAPACITY + 100})
  void deletedRowsStayDeletedAfterRestartsAndCheckpoints(int rowCount) {
    Path storeDirectory = directory.resolve("store");
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, storeDirectory)) {
      putRange(store, 0, rowCount, KEY);
      store.takeSnapshot(directory.resolve("first"));
      putRange(store, 1, rowCount / 2, null);
    }
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, storeDirectory)) {
      putRange(store, rowCount, rowCount + 10, KEY);
      putRange(store, rowCount / 2, rowCount + 10, null);
      List<ByteBuffer> expected = List.of(ByteBuffer.allocate(Integer.BYTES), ByteBuffer.wrap(KEY));
      assertThat(dumpRows(store)).isEqualTo(expected);
      store.takeSnapshot(directory.resolve("second"));
      assertThat(dumpRows(store)).isEqualTo(expected);
    }
  }

  @Test
  void commitsIntoReservedSpaceNeitherGrowTheLogNorTouchTheDatabase() throws IOException {
    byte[] value = new byte[100_000];
    Path log = directory.resolve(CommitLog.FILE_NAME);
    Path database = directory.resolve(Database.FILE_NAME);
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      putRange(store, 0, 11, value);
      for (int round = 0; round < 5; round++) {
        store.reserveLogSpace(11 * value.length);
        long logBytes = Files.size(log);
        byte[] databaseContent = Files.readAllBytes(database);
        putRange(store, 0, 10, value);
        assertThat(log).hasSize(logBytes);
        assertThat(database).hasBinaryContent(databaseContent);
      }
    }
  }

  @Test
  void burstOfCommitsLeavesItsCheckpointToTheNextReservation() throws IOException {
    byte[] value = new byte[100_000];
    Path database = directory.resolve(Database.FILE_NAME);
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      store.reserveLogSpace(1);
      long emptyBytes = Files.size(database);
      IntStream.range(0, 60).forEach(key -> putRange(store, key, key + 1, value));
      assertThat(database).hasSize(emptyBytes);

      store.reserveLogSpace(1);
      assertThat(Files.size(database)).isGreaterThan(60L * value.length);
    }
  }

  @Test
  void logGrowsWhenCheckpointedRowsAreSoonDeleted() throws IOException {
    Path database = directory.resolve("store").resolve(Database.FILE_NAME);
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory.resolve("store"))) {
      putRange(store, 0, Entries.MAX_DELETION_COUNT + 1, KEY);
      store.takeSnapshot(directory.resolve("first"));
      putRange(store, 0, Entries.MAX_DELETION_COUNT + 1, null);
      store.takeSnapshot(directory.resolve("second"));
      long databaseBytes = Files.size(database);

      IntStream.range(0, 7).forEach(round -> putRange(store, 0, 10, new byte[100_000]));
      assertThat(database).hasSize(databaseBytes);

      IntStream.range(0, 3).forEach(round -> putRange(store, 0, 10, new byte[100_000]));
      assertThat(Files.size(database)).isGreaterThan(databaseBytes);
    }
  }

  /** The fixture has rows in the database, in the log and in chunk files, and logged deletions. */
  @Test
  void opensAStoreOfTheFirstRelease(@TempDir Path fixtures) throws Exception {
    // The resource is in a jar when the Android module runs this test.
    Path archive =
        PathUtils.copyFile(
            getClass().getResource("store-940017d.zip"), fixtures.resolve("store.zip"));
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Stream<Path> paths = Files.walk(zip.getPath("store"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(path.toString()));
      }
    }
    MemoryStore expected = new MemoryStore();
    putRange(expected, 10, 20, new byte[] {1});
    putRange(expected, 20, 40, new byte[] {2});
    putRange(expected, 50, 52, new byte[SqliteStore.MIN_FILE_VALUE_BYTES]);
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory.resolve("store"))) {
      assertThat(dumpRows(store)).isEqualTo(dumpRows(expected));
      store.takeSnapshot(directory.resolve("snapshot"));
      assertThat(dumpRows(store)).isEqualTo(dumpRows(expected));
    }
  }

  @Test
  void scanVisitsEachRowOnceWhileItsVisitorCommitsAndCheckpoints() {
    try (SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      putRange(store, 0, 200, new byte[300]);
      store.checkpointLog();
      putRange(store, 50, 150, new byte[301]);
      putRange(store, 200, 300, new byte[302]);
      store.commit(
          new WriteBatch(
              List.of(new WriteBatch.Write(TABLE, new byte[] {0, 0, 0, 20}, null)), List.of()));
      List<Integer> expectedLengths = new ArrayList<>();
      store.scan(TABLE, (key, value) -> expectedLengths.add(value.length));
      List<Integer> lengths = new ArrayList<>();

      store.scan(
          TABLE,
          (key, value) -> {
            lengths.add(value.length);
            store.commit(
                new WriteBatch(
                    List.of(
                        new WriteBatch.Write(TABLE, key, null),
                        new WriteBatch.Write(Table.ofId(101), key, value)),
                    List.of()));
            if (lengths.size() % 70 == 1) {
              store.checkpointLog();
            }
          });

      assertThat(lengths).hasSize(299).isEqualTo(expectedLengths);
    }
  }

  @Test
  void refusesANewerFormat() throws IOException {
    SqliteStore.open(JdbcConnection.PORTS, directory).close();
    try (FilePort.Handle file =
        new SystemFiles().openFile(directory.resolve(Database.FILE_NAME), true)) {
      DatabaseHeader.create(5, 0).writeCopies(file);
    }

    assertThatThrownBy(() -> SqliteStore.open(JdbcConnection.PORTS, directory))
        .hasMessageContaining("format version 5");
  }

  private static void putRange(Store store, int firstKey, int endKey, byte[] value) {
    store.commit(
        new WriteBatch(
            IntStream.range(firstKey, endKey)
                .mapToObj(key -> ByteBuffer.allocate(Integer.BYTES).putInt(key).array())
                .map(key -> new WriteBatch.Write(TABLE, key, value))
                .toList(),
            List.of()));
  }

  private static void putValue(Store store, byte[] value) {
    store.commit(new WriteBatch(List.of(new WriteBatch.Write(TABLE, KEY, value)), List.of()));
  }

  private static List<ByteBuffer> dumpRows(StoreReader store) {
    List<ByteBuffer> rows = new ArrayList<>();
    store.scan(
        TABLE, (key, value) -> rows.addAll(List.of(ByteBuffer.wrap(key), ByteBuffer.wrap(value))));
    return rows;
  }

  private List<String> describeFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .map(Path::toFile)
          .map(file -> file + " " + file.length() + " " + file.lastModified())
          .sorted()
          .toList();
    }
  }
}
