package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.store.port.FilePort;

/** A store that has rows in its database, log and chunk files, and free sectors. */
abstract class StoreDamageFixture {
  static final MemoryStore MODEL = new MemoryStore();

  @TempDir static Path templateParent;

  @TempDir Path parent;
  Path directory;

  @BeforeAll
  static void createTemplate() throws IOException {
    Random random = new Random(1);
    try (SqliteStore store = new FaultyDisk(1).openStore(getTemplate())) {
      for (int index = 1; index < 160; index++) {
        WriteBatch batch = StoreModel.createRandomBatch(random);
        List.of(store, MODEL).forEach(each -> each.commit(batch));
        if (index % 40 == 0) {
          store.checkpointLog();
        }
      }
      for (Store each : List.of(store, MODEL)) {
        StoreModel.putValue(each, -1, TestNode.createRandomBytes(SqliteStore.MIN_FILE_VALUE_BYTES));
        StoreModel.putValue(each, -2, TestNode.createRandomBytes(5_000));
      }
    }
  }

  @BeforeEach
  void copyTemplate() throws IOException {
    directory = parent.resolve("store");
    TestFiles.copyDirectory(getTemplate(), directory);
  }

  /** Damages an open or a closed store, goes on using it, and returns the number of rows lost. */
  int runSingleFault(FlashFault fault, boolean whileOpen, Random random) throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    MemoryStore model = MODEL.takeSnapshot();
    if (!whileOpen) {
      fault.injectFault(disk, random);
    }
    try (SqliteStore store = disk.openStore(directory)) {
      if (whileOpen) {
        fault.injectFault(disk, random);
      }
      if (random.nextBoolean()) {
        verifyRows(store, model);
      }
      store.checkpointLog();
    } catch (StoreDamagedException e) {
      assertThat(whileOpen).as("opening the store finds its damage").isTrue();
    }
    try (SqliteStore store = disk.openStore(directory)) {
      List.of(store, model).forEach(each -> StoreModel.putValue(each, -3, new byte[2_000]));
      List<Integer> lostLengths = verifyRows(store, model);
      if (fault.kind() == FlashFault.Kind.FLIPPED_BIT) {
        assertThat(lostLengths).hasSizeLessThanOrEqualTo(1);
      }
      // All but the first and the last value lie wholly within the sector.
      assertThat(
              lostLengths.stream()
                  .sorted(Comparator.reverseOrder())
                  .skip(2)
                  .reduce(0, Integer::sum))
          .isLessThan(FilePort.SECTOR_BYTES);
      return lostLengths.size();
    }
  }

  /** Checks that each row equals the model's or is named as lost; returns the lost lengths. */
  static List<Integer> verifyRows(SqliteStore store, MemoryStore model) {
    Map<StoreKey, ByteBuffer> expected = StoreModel.readRows(model);
    Map<StoreKey, ByteBuffer> found = new TreeMap<>();
    expected.keySet().forEach(key -> found.compute(key, (same, absent) -> findValue(store, key)));
    assertThat(expected.entrySet().containsAll(found.entrySet()))
        .as("no value is altered")
        .isTrue();
    Map<StoreKey, ByteBuffer> scanned = StoreModel.readRows(store);
    List<StoreDamage> damage = StoreModel.listDamage(store);
    assertThat(damage).doesNotContain(StoreDamage.UNKNOWN_ROWS);
    List<Integer> lostLengths =
        damage.stream()
            .map(StoreDamage::lostKey)
            .filter(Objects::nonNull)
            .map(key -> expected.remove(key).capacity())
            .sorted()
            .toList();
    // SQLite's cache may have served a row before its loss was found.
    assertThat(found.keySet().containsAll(expected.keySet()))
        .as("lookups omit no other row")
        .isTrue();
    assertThat(scanned.equals(expected)).as("all other rows are intact").isTrue();
    assertThat(lostLengths).allMatch(length -> length > Descriptor.MAX_INLINE_BYTES);
    return lostLengths;
  }

  static ByteBuffer findValue(SqliteStore store, StoreKey key) {
    try {
      byte[] value = store.get(StoreModel.TABLE, key.bytes());
      return value == null ? null : ByteBuffer.wrap(value);
    } catch (StoreDamagedException e) {
      return findValue(store, key);
    }
  }

  static double measureIntactShare(SqliteStore store) {
    Set<Map.Entry<StoreKey, ByteBuffer>> expected = StoreModel.readRows(MODEL).entrySet();
    return (double)
            StoreModel.readRows(store).entrySet().stream().filter(expected::contains).count()
        / expected.size();
  }

  /** Returns the log offset of the last byte of the last commit's value. */
  int findLastValueEnd() throws IOException {
    String value = new String(TestNode.createRandomBytes(5_000), StandardCharsets.ISO_8859_1);
    String log =
        Files.readString(directory.resolve(CommitLog.FILE_NAME), StandardCharsets.ISO_8859_1);
    return log.indexOf(value) + value.length() - 1;
  }

  void zeroSectors(String fileName, long offset, int sectorCount) throws IOException {
    try (FilePort.Handle file = new SystemFiles().openFile(directory.resolve(fileName), true)) {
      file.writeBytes(
          offset - offset % FilePort.SECTOR_BYTES, new byte[sectorCount * FilePort.SECTOR_BYTES]);
    }
  }

  static Path getTemplate() {
    return templateParent.resolve("store");
  }
}
