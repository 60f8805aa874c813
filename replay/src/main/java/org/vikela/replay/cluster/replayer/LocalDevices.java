package org.vikela.replay.cluster.replayer;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.cluster.config.SyncPolicy;
import org.vikela.replay.cluster.config.ThreadPlan;
import org.vikela.replay.handset.HandsetDriver;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.time.ParallelLoop;

/** This replayer's devices and their host processes. Every step of one passes here. Thread-safe. */
final class LocalDevices implements HandsetDriver {
  /** Without polling, each further message would cost a wake-up. */
  private static final int POLLING_PART_COUNT = 9;

  /** The devices of one host process that share a connection. */
  record Shard(ProcessLink link, List<Integer> devices) {}

  private record Logging(
      CheckpointLog log, IntFunction<DeviceState> stateByDevice, LogSyncer syncer) {}

  private final RunSettings settings;
  private final ClockJumps jumps;
  private final Consumer<HistoryRecord> history;
  private final List<Shard> shards = new ArrayList<>();
  private final Int2ObjectMap<StepLog> logsByDevice = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Shard> shardsByDevice = new Int2ObjectOpenHashMap<>();
  private final HandsetDriver driver;
  private volatile @Nullable BooleanSupplier emptyBatteryHandler;
  private final boolean paced;
  private final ContactIndex contacts;
  private volatile @Nullable Logging logging;

  LocalDevices(
      RunSettings settings,
      boolean paced,
      ContactIndex contacts,
      ClockJumps jumps,
      ParallelLoop loop,
      ThreadPlan threads,
      Consumer<HistoryRecord> history) {
    driver =
        new RoutingDriver(this::routeRequest, loop, threads.isPolling() ? POLLING_PART_COUNT : 1);
    this.paced = paced;
    this.contacts = contacts;
    this.jumps = jumps;
    this.settings = settings;
    this.history = history;
  }

  /** Called before any other thread uses this object. */
  void addShard(Shard shard, SyncPolicy syncPolicy) {
    shards.add(shard);
    for (int device : shard.devices()) {
      logsByDevice.put(device, new StepLog(syncPolicy));
      shardsByDevice.put(device, shard);
    }
  }

  /** Runs {@code handler} before each step with an empty battery, until it returns true. */
  void setEmptyBatteryHandler(BooleanSupplier handler) {
    emptyBatteryHandler = handler;
  }

  /**
   * Has each device's state from {@code stateByDevice} appended to {@code log} ahead of its steps.
   */
  void startLogging(CheckpointLog log, IntFunction<DeviceState> stateByDevice) {
    logging = new Logging(log, stateByDevice, new LogSyncer(log));
  }

  Set<Integer> getDevices() {
    return logsByDevice.keySet();
  }

  Shard getShard(int device) {
    return Objects.requireNonNull(shardsByDevice.get(device), "the device is not local");
  }

  void countTick() {
    shards.forEach(shard -> shard.link().countTick());
  }

  /** See {@link StepLog#recoverState}. */
  DeviceState recoverState(DeviceState state) {
    return getLog(state.device()).recoverState(state, settings);
  }

  /** See {@link StepLog#boundState}. */
  DeviceState boundState(DeviceState state) {
    return getLog(state.device()).boundState(state, settings);
  }

  /** Returns the time of the latest request to {@code device}, or -1. */
  long getStepMicros(int device) {
    return getLog(device).getTimeMicros();
  }

  /** Notes that the device continues from {@code recovered}, with a reboot. */
  void beginOutage(DeviceState recovered) {
    getLog(recovered.device()).beginOutage(recovered.getResumeMicros());
  }

  /** Returns the start of each outage that has not ended, by device. */
  Map<Integer, Long> listOutageStarts() {
    Map<Integer, Long> starts = new HashMap<>();
    logsByDevice.forEach(
        (device, log) ->
            log.findOutageStartMicros().ifPresent(startMicros -> starts.put(device, startMicros)));
    return starts;
  }

  /** Continues the outages that {@link #listOutageStarts} returned before a restart. */
  void restoreOutages(Map<Integer, Long> starts) {
    starts.forEach((device, startMicros) -> getLog(device).beginOutage(startMicros));
  }

  /**
   * Records the outage of each device that never ran again, so that no report is expected of it.
   */
  void endOutages(long durationMicros) {
    logsByDevice.forEach((device, log) -> log.endOutage(device, durationMicros, history));
  }

  @Override
  public CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests) {
    return dispatchRequests(requests)
        .thenApply(
            replies -> {
              for (int index = 0; index < replies.size(); index++) {
                HandsetRequest request = requests.get(index);
                getLog(request.device()).recordReply(request, replies.get(index), history);
              }
              return replies;
            });
  }

  /** Sends {@code requests} once the log covers them durably. */
  private CompletableFuture<List<HandsetReply>> dispatchRequests(List<HandsetRequest> requests) {
    requests.forEach(request -> getLog(request.device()).recordRequest(request));
    Logging current = logging;
    if (current == null) {
      return driver.stepHandsets(requests);
    }
    long position = 0;
    boolean hasExactEntry = false;
    for (HandsetRequest request : requests) {
      // A boot ends an outage, and a paced run's clients see each step, so neither has a margin.
      boolean exact = paced || request.reboot();
      hasExactEntry |= exact;
      long idleMicros =
          contacts.findContactMicros(request.device(), request.timeMicros()) - request.timeMicros();
      position =
          Math.max(
              position,
              getLog(request.device())
                  .logProgress(
                      request,
                      current.stateByDevice().apply(request.device()),
                      exact ? 0 : Lease.computeLengthMicros(idleMicros),
                      settings,
                      current.log()));
    }
    if (hasExactEntry) {
      current.log().syncEntries();
    }
    return current.log().isSynced(position)
        ? driver.stepHandsets(requests)
        : CompletableFuture.completedFuture(requests)
            .thenComposeAsync(driver::stepHandsets, current.syncer());
  }

  /** Returns the host of {@code request}, or a driver that refuses it after a clock jump. */
  private HandsetDriver routeRequest(HandsetRequest request) {
    long previousMicros = getLog(request.device()).getPreviousMicros();
    BooleanSupplier handler = emptyBatteryHandler;
    if (handler != null && request.reading().remainingJoules() <= 0 && handler.getAsBoolean()) {
      emptyBatteryHandler = null;
    }
    OptionalLong retryMicros = jumps.findRetryMicros(previousMicros, request);
    if (retryMicros.isEmpty()) {
      return getShard(request.device()).link();
    }
    HandsetReply refusal = new HandsetReply.Unavailable(retryMicros.getAsLong());
    return part -> CompletableFuture.completedFuture(Collections.nCopies(part.size(), refusal));
  }

  private StepLog getLog(int device) {
    return Objects.requireNonNull(logsByDevice.get(device), "the device is not local");
  }
}
