package org.vikela.replay.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.history.HistoryReader;
import org.vikela.history.HistoryRecord;
import org.vikela.history.HistoryWriter;
import org.vikela.replay.cluster.config.RunLayout;
import org.vikela.replay.cluster.recording.SharedHistory;
import org.vikela.replay.handset.HandsetStorage;

class DiskStorageTest {
  private static final Table TABLE = new Table(10, "test");
  private static final byte[] KEY = {1};

  @TempDir Path directory;

  @Test
  void historyOfCommitsJustBeforeKillIsRecovered() throws IOException {
    try (DiskStorage storage = openStorage(openHistory())) {
      commitValue(storage, 1);
      commitValue(storage, 2);
    }
    assertThat(readHistory()).isEmpty();

    SharedHistory history = openHistory();
    try (DiskStorage storage = openStorage(history)) {
      assertThat(history.syncRecords()).isTrue();
      assertThat(readHistory()).containsExactly(createRecord(1), createRecord(2));
      assertThat(storage.getTimeMicros()).isEqualTo(2);
    }
  }

  @Test
  void cursorTimeAndHistorySurviveRollbackThenKill() throws IOException {
    try (DiskStorage storage = openStorage(openHistory())) {
      commitValue(storage, 1);
      storage.takeSnapshot(7);
      commitValue(storage, 2);
      storage.restoreSnapshot(7);
    }
    try (DiskStorage storage = openStorage(openHistory())) {
      storage.restoreSnapshot(7);
      assertThat(storage.get(TABLE, KEY)).containsExactly(1);
      assertThat(storage.readCursor()).isEqualTo(new HandsetStorage.Cursor(2, 2));
      assertThat(storage.getTimeMicros()).isEqualTo(2);
      assertThat(readHistory()).contains(createRecord(2));
    }
  }

  @Test
  void historyAndCounterWaitForTheSyncOfTheirCommits() throws IOException {
    SharedHistory history = openHistory();
    try (DiskStorage storage = openStorage(history)) {
      for (int number = 1; number <= 2; number++) {
        commitValue(storage, number);
        storage.getCounter().write(number);
        history.syncRecords();
      }
      assertThat(readHistory()).isEmpty();
      assertThat(readCounterFile()).isZero();

      storage.syncCommits();
      history.syncRecords();
      assertThat(readHistory()).containsExactly(createRecord(1), createRecord(2));
      assertThat(readCounterFile()).isEqualTo(2);
    }
  }

  @Test
  void refusalIntervalSurvivesARestartAndAWipeUntilItIsCleared() throws IOException {
    HistoryRecord.FaultInjected interval = new HistoryRecord.FaultInjected(0, 0, "disk_full", 0, 0);
    try (DiskStorage storage = openStorage(openHistory())) {
      assertThat(storage.findRefusalInterval()).isNull();
      // The file has its final size before the disk is full.
      assertThat(new RunLayout(directory).getPlatformFile(0, "refusals")).hasSize(16);
      storage.setRefusalInterval(interval);
      storage.wipe();
    }
    SharedHistory history = openHistory();
    try (DiskStorage storage = openStorage(history)) {
      assertThat(storage.findRefusalInterval()).isEqualTo(interval);
      storage.commit(List.of(), List.of(interval), HandsetStorage.Cursor.INITIAL);
      storage.setRefusalInterval(null);
      history.syncRecords();
      assertThat(readHistory()).containsExactly(interval);
    }
    try (DiskStorage storage = openStorage(openHistory())) {
      assertThat(storage.findRefusalInterval()).isNull();
    }
  }

  private long readCounterFile() throws IOException {
    return ByteBuffer.wrap(
            Files.readAllBytes(new RunLayout(directory).getPlatformFile(0, "counter")))
        .getLong();
  }

  private static void commitValue(DiskStorage storage, int value) {
    storage.setTimeMicros(value);
    storage.commit(
        List.of(new WriteBatch.Write(TABLE, KEY, new byte[] {(byte) value})),
        List.of(createRecord(value)),
        new HandsetStorage.Cursor(value, value));
  }

  private static HistoryRecord createRecord(int value) {
    return new HistoryRecord.RequestSubmitted(0, value, value, 0, 0, "");
  }

  private DiskStorage openStorage(SharedHistory history) throws IOException {
    RunLayout layout = new RunLayout(directory);
    Files.createDirectories(layout.getStateDirectory());
    PrivateKeys programKeys = new PrivateKeys(new byte[PrivateKeys.SEED_BYTES]);
    return new DiskStorage(0, layout, programKeys.getPublicKeys(), history, Runnable::run);
  }

  private SharedHistory openHistory() {
    return new SharedHistory(HistoryWriter.open(directory, "test"));
  }

  private List<HistoryRecord> readHistory() {
    List<HistoryRecord> records = new ArrayList<>();
    HistoryReader.listParts(directory).forEach(part -> HistoryReader.readPart(part, records::add));
    return records;
  }
}
