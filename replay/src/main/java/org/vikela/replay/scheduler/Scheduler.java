package org.vikela.replay.scheduler;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.engine.BootRequests;
import org.vikela.replay.engine.EnginePorts;
import org.vikela.replay.engine.RunContext;
import org.vikela.replay.engine.StayListener;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.SeededProgram;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Encounters;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.plan.Workloads;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.Condition;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;
import org.vikela.replay.state.ModemState;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.uplink.PacketRouter;
import org.vikela.replay.uplink.Promise;
import org.vikela.replay.uplink.UplinkPort;
import org.vikela.scenario.Fault;
import org.vikela.scenario.Lifecycle;
import org.vikela.scenario.Scenario;

/**
 * Runs a replayer's devices with no global barrier. Each device advances alone to its next stay and
 * is handed to that encounter, which waits only for the participant that is due next. The earliest
 * unfinished event is therefore never blocked. Thread-safe; no method blocks.
 */
public final class Scheduler {
  private final Scenario scenario;
  private final RemotePort remote;
  private final EncounterTask.Host host;
  private final Map<Integer, DeviceSchedule> schedules = new HashMap<>();

  /** The stays of the encounters that this replayer arbitrates. */
  private final Map<Stay, EncounterTask> tasksByStay;

  private final AtomicInteger finishedCount = new AtomicInteger();
  private volatile long resumeMicros;

  /** Plans a run whose router is in this process. */
  public Scheduler(Scenario scenario, RunSettings settings, EnginePorts ports, RemotePort remote) {
    this(scenario, settings, ports, remote, new PacketRouter(scenario, settings));
  }

  /** Plans the run. {@code scenario} holds at least the slice of the local devices. */
  public Scheduler(
      Scenario scenario,
      RunSettings settings,
      EnginePorts ports,
      RemotePort remote,
      UplinkPort uplinks) {
    this.scenario = scenario;
    this.remote = remote;
    tasksByStay = new ConcurrentHashMap<>(2 * scenario.contacts().size());
    RunContext run = new RunContext(scenario.header(), settings, ports.history(), ports.loop());
    host =
        new EncounterTask.Host(
            run, ports, uplinks, new Listener(), this::handleBlocked, new CompletableFuture<>());
    ForkJoinTask<?> scheduleCreation = ForkJoinTask.adapt(this::createSchedules).fork();
    List<Encounter> encounters = Encounters.listEncounters(scenario);
    long[] ranks = Encounters.computeRanks(encounters, scenario.devices().size());
    scheduleCreation.join();
    IntStream.range(0, ranks.length)
        .parallel()
        .forEach(index -> planAssignments(encounters.get(index), ranks[index]));
    schedules.values().parallelStream().forEach(DeviceSchedule::sortAssignments);
  }

  /**
   * Starts the local devices. Call this once, before any other method.
   *
   * @param savedStates checkpoints from before a restart; a device with none starts a new ledger
   * @param startMicros 0, or the present after a restart: devices are out of range until then, and
   *     then join the stays that are in progress
   * @return completes when every local device has reached the end; encounters that other replayers'
   *     devices are in may still be running
   */
  public CompletableFuture<Void> start(List<DeviceState> savedStates, long startMicros) {
    resumeMicros = startMicros;
    scenario.faults().forEach(this::recordFault);
    schedules.keySet().forEach(this::recordWithdrawals);
    Map<Integer, DeviceState> states = new TreeMap<>();
    schedules.forEach((device, schedule) -> states.put(device, schedule.getCheckpoint()));
    savedStates.forEach(state -> states.put(state.device(), state));
    states.forEach(
        (device, state) -> getSchedule(device).skipAssignmentsBefore(findResumeMicros(state)));
    states.values().forEach(state -> continueDevice(state.suspendUntil(findResumeMicros(state))));
    if (schedules.isEmpty()) {
      host.completion().complete(null);
    }
    return host.completion();
  }

  /** Adds a device to the encounter of {@code stay}, or returns it unchanged if it is too late. */
  public void admitDevice(Stay stay, Handover handover) {
    getTask(stay).admitDevice(stay, handover);
  }

  /** Lets an encounter run without the device of {@code stay}, until that is admitted. */
  public void skipStay(Stay stay) {
    getTask(stay).postMessage(participants -> participants.skipStay(stay));
  }

