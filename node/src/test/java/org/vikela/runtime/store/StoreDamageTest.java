package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.store.port.FilePort;

/** Damages a store that has rows in its database, log and chunk files, and free pages. */
class StoreDamageTest {
  private static final MemoryStore MODEL = new MemoryStore();

  @TempDir static Path templateParent;

  @TempDir Path parent;
  private Path directory;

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

  /** {@code -Dvikela.store.faults=N} sets the number of seeds. */
  @Test
  void oneFaultCostsOnlyTheNamedValuesInItsSector() throws IOException {
    Map<Integer, Integer> faultCountsByLoss = new TreeMap<>();
    for (int seed = 0; seed < Integer.getInteger("vikela.store.faults", 400); seed++) {
      copyTemplate();
      Random random = new Random(new SplittableRandom(seed).nextLong());
      FlashFault fault = FlashFault.selectFault(directory, random);
      try {
        faultCountsByLoss.merge(runSingleFault(fault, random), 1, Integer::sum);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ", " + fault + ": " + e, e);
      }
    }
    System.out.println("faults by the number of rows lost: " + faultCountsByLoss);
    assertThat(faultCountsByLoss).containsKeys(0, 1, 2);
  }

  @Test
  void lostSchemaHeaderOrRootPageCostsNoRow() throws IOException {
    for (int offset = 0; offset < 5 * Database.PAGE_BYTES; offset += FilePort.SECTOR_BYTES) {
      copyTemplate();
      zeroSectors(Database.FILE_NAME, offset, 1);
      try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
        assertThat(verifyRows(store, MODEL)).as("offset %d", offset).isEmpty();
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
  void lossOfAllRootPagesKeepsMostRowsAndTheDamagedFile() throws IOException {
    zeroSectors(Database.FILE_NAME, 0, 5 * Database.PAGE_BYTES / FilePort.SECTOR_BYTES);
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
      zeroSectors(Database.FILE_NAME, 0, 1);
      zeroSectors(Database.FILE_NAME, 300_000, 1);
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
  @CsvSource({
    "store.db,16384,false",
    "store.db,300000,false",
    "store.db,300000,true",
    "commit.log,50000,false",
    "commit.log,50000,true"
  })
  void storeIsRepairedOnAFullDisk(String fileName, long offset, boolean whileOpen)
      throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    MemoryStore model = MODEL.takeSnapshot();
    try (SqliteStore store = disk.openStore(directory)) {
      store.keepRepairReserve();
      disk.setUsableBytes(0);
      zeroSectors(fileName, offset, 1);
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
      String content = Files.readString(database, StandardCharsets.ISO_8859_1);
      int pageIndex = content.indexOf("<040>") / Database.PAGE_BYTES;
      int cellPointerOffset = pageIndex * Database.PAGE_BYTES + 11;
      try (FilePort.Handle file = new SystemFiles().openFile(database, true)) {
        file.writeBytes(
            cellPointerOffset, new byte[] {(byte) (content.charAt(cellPointerOffset) ^ 4)});
      }
      // Emptying the adjacent pages makes SQLite rebalance the damaged one.
      for (int key = 0; key < 100; key++) {
        if (content.indexOf("<%03d>".formatted(key)) / Database.PAGE_BYTES != pageIndex) {
          StoreModel.putValue(store, key, null);
          StoreModel.putValue(model, key, null);
        }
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

  /** Damages an open or a closed store, goes on using it, and returns the number of rows lost. */
  private int runSingleFault(FlashFault fault, Random random) throws IOException {
    FaultyDisk disk = new FaultyDisk(1);
    MemoryStore model = MODEL.takeSnapshot();
    boolean whileOpen = random.nextBoolean();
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
  private static List<Integer> verifyRows(SqliteStore store, MemoryStore model) {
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

  private static ByteBuffer findValue(SqliteStore store, StoreKey key) {
    try {
      byte[] value = store.get(StoreModel.TABLE, key.bytes());
      return value == null ? null : ByteBuffer.wrap(value);
    } catch (StoreDamagedException e) {
      return findValue(store, key);
    }
  }

  private static double measureIntactShare(SqliteStore store) {
    Set<Map.Entry<StoreKey, ByteBuffer>> expected = StoreModel.readRows(MODEL).entrySet();
    return (double)
            StoreModel.readRows(store).entrySet().stream().filter(expected::contains).count()
        / expected.size();
  }

  /** Returns the log offset of the last byte of the last commit's value. */
  private int findLastValueEnd() throws IOException {
    String value = new String(TestNode.createRandomBytes(5_000), StandardCharsets.ISO_8859_1);
    String log =
        Files.readString(directory.resolve(CommitLog.FILE_NAME), StandardCharsets.ISO_8859_1);
    return log.indexOf(value) + value.length() - 1;
  }

  private void zeroSectors(String fileName, long offset, int sectorCount) throws IOException {
    try (FilePort.Handle file = new SystemFiles().openFile(directory.resolve(fileName), true)) {
      file.writeBytes(
          offset - offset % FilePort.SECTOR_BYTES, new byte[sectorCount * FilePort.SECTOR_BYTES]);
    }
  }

  private static Path getTemplate() {
    return templateParent.resolve("store");
  }
}
