package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestFiles;

/** On a full disk, the space of deleted values becomes usable again. */
class SpaceReclamationTest {
  private final Random random = new Random(1);
  private final MemoryStore model = new MemoryStore();
  private final FaultyDisk disk = new FaultyDisk(1);

  @TempDir Path parent;

  @ParameterizedTest
  @CsvSource({
    "1000, 5000, 0.4, false",
    "1000, 5000, 0.4, true",
    "1000, 5000, 0.2, false",
    "60000, 60001, 0.2, false",
    "1000, 130000, 0.2, false",
    "1000, 130000, 0.4, true",
    "1000, 30000, 0.9, false"
  })
  void scatteredDeletionsReturnMostOfTheirSpace(
      int minValueBytes, int maxValueBytes, double deletedShare, boolean erases) {
    try (SqliteStore store = disk.openStore(parent)) {
      store.keepRepairReserve();
      List<Integer> keys = fillStore(store, 24 << 20, minValueBytes, maxValueBytes);
      long databaseBytes = getFileLength(parent, Database.FILE_NAME);
      fillDisk(store);

      Collections.shuffle(keys, random);
      long deletedBytes = 0;
      for (int index = 0; index < keys.size() * deletedShare; index += 10) {
        List<WriteBatch.Write> writes = listDeletions(keys.subList(index, index + 10));
        deletedBytes +=
            writes.stream().mapToLong(write -> model.get(write.table(), write.key()).length).sum();
        commitBatch(store, new WriteBatch(writes, List.of(), erases, false));
      }

      assertThat(databaseBytes - getFileLength(parent, Database.FILE_NAME))
          .as("bytes that the database returned")
          .isGreaterThan(deletedBytes / 2);
      assertThat(disk.getUsableBytes(parent)).isGreaterThan(deletedBytes / 2);
      assertThat(StoreModel.readRows(store)).isEqualTo(StoreModel.readRows(model));
    }
  }

  @Test
  void storeThatRefusesEveryWriteStillDeletesAndKeepsItsReserve() {
    try (SqliteStore store = disk.openStore(parent)) {
      store.keepRepairReserve();
      List<Integer> keys = fillStore(store, 12 << 20, 20_000, 20_001);
      fillDisk(store);
      assertThatThrownBy(
              () ->
                  IntStream.range(1, 10_000)
                      .forEach(key -> StoreModel.putValue(store, -key, new byte[5_000])))
          .isInstanceOf(StoreFullException.class);

      for (int key : keys) {
        store.commit(new WriteBatch(listDeletions(List.of(key)), List.of()));
      }

      assertThat(disk.getUsableBytes(parent)).isGreaterThan(8 << 20);
      assertThat(getFileLength(parent, RepairReserve.FILE_NAME))
          .isGreaterThan(2L * CommitLog.USUAL_BYTES);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void refillsBetweenErasuresLeaveTheSpaceThatDeletionsNeed(int deletionCount) {
    disk.setUsableBytes(32 << 20);
    try (SqliteStore store = disk.openStore(parent)) {
      store.keepRepairReserve();
      List<Integer> keys = new ArrayList<>();
      int[] nextKey = {0};
      for (int cycle = 0; cycle < 60; cycle++) {
        assertThatThrownBy(
                () -> {
                  for (; ; nextKey[0]++) {
                    StoreModel.putValue(store, nextKey[0], new byte[random.nextInt(2_000, 60_000)]);
                    keys.add(nextKey[0]);
                  }
                })
            .isInstanceOf(StoreFullException.class);
        for (int count = 0; count < deletionCount; count++) {
          List<Integer> deleted = List.of(keys.remove(random.nextInt(keys.size())));
          store.commit(new WriteBatch(listDeletions(deleted), List.of(), true, false));
          assertThat(store.finishErasure()).as("erasure in cycle %d", cycle).isTrue();
        }
      }

      store.commit(new WriteBatch(listDeletions(keys), List.of(), true, false));

      assertThat(disk.getUsableBytes(parent)).isGreaterThan(8 << 20);
    }
  }

  @Test
  void spaceThatWasFreedBeforeTheDiskFilledHoldsALargeValue() {
    try (SqliteStore store = disk.openStore(parent)) {
      List<Integer> keys = fillStore(store, 12 << 20, 20_000, 20_001);
      store.commit(new WriteBatch(listDeletions(keys.subList(0, keys.size() / 2)), List.of()));
      store.checkpointLog();

      fillDisk(store);
      StoreModel.putValue(store, -1, new byte[5 << 20]);

      assertThat(store.getFreeBytes()).isPositive();
    }
  }

  @Test
  void compactionSurvivesAPowerLossAtAnyStep() throws IOException {
    Path original = parent.resolve("original");
    WriteBatch deletions;
    try (SqliteStore store = disk.openStore(original)) {
      List<Integer> keys = fillStore(store, 3 << 20, 1_000, 70_000);
      keys.removeIf(key -> key % 3 != 0);
      deletions = new WriteBatch(listDeletions(keys), List.of());
    }
    MemoryStore before = model.takeSnapshot();
    model.commit(deletions);
    Path directory = parent.resolve("copy");
    boolean interrupted = true;
    for (int operationCount = 0; interrupted; operationCount++) {
      TestFiles.copyDirectory(original, directory);
      FaultyDisk fullDisk = new FaultyDisk(operationCount);
      fullDisk.setUsableBytes(1 << 20);
      SqliteStore store = fullDisk.openStore(directory);
      interrupted = fullDisk.runWithPowerCut(operationCount, () -> store.commit(deletions));
      try (SqliteStore recovered = fullDisk.openStore(directory)) {
        assertThat(StoreModel.listDamage(recovered)).as("operation %d", operationCount).isEmpty();
        assertThat(StoreModel.readRows(recovered))
            .as("operation %d", operationCount)
            .isIn(StoreModel.readRows(model), StoreModel.readRows(interrupted ? before : model));
      }
    }
    assertThat(getFileLength(directory, Database.FILE_NAME))
        .isLessThan(getFileLength(original, Database.FILE_NAME) * 9 / 10);
  }

  /** Returns the keys of {@code totalBytes} of new values, which are all in the database. */
  private List<Integer> fillStore(
      SqliteStore store, int totalBytes, int minValueBytes, int maxValueBytes) {
    List<Integer> keys = new ArrayList<>();
    for (int byteCount = 0; byteCount < totalBytes; ) {
      byte[] value = new byte[random.nextInt(minValueBytes, maxValueBytes)];
      random.nextBytes(value);
      commitBatch(
          store, new WriteBatch(List.of(StoreModel.createWrite(keys.size(), value)), List.of()));
      keys.add(keys.size());
      byteCount += value.length;
    }
    store.checkpointLog();
    return keys;
  }

  private void fillDisk(SqliteStore store) {
    disk.setUsableBytes(0);
    // This makes the store ask the file system again.
    store.finishErasure();
  }

  private void commitBatch(SqliteStore store, WriteBatch batch) {
    store.commit(batch);
    model.commit(batch);
  }

  private static List<WriteBatch.Write> listDeletions(List<Integer> keys) {
    return keys.stream().map(key -> StoreModel.createWrite(key, null)).toList();
  }

  private static long getFileLength(Path directory, String name) {
    return directory.resolve(name).toFile().length();
  }
}