  /** Records that all or part of {@code stay} is skipped, because a replayer is unreachable. */
  public void recordSkippedStay(Stay stay) {
    host.ports()
        .history()
        .accept(new HistoryRecord.StaySkipped(stay.device(), stay.startMicros(), stay.endMicros()));
  }

  /** Makes {@code state} the checkpoint of a local device, unless it has left {@code stay}. */
  public void saveCheckpoint(Stay stay, DeviceState state) {
    getSchedule(stay.device()).saveCheckpoint(stay, state);
  }

  /** Releases the device of {@code stay} early; its home may delegate it again. */
  public void evictDevice(Stay stay) {
    getTask(stay).evictDevice(stay);
  }

  /** Continues a local device after {@code stay}; ignored if the device was reclaimed. */
  public void returnDevice(Stay stay, DeviceState state) {
    if (getSchedule(stay.device()).endAssignment(stay)) {
      continueDevice(state);
    }
  }

  /** Steps a local device at {@code timeMicros}, or as soon after as it can run, wherever it is. */
  public void wakeDevice(int device, long timeMicros) {
    DeviceSchedule.Assignment assignment = getSchedule(device).recordWake(timeMicros);
    if (assignment != null) {
      wakeAssignment(assignment, timeMicros);
    }
  }

  /** Handles a wake that the device's home replayer forwarded. */
  public void wakeParticipant(Stay stay, long timeMicros) {
    getTask(stay).postMessage(participants -> participants.wakeParticipant(stay, timeMicros));
  }

  /** Returns whether a local device has left or skipped {@code stay}, and so will not be sent. */
  public boolean hasPassed(Stay stay) {
    return getSchedule(stay.device()).hasPassed(stay);
  }

  /**
   * Returns whether the scenario has a local device neither off nor paused at {@code timeMicros}.
   */
  public boolean isRunningAt(int device, long timeMicros) {
    return getSchedule(device).findCondition(timeMicros).isRunning();
  }

  /** Returns the time of a local device's last disk operation up to {@code timeMicros}, or 0. */
  public long findLastDiskOperationMicros(int device, long timeMicros) {
    return getSchedule(device).findLastDiskOperationMicros(timeMicros);
  }

  /**
   * Returns a request with which a local device can boot at the resume time of {@code recovered},
   * ahead of its step. Returns nothing if it has never run, is stopped then, or must first run a
   * disk operation.
   */
  public Optional<HandsetRequest> createBootRequest(DeviceState recovered) {
    DeviceSchedule schedule = getSchedule(recovered.device());
    long timeMicros = recovered.getResumeMicros();
    Condition condition = schedule.findCondition(timeMicros);
    return timeMicros > 0
            && timeMicros < scenario.durationMicros()
            && condition.isRunning()
            && !schedule.hasDueDiskOperation(recovered)
        ? Optional.of(BootRequests.createRequest(host.run(), recovered, condition))
        : Optional.empty();
  }

  /** Returns a recent state of each local device, for {@link #start} after a restart. */
  public List<DeviceState> listCheckpoints() {
    return schedules.values().stream().map(DeviceSchedule::getCheckpoint).toList();
  }

  /** Returns the element of {@link #listCheckpoints} for the local {@code device}. */
  public DeviceState getCheckpoint(int device) {
    return getSchedule(device).getCheckpoint();
  }

  /** Returns what each local device promised at its checkpoint, for a router that has restarted. */
  public List<Promise> listPromises() {
    return schedules.values().stream()
        .map(schedule -> schedule.createPromise(schedule.getCheckpoint()))
        .toList();
  }

  /** Returns a time that every local device has reached. */
  public long getMinTimeMicros() {
    return listCheckpoints().stream()
        .mapToLong(DeviceState::timeMicros)
        .reduce(scenario.durationMicros(), Math::min);
  }

  /** Returns the share of the local devices' virtual time that has been run, from 0 to 1. */
  public double getProgress() {
    return listCheckpoints().stream()
        .mapToDouble(state -> (double) state.timeMicros() / scenario.durationMicros())
        .average()
        .orElse(1);
  }

  /** Devices are not in step, so one that was ahead at the checkpoint does not hold the others. */
  private long findResumeMicros(DeviceState state) {
    return Math.max(resumeMicros, state.getResumeMicros());
  }

