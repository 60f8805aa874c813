package org.vikela.replay.handset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.platform.Reading;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.WriteBatch;
import org.vikela.history.HistoryRecord;

class RecordingStoreTest {
  private final List<HistoryRecord> history = new ArrayList<>();
  private final MemoryStorage storage = new MemoryStorage(this::appendRecord, new ValueInterner());
  private RecordingStore store = new RecordingStore(0, storage);
  private boolean realDiskFull;

  @Test
  void nextCommitRecordsTheIntervalFromTheFirstRefusalToTheLast() {
    commitAt(10, false);
    realDiskFull = true;
    assertRefusedAt(20, false);
    assertRefusedAt(50, false);
    HistoryRecord expectedFault = new HistoryRecord.FaultInjected(0, 20, "disk_full", 30, 0);
    assertThat(store.findRefusalInterval()).contains(expectedFault);

    realDiskFull = false;
    commitAt(900, false);
    commitAt(901, false);

    assertThat(history)
        .filteredOn(HistoryRecord.FaultInjected.class::isInstance)
        .containsExactly(expectedFault);
    assertThat(store.findRefusalInterval()).isEmpty();
  }

  @Test
  void scenariosFullDiskIsNotRecordedAgain() {
    assertRefusedAt(20, true);
    commitAt(30, false);

    assertThat(history).isNotEmpty().noneMatch(HistoryRecord.FaultInjected.class::isInstance);
  }

  @Test
  void refusalsBeforeAKillAreRecorded() {
    realDiskFull = true;
    assertRefusedAt(20, false);

    realDiskFull = false;
    store = new RecordingStore(0, storage);
    commitAt(30, false);

    assertThat(history)
        .as("history after a kill")
        .anyMatch(HistoryRecord.FaultInjected.class::isInstance);
  }

  @Test
  void intervalLastsWhileTheDeviceSeesNoNewSpace() {
    realDiskFull = true;
    assertRefusedAt(20, false);
    beginRequestAt(80, false);
    store.getFreeBytes();

    realDiskFull = false;
    commitAt(90, false);
    store.getFreeBytes();

    assertThat(history).contains(new HistoryRecord.FaultInjected(0, 20, "disk_full", 60, 0));
    assertThat(store.findRefusalInterval()).isEmpty();
  }

  private void assertRefusedAt(long timeMicros, boolean scenarioDiskFull) {
    assertThatThrownBy(() -> commitAt(timeMicros, scenarioDiskFull))
        .isInstanceOf(StoreFullException.class);
  }

  private void beginRequestAt(long timeMicros, boolean scenarioDiskFull) {
    Reading reading = new Reading(timeMicros, 0, 1, 1);
    store.beginRequest(
        new HandsetRequest(0, timeMicros, reading, false, scenarioDiskFull, List.of(), List.of()));
  }

  /** Each commit has a record, so that {@link #appendRecord} can refuse it. */
  private void commitAt(long timeMicros, boolean scenarioDiskFull) {
    beginRequestAt(timeMicros, scenarioDiskFull);
    store.stageCompletion(0, new HistoryRecord.CommitsEnded(0, timeMicros));
    store.commit(new WriteBatch(List.of(), List.of(), false));
  }

  private void appendRecord(HistoryRecord record) {
    if (realDiskFull) {
      throw new StoreFullException("the disk is full");
    }
    history.add(record);
  }
}
