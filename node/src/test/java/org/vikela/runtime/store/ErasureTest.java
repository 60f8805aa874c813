package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestFiles;
import org.vikela.runtime.store.port.FilePort;

/**
 * Each value repeats a marker and its own number, and the store has no key, so a scan of the files
 * finds any 23 bytes of a value that is no longer a row.
 */
class ErasureTest {
  private static final long MARKER = 0x7365637265742121L;

  private final Random random = new Random(1);
  private final MemoryStore model = new MemoryStore();
  private final FaultyDisk disk = new FaultyDisk(1);
  private int valueCount;

  @TempDir Path parent;
  private Path directory;

  @BeforeEach
  void createStore() {
    directory = parent.resolve("store");
    try (SqliteStore store = disk.openStore(directory)) {
      writeRandomRows(store, 60);
      store.checkpointLog();
      writeRandomRows(store, 10);
    }
  }

  @Test
  void noFragmentOfADeletedOrOverwrittenValueRemains() throws IOException {
    try (SqliteStore store = disk.openStore(directory)) {
      for (int round = 0; round < 30; round++) {
        writeRandomRows(store, 20);
        store.checkpointLog();
        writeRandomRows(store, 5);
        assertThat(findRemnants()).containsKeys(CommitLog.FILE_NAME, Database.FILE_NAME);

        commitBatch(store, createErasure(random.nextInt(500), 1 + random.nextInt(100)));

        assertThat(findRemnants()).as("round %d", round).isEmpty();
        assertIntact(store);
      }
    }
  }

  @Test
  void powerLossLeavesTheRowsOrNoTraceOfThem() throws IOException {
    Path template = parent.resolve("template");
    TestFiles.copyDirectory(directory, template);
    Map<StoreKey, ByteBuffer> rowsBefore = StoreModel.readRows(model);
    WriteBatch batch = createErasure(0, 580);
    model.commit(batch);
    int operationCount = 0;
    for (boolean interrupted = true; interrupted; operationCount += 1 + operationCount / 40) {
      TestFiles.copyDirectory(template, directory);
      SqliteStore running = disk.openStore(directory);
      interrupted = disk.runWithPowerCut(operationCount, () -> running.commit(batch));
      try (SqliteStore store = disk.openStore(directory)) {
        if (!interrupted || !StoreModel.readRows(store).equals(rowsBefore)) {
          assertThat(findRemnants()).as("operation %d", operationCount).isEmpty();
          assertIntact(store);
        }
      }
      disk.runWithPowerCut(0, () -> {});
    }
    assertThat(operationCount).isGreaterThan(20);
  }

  @Test
  void erasingMostRowsReturnsTheirSpace() throws IOException {
    Path database = directory.resolve(Database.FILE_NAME);
    long fullBytes = Files.size(database);
    try (SqliteStore store = disk.openStore(directory)) {
      commitBatch(store, createErasure(0, 580));
      assertThat(Files.size(database)).isLessThan(fullBytes / 4);
      writeRandomRows(store, 10);
      store.checkpointLog();
    }
    try (SqliteStore store = disk.openStore(directory)) {
      assertIntact(store);
    }
  }

  /** A transaction that a crash interrupts leaves in free sectors what it wrote. */
  @Test
  void freeSectorsAndDamagedFilesAreErased() throws IOException {
    try (SqliteStore store = disk.openStore(directory)) {
      commitBatch(store, createErasure(0, 150));
    }
    try (FilePort.Handle file =
        new SystemFiles().openFile(directory.resolve(Database.FILE_NAME), true)) {
      BitSet used = new BitSet();
      IntStream.of(DatabaseLayout.read(directory).listUsedSectors()).forEach(used::set);
      assertThat(used.nextClearBit(0)).isLessThan(used.length());
      file.writeBytes(SectorMap.toBytes(used.nextClearBit(0)), createValue(FilePort.SECTOR_BYTES));
    }
    Files.write(directory.resolve("commit.log.damaged"), createValue(100));
    assertThat(findRemnants()).containsOnlyKeys(Database.FILE_NAME, "commit.log.damaged");

    try (SqliteStore store = disk.openStore(directory)) {
      commitBatch(store, createErasure(0, 1));
      assertThat(findRemnants()).isEmpty();
      assertIntact(store);
    }
  }

  @Test
  void fullDiskUsesTheRepairReserveOrElseDefersTheErasure() throws IOException {
    try (SqliteStore store = disk.openStore(directory)) {
      disk.setUsableBytes(0);
      commitBatch(store, createErasure(0, 50));
      assertIntact(store);
      assertThat(findRemnants()).isNotEmpty();
    }
    disk.setUsableBytes(1 << 30);
    try (SqliteStore store = disk.openStore(directory)) {
      assertThat(findRemnants()).isEmpty();
      store.keepRepairReserve();
      disk.setUsableBytes(0);
      commitBatch(store, createErasure(50, 50));
      assertThat(findRemnants()).isEmpty();
      assertIntact(store);
    }
  }

