package org.vikela.replay.handset;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Store;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.WriteBatch;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.scenario.FaultKind;

/** The store that a device sees. It adds the history to each commit, and injects a full disk. */
final class RecordingStore implements Store {
  private final int device;
  private final HandsetStorage storage;
  private BodyCounter bodies;
  private HandsetStorage.Cursor cursor;
  private long timeMicros;
  private boolean diskFull;
  private @Nullable HistoryRecord stagedRecord;
  private int stagedNextSequence;

  /** The free space after the latest commit, if the real disk refused it; otherwise -1. */
  private long freeBytesAtRefusal = -1;

  RecordingStore(int device, HandsetStorage storage) {
    this.device = device;
    this.storage = storage;
    bodies = new BodyCounter(storage);
    cursor = storage.readCursor();
    stagedNextSequence = cursor.nextSequence();
  }

  /** Counts the bodies again, after a wipe or restore. */
  void onDiskReplaced() {
    bodies = new BodyCounter(storage);
  }

  void beginRequest(HandsetRequest request) {
    timeMicros = request.timeMicros();
    diskFull = request.diskFull();
  }

  long getCommitOrdinal() {
    return cursor.commitOrdinal();
  }

  /** Returns the refusals by the real disk that no commit has recorded yet. */
  Optional<HistoryRecord> findRefusalInterval() {
    return Optional.ofNullable(storage.findRefusalInterval());
  }

  boolean isCompleted(int sequence) {
    return sequence < cursor.nextSequence();
  }

  /** Makes the next commit also complete operation {@code sequence}, and add {@code outcome}. */
  void stageCompletion(int sequence, @Nullable HistoryRecord outcome) {
    stagedNextSequence = sequence + 1;
    stagedRecord = outcome;
  }

  /** Completes operation {@code sequence}, from which an empty handset has {@code incarnation}. */
  void commitReplacement(int sequence, long incarnation) {
    onDiskReplaced();
    stageCompletion(sequence, null);
    List<CommitEvent> events = new ArrayList<>(List.of(new CommitEvent.Fenced(incarnation, true)));
    bodies.addCountIfChanged(List.of(), events);
    commitWithHistory(List.of(), events);
  }

  /** Commits a staged completion that no commit of the device has carried. */
  void flushCompletion() {
    if (stagedNextSequence != cursor.nextSequence()) {
      commitWithHistory(List.of(), List.of());
    }
  }

  @Override
  public void commit(WriteBatch batch) {
    if (batch.requiresErasure()) {
      storage.requireErasure();
    }
    if (diskFull) {
      throw new StoreFullException("the disk is full");
    }
    List<CommitEvent> events = AuditMapper.mapEvents(batch.events());
    if (!Kernel.hasCommitHeader(batch)) {
      // A migration precedes the fence of a damaged store, which must be its first recorded commit.
      commitWithHistory(batch.writes(), events);
      bodies = new BodyCounter(storage);
      return;
    }
    bodies.addCountIfChanged(batch.writes(), events);
    commitWithHistory(batch.writes(), events);
    bodies.applyWrites(batch.writes());
  }

  @Override
  public long getFreeBytes() {
    if (diskFull) {
      return 0;
    }
    long freeBytes = storage.getFreeBytes();
    if (freeBytes <= freeBytesAtRefusal) {
      // A device that sees no new space postpones its next commit.
      extendRefusalInterval();
    }
    return freeBytes;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return storage.get(table, key);
  }

  @Override
  public void scan(Table table, BiConsumer<byte[], byte[]> visitor) {
    storage.scan(table, visitor);
  }

  private void commitWithHistory(List<WriteBatch.Write> writes, List<CommitEvent> events) {
    List<HistoryRecord> records = new ArrayList<>(2);
    long ordinal = cursor.commitOrdinal();
    if (!events.isEmpty()) {
      records.add(HistoryRecord.Commit.of(device, timeMicros, ++ordinal, events));
    }
    if (stagedRecord != null) {
      records.add(stagedRecord);
    }
    findRefusalInterval().ifPresent(records::add);
    HandsetStorage.Cursor next = new HandsetStorage.Cursor(ordinal, stagedNextSequence);
    try {
      storage.commit(writes, records, next);
      cursor = next;
      freeBytesAtRefusal = -1;
      storage.setRefusalInterval(null);
    } catch (StoreFullException e) {
      freeBytesAtRefusal = storage.getFreeBytes();
      extendRefusalInterval();
      throw e;
    } finally {
      stagedRecord = null;
      stagedNextSequence = cursor.nextSequence();
    }
  }

  private void extendRefusalInterval() {
    HistoryRecord.FaultInjected interval = storage.findRefusalInterval();
    long startMicros = interval == null ? timeMicros : interval.timeMicros();
    storage.setRefusalInterval(
        new HistoryRecord.FaultInjected(
            device, startMicros, FaultKind.DISK_FULL.toString(), timeMicros - startMicros, 0));
  }
}
