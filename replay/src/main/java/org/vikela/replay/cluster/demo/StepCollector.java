package org.vikela.replay.cluster.demo;

import static org.vikela.history.CommitEvent.NO_PEER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.vikela.history.CommitEvent;
import org.vikela.history.HistoryRecord.Commit;
import org.vikela.history.HistoryRecord.ReceiptReceived;
import org.vikela.replay.cluster.demo.NoteProgress.Kind;
import org.vikela.replay.cluster.demo.NoteProgress.Step;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Scenario;

/** Turns history records into steps. It ignores a note until it has seen its saving. */
final class StepCollector {
  private final Scenario scenario;
  private final List<Contact> links;
  private final Map<Long, NoteProgress> notes = new LinkedHashMap<>();
  private final Set<HeldCopy> heldCopies = new HashSet<>();

  private record HeldCopy(long messageId, int device) {}

  StepCollector(Scenario scenario, List<Contact> links) {
    this.links = links;
    this.scenario = scenario;
  }

  /** Commits must be added in time order. */
  void addCommit(Commit commit) {
    List<CommitEvent> events = commit.decodeEvents();
    for (CommitEvent event : events) {
      if (event instanceof CommitEvent.NoteSaved saved) {
        addSaving(commit, saved);
      } else if (event instanceof CommitEvent.NoteShown shown) {
        addShowing(commit, shown.messageId());
      } else if (event instanceof CommitEvent.OutboxChanged changed) {
        addStep(
            changed.messageId(),
            commit,
            changed.state() == CommitEvent.OutboxState.DELIVERED ? Kind.CONFIRMED : Kind.FAILED,
            NO_PEER,
            "sees the state: " + changed.state().name().toLowerCase(Locale.ROOT));
      }
    }
    // A showing depends on whether the destination held a copy before this commit.
    for (CommitEvent event : events) {
      if (event instanceof CommitEvent.TokensChanged changed) {
        addTokenChange(commit, changed);
      }
    }
  }

  void addReceipt(ReceiptReceived receipt) {
    String text = getId(receipt.device()) + " got the receipt from " + getId(receipt.peer());
    addStep(
        receipt.messageId(),
        new Step(receipt.timeMicros(), Kind.RECEIPT, receipt.device(), receipt.peer(), text));
  }

  List<NoteProgress> listProgress() {
    Comparator<Step> order = Comparator.comparingLong(Step::timeMicros).thenComparing(Step::kind);
    notes.values().forEach(note -> note.steps().sort(order));
    return List.copyOf(notes.values());
  }

  private void addSaving(Commit commit, CommitEvent.NoteSaved saved) {
    long messageId = saved.messageId();
    notes.put(
        messageId,
        new NoteProgress(messageId, saved.destination(), saved.urgent(), new ArrayList<>()));
    String priority = saved.urgent() ? "an urgent" : "a routine";
    String action = "saved " + priority + " note for " + getId(saved.destination());
    addStep(messageId, commit, Kind.SAVED, NO_PEER, action);
  }

  /** The history does not name the last carrier, which is therefore taken from the links. */
  private void addShowing(Commit commit, long messageId) {
    int device = commit.device();
    List<Integer> neighbors =
        links.stream()
            .filter(
                contact ->
                    contact.startMicros() <= commit.timeMicros()
                        && commit.timeMicros() <= contact.endMicros()
                        && (contact.deviceA() == device || contact.deviceB() == device))
            .map(contact -> contact.deviceA() == device ? contact.deviceB() : contact.deviceA())
            .sorted(
                Comparator.comparing(peer -> !heldCopies.contains(new HeldCopy(messageId, peer))))
            .toList();
    boolean heldBack = heldCopies.contains(new HeldCopy(messageId, device));
    int giver = heldBack || neighbors.isEmpty() ? NO_PEER : neighbors.get(0);
    addStep(messageId, commit, Kind.SHOWN, giver, "shows it in the inbox");
  }

  private void addTokenChange(Commit commit, CommitEvent.TokensChanged changed) {
    HeldCopy copy = new HeldCopy(changed.messageId(), commit.device());
    if (changed.tokens() == 0) {
      heldCopies.remove(copy);
      addStep(copy.messageId(), commit, Kind.DROPPED, NO_PEER, "no longer holds a copy");
    } else if (heldCopies.add(copy) && changed.cause() == CommitEvent.TokenCause.RECEIVED) {
      String action = "took a copy from " + getId(changed.peer());
      addStep(copy.messageId(), commit, Kind.COPIED, changed.peer(), action);
    }
  }

  private void addStep(long messageId, Commit commit, Kind kind, int peer, String action) {
    String text = getId(commit.device()) + " " + action;
    addStep(messageId, new Step(commit.timeMicros(), kind, commit.device(), peer, text));
  }

  private void addStep(long messageId, Step step) {
    NoteProgress note = notes.get(messageId);
    if (note != null) {
      note.steps().add(step);
    }
  }

  private String getId(int device) {
    return scenario.devices().get(device).id();
  }
}
