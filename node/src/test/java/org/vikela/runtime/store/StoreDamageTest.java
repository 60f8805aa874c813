package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.store.port.FilePort;

/** Damages a store, and checks what that costs. */
class StoreDamageTest extends StoreDamageFixture {
  /** {@code -Dvikela.store.faults=N} sets the number of seeds. */
  @Test
  void oneFaultCostsOnlyTheNamedValuesInItsSector() throws IOException {
    Map<Integer, Integer> faultCountsByLoss = new TreeMap<>();
    for (int seed = 0; seed < Integer.getInteger("vikela.store.faults", 400); seed++) {
      copyTemplate();
      Random random = new Random(new SplittableRandom(seed).nextLong());
      FlashFault fault = FlashFault.selectFault(directory, random);
      try {
        faultCountsByLoss.merge(
            runSingleFault(fault, random.nextBoolean(), random), 1, Integer::sum);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ", " + fault + ": " + e, e);
      }
    }
    System.out.println("faults by the number of rows lost: " + faultCountsByLoss);
    assertThat(faultCountsByLoss).containsKeys(0, 1, 2);
  }

  @Test
  void lostHeaderOrInteriorSectorCostsNoRow() throws IOException {
    DatabaseLayout layout = DatabaseLayout.read(directory);
    for (int sector : layout.listUsedSectors()) {
      copyTemplate();
      zeroSectors(Database.FILE_NAME, SectorMap.toBytes(sector), 1);
      boolean isInLeaf =
          layout.leaves().stream()
              .anyMatch(leaf -> leaf.sector() <= sector && sector < leaf.getEndSector());

      try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
        assertThat(verifyRows(store, MODEL).isEmpty() || isInLeaf).as("sector %d", sector).isTrue();
      }
    }
  }

  @Test
  void damageToTheLastRecordIsNotATornWrite() throws IOException {
    zeroSectors(CommitLog.FILE_NAME, findLastValueEnd(), 1);
    try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
      assertThat(verifyRows(store, MODEL)).containsExactly(5_000);
    }
  }

  @Test
  void manyFaultsAreNamedOrReportedAsUnknown() throws IOException {
    int unknownCount = 0;
    for (int seed = 0; seed < Integer.getInteger("vikela.store.faults", 400) / 10; seed++) {
      copyTemplate();
      FaultyDisk disk = new FaultyDisk(seed);
      Random random = new Random(seed);
      Path log = directory.resolve(CommitLog.FILE_NAME);
      long markerSectorIndex = findLastValueEnd() / FilePort.SECTOR_BYTES + 1L;
      boolean markerHit = false;
      for (int count = 0; count < 30; count++) {
        FlashFault fault = FlashFault.selectFault(directory, random);
        fault.injectFault(disk, random);
        markerHit |=
            fault.file().equals(log) && fault.offset() / FilePort.SECTOR_BYTES == markerSectorIndex;
      }
      try (SqliteStore store = disk.openStore(directory)) {
        if (StoreModel.listDamage(store).contains(StoreDamage.UNKNOWN_ROWS)) {
          unknownCount++;
          assertThat(measureIntactShare(store)).as("seed %d", seed).isGreaterThan(0.5);
        } else {
          // With its end marker lost too, a damaged last record is a torn write to the store. The
          // commit counter then shows the loss, which DeviceDamageTest checks.
          WriteBatch.Write last = StoreModel.createWrite(-2, null);
          StoreKey lastKey = new StoreKey(StoreModel.TABLE.id(), last.key());
          MemoryStore model = MODEL.takeSnapshot();
          if (markerHit
              && findValue(store, lastKey) == null
              && !StoreModel.listDamage(store).contains(StoreDamage.ofRow(lastKey))) {
            StoreModel.putValue(model, -2, null);
          }
          verifyRows(store, model);
        }
      }
    }
    assertThat(unknownCount).isPositive();
  }

  @Test
  void lossOfTheHeaderAndAllInteriorNodesKeepsMostRowsAndTheDamagedFile() throws IOException {
    for (NodePointer node : DatabaseLayout.read(directory).interiorNodes()) {
      zeroSectors(Database.FILE_NAME, node.getOffset(), node.sectorCount());
    }
    zeroSectors(Database.FILE_NAME, 0, SectorMap.FIRST_NODE_SECTOR);
    try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
      assertThat(StoreModel.listDamage(store)).contains(StoreDamage.UNKNOWN_ROWS);
      assertThat(measureIntactShare(store)).isGreaterThan(0.95);
    }
    assertThat(directory.resolve("store.db.damaged")).isNotEmptyFile();
  }

  @ParameterizedTest
  @CsvSource({
    "commit.log,-1",
    "commit.log,0",
    "commit.log,100000",
    "store.db,-1",
    "store.db,0",
    "store.db,100000"
  })
  void truncatedOrDeletedFileIsReportedOnce(String fileName, long length) throws IOException {
    try (FilePort.Handle file = new SystemFiles().openFile(directory.resolve(fileName), true)) {
      file.truncate(Math.max(0, length));
    }
    if (length < 0) {
      Files.delete(directory.resolve(fileName));
    }
    for (int restart = 0; restart < 2; restart++) {
      try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
        assertThat(StoreModel.listDamage(store)).containsOnlyOnce(StoreDamage.UNKNOWN_ROWS);
        assertThat(measureIntactShare(store)).isGreaterThan(0.3);
      }
    }
  }

  @Test
  void deletedChunkFilesAreNamedBeforeTheyAreRead() throws IOException {
    int fileCount = new ChunkFiles(new SystemFiles(), directory).listFiles().size();
    DurableFiles.deleteRecursively(directory.resolve(ChunkFiles.DIRECTORY_NAME));
    try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
      assertThat(StoreModel.listDamage(store)).hasSize(fileCount);
      assertThat(verifyRows(store, MODEL)).hasSize(fileCount);
    }
  }

  @Test
  void manyAlteredChunkFilesInterruptAtMostTwoReads() throws IOException {
    try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
      IntStream.range(0, 20)
          .forEach(
              key ->
                  StoreModel.putValue(
                      store, key, TestNode.createRandomBytes(SqliteStore.MIN_FILE_VALUE_BYTES)));
      List<Path> files = new ChunkFiles(new SystemFiles(), directory).listFiles();
      for (Path file : files) {
        zeroSectors(file.toString(), 0, 1);
      }
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> store.scan(StoreModel.TABLE, (key, value) -> {}))
            .isInstanceOf(StoreDamagedException.class);
      }
      assertThat(StoreModel.listDamage(store)).hasSameSizeAs(files);
    }
  }

  @Test
  void powerLossAtEachStepOfARepairLosesNothingMore() throws IOException {
    Set<List<Integer>> outcomes = new HashSet<>();
    int operationCount = 0;
    for (boolean interrupted = true; interrupted; operationCount++) {
      copyTemplate();
      DatabaseLayout layout = DatabaseLayout.read(directory);
      zeroSectors(Database.FILE_NAME, 0, 2);
      zeroSectors(Database.FILE_NAME, layout.interiorNodes().get(0).getOffset(), 1);
      zeroSectors(Database.FILE_NAME, findBlobOffset(), 1);
      zeroSectors(CommitLog.FILE_NAME, 50_000, 1);
      FaultyDisk disk = new FaultyDisk(operationCount);
      interrupted = disk.runWithPowerCut(operationCount, () -> disk.openStore(directory));
      try (SqliteStore store = disk.openStore(directory)) {
        outcomes.add(verifyRows(store, MODEL));
      }
    }
    assertThat(operationCount).isGreaterThan(10);
    assertThat(outcomes).hasSize(1).doesNotContain(List.<Integer>of());
  }

  @ParameterizedTest
  @CsvSource({"root,false", "blob,false", "blob,true", "log,false", "log,true"})
  void storeIsRepairedOnAFullDisk(String part, boolean whileOpen) throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    MemoryStore model = MODEL.takeSnapshot();
    try (SqliteStore store = disk.openStore(directory)) {
      store.keepRepairReserve();
      disk.setUsableBytes(0);
      DatabaseLayout layout = DatabaseLayout.read(directory);
      switch (part) {
        case "root" ->
            zeroSectors(Database.FILE_NAME, layout.interiorNodes().get(0).getOffset(), 1);
        case "blob" -> zeroSectors(Database.FILE_NAME, findBlobOffset(), 1);
        default -> zeroSectors(CommitLog.FILE_NAME, 50_000, 1);
      }
      if (whileOpen) {
        verifyRows(store, model);
      }
    }

    try (SqliteStore store = disk.openStore(directory)) {
      store.keepRepairReserve();
      List.of(store, model).forEach(each -> StoreModel.putValue(each, -3, new byte[60_000]));
      verifyRows(store, model);
      assertThat(StoreModel.listDamage(store)).isNotEmpty();
    }
  }

  @Test
  void checkpointOfALargeDatabaseSpreadsNoDamage() throws IOException {
    Path largeDirectory = parent.resolve("large");
    Path database = largeDirectory.resolve(Database.FILE_NAME);
    MemoryStore model = new MemoryStore();
    try (SqliteStore store = new FaultyDisk(1).openStore(largeDirectory)) {
      for (int key = 0; key < 270; key++) {
        for (Store each : List.of(store, model)) {
          String text = "<%03d>".formatted(key).repeat(key < 100 ? 200 : 20_000);
          StoreModel.putValue(each, key, text.getBytes(StandardCharsets.ISO_8859_1));
        }
      }
      store.checkpointLog();
      NodePointer leaf = DatabaseLayout.read(largeDirectory).leaves().get(1);
      long keyOffset = leaf.getOffset() + TreeNode.PREFIX_BYTES + 6;
      String content = Files.readString(database, StandardCharsets.ISO_8859_1);
      try (FilePort.Handle file = new SystemFiles().openFile(database, true)) {
        file.writeBytes(keyOffset, new byte[] {(byte) (content.charAt((int) keyOffset) ^ 4)});
      }
      for (int key = 0; key < 100; key += 2) {
        StoreModel.putValue(store, key, null);
        StoreModel.putValue(model, key, null);
      }

      assertThatThrownBy(store::checkpointLog).isInstanceOf(StoreDamagedException.class);
      assertThat(verifyRows(store, model)).isEmpty();
    }
  }

  @Test
  void lossOfBothSectorsOfTheLastCommitCostsOnlyThatCommit() throws IOException {
    try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
      store.checkpointLog();
      StoreModel.putValue(store, -3, new byte[100]);
    }
    zeroSectors(CommitLog.FILE_NAME, 0, 2);

    try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
      assertThat(StoreModel.readRows(store)).isEqualTo(StoreModel.readRows(MODEL));
    }
  }

  /** Returns the offset of a blob in the database that the log has not replaced. */
  private static long findBlobOffset() throws IOException {
    try (Database database =
        Database.open(new SystemFiles(), getTemplate().resolve(Database.FILE_NAME))) {
      for (Map.Entry<StoreKey, ByteBuffer> entry : StoreModel.readRows(MODEL).entrySet()) {
        Row row = database.findRow(entry.getKey());
        if (row != null
            && row.descriptor().isBlob()
            && row.descriptor().matchesValue(entry.getValue().array())) {
          return row.descriptor().position();
        }
      }
    }
    throw new AssertionError("the database has no current blob");
  }
}
