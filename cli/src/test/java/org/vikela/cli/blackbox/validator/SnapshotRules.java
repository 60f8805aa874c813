package org.vikela.cli.blackbox.validator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.cli.blackbox.log.Event;
import org.vikela.cli.blackbox.log.Event.Call;
import org.vikela.cli.blackbox.log.Event.CopyHeader;
import org.vikela.cli.blackbox.log.Event.Flash;
import org.vikela.cli.blackbox.log.Event.Snapshot;
import org.vikela.cli.blackbox.validator.NoteIndex.SavedNote;

/** The copies on frozen devices are within the limits, and include those that must be kept. */
record SnapshotRules(ClientRecord record, NoteIndex notes, FileRules files) {
  /** Merges the snapshots of machines that were all frozen at one instant. */
  static List<Snapshot> mergeSnapshots(ClientRecord record) {
    List<Snapshot> snapshots = new ArrayList<>(record.selectEvents(Snapshot.class));
    snapshots.sort(Comparator.comparingLong(Snapshot::startMillis));
    Deque<Snapshot> merged = new ArrayDeque<>();
    for (Snapshot next : snapshots) {
      Map<String, Flash> flashByDevice = new HashMap<>(next.flashByDevice());
      long endMillis = next.endMillis();
      if (!merged.isEmpty()
          && next.startMillis() + ClientRecord.CLOCK_TOLERANCE_MILLIS
              < merged.getLast().endMillis()) {
        Snapshot previous = merged.removeLast();
        flashByDevice.putAll(previous.flashByDevice());
        endMillis = Math.min(endMillis, previous.endMillis());
      }
      merged.add(new Snapshot(next.startMillis(), endMillis, flashByDevice));
    }
    return List.copyOf(merged);
  }

  /** Returns the token count of each holder, by message id. */
  static Map<String, Map<String, Integer>> groupHolders(Snapshot snapshot) {
    Map<String, Map<String, Integer>> holders = new HashMap<>();
    for (String device : snapshot.flashByDevice().keySet()) {
      Map<String, Integer> copies = snapshot.flashByDevice().get(device).tokensByMessageId();
      copies.forEach(
          (id, tokenCount) ->
              holders.computeIfAbsent(id, key -> new TreeMap<>()).put(device, tokenCount));
    }
    return holders;
  }

  void checkRules() {
    for (Snapshot snapshot : mergeSnapshots(record)) {
      checkCopyLimits(snapshot);
      notes.savedByBody.values().forEach(note -> checkSenderCopy(snapshot, note));
      record.selectEvents(Event.FileSaved.class).forEach(saved -> checkFileCopies(snapshot, saved));
    }
  }

  /** A note whose answer was lost has an unknown priority, and gets the urgent limit. */
  private void checkCopyLimits(Snapshot snapshot) {
    Set<String> routineIds =
        notes.savedByBody.values().stream()
            .filter(note -> !note.sent().urgent())
            .map(note -> note.saved().messageId())
            .collect(Collectors.toSet());
    Event.RunStarted settings = record.getSettings();
    Map<String, Map<String, Integer>> holdersById = groupHolders(snapshot);
    holdersById.forEach(
        (id, holders) -> {
          int limit =
              routineIds.contains(id) ? settings.routineCopyLimit() : settings.urgentCopyLimit();
          int tokenCount = holders.values().stream().mapToInt(Integer::intValue).sum();
          boolean withinLimit = holders.size() <= limit && tokenCount <= limit;
          record.checkRule(
              Rule.COPY_LIMIT_EXCEEDED, withinLimit, id, limit, holders, snapshot.startMillis());
        });
  }

  /** A note that is still {@code saved} after the freeze was on its sender's flash during it. */
  private void checkSenderCopy(Snapshot snapshot, SavedNote note) {
    String messageId = note.saved().messageId();
    Optional<Flash> flash = findFlashAfter(snapshot, note.saved().call());
    if (flash.isPresent()
        && !flash.get().tokensByMessageId().containsKey(messageId)
        && notes.isPendingAfter(note, snapshot.endMillis())) {
      boolean readdressed =
          record.findDisk(note.sent().destination(), snapshot.startMillis()).generation() > 0
              && hasResealedCopy(flash.get(), note);
      record.checkRule(
          Rule.SAVED_NOTE_LOST, readdressed, note, "not on flash", snapshot.startMillis());
    }
  }

  /** A readdressed note has an id that no answer names, and the header that its outbox implies. */
  private boolean hasResealedCopy(Flash flash, SavedNote note) {
    Map<String, CopyHeader> unknownHeaders = new HashMap<>(flash.headersByMessageId());
    notes.savedByBody.values().forEach(other -> unknownHeaders.remove(other.saved().messageId()));
    Map<Integer, String> devicesByIndex = inferRoster();
    return unknownHeaders.values().stream()
        .anyMatch(
            header ->
                note.sent().sender().equals(devicesByIndex.get(header.senderIndex()))
                    && note.sent()
                        .destination()
                        .equals(devicesByIndex.get(header.destinationIndex()))
                    && note.saved().incarnation() == header.incarnation()
                    && notes.listSequences(note).contains(header.sequence()));
  }

  /** Returns the devices by roster index, from the copies of known notes in all snapshots. */
  private Map<Integer, String> inferRoster() {
    Map<String, CopyHeader> headers = new HashMap<>();
    for (Snapshot snapshot : record.selectEvents(Snapshot.class)) {
      snapshot
          .flashByDevice()
          .values()
          .forEach(flash -> headers.putAll(flash.headersByMessageId()));
    }
    Map<Integer, String> devicesByIndex = new HashMap<>();
    for (SavedNote note : notes.savedByBody.values()) {
      CopyHeader header = headers.get(note.saved().messageId());
      if (header != null) {
        devicesByIndex.put(header.senderIndex(), note.sent().sender());
        devicesByIndex.put(header.destinationIndex(), note.sent().destination());
      }
    }
    return devicesByIndex;
  }

  private void checkFileCopies(Snapshot snapshot, Event.FileSaved saved) {
    Optional<Flash> publisher = findFlashAfter(snapshot, saved.call());
    if (publisher.isPresent() && !files.mayHaveExpired(saved.sha256(), snapshot.startMillis())) {
      Predicate<Flash> hasCopy = flash -> flash.completeFiles().contains(saved.sha256());
      Rule rule =
          snapshot.flashByDevice().values().stream().anyMatch(hasCopy)
              ? Rule.SAVED_FILE_LOST
              : Rule.LAST_COPY_DROPPED;
      record.checkRule(rule, hasCopy.test(publisher.get()), saved, snapshot.startMillis());
    }
  }

  /** Returns the flash that answered {@code confirmation}, if that preceded the snapshot. */
  private Optional<Flash> findFlashAfter(Snapshot snapshot, Call confirmation) {
    String device = confirmation.device();
    return confirmation.endMillis() < snapshot.startMillis()
            && record.findDisk(confirmation).equals(record.findDisk(device, snapshot.startMillis()))
        ? Optional.ofNullable(snapshot.flashByDevice().get(device))
        : Optional.empty();
  }
}
