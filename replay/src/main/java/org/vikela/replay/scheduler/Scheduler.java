package org.vikela.replay.scheduler;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.engine.EnginePorts;
import org.vikela.replay.engine.RunContext;
import org.vikela.replay.engine.StayListener;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Encounters;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.plan.Workloads;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;
import org.vikela.replay.time.EventQueue;
import org.vikela.scenario.Fault;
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
  private final Map<Integer, Itinerary> itineraries = new HashMap<>();

  /** The stays of the encounters that this replayer arbitrates. */
  private final Map<Stay, EncounterTask> tasksByStay;

  private final AtomicInteger finishedCount = new AtomicInteger();
  private volatile long resumeMicros;

  /** Plans the run. {@code scenario} holds at least the slice of the local devices. */
  public Scheduler(Scenario scenario, RunSettings settings, EnginePorts ports, RemotePort remote) {
    this.scenario = scenario;
    this.remote = remote;
    tasksByStay = new ConcurrentHashMap<>(2 * scenario.contacts().size());
    RunContext run = new RunContext(scenario.header(), settings, ports.history(), ports.loop());
    host =
        new EncounterTask.Host(
            run, ports, new Listener(), this::handleBlocked, new CompletableFuture<>());
    ForkJoinTask<?> itineraryCreation = ForkJoinTask.adapt(this::createItineraries).fork();
    List<Encounter> encounters = Encounters.listEncounters(scenario);
    long[] ranks = Encounters.computeRanks(encounters, scenario.devices().size());
    itineraryCreation.join();
    IntStream.range(0, ranks.length)
        .parallel()
        .forEach(index -> planVisits(encounters.get(index), ranks[index]));
    itineraries.values().parallelStream().forEach(Itinerary::sortVisits);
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
    Map<Integer, DeviceState> states = new TreeMap<>();
    itineraries.forEach((device, itinerary) -> states.put(device, itinerary.getCheckpoint()));
    savedStates.forEach(state -> states.put(state.device(), state));
    states.forEach(
        (device, state) -> getItinerary(device).skipVisitsBefore(findResumeMicros(state)));
    states.values().forEach(state -> continueDevice(state.suspendUntil(findResumeMicros(state))));
    if (itineraries.isEmpty()) {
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

  /** Releases the device of {@code stay} early; its home may lend it again. */
  public void evictDevice(Stay stay) {
    getTask(stay).postMessage(participants -> participants.evictDevice(stay));
  }

  /** Continues a local device after {@code stay}; ignored if the device was reclaimed. */
  public void returnDevice(Stay stay, DeviceState state) {
    if (getItinerary(stay.device()).endVisit(stay)) {
      continueDevice(state);
    }
  }

  /** Steps a local device at {@code timeMicros}, or as soon after as it can run, wherever it is. */
  public void wakeDevice(int device, long timeMicros) {
    Itinerary.Visit visit = getItinerary(device).recordWake(timeMicros);
    if (visit != null) {
      wakeVisit(visit, timeMicros);
    }
  }

  /** Handles a wake that the device's home replayer forwarded. */
  public void wakeParticipant(Stay stay, long timeMicros) {
    getTask(stay).postMessage(participants -> participants.wakeParticipant(stay, timeMicros));
  }

  /** Returns whether a local device has left or skipped {@code stay}, and so will not be sent. */
  public boolean hasPassed(Stay stay) {
    return getItinerary(stay.device()).hasPassed(stay);
  }

  /** Returns a recent state of each local device, for {@link #start} after a restart. */
  public List<DeviceState> listCheckpoints() {
    return itineraries.values().stream().map(Itinerary::getCheckpoint).toList();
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

  private void createItineraries() {
    Workloads workloads = new Workloads(scenario);
    IntStream.range(0, scenario.devices().size())
        .filter(remote::isLocal)
        .forEach(
            device ->
                itineraries.put(device, new Itinerary(host, device, workloads.listItems(device))));
  }

  private void planVisits(Encounter encounter, long rank) {
    int arbiterDevice = encounter.findArbiterDevice();
    EncounterTask task =
        remote.isLocal(arbiterDevice) ? new EncounterTask(host, encounter, rank) : null;
    for (Stay stay : encounter.stays()) {
      if (task != null) {
        tasksByStay.put(stay, task);
      }
      if (remote.isLocal(stay.device())) {
        getItinerary(stay.device()).addVisit(new Itinerary.Visit(stay, arbiterDevice, task, rank));
      }
    }
  }

  private void continueDevice(DeviceState state) {
    Itinerary.Departure departure = getItinerary(state.device()).beginNextVisit(state);
    if (departure == null) {
      if (finishedCount.incrementAndGet() == itineraries.size()) {
        host.completion().complete(null);
      }
      return;
    }
    Itinerary.Visit visit = departure.visit();
    EncounterTask task = visit.task();
    if (task == null) {
      remote.lendDevice(visit.arbiterDevice(), visit.stay(), departure.handover());
    } else {
      task.admitDevice(visit.stay(), departure.handover());
    }
    if (departure.wakeMicros() != EventQueue.NEVER) {
      wakeVisit(visit, departure.wakeMicros());
    }
  }

  private void wakeVisit(Itinerary.Visit visit, long timeMicros) {
    EncounterTask task = visit.task();
    if (task == null) {
      remote.forwardWake(visit.arbiterDevice(), visit.stay(), timeMicros);
    } else {
      task.postMessage(participants -> participants.wakeParticipant(visit.stay(), timeMicros));
    }
  }

  private void handleBlocked(Stay stay) {
    if (remote.isLocal(stay.device()) ? hasPassed(stay) : stay.startMicros() < resumeMicros) {
      skipStay(stay);
    } else if (!remote.isLocal(stay.device())) {
      remote.reportBlocked(stay);
    }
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

  private Itinerary getItinerary(int device) {
    return Objects.requireNonNull(itineraries.get(device), "the device is not local");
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
        getItinerary(stay.device()).saveCheckpoint(stay, state);
      }
    }
  }
}
