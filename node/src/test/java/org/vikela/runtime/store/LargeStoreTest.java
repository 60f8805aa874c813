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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestFiles;

/** Stores whose trees have several levels, and whose checkpoints take several transactions. */
class LargeStoreTest {
  private final FaultyDisk disk = new FaultyDisk(1);
  private final MemoryStore model = new MemoryStore();
  private final Random random = new Random(1);

  @TempDir Path parent;

  /** Long keys make a deep tree. Each round grows or empties it, in a range or all over. */
  @ParameterizedTest
  @ValueSource(ints = {4, 300, 5_000})
  void agreesWithTheMemoryStoreAsItGrowsAndShrinks(int maxKeyBytes) {
    int keyCount = 4_000_000 / (maxKeyBytes + 1_000);
    for (int round = 0; round < 24; round++) {
      int firstKey = random.nextBoolean() ? 0 : random.nextInt(keyCount);
      int deletionPercent = List.of(0, 0, 30, 95, 100).get(random.nextInt(5));
      int stride = 1 + random.nextInt(2) * random.nextInt(200);
      List<WriteBatch.Write> writes = new ArrayList<>();
      for (int key = firstKey; key < keyCount; key += stride) {
        byte[] bytes = ByteBuffer.allocate(4 + key * 31 % maxKeyBytes).putInt(key).array();
        writes.add(
            new WriteBatch.Write(
                StoreModel.getTable(99 + key % 2),
                bytes,
                random.nextInt(100) < deletionPercent
                    ? null
                    : createValue(random.nextInt(random.nextBoolean() ? 50 : 3_000))));
      }
      try (SqliteStore store = disk.openStore(getDirectory())) {
        commitBatch(store, new WriteBatch(writes, List.of(), random.nextBoolean()));
        store.checkpointLog();

        assertIntact(store);
        for (WriteBatch.Write write : writes) {
          assertThat(store.get(write.table(), write.key())).isEqualTo(write.value());
        }
      }
    }
  }

  @Test
  void checkpointOfSeveralTransactionsSurvivesAPowerLossAtAnyStep() throws IOException {
    Path template = parent.resolve("template");
    try (SqliteStore store = disk.openStore(template)) {
      putRows(store, IntStream.range(0, 1_000), 3_000);
      store.checkpointLog();
      putRows(store, IntStream.range(0, 100).map(key -> key * 10), -1);
      putRows(store, IntStream.range(0, 100).map(key -> key * 10 + 1), 100);
    }
    int operationCount = 0;
    for (boolean interrupted = true; interrupted; operationCount += 1 + operationCount % 3) {
      TestFiles.copyDirectory(template, getDirectory());
      interrupted =
          disk.runWithPowerCut(operationCount, disk.openStore(getDirectory())::checkpointLog);

      try (SqliteStore store = disk.openStore(getDirectory())) {
        assertIntact(store);
      }
    }
    assertThat(Files.size(getDirectory().resolve(Database.FILE_NAME)))
        .as("the size after all 3 MB were rewritten")
        .isLessThan(4_500_000);
  }

  /** Each batch changes rows all over the tree, and the second one does not fit in the log. */
  @Test
  void unsyncedBatchStaysAtomicInACheckpointOfSeveralTransactions() throws IOException {
    Path template = parent.resolve("template");
    try (SqliteStore store = disk.openStore(template)) {
      putRows(store, IntStream.range(0, 1_000), 3_000);
      store.checkpointLog();
    }
    WriteBatch deletions = createBatch(IntStream.range(0, 100).map(key -> key * 10), -1);
    WriteBatch largeBatch = createBatch(IntStream.range(1_000, 1_050), 100_000);
    for (int operationCount = 0; operationCount < 150; operationCount += 10) {
      TestFiles.copyDirectory(template, getDirectory());
      SqliteStore interrupted = disk.openStore(getDirectory());
      disk.runWithPowerCut(
          operationCount, () -> List.of(deletions, largeBatch).forEach(interrupted::applyBatch));

      try (SqliteStore store = disk.openStore(getDirectory())) {
        assertThat(StoreModel.readRows(store).size()).isIn(1_000, 900, 950);
      }
    }
  }

