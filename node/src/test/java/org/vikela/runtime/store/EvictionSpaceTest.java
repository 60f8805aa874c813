package org.vikela.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.platform.WriteBatch;

class EvictionSpaceTest {
  private static final int ROW_COUNT = 800;

  @Test
  void evictingEveryRowRestoresTheRelayReserve(@TempDir Path directory) {
    FaultyDisk disk = new FaultyDisk(1);
    try (SqliteStore store = disk.openStore(directory)) {
      for (int key = 0; key < ROW_COUNT; key++) {
        StoreModel.putValue(store, key, new byte[10_000]);
      }
      store.checkpointLog();
      disk.setUsableBytes(1 << 20);

      for (int key = 0; key < ROW_COUNT; key++) {
        WriteBatch.Write written = StoreModel.createWrite(key, new byte[0]);
        store.commit(
            new WriteBatch(
                List.of(new WriteBatch.Write(written.table(), written.key(), null)), List.of()));
      }
      store.checkpointLog();

      assertThat(store.getFreeBytes()).as("free bytes after the evictions").isGreaterThan(4 << 20);
    }
  }
}
