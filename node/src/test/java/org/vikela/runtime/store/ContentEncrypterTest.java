package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.file.FileInspector;
import org.vikela.core.platform.StoreKey;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.store.JdbcConnection;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A store that is opened without its key writes content as earlier releases did. */
class ContentEncrypterTest {
  private static final String PATIENT = "Halima";

  @RegisterExtension final TestProgram program = new TestProgram();
  @TempDir Path parent;

  @Test
  void contentStaysWholeAndEndsEncryptedDespiteAPowerLossAtEachStep() throws IOException {
    Path template = parent.resolve("template");
    Path directory = parent.resolve("store");
    FaultyDisk disk = new FaultyDisk(1);
    disk.openEncryptedStore(template).close();
    Map<StoreKey, ByteBuffer> expected;
    try (SqliteStore keyless = disk.openStore(template)) {
      List<WriteBatch.Write> writes = new ArrayList<>();
      for (Table table : FileInspector.listContentTables()) {
        for (int count : new int[] {1, 1_000, 180_000}) {
          byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(count).array();
          writes.add(new WriteBatch.Write(table, key, PATIENT.repeat(count).getBytes(UTF_8)));
        }
      }
      keyless.commit(new WriteBatch(writes, List.of()));
      expected = StoreModel.readRows(keyless);
    }

    int operationCount = 0;
    for (boolean interrupted = true; interrupted; operationCount++) {
      TestFiles.copyDirectory(template, directory);
      FaultyDisk failing = new FaultyDisk(operationCount);
      interrupted =
          failing.runWithPowerCut(
              operationCount, () -> encryptAll(failing.openEncryptedStore(directory)));
      try (SqliteStore store = failing.openEncryptedStore(directory)) {
        assertThat(StoreModel.readRows(store).equals(expected)).isTrue();
        encryptAll(store);
        assertThat(StoreModel.readRows(store).equals(expected)).isTrue();
        assertThat(StoreModel.listDamage(store)).isEmpty();
      }
      assertThat(TestFiles.listFilesWithText(directory, PATIENT)).isEmpty();
    }
    assertThat(operationCount).isGreaterThan(10);
  }

  @Test
  void nodeServesPlaintextContentAndEncryptsIt() throws Exception {
    String list = (PATIENT + "\n").repeat(1_000_000);
    String path = program.startNode("clinic").publishFile("patients.txt", list.getBytes(UTF_8));
    program.stopNodes();
    List<WriteBatch.Write> writes = new ArrayList<>();
    try (SqliteStore store = program.openStore("clinic")) {
      for (Table table : FileInspector.listContentTables()) {
        store.scan(table, (key, value) -> writes.add(new WriteBatch.Write(table, key, value)));
      }
      store.scan(
          ContentEncrypter.CURSOR,
          (key, value) -> writes.add(new WriteBatch.Write(ContentEncrypter.CURSOR, key, null)));
    }
    Path directory = program.getDataDirectory("clinic").getStoreDirectory();
    try (SqliteStore keyless = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      keyless.commit(new WriteBatch(writes, List.of()));
    }
    assertThat(TestFiles.listFilesWithText(directory, PATIENT)).hasSizeGreaterThan(2);

    TestNode clinic = program.startNode("clinic");

    assertThat(clinic.callApi("GET", path + "/content").getText().equals(list)).isTrue();
    await()
        .ignoreExceptions()
        .until(() -> TestFiles.listFilesWithText(directory, PATIENT).isEmpty());
    clinic.stopNode();
    clinic = program.startNode("clinic");
    assertThat(clinic.callApi("GET", path + "/content").getText().equals(list)).isTrue();
  }

  private static void encryptAll(SqliteStore store) {
    ContentEncrypter encrypter = new ContentEncrypter(store);
    for (boolean finished = false; !finished; ) {
      finished = encrypter.encryptBatch();
    }
  }
}