  /** A start verifies few leaves of such a store, but reads the wrapped key from the first one. */
  @Test
  void largeStoreOpensWithADamagedFirstLeaf() throws IOException {
    try (SqliteStore store = disk.openEncryptedStore(getDirectory())) {
      for (int key = 0; key < 700; key += 35) {
        putRows(store, IntStream.range(key, key + 35), 100_000);
      }
      store.checkpointLog();
    }
    long copyOffset = DatabaseLayout.read(getDirectory()).leaves().get(0).getCopyOffset();
    try (NodeFile file = new NodeFile(disk, getDirectory().resolve(Database.FILE_NAME))) {
      assertThat(file.getHandle().getLength()).isGreaterThan(64 << 20);
      file.getHandle().writeBytes(copyOffset, new byte[1]);
    }

    try (SqliteStore store = disk.openEncryptedStore(getDirectory())) {
      assertThat(StoreModel.listDamage(store)).containsExactly(StoreDamage.REPAIRED);
      assertThat(StoreModel.readRows(store).equals(StoreModel.readRows(model))).isTrue();
    }
  }

  @Test
  void startErasureAndReserveOfALargeStoreCostAFractionOfIt() throws IOException {
    int rowCount = 30_000;
    try (SqliteStore store = disk.openStore(getDirectory())) {
      putRows(store, IntStream.of(-1), SqliteStore.MIN_FILE_VALUE_BYTES);
      for (int key = 0; key < rowCount; key += 200) {
        putRows(store, IntStream.range(key, key + 200), 3_000);
      }
      store.checkpointLog();
    }
    long databaseBytes = Files.size(getDirectory().resolve(Database.FILE_NAME));
    assertThat(databaseBytes).isLessThan((long) (1.15 * rowCount * 3_000));
    long bytesBeforeStart = disk.getTransferredBytes();

    try (SqliteStore store = disk.openStore(getDirectory())) {
      assertThat(disk.getTransferredBytes() - bytesBeforeStart).isLessThan(databaseBytes / 20);
      store.keepRepairReserve();
      assertThat(Files.size(getDirectory().resolve(RepairReserve.FILE_NAME)))
          .isLessThan(databaseBytes / 4);
      eraseRow(store, 5);
      long bytesBeforeErasure = disk.getTransferredBytes();
      eraseRow(store, 15_000);

      assertThat(disk.getTransferredBytes() - bytesBeforeErasure).isLessThan(1_000_000);
      disk.setUsableBytes(0);
      putRows(store, IntStream.range(0, 300).map(key -> key * 100), -1);
      eraseRow(store, 6);
      assertThat(store.finishErasure()).isTrue();
      assertIntact(store);
    }
  }

  @Test
  void lossOfBothCopiesOfANodeCostsOnlyItsOwnRows() throws IOException {
    try (SqliteStore store = disk.openStore(getDirectory())) {
      putRows(store, IntStream.range(0, 3_000), 3_000);
      store.checkpointLog();
    }
    DatabaseLayout layout = DatabaseLayout.read(getDirectory());
    assertThat(layout.interiorNodes()).hasSizeGreaterThan(2);
    try (NodeFile file = new NodeFile(disk, getDirectory().resolve(Database.FILE_NAME))) {
      for (NodePointer node : List.of(layout.interiorNodes().get(1), layout.leaves().get(300))) {
        file.getHandle()
            .writeBytes(node.getOffset(), new byte[(int) SectorMap.toBytes(node.sectorCount())]);
      }
    }

    try (SqliteStore store = disk.openStore(getDirectory())) {
      Map<StoreKey, ByteBuffer> rows = StoreModel.readRows(store);
      assertThat(StoreModel.readRows(model).entrySet().containsAll(rows.entrySet())).isTrue();
      assertThat(rows.size()).isBetween(2_989, 2_999);
      assertThat(StoreModel.listDamage(store)).containsExactly(StoreDamage.UNKNOWN_ROWS);
    }
  }

  private void assertIntact(SqliteStore store) {
    assertThat(StoreModel.readRows(store).equals(StoreModel.readRows(model))).isTrue();
    assertThat(StoreModel.listDamage(store)).isEmpty();
  }

  private void putRows(SqliteStore store, IntStream keys, int length) {
    commitBatch(store, createBatch(keys, length));
  }

  /** A negative {@code length} deletes the rows. */
  private WriteBatch createBatch(IntStream keys, int length) {
    return new WriteBatch(
        keys.mapToObj(key -> StoreModel.createWrite(key, length < 0 ? null : createValue(length)))
            .toList(),
        List.of());
  }

  private void eraseRow(SqliteStore store, int key) {
    commitBatch(store, new WriteBatch(List.of(StoreModel.createWrite(key, null)), List.of(), true));
  }

  private void commitBatch(SqliteStore store, WriteBatch batch) {
    List.of(store, model).forEach(each -> each.commit(batch));
  }

  private byte[] createValue(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    return value;
  }

  private Path getDirectory() {
    return parent.resolve("store");
  }
}
