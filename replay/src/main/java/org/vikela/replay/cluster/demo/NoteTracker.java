package org.vikela.replay.cluster.demo;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryReader;
import org.vikela.history.HistoryRecord;
import org.vikela.scenario.DeviceSpec;

/** Follows notes through the history of a small run while it is being written. Thread-safe. */
public final class NoteTracker {
  /** Something that happened to a note, as a sentence. */
  public record Step(long timeMicros, String text) {}

  /** A note's steps in order, its tokens by device index, and what its sender reported. */
  public record NoteProgress(
      long messageId,
      List<Step> steps,
      Map<Integer, Integer> tokens,
      List<CommitEvent.OutboxState> outcomes) {}

  private final Path historyDirectory;
  private final List<DeviceSpec> devices;

  public NoteTracker(Path historyDirectory, List<DeviceSpec> devices) {
    this.historyDirectory = historyDirectory;
    this.devices = devices;
  }

  /** Returns every note, oldest first. Reads the whole history. */
  public List<NoteProgress> listProgress() {
    List<HistoryRecord.Commit> commits = new ArrayList<>();
    for (Path part : HistoryReader.listParts(historyDirectory)) {
      HistoryReader.readPart(
          part,
          record -> {
            if (record instanceof HistoryRecord.Commit commit) {
              commits.add(commit);
            }
          });
    }
    Set<HistoryRecord.Commit> distinct =
        new TreeSet<>(
            Comparator.comparingLong(HistoryRecord.Commit::timeMicros)
                .thenComparingInt(HistoryRecord.Commit::device)
                .thenComparingLong(HistoryRecord.Commit::ordinal));
    distinct.addAll(commits);
    Map<Long, NoteProgress> trackedNotes = new LinkedHashMap<>();
    distinct.forEach(
        commit -> commit.decodeEvents().forEach(event -> applyEvent(trackedNotes, commit, event)));
    return List.copyOf(trackedNotes.values());
  }

  private void applyEvent(
      Map<Long, NoteProgress> trackedNotes, HistoryRecord.Commit commit, CommitEvent event) {
    Function<Long, NoteProgress> findProgress =
        messageId ->
            trackedNotes.computeIfAbsent(
                messageId,
                id -> new NoteProgress(id, new ArrayList<>(), new TreeMap<>(), new ArrayList<>()));
    BiConsumer<Long, String> addStep =
        (messageId, text) ->
            findProgress
                .apply(messageId)
                .steps()
                .add(new Step(commit.timeMicros(), getId(commit.device()) + " " + text));
    if (event instanceof CommitEvent.NoteSaved saved) {
      String kind = saved.urgent() ? "an urgent" : "a routine";
      addStep.accept(
          saved.messageId(), "saved " + kind + " note for " + getId(saved.destination()));
    } else if (event instanceof CommitEvent.TokensChanged changed) {
      findProgress.apply(changed.messageId()).tokens().put(commit.device(), changed.tokens());
      if (changed.cause() == CommitEvent.TokenCause.RECEIVED) {
        addStep.accept(changed.messageId(), "took a copy from " + getId(changed.peer()));
      }
    } else if (event instanceof CommitEvent.NoteShown shown) {
      addStep.accept(shown.messageId(), "shows it in the inbox");
    } else if (event instanceof CommitEvent.OutboxChanged changed) {
      findProgress.apply(changed.messageId()).outcomes().add(changed.state());
      addStep.accept(
          changed.messageId(),
          "sees the state: " + changed.state().name().toLowerCase(Locale.ROOT));
    }
  }

  private String getId(int device) {
    return devices.get(device).id();
  }
}
