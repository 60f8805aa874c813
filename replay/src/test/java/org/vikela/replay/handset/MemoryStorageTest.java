package org.vikela.replay.handset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.ExpectedToFail;

class MemoryStorageTest {
  private static final Table TABLE = new Table(1, "test");
  private static final Table CATALOG_TABLE = new Table(30, "catalog_page");
  private static final byte[] KEY = {1};

  private final MemoryStorage storage = new MemoryStorage(record -> {}, new ValueInterner());

  @Test
  void readSeesTheLastCommitWhileAnotherThreadAppliesWrites() {
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Void> background =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                storage.applyQueuedWrites();
              }
            });
    try {
      for (int commit = 0; commit < 20_000; commit++) {
        byte[] value = new byte[commit % 7];
        commitValue(value);

        assertThat(storage.get(TABLE, KEY)).isSameAs(value);
        assertThat(storage.getStateBytes()).isEqualTo(KEY.length + value.length);
      }
    } finally {
      stopped.set(true);
    }
    background.join();
  }

  @Test
  void diskFaultsAreOrderedAfterQueuedWrites() {
    commitValue(new byte[] {1});
    storage.takeSnapshot(0);
    commitValue(new byte[] {2});
    storage.restoreSnapshot(0);

    assertThat(storage.get(TABLE, KEY)).containsExactly(1);

    commitValue(new byte[] {3});
    storage.wipe();

    assertThat(storage.get(TABLE, KEY)).isNull();
  }

  @Test
  @ExpectedToFail(message = "state bytes with one catalog page")
  void stateBytesIncludeTheCatalog() {
    byte[] page = new byte[1_000];

    storage.commit(
        List.of(new WriteBatch.Write(CATALOG_TABLE, KEY, page)),
        List.of(),
        HandsetStorage.Cursor.INITIAL);

    assertThat(storage.getStateBytes())
        .as("state bytes with one catalog page")
        .isEqualTo(KEY.length + page.length);
  }

  private void commitValue(byte[] value) {
    storage.commit(
        List.of(new WriteBatch.Write(TABLE, KEY, value)), List.of(), HandsetStorage.Cursor.INITIAL);
  }
}
