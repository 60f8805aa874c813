package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.Table;
import org.vikela.node.store.JdbcConnection;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.store.port.SqlConnection;

class Format1SalvageTest {
  private static final Table TABLE = new Table(100, "test");
  private static final int ROW_COUNT = 200;
  private static final int MIN_VALUE_BYTES = 300;

  @TempDir Path parent;
  private Path template;
  private Path directory;

  @BeforeEach
  void addRowsToAStoreOfRelease030() throws IOException {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", parent.resolve("program"));
    template = parent.resolve("program/devices/juma/store");
    directory = parent.resolve("store");
    insertRows(IntStream.range(MIN_VALUE_BYTES, MIN_VALUE_BYTES + ROW_COUNT));
  }

  @Test
  void badSectorCostsAtMostTheRowsOfItsPageAndAltersNone() throws IOException {
    Random random = new Random(1);
    int lossCount = 0;
    for (long offset : FlashFault.listUsedSectors(template.resolve(Database.FILE_NAME))) {
      for (FlashFault.Kind kind :
          List.of(FlashFault.Kind.ZEROED_SECTOR, FlashFault.Kind.RANDOM_SECTOR)) {
        int rowCount = countRowsAfterFault(kind, offset, random);

        assertThat(ROW_COUNT - rowCount)
            .as("%s at %d", kind, offset)
            .isLessThanOrEqualTo(Format2Database.PAGE_BYTES / MIN_VALUE_BYTES);
        lossCount += rowCount < ROW_COUNT ? 1 : 0;
      }
    }
    assertThat(lossCount).isPositive();
  }

  @Test
  void lostHeaderOrRootPageCostsNoRow() throws IOException {
    insertRows(IntStream.of(0, 20_000, 65_000));
    for (int pageIndex = 0; pageIndex < 5; pageIndex++) {
      assertThat(
              countRowsAfterFault(
                  FlashFault.Kind.ZEROED_SECTOR,
                  (long) pageIndex * Format2Database.PAGE_BYTES,
                  new Random(1)))
          .as("page %d", pageIndex)
          .isEqualTo(ROW_COUNT + 3);
    }
  }

  /** Migrates a damaged copy, and checks that no row is altered and any loss is reported. */
  private int countRowsAfterFault(FlashFault.Kind kind, long offset, Random random)
      throws IOException {
    TestFiles.copyDirectory(template, directory);
    FaultyDisk disk = new FaultyDisk(1);
    new FlashFault(kind, directory.resolve(Database.FILE_NAME), offset).injectFault(disk, random);
    try (SqliteStore store = disk.openStore(directory)) {
      Map<Integer, byte[]> values = new TreeMap<>();
      store.scan(TABLE, (key, value) -> values.put(ByteBuffer.wrap(key).getInt(), value));
      values.forEach(
          (length, value) ->
              assertThat(value)
                  .as("%s at %d", kind, offset)
                  .isEqualTo(TestNode.createRandomBytes(length)));
      if (values.size() < ROW_COUNT) {
        assertThat(StoreModel.listDamage(store)).contains(StoreDamage.UNKNOWN_ROWS);
        assertThat(directory.resolve("store.db.damaged")).isNotEmptyFile();
      }
      return values.size();
    }
  }

  /** Inserts a row for each value length, which is also its key. */
  private void insertRows(IntStream lengths) throws IOException {
    try (SqlConnection connection =
        JdbcConnection.PORTS.sql().openConnection(template.resolve(Database.FILE_NAME))) {
      connection.executeStatement("BEGIN");
      for (int length : lengths.toArray()) {
        connection.executeStatement(
            "INSERT INTO entry VALUES (?, ?, 0, ?)",
            (long) TABLE.id(),
            ByteBuffer.allocate(Integer.BYTES).putInt(length).array(),
            TestNode.createRandomBytes(length));
      }
      connection.executeStatement("COMMIT");
    }
  }
}