  private void createSchedules() {
    Workloads workloads = new Workloads(scenario, host.run().settings());
    IntStream.range(0, scenario.devices().size())
        .filter(remote::isLocal)
        .forEach(
            device ->
                schedules.put(
                    device,
                    new DeviceSchedule(
                        host,
                        device,
                        workloads.listItems(device),
                        workloads.createSignalTimeline(device),
                        workloads.getGateway(device))));
  }

  private void planAssignments(Encounter encounter, long rank) {
    int arbiterDevice = encounter.findArbiterDevice(remote::getHome);
    EncounterTask task =
        remote.isLocal(arbiterDevice) ? new EncounterTask(host, encounter, rank) : null;
    for (Stay stay : encounter.stays()) {
      if (task != null) {
        tasksByStay.put(stay, task);
      }
      if (remote.isLocal(stay.device())) {
        getSchedule(stay.device())
            .addAssignment(new DeviceSchedule.Assignment(stay, arbiterDevice, task, rank));
      }
    }
  }

  private void continueDevice(DeviceState state) {
    DeviceSchedule schedule = getSchedule(state.device());
    // After a failure, the router may have a promise from a copy that an encounter has evicted.
    if (state.radio().modem().promisedMicros() == ModemState.NONE || schedule.isRejoinDue()) {
      host.uplinks().submitPromises(List.of(schedule.createPromise(state)));
    }
    DeviceSchedule.Dispatch dispatch = schedule.beginNextAssignment(state);
    if (dispatch == null) {
      if (finishedCount.incrementAndGet() == schedules.size()) {
        host.completion().complete(null);
      }
      return;
    }
    DeviceSchedule.Assignment assignment = dispatch.assignment();
    EncounterTask task = assignment.task();
    if (task == null) {
      remote.delegateDevice(assignment.arbiterDevice(), assignment.stay(), dispatch.handover());
    } else {
      task.admitDevice(assignment.stay(), dispatch.handover());
    }
    if (dispatch.wakeMicros() != EventQueue.NEVER) {
      wakeAssignment(assignment, dispatch.wakeMicros());
    }
  }

  private void wakeAssignment(DeviceSchedule.Assignment assignment, long timeMicros) {
    EncounterTask task = assignment.task();
    if (task == null) {
      remote.forwardWake(assignment.arbiterDevice(), assignment.stay(), timeMicros);
    } else {
      task.postMessage(participants -> participants.wakeParticipant(assignment.stay(), timeMicros));
    }
  }

  private void handleBlocked(Stay stay) {
    if (remote.isLocal(stay.device()) ? hasPassed(stay) : stay.startMicros() < resumeMicros) {
      skipStay(stay);
    } else if (!remote.isLocal(stay.device())) {
      remote.reportBlocked(stay);
    }
  }

  private void recordWithdrawals(int device) {
    Lifecycle lifecycle = scenario.devices().get(device).lifecycle();
    Stream.of(
            new HistoryRecord.HandsetWithdrawn(
                device, lifecycle.replacedMicros(), SeededProgram.REPLACEMENT_INCARNATION),
            new HistoryRecord.HandsetWithdrawn(device, lifecycle.revokedMicros(), Long.MAX_VALUE))
        .filter(withdrawal -> withdrawal.timeMicros() < scenario.durationMicros())
        .forEach(host.ports().history());
  }

  private void recordFault(Fault fault) {
    if (remote.isLocal(fault.device()) && fault.timeMicros() < scenario.durationMicros()) {
      host.ports()
          .history()
          .accept(
              new HistoryRecord.FaultInjected(
                  fault.device(),
                  fault.timeMicros(),
                  fault.kind().toString(),
                  fault.durationMicros(),
                  fault.valueMicros()));
    }
  }

  private DeviceSchedule getSchedule(int device) {
    return Objects.requireNonNull(schedules.get(device), "the device is not local");
  }

  private EncounterTask getTask(Stay stay) {
    return Objects.requireNonNull(tasksByStay.get(stay), "the stay is not arbitrated here");
  }

  private final class Listener implements StayListener {
    @Override
    public void onReleased(Stay stay, DeviceState state) {
      if (remote.isLocal(stay.device())) {
        returnDevice(stay, state);
      } else {
        remote.returnDevice(stay, state);
      }
    }

    @Override
    public void onCheckpoint(Stay stay, DeviceState state) {
      if (remote.isLocal(stay.device())) {
        saveCheckpoint(stay, state);
      } else {
        remote.forwardCheckpoint(stay, state);
      }
    }
  }
}
