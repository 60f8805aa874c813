package org.vikela.replay.crowd;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.engine.EnginePorts;
import org.vikela.replay.engine.Pacer;
import org.vikela.replay.handset.Handset;
import org.vikela.replay.handset.HandsetFactory;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.MemoryStorage;
import org.vikela.replay.handset.ValueInterner;
import org.vikela.replay.scheduler.Scheduler;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.simulation.SingleReplayer;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FaultKind;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;

/** Simulates a scenario on one thread, and records crowd membership and file transmissions. */
final class CrowdRun {
  static final int OUTSIDE = -1;
  private static final int FILE_SCALE = 1_024;
  private static final long BROADCAST_LINK = -1;

  /** File content on the air. */
  record Transmission(int device, boolean broadcast, double startSeconds, double endSeconds) {}

  private record Flow(int device, long linkId) {}

  private final Scenario scenario;
  private final List<Handset> handsets = new ArrayList<>();
  private final List<HistoryRecord> history = new ArrayList<>();
  private final List<NavigableMap<Double, Integer>> coordinators = new ArrayList<>();
  private final Map<Flow, Deque<Double>> flowStartSeconds = new HashMap<>();
  private final List<Transmission> transmissions = new ArrayList<>();

  CrowdRun(Scenario scenario, Map<String, String> overrides) {
    this.scenario = scenario;
    RunSettings settings =
        RunSettings.resolve(scenario.header(), overrides, 1).withFileScale(FILE_SCALE);
    ValueInterner interner = new ValueInterner();
    HandsetFactory factory = new HandsetFactory(scenario.devices(), scenario.fileSizes(), settings);
    for (int device = 0; device < scenario.devices().size(); device++) {
      handsets.add(factory.createHandset(device, new MemoryStorage(history::add, interner)));
      coordinators.add(new TreeMap<>());
    }
    Deque<Runnable> tasks = new ArrayDeque<>();
    EnginePorts ports =
        new EnginePorts(
            batch ->
                CompletableFuture.completedFuture(batch.stream().map(this::stepHandset).toList()),
            tasks::add,
            Pacer.UNLIMITED,
            history::add);
    CompletableFuture<Void> completion =
        new Scheduler(scenario, settings, ports, new SingleReplayer()).start(List.of(), 0);
    while (!completion.isDone()) {
      tasks.remove().run();
    }
    completion.join();
  }

  /** Repeats a run with default settings, in which {@code device} now crashes for good. */
  CrowdRun repeatWithCrash(int device, double seconds) {
    Fault crash =
        new Fault(
            0, Micros.fromSeconds(seconds), device, FaultKind.CRASH, scenario.durationMicros(), 0);
    return new CrowdRun(
        new Scenario(
            scenario.header(),
            scenario.contacts(),
            scenario.gatherings(),
            scenario.notes(),
            scenario.publications(),
            scenario.fileSizes(),
            scenario.requests(),
            List.of(crash)),
        Map.of());
  }

  /**
   * Returns the coordinator that {@code device} followed at {@code seconds}, or {@link #OUTSIDE}.
   */
  int getCoordinator(int device, double seconds) {
    return Objects.requireNonNull(coordinators.get(device).floorEntry(seconds)).getValue();
  }

  List<Transmission> listBroadcasts() {
    return transmissions.stream().filter(Transmission::broadcast).toList();
  }

  /** Returns the longest time with no file content on the air; an aborted burst does not count. */
  double computeLongestStallSeconds(double startSeconds, double endSeconds) {
    transmissions.sort(Comparator.comparingDouble(Transmission::startSeconds));
    double busyUntilSeconds = startSeconds;
    double longestSeconds = 0;
    for (Transmission transmission : transmissions) {
      longestSeconds =
          Math.max(
              longestSeconds, Math.min(endSeconds, transmission.startSeconds()) - busyUntilSeconds);
      busyUntilSeconds = Math.max(busyUntilSeconds, transmission.endSeconds());
    }
    return Math.max(longestSeconds, endSeconds - busyUntilSeconds);
  }

  /** Returns the time of each event of {@code type} that {@code device} committed. */
  List<Double> listEventSeconds(int device, Class<? extends CommitEvent> type) {
    return streamRecords(HistoryRecord.Commit.class)
        .filter(commit -> commit.device() == device)
        .flatMap(
            commit ->
                commit.decodeEvents().stream()
                    .filter(type::isInstance)
                    .map(event -> Micros.toSeconds(commit.timeMicros())))
        .toList();
  }

  double getControlSeconds() {
    return Micros.toSeconds(
        streamRecords(HistoryRecord.GatheringEnded.class)
            .findFirst()
            .orElseThrow()
            .controlAirMicros());
  }

  <T extends HistoryRecord> Stream<T> streamRecords(Class<T> type) {
    return history.stream().filter(type::isInstance).map(type::cast);
  }

  private HandsetReply stepHandset(HandsetRequest request) {
    int device = request.device();
    double seconds = Micros.toSeconds(request.timeMicros());
    HandsetReply.Stepped reply = (HandsetReply.Stepped) handsets.get(device).handleRequest(request);
    CrowdHeader header =
        handsets
            .get(device)
            .<@Nullable CrowdHeader>callDevice(services -> services.crowd().findHeader());
    coordinators.get(device).put(seconds, header == null ? OUTSIDE : header.term().coordinator());
    for (RadioEvent event : request.events()) {
      if (event instanceof RadioEvent.BroadcastCompleted) {
        endFlow(new Flow(device, BROADCAST_LINK), seconds);
      } else if (event instanceof RadioEvent.SendCompleted completed) {
        endFlow(new Flow(device, completed.linkId()), seconds);
      }
    }
    for (RadioCommand command : reply.output().commands()) {
      if (command instanceof RadioCommand.Broadcast burst) {
        startFlow(new Flow(device, BROADCAST_LINK), burst.frames(), seconds);
      } else if (command instanceof RadioCommand.Send send) {
        startFlow(new Flow(device, send.linkId()), send.frames(), seconds);
      }
    }
    return reply;
  }

  /** Only file content has padding. */
  private void startFlow(Flow flow, List<Frame> frames, double seconds) {
    if (frames.stream().anyMatch(frame -> frame.paddingBytes() > 0)) {
      flowStartSeconds.computeIfAbsent(flow, key -> new ArrayDeque<>()).add(seconds);
    }
  }

  private void endFlow(Flow flow, double seconds) {
    Double startSeconds = flowStartSeconds.getOrDefault(flow, new ArrayDeque<>()).poll();
    if (startSeconds != null) {
      transmissions.add(
          new Transmission(flow.device(), flow.linkId() == BROADCAST_LINK, startSeconds, seconds));
    }
  }
}
