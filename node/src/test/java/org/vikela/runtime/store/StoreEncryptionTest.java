package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.StoreDamage;
import org.vikela.core.platform.StoreDamagedException;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.TestFiles;

class StoreEncryptionTest {
  private static final byte[] VALUE = "eclampsia".getBytes(UTF_8);

  private final FaultyDisk disk = new FaultyDisk(1);

  @TempDir Path parent;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migrationEncryptsEveryRowDespiteAPowerLossAtEachStep(boolean isFormat2) throws IOException {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", parent.resolve("program"));
    Path template = parent.resolve("program/devices/amina");
    if (isFormat2) {
      try (SqliteStore store = disk.openStore(template.resolve("store"))) {
        StoreModel.putValue(store, 0, "pending 1".repeat(20_000).getBytes(UTF_8));
      }
      Files.writeString(template.resolve("store/store.db.damaged"), "pending 1");
    }
    Path copy = parent.resolve("copy");
    Path directory = copy.resolve("store");
    TestFiles.copyDirectory(template, copy);
    Map<StoreKey, ByteBuffer> expected;
    try (SqliteStore store = disk.openStore(directory)) {
      expected = StoreModel.readRows(store);
    }
    assertThat(TestFiles.listFilesWithText(copy, "pending 1")).isNotEmpty();

    int operationCount = 0;
    for (boolean interrupted = true; interrupted; operationCount++) {
      TestFiles.copyDirectory(template, copy);
      FaultyDisk failing = new FaultyDisk(operationCount);
      interrupted =
          failing.runWithPowerCut(operationCount, () -> failing.openEncryptedStore(directory));
      try (SqliteStore store = failing.openEncryptedStore(directory)) {
        assertThat(StoreModel.readRows(store).equals(expected)).isTrue();
        assertThat(StoreModel.listDamage(store)).isEmpty();
      }
      assertThat(TestFiles.listFilesWithText(copy, "pending 1", "visit-17")).isEmpty();
      assertThat(Files.exists(directory.resolve("store.db.damaged"))).isEqualTo(isFormat2);
    }
    assertThat(operationCount).isGreaterThan(10);
  }

  @Test
  void linkedStoreIsRefusedUnchangedUntilItIsEncrypted() throws IOException {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", parent.resolve("program"));
    Path link = parent.resolve("program/devices/amina/store");
    Path target = Files.move(link, parent.resolve("disk"));
    Files.createSymbolicLink(link, target);
    List<Path> files = TestFiles.listFiles(parent);

    assertThatThrownBy(() -> disk.openEncryptedStore(link))
        .hasMessageContaining("symbolic link")
        .hasMessageContaining(target.toRealPath().toString());
    assertThat(TestFiles.listFiles(parent)).isEqualTo(files);

    Files.delete(link);
    Files.move(target, link);
    disk.openEncryptedStore(link).close();
    Files.createSymbolicLink(link, Files.move(link, target));
    try (SqliteStore store = disk.openEncryptedStore(link)) {
      assertThat(StoreModel.readRows(store)).hasSizeGreaterThan(30);
    }
    assertThat(TestFiles.listFilesWithText(parent.resolve("disk"), "pending 1")).isEmpty();
  }

  @Test
  void damagedFilesOfAFormat1StoreAreKeptEncrypted() throws IOException {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", parent.resolve("program"));
    Path directory = parent.resolve("program/devices/amina/store");
    byte[] log = Files.readAllBytes(directory.resolve(CommitLog.FILE_NAME));
    log[100] ^= 1;
    Files.write(directory.resolve(CommitLog.FILE_NAME), log);

    disk.openEncryptedStore(directory).close();

    assertThat(TestFiles.listFilesWithText(directory.getParent(), "pending 1")).isEmpty();
    byte[] kept = Files.readAllBytes(directory.resolve("commit.log.damaged"));
    assertThat(
            new Aead(new byte[32], "vikela damaged file").decryptBytes(new byte[Long.BYTES], kept))
        .isEqualTo(log);
  }

  @Test
  void valueThatWasMovedToAnotherKeyIsReportedAndNotServed() {
    byte[] firstKey = StoreModel.createWrite(1, null).key();
    byte[] secondKey = StoreModel.createWrite(2, null).key();
    putEncryptedValue(parent);
    try (SqliteStore keyless = disk.openStore(parent)) {
      StoreModel.putValue(keyless, 2, keyless.get(StoreModel.TABLE, firstKey));
    }

    try (SqliteStore store = disk.openEncryptedStore(parent)) {
      assertThatThrownBy(() -> store.get(StoreModel.TABLE, secondKey))
          .isInstanceOf(StoreDamagedException.class);
      assertThat(StoreModel.listDamage(store))
          .containsExactly(StoreDamage.ofRow(new StoreKey(StoreModel.TABLE.id(), secondKey)));
      assertThat(store.get(StoreModel.TABLE, firstKey)).isEqualTo(VALUE);
    }
  }

  @Test
  void storeThatLostItsWrappedKeyIsNotTakenForPlaintext() throws IOException {
    putEncryptedValue(parent);
    try (SqliteStore keyless = disk.openStore(parent)) {
      WriteBatch.Write deletion =
          new WriteBatch.Write(
              StoreModel.getTable(InternalRows.TABLE_ID), InternalRows.WRAPPED_KEY.bytes(), null);
      keyless.commit(new WriteBatch(List.of(deletion), List.of()));
    }

    try (SqliteStore store = disk.openEncryptedStore(parent)) {
      assertThat(StoreModel.readRows(store).values()).containsExactly(ByteBuffer.wrap(VALUE));
      assertThat(store.findWrappedKey()).isPresent();
    }
  }

  @Test
  void copiesOfAStoreUseDifferentNoncesForTheSameWrite() throws IOException {
    Path original = parent.resolve("original");
    Path copy = parent.resolve("copy");
    putEncryptedValue(original);
    Set<ByteBuffer> nonces = new HashSet<>();
    for (int count = 0; count < 5; count++) {
      TestFiles.copyDirectory(original, copy);
      putEncryptedValue(copy);
      try (SqliteStore keyless = disk.openStore(copy)) {
        keyless.scan(StoreModel.TABLE, (key, value) -> nonces.add(ByteBuffer.wrap(value, 0, 12)));
      }
    }
    assertThat(nonces).hasSize(5);
  }

  private void putEncryptedValue(Path directory) {
    try (SqliteStore store = disk.openEncryptedStore(directory)) {
      StoreModel.putValue(store, 1, VALUE);
    }
  }

  /** Returns the link's target. */
}
