package org.vikela.replay.handset;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Device;
import org.vikela.core.Services;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.Reading;
import org.vikela.history.HistoryRecord;

/**
 * A device on its platform, in the device's own process. Not thread-safe. A new instance boots from
 * its storage at the first request.
 */
public final class Handset {
  private final HandsetFactory factory;
  private final int deviceIndex;
  private final HandsetStorage storage;
  private final RecordingStore store;
  private final WorkloadClient workload;
  private @Nullable Device device;
  private @Nullable Reading reading;
  private long timeMicros;
  private boolean replacementPending;

  Handset(HandsetFactory factory, int deviceIndex, HandsetStorage storage) {
    this.factory = factory;
    this.deviceIndex = deviceIndex;
    this.storage = storage;
    store = new RecordingStore(deviceIndex, storage);
    workload = new WorkloadClient(this, store, factory.getContent());
  }

  public HandsetReply handleRequest(HandsetRequest request) {
    return handleRequest(request, () -> {});
  }

  /**
   * Runs one step. A request that is older than the last one, as from a replayer that was paused
   * and has lost the device, is answered as unavailable.
   *
   * @param outsideCalls runs before the radio events, and may use {@link #callDevice}
   */
  public HandsetReply handleRequest(HandsetRequest request, Runnable outsideCalls) {
    if (request.timeMicros() < timeMicros) {
      return new HandsetReply.Unavailable(timeMicros + 1);
    }
    adoptClocks(request);
    long stateBytes = storage.getStateBytes();
    if (request.reboot()) {
      device = null;
    }
    replacementPending = hasPendingReplacement(request);
    for (NumberedOperation numbered : request.operations()) {
      if (!store.isCompleted(numbered.sequence())) {
        runOperation(numbered.sequence(), numbered.operation());
        store.flushCompletion();
      }
    }
    outsideCalls.run();
    DeviceOutput output = ensureBooted(request.reading()).step(request.reading(), request.events());
    return new HandsetReply.Stepped(output, stateBytes);
  }

  /** Takes the time, reading and disk condition of {@code request}, and runs no step. */
  public void adoptClocks(HandsetRequest request) {
    timeMicros = request.timeMicros();
    reading = request.reading();
    store.beginRequest(request);
  }

  /** Returns whether a request has supplied the clocks that {@link #callDevice} needs. */
  public boolean isRunning() {
    return reading != null;
  }

  /**
   * Runs an app's call at the time of the latest request. Outside the {@code outsideCalls} of a
   * request that time is stale, so the caller must add its lag to any lifetime.
   */
  public <T extends @Nullable Object> T callDevice(Function<Services, T> action) {
    Reading current = Objects.requireNonNull(reading, "the handset has had no request");
    return ensureBooted(current).call(current, action);
  }

  /** Returns the record that ends this device's history, if no further request runs. */
  public HistoryRecord createCommitsEnded() {
    return new HistoryRecord.CommitsEnded(deviceIndex, store.getCommitOrdinal());
  }

  /** Returns the full-disk fault that the next commit would record, if there is one. */
  public Optional<HistoryRecord> findRefusalInterval() {
    return store.findRefusalInterval();
  }

  private boolean hasPendingReplacement(HandsetRequest request) {
    for (NumberedOperation numbered : request.operations()) {
      if (numbered.operation() instanceof Operation.ReplaceHandset) {
        return !store.isCompleted(numbered.sequence());
      }
    }
    return false;
  }

  /** Returns the time of the identity and roster. Overdue operations precede a replacement. */
  private long getRosterMicros() {
    return replacementPending ? factory.getReplacedMicros(deviceIndex) - 1 : timeMicros;
  }

  private Device ensureBooted(Reading current) {
    if (device == null) {
      device =
          factory.bootDevice(
              deviceIndex,
              store,
              storage.getCounter(),
              this::traceReceipt,
              timeMicros,
              getRosterMicros(),
              current);
    }
    return device;
  }

  private void runOperation(int sequence, Operation operation) {
    if (operation instanceof Operation.SendNote send) {
      workload.sendNote(sequence, send.note());
    } else if (operation instanceof Operation.RequestFile request) {
      workload.requestFile(sequence, request.request());
    } else if (operation instanceof Operation.DeclareTrip declare) {
      if (factory.isDeclared(declare.trip())) {
        workload.declareTrip(declare.trip(), timeMicros);
      }
      store.stageCompletion(sequence, null);
    } else if (operation instanceof Operation.PublishFile publish) {
      workload.publishFile(sequence, publish.publication(), deviceIndex, timeMicros);
    } else if (operation instanceof Operation.ReadInbox) {
      workload.advanceStatuses(factory.getStatusCount());
      workload.readInbox();
      store.stageCompletion(sequence, null);
    } else if (operation instanceof Operation.ImportRoster) {
      workload.importRoster(factory.getProgram().getRoster(getRosterMicros()));
      store.stageCompletion(sequence, null);
    } else if (operation instanceof Operation.SampleState sample) {
      store.stageCompletion(
          sequence,
          new HistoryRecord.StateSampled(
              deviceIndex,
              sample.endMicros(),
              storage.getStateBytes(),
              StateTables.measureTables(storage)));
    } else if (operation instanceof Operation.ReplaceHandset) {
      replacementPending = false;
      device = null;
      storage.wipe();
      storage.resetCounter();
      store.commitReplacement(sequence, SeededProgram.REPLACEMENT_INCARNATION);
    } else {
      runDiskOperation(operation);
      store.stageCompletion(sequence, null);
    }
  }

  private void runDiskOperation(Operation operation) {
    if (operation instanceof Operation.TakeSnapshot snapshot) {
      storage.takeSnapshot(snapshot.snapshotId());
    } else if (operation instanceof Operation.RestoreSnapshot snapshot) {
      device = null;
      storage.restoreSnapshot(snapshot.snapshotId());
      store.onDiskReplaced();
    } else {
      device = null;
      storage.wipe();
      store.onDiskReplaced();
    }
  }

  private void traceReceipt(long messageId, int peerIndex) {
    storage.appendTrace(
        new HistoryRecord.ReceiptReceived(deviceIndex, timeMicros, messageId, peerIndex));
  }
}
