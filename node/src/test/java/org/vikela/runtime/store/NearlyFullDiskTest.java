package org.vikela.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.relay.NoteIntake;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;

class NearlyFullDiskTest {
  private static final Table TABLE = Table.ofId(100);
  private static final int ROW_COUNT = 800;
  private static final byte[] VALUE = "referral. ".repeat(1_000).getBytes(UTF_8);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6})
  void checkpointThatDoesNotFitIsAFullDisk(int freeMebibytes) {
    FaultyDisk disk = new FaultyDisk(1);
    try (SqliteStore store = disk.openStore(directory)) {
      commitRows(store, 0, ROW_COUNT);
      disk.setUsableBytes((long) freeMebibytes << 20);

      assertThatThrownBy(
              () -> {
                for (int index = ROW_COUNT; index < 10 * ROW_COUNT; index += 100) {
                  commitRows(store, index, index + 100);
                }
              })
          .isInstanceOf(StoreFullException.class);

      assertThat(store.get(TABLE, encodeKey(ROW_COUNT - 1))).isEqualTo(VALUE);
    }
  }

  @Test
  void erasureThatRewritesALargeValueUsesTheReserve() {
    FaultyDisk disk = new FaultyDisk(1);
    try (SqliteStore store = disk.openStore(directory)) {
      store.keepRepairReserve();
      commitRows(store, 0, ROW_COUNT);
      commitRows(store, 0, 1);
      disk.setUsableBytes(0);
      List<WriteBatch.Write> writes =
          List.of(
              new WriteBatch.Write(TABLE, encodeKey(0), null),
              new WriteBatch.Write(TABLE, encodeKey(1), new byte[200_000]));

      store.commit(new WriteBatch(writes, List.of(), true, false));

      assertThat(store.get(TABLE, encodeKey(0))).isNull();
    }
  }

  @Test
  void erasingTwoFifthsOfAFullStoreMakesRoomForANote() {
    FaultyDisk disk = new FaultyDisk(1);
    try (SqliteStore store = disk.openStore(directory)) {
      commitRows(store, 0, ROW_COUNT);
      store.checkpointLog();
      store.commit(
          new WriteBatch(
              List.of(new WriteBatch.Write(TABLE, encodeKey(0), null)), List.of(), true, false));
      disk.setUsableBytes(0);

      for (int index = 1; index < ROW_COUNT * 2 / 5; index++) {
        store.commit(
            new WriteBatch(
                List.of(new WriteBatch.Write(TABLE, encodeKey(index), null)),
                List.of(),
                true,
                false));
      }

      assertThat(store.getFreeBytes())
          .as("free bytes after the deletions")
          .isGreaterThan(NoteIntake.INBOX_RESERVE_BYTES);
    }
  }

  private static void commitRows(SqliteStore store, int firstIndex, int endIndex) {
    store.commit(
        new WriteBatch(
            IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> new WriteBatch.Write(TABLE, encodeKey(index), VALUE))
                .toList(),
            List.of()));
  }

  private static byte[] encodeKey(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }
}
