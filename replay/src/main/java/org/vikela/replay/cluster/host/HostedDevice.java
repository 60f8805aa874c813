package org.vikela.replay.cluster.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.vikela.core.Services;
import org.vikela.core.platform.StoreFullException;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.cluster.protocol.LauncherChannel;
import org.vikela.replay.cluster.protocol.Message;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.driver.DeviceUnavailableException;
import org.vikela.scenario.Micros;

/** One device of a host. Its monitor serializes the replayer's steps and the API's queries. */
final class HostedDevice implements DeviceAccess {
  private static final long FULL_DISK_RETRY_MICROS = 60 * Micros.PER_SECOND;

  /** A device with a link, or in a crowd, has an earlier timer. */
  private static final long IDLE_TIMER_MICROS = 900 * Micros.PER_SECOND;

  private final Handset handset;
  private final DiskStorage storage;
  private final CallQueue calls;
  private final SyncPolicy syncPolicy;
  private volatile boolean inCrowd;
  private boolean closed;

  /** Whether a step has run in this process, so that the device has the links of the next one. */
  private boolean hasStepped;

  /** Whether a full disk failed the latest request, which has a disk operation. */
  private boolean diskOperationPending;

  HostedDevice(Handset handset, DiskStorage storage, CallQueue calls, SyncPolicy syncPolicy) {
    this.handset = handset;
    this.storage = storage;
    this.calls = calls;
    this.syncPolicy = syncPolicy;
  }

  /** Returns whether the device coalesced its events after its last step. */
  boolean isInCrowd() {
    return inCrowd;
  }

  CallQueue getCalls() {
    return calls;
  }

  /**
   * Runs {@code request}, unless that would move the device's time backwards, or continue links
   * that died with an earlier process.
   *
   * @param isCurrent whether the request's connection is still the one to the replayer
   */
  synchronized HandsetReply handleRequest(
      HandsetRequest request, long counterFloor, BooleanSupplier isCurrent) {
    if (closed
        || !isCurrent.getAsBoolean()
        || request.timeMicros() < storage.getTimeMicros()
        || !(hasStepped || request.reboot())) {
      return new HandsetReply.Unavailable(
          Math.max(request.timeMicros(), storage.getTimeMicros()) + 1);
    }
    hasStepped = true;
    storage.setTimeMicros(request.timeMicros());
    if (request.reboot()) {
      raiseCounter(counterFloor);
    }
    diskOperationPending = false;
    try {
      return runStep(request);
    } catch (StoreFullException e) {
      diskOperationPending =
          request.operations().stream()
              .anyMatch(numbered -> numbered.operation().isDiskOperation());
      // The device survives a full disk, but the record of a scenario operation cannot be omitted.
      return new HandsetReply.Unavailable(request.timeMicros() + FULL_DISK_RETRY_MICROS);
    }
  }

  /**
   * Runs the expedited calls at the time of the latest request. The wake that they have requested
   * supplies the step that must follow a call.
   */
  synchronized void runOverdueCalls(Message.CallsAllowed permission, long counterFloor) {
    if (closed || diskOperationPending) {
      return;
    }
    for (HandsetRequest request : permission.bootRequests()) {
      if (!handset.isRunning() && request.timeMicros() >= storage.getTimeMicros()) {
        storage.setTimeMicros(request.timeMicros());
        raiseCounter(counterFloor);
        handset.adoptClocks(request);
      }
    }
    if (handset.isRunning()) {
      calls.takeDueCalls(storage.getTimeMicros()).forEach(Runnable::run);
    }
  }

  @Override
  public <T> T call(Function<Services, T> action) {
    T result = calls.awaitCall(() -> callDevice(action));
    // The checker must know what a client was told, even if the store is damaged next.
    storage.syncHistory();
    return result;
  }

  @Override
  public <T> T query(Function<Services, T> action) {
    synchronized (this) {
      if (closed) {
        throw new DeviceUnavailableException("the run has ended");
      }
      if (handset.isRunning()) {
        return callDevice(action);
      }
    }
    return calls.awaitQuery(() -> callDevice(action));
  }

  @Override
  public long getLagMicros() {
    return calls.getLagMicros();
  }

  synchronized void close() {
    closed = true;
    try {
      storage.close();
      handset.findRefusalInterval().ifPresent(storage::appendRecord);
      storage.appendRecord(handset.createCommitsEnded());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void raiseCounter(long counterFloor) {
    if (counterFloor > 0) {
      storage.getCounter().write(counterFloor);
    }
  }

  private HandsetReply runStep(HandsetRequest request) {
    HandsetReply reply =
        handset.handleRequest(
            request, () -> calls.takeDueCalls(request.timeMicros()).forEach(Runnable::run));
    if (reply instanceof HandsetReply.Stepped stepped) {
      inCrowd = stepped.output().coalescingMicros() > 0;
      if (stepped.output().nextTimerMicros()
          > request.reading().monotonicMicros() + IDLE_TIMER_MICROS) {
        storage.reserveLogSpace();
      }
      if (syncPolicy.requiresSync(request, stepped.output())) {
        storage.syncCommits();
      }
    }
    return reply;
  }

  /** After an I/O failure the outcome of a commit is unknown, and only a restart finds it out. */
  private <T> T callDevice(Function<Services, T> action) {
    try {
      try {
        return handset.callDevice(action);
      } finally {
        // A query or a refusal may also depend on an earlier step.
        storage.syncCommits();
      }
    } catch (UncheckedIOException e) {
      LauncherChannel.haltProcess(e);
      throw e;
    }
  }
}
