package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.wire.FieldReader;
import org.vikela.node.store.JdbcConnection;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.SqlConnection;

/** Damages a store of release 0.5.0 before its upgrade. */
class Format2DamageTest extends StoreDamageFixture {
  @BeforeAll
  static void convertTemplate() throws IOException {
    Path file = getTemplate().resolve(Database.FILE_NAME);
    Path format2File = templateParent.resolve(Database.FILE_NAME);
    try (Database source = Database.open(new SystemFiles(), file);
        Format2Database target = new Format2Database(JdbcConnection.PORTS.sql(), format2File)) {
      target.createSchema();
      target.runTransaction(
          source.getLogSalt(),
          () ->
              source.scanRows(
                  0,
                  KeyEncoding.END_TABLE_ID,
                  row ->
                      target.writeRow(
                          row.descriptor().isBlob()
                              ? new Row(
                                  row.key(), row.descriptor(), source.findBlob(row.descriptor()))
                              : row)));
    }
    Files.move(format2File, file, StandardCopyOption.REPLACE_EXISTING);
  }

  @Test
  void oneFaultCostsOnlyTheNamedValuesInItsSector() throws IOException {
    Set<Integer> lostCounts = new HashSet<>();
    for (int seed = 0; seed < Integer.getInteger("vikela.store.faults", 400) / 2; seed++) {
      copyTemplate();
      Random random = new Random(new SplittableRandom(seed).nextLong());
      lostCounts.add(runSingleFault(FlashFault.selectFault(directory, random), false, random));
    }
    assertThat(lostCounts).contains(0, 1, 2);
  }

  @Test
  void upgradeOnAFullDiskUsesTheOldRepairReserve() throws IOException {
    long databaseBytes = Files.size(directory.resolve(Database.FILE_NAME));
    Files.write(directory.resolve(RepairReserve.FILE_NAME), new byte[(int) databaseBytes]);
    FaultyDisk disk = new FaultyDisk(1);
    disk.setUsableBytes(0);

    try (SqliteStore store = disk.openStore(directory)) {
      assertThat(verifyRows(store, MODEL)).isEmpty();
      assertThat(StoreModel.listDamage(store)).isEmpty();
    }
  }

  /** Formats 2 and 3 open a database with these calls, and 0.3.0 by its user version. */
  @Test
  void upgradedDatabaseTellsEarlierReleasesItsVersionAndRefusesTheirWrites() throws IOException {
    new FaultyDisk(1).openStore(directory).close();
    Path file = directory.resolve(Database.FILE_NAME);
    byte[] content = Files.readAllBytes(file);

    try (SqlConnection connection = JdbcConnection.PORTS.sql().openConnection(file)) {
      connection.executeStatement("PRAGMA journal_mode = PERSIST");
      byte[] header = connection.queryRows("SELECT value FROM header WHERE id = 1").get(0)[0];
      assertThat(Checksums.isIntact(header)).isTrue();
      assertThat(new FieldReader(Arrays.copyOf(header, header.length - 4)).getVarint(1))
          .isEqualTo(4);
      assertThat(connection.queryLong("PRAGMA user_version")).isEqualTo(4);
      assertThatThrownBy(() -> connection.executeStatement("CREATE TABLE entry (key)"))
          .isInstanceOf(IOException.class);
    }
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void lostSchemaHeaderOrRootPageCostsNoRow() throws IOException {
    for (int offset = 0; offset < 5 * Format2Database.PAGE_BYTES; offset += FilePort.SECTOR_BYTES) {
      copyTemplate();
      zeroSectors(Database.FILE_NAME, offset, 1);
      try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
        assertThat(verifyRows(store, MODEL)).as("offset %d", offset).isEmpty();
      }
    }
  }

  @Test
  void lossOfAllRootPagesKeepsMostRowsAndTheDamagedFile() throws IOException {
    zeroSectors(Database.FILE_NAME, 0, 5 * Format2Database.PAGE_BYTES / FilePort.SECTOR_BYTES);
    try (SqliteStore store = new FaultyDisk(1).openStore(directory)) {
      assertThat(StoreModel.listDamage(store)).contains(StoreDamage.UNKNOWN_ROWS);
      assertThat(measureIntactShare(store)).isGreaterThan(0.95);
    }
    assertThat(directory.resolve("store.db.damaged")).isNotEmptyFile();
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
}
