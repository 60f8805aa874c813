package org.vikela.replay.crowd;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

/** Simulates a scenario on one thread, and records the Wi-Fi groups and file transmissions. */
final class CrowdRun {

  private static final int FILE_SCALE = 1_024;

  /** A batch of file content that a group's owner queued. */
  record Batch(int device, int receiver, int channel, double seconds) {}

  private final Scenario scenario;
  private final List<Handset> handsets = new ArrayList<>();
  private final List<HistoryRecord> history = new ArrayList<>();
  private final Map<Integer, Integer> channelsByOwner = new HashMap<>();
  private final Map<Map.Entry<Integer, Long>, Integer> peersByLink = new HashMap<>();
  private final List<Batch> batches = new ArrayList<>();

  CrowdRun(Scenario scenario, Map<String, String> overrides) {
    this.scenario = scenario;
    RunSettings settings =
        RunSettings.resolve(scenario.header(), overrides, 1).withFileScale(FILE_SCALE);
    ValueInterner interner = new ValueInterner();
    HandsetFactory factory = new HandsetFactory(scenario.devices(), scenario.fileSizes(), settings);
    for (int device = 0; device < scenario.devices().size(); device++) {
      handsets.add(factory.createHandset(device, new MemoryStorage(history::add, interner)));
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

  List<Batch> listBatches() {
    return batches;
  }

  /** Returns the longest time in which no file content was queued on {@code channel}. */
  double computeLongestStallSeconds(int channel, double startSeconds, double endSeconds) {
    double lastSeconds = startSeconds;
    double longestSeconds = 0;
    for (Batch batch : batches) {
      if (batch.channel() == channel
          && batch.seconds() > lastSeconds
          && batch.seconds() < endSeconds) {
        longestSeconds = Math.max(longestSeconds, batch.seconds() - lastSeconds);
        lastSeconds = batch.seconds();
      }
    }
    return Math.max(longestSeconds, endSeconds - lastSeconds);
  }

  int countCompletedFiles(int device) {
    return listEventSeconds(device, CommitEvent.FileCompleted.class).size();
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

  <T extends HistoryRecord> Stream<T> streamRecords(Class<T> type) {
    return history.stream().filter(type::isInstance).map(type::cast);
  }

  private HandsetReply stepHandset(HandsetRequest request) {
    int device = request.device();
    double seconds = Micros.toSeconds(request.timeMicros());
    HandsetReply.Stepped reply = (HandsetReply.Stepped) handsets.get(device).handleRequest(request);
    for (RadioEvent event : request.events()) {
      if (event instanceof RadioEvent.LinkOpened opened) {
        peersByLink.put(Map.entry(device, opened.linkId()), opened.address());
      }
    }
    for (RadioCommand command : reply.output().commands()) {
      Integer channel = channelsByOwner.get(device);
      if (command instanceof RadioCommand.CreateGroup group) {
        channelsByOwner.put(device, group.channel());
      } else if (command instanceof RadioCommand.LeaveGroup) {
        channelsByOwner.remove(device);
      } else if (command instanceof RadioCommand.Send send
          && channel != null
          && send.frames().stream().anyMatch(frame -> frame.paddingBytes() > 0)) {
        // Only file content has padding.
        batches.add(
            new Batch(
                device,
                Objects.requireNonNull(peersByLink.get(Map.entry(device, send.linkId()))),
                channel,
                seconds));
      }
    }
    return reply;
  }
}
