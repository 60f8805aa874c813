package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.store.JdbcConnection;
import org.vikela.node.testing.ProcessFreezer;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.store.port.FilePort;
import org.vikela.runtime.store.port.StorePorts;

/** Freezes and kills a process that commits without pause, so often during a checkpoint. */
class StoreCrashTest {
  private static final Table TABLE = new Table(100, "test");
  private static final int RETAINED_COUNT = 25;

  @TempDir Path directory;

  /** Commit N adds row N and deletes row N - RETAINED_COUNT. Each is acknowledged with one byte. */
  public static void main(String[] arguments) {
    SqliteStore store = SqliteStore.open(JdbcConnection.PORTS, Path.of(arguments[0]));
    for (int number = Integer.parseInt(arguments[1]) + 1; !System.out.checkError(); number++) {
      store.commit(
          new WriteBatch(
              List.of(
                  new WriteBatch.Write(TABLE, encodeKey(number), createValue(number)),
                  new WriteBatch.Write(TABLE, encodeKey(number - RETAINED_COUNT), null)),
              List.of()));
      System.out.write(0);
      if (number % RETAINED_COUNT == 0) {
        store.reserveLogSpace(CommitLog.INITIAL_TARGET_BYTES / 2);
      }
    }
  }

  @Test
  void everyAcknowledgedCommitSurvivesWhole() throws Exception {
    Path storeDirectory = directory.resolve("store");
    int lastNumber = 0;
    for (int round = 0; round < Integer.getInteger("vikela.store.crashes", 5); round++) {
      Process writer =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xlog:disable",
                  "-Dorg.sqlite.tmpdir=" + directory,
                  "-cp",
                  System.getProperty("java.class.path"),
                  getClass().getName(),
                  storeDirectory.toString(),
                  Integer.toString(lastNumber))
              .start();
      int acknowledgedCount = 1 + round;
      try {
        assertThat(writer.getInputStream().readNBytes(acknowledgedCount))
            .hasSize(acknowledgedCount);
        Thread.sleep(new Random(round).nextInt(200));
        ProcessFreezer.freezeProcess(writer.pid());
        acknowledgedCount += writer.getInputStream().available();
        try (ReadOnlyStore frozen = ReadOnlyStore.open(JdbcConnection.PORTS, storeDirectory)) {
          assertThat(verifyRows(frozen.getReader()))
              .isGreaterThanOrEqualTo(lastNumber + acknowledgedCount);
        }
      } finally {
        writer.destroyForcibly().waitFor();
      }
      assertThat(directory.toFile().list()).as("no native library is left").containsOnly("store");
      try (SqliteStore recovered = SqliteStore.open(JdbcConnection.PORTS, storeDirectory)) {
        int acknowledgedNumber = lastNumber + acknowledgedCount;
        lastNumber = verifyRows(recovered);
        assertThat(lastNumber).isGreaterThanOrEqualTo(acknowledgedNumber);
      }
    }
  }

  @Test
  void chunkThatIsDeletedDuringAnInspectionIsNoDamage() throws Exception {
    try (SqliteStore running = SqliteStore.open(JdbcConnection.PORTS, directory)) {
      commitValue(running, new byte[SqliteStore.MIN_FILE_VALUE_BYTES]);
      FilePort files = JdbcConnection.PORTS.files();
      InvocationHandler deleter =
          (proxy, method, arguments) -> {
            if (method.getName().equals("openFile")
                && ((Path) arguments[0]).endsWith(Database.FILE_NAME)) {
              commitValue(running, null);
            }
            try {
              return method.invoke(files, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          };
      Class<?>[] types = {FilePort.class};
      StorePorts deletingPorts =
          new StorePorts(
              JdbcConnection.PORTS.sql(),
              (FilePort) Proxy.newProxyInstance(getClass().getClassLoader(), types, deleter));

      try (ReadOnlyStore copy = ReadOnlyStore.open(deletingPorts, directory)) {
        assertThat(StoreModel.listDamage(copy.getReader())).isEmpty();
      }
    }
  }

  /** FAT's timestamps have a resolution of 2 s, and those of ext4 one of up to 10 ms. */
  @Test
  void copyDetectsACheckpointThatLeavesTheModificationTimeUnchanged() throws Exception {
    Path source = directory.resolve("store");
    Path target = Files.createDirectory(directory.resolve("copy"));
    try (SqliteStore running = SqliteStore.open(JdbcConnection.PORTS, source)) {
      commitValue(running, new byte[] {7});
      Path database = source.resolve(Database.FILE_NAME);
      FileTime modifiedTime = FileTime.fromMillis(2_000);
      Files.setLastModifiedTime(database, modifiedTime);
      AtomicBoolean isCheckpointDue = new AtomicBoolean(true);
      InvocationHandler checkpointer =
          (proxy, method, arguments) -> {
            if (Arrays.equals(arguments, new Object[] {CommitLog.FILE_NAME})
                && isCheckpointDue.getAndSet(false)) {
              running.checkpointLog();
              running.commit(
                  new WriteBatch(
                      List.of(new WriteBatch.Write(TABLE, encodeKey(2), new byte[20_000])),
                      List.of()));
              Files.setLastModifiedTime(database, modifiedTime);
            }
            return method.invoke(source, arguments);
          };
      Class<?>[] types = {Path.class};

      LiveStoreCopier.copyRows(
          (Path) Proxy.newProxyInstance(getClass().getClassLoader(), types, checkpointer), target);

      assertThat(isCheckpointDue).isFalse();
    }
    try (SqliteStore copy = SqliteStore.open(JdbcConnection.PORTS, target)) {
      assertThat(copy.get(TABLE, encodeKey(1))).containsExactly(7);
    }
  }

  private static void commitValue(SqliteStore store, byte[] value) {
    store.commit(
        new WriteBatch(List.of(new WriteBatch.Write(TABLE, encodeKey(1), value)), List.of()));
  }

  /** Returns the number of the commit that the rows are exactly the result of. */
  private static int verifyRows(StoreReader store) {
    assertThat(StoreModel.listDamage(store)).isEmpty();
    List<Integer> numbers = new ArrayList<>();
    store.scan(
        TABLE,
        (key, value) -> {
          int number = ByteBuffer.wrap(key).getInt();
          numbers.add(number);
          assertThat(value).isEqualTo(createValue(number));
        });
    int lastNumber = Collections.max(numbers);
    assertThat(numbers)
        .isEqualTo(
            IntStream.rangeClosed(Math.max(1, lastNumber - RETAINED_COUNT + 1), lastNumber)
                .boxed()
                .toList());
    return lastNumber;
  }

  private static byte[] encodeKey(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static byte[] createValue(int number) {
    return TestNode.createRandomBytes(
        (number % 10 == 0 ? SqliteStore.MIN_FILE_VALUE_BYTES : 100_000) + number % 1000);
  }
}