  @Test
  void damageThatAnErasureFindsIsReportedByTheNextRead() throws IOException {
    try (SqliteStore store = disk.openStore(directory)) {
      // The start has read every leaf, and has cached the last ones.
      NodePointer firstLeaf = DatabaseLayout.read(directory).leaves().get(0);
      disk.setUnreadable(directory.resolve(Database.FILE_NAME), firstLeaf.sector());
      commitBatch(store, createErasure(0, 50));

      assertThatThrownBy(() -> StoreModel.listDamage(store))
          .isInstanceOf(StoreDamagedException.class);
      assertThat(StoreModel.listDamage(store)).containsExactly(StoreDamage.REPAIRED);
      StoreModel.putValue(store, 0, null);
      assertThat(findRemnants()).isEmpty();
      assertThat(StoreModel.readRows(store).equals(StoreModel.readRows(model))).isTrue();
    }
  }

  @Test
  void erasureSpreadsNoDamage() throws IOException {
    Path template = parent.resolve("template");
    TestFiles.copyDirectory(directory, template);
    WriteBatch batch = createErasure(0, 50);
    model.commit(batch);
    for (int seed = 0; seed < Integer.getInteger("vikela.store.faults", 400) / 8; seed++) {
      TestFiles.copyDirectory(template, directory);
      FaultyDisk damagedDisk = new FaultyDisk(seed);
      try (SqliteStore store = damagedDisk.openStore(directory)) {
        FlashFault fault = FlashFault.selectFault(directory, random);
        store.applyBatch(batch);
        fault.injectFault(damagedDisk, random);
        store.syncBatches();

        Map<StoreKey, ByteBuffer> rows = StoreModel.readRows(store);
        Map<StoreKey, ByteBuffer> expected = StoreModel.readRows(model);
        List<StoreDamage> damage = StoreModel.listDamage(store);
        expected.keySet().removeIf(key -> damage.contains(StoreDamage.ofRow(key)));
        assertThat(rows.equals(expected)).as("%s", fault).isTrue();
        assertThat(damage)
            .as("%s", fault)
            .hasSizeLessThan(10)
            .doesNotContain(StoreDamage.UNKNOWN_ROWS);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true,0", "true,3000000", "false,3000000"})
  void erasureOnANearlyFullDiskReturnsTheSpace(boolean hasReserve, long usableBytes)
      throws IOException {
    Path database = directory.resolve(Database.FILE_NAME);
    long fullBytes = Files.size(database);
    try (SqliteStore store = disk.openStore(directory)) {
      if (hasReserve) {
        store.keepRepairReserve();
      }
      disk.setUsableBytes(usableBytes);
      commitBatch(store, createErasure(0, 580));

      assertThat(Files.size(database)).isLessThan(fullBytes / 4);
      assertThat(findRemnants()).isEmpty();
      assertIntact(store);
    }
  }

  private void assertIntact(SqliteStore store) {
    assertThat(StoreModel.listDamage(store)).isEmpty();
    assertThat(StoreModel.readRows(store).equals(StoreModel.readRows(model))).isTrue();
  }

  private void writeRandomRows(SqliteStore store, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      List<WriteBatch.Write> writes = new ArrayList<>();
      for (int key : random.ints(0, 600).distinct().limit(12).toArray()) {
        int percentile = random.nextInt(100);
        int maxLength =
            percentile < 60 ? 500 : percentile < 90 ? 3_000 : percentile < 99 ? 60_000 : 200_000;
        writes.add(StoreModel.createWrite(key, createValue(24 + random.nextInt(maxLength))));
      }
      commitBatch(store, new WriteBatch(writes, List.of()));
    }
  }

  private void commitBatch(SqliteStore store, WriteBatch batch) {
    List.of(store, model).forEach(each -> each.commit(batch));
  }

  private byte[] createValue(int length) {
    ByteBuffer value = ByteBuffer.allocate(length);
    for (valueCount++; value.remaining() >= Long.BYTES + Integer.BYTES; ) {
      value.putLong(MARKER).putShort((short) valueCount).putShort((short) ~valueCount);
    }
    return value.array();
  }

  private static WriteBatch createErasure(int firstKey, int keyCount) {
    IntStream keys = IntStream.range(firstKey, firstKey + keyCount);
    return new WriteBatch(
        keys.mapToObj(key -> StoreModel.createWrite(key, null)).toList(), List.of(), true);
  }

  /** Returns, by file name, the numbers of the values in it that the model does not have. */
  private Map<String, Set<Short>> findRemnants() throws IOException {
    Set<Short> liveNumbers = new TreeSet<>();
    StoreModel.readRows(model)
        .values()
        .forEach(value -> liveNumbers.add(value.getShort(Long.BYTES)));
    Map<String, Set<Short>> remnants = new TreeMap<>();
    for (Path file : TestFiles.listFiles(directory)) {
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      for (int offset = Long.BYTES; offset + Integer.BYTES <= content.limit(); offset++) {
        short number = content.getShort(offset);
        if (content.getLong(offset - Long.BYTES) == MARKER
            && content.getShort(offset + Short.BYTES) == ~number
            && !liveNumbers.contains(number)) {
          remnants
              .computeIfAbsent(file.getFileName().toString(), name -> new TreeSet<>())
              .add(number);
        }
      }
    }
    return remnants;
  }
}
