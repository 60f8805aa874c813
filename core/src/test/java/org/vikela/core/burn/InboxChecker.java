package org.vikela.core.burn;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** Promises 2 and 3, from what each destination's app reads; the app survives a disk fault. */
final class InboxChecker {
  private record Position(TestDevice destination, long epoch, long index) {}

  private record Stream(long destinationIncarnation, int sender, long incarnation, long epoch) {}

  private record Correspondence(TestDevice destination, int sender, long incarnation) {}

  /** What one device's present inbox has resolved, up to {@code entryCount}. */
  private static final class Log {
    final Map<Stream, Long> lastSequences = new HashMap<>();
    final Set<Submission> shown = new HashSet<>();
    final Set<Submission> gaps = new HashSet<>();
    final Set<Submission> overtaken = new HashSet<>();
    final Set<Submission> restored = new HashSet<>();
    int entryCount;
  }

  private final World world;
  private final List<Submission> submissions;
  private final Map<Position, List<Long>> seenEntries = new HashMap<>();
  private final Map<Correspondence, Submission> lastShownNotes = new HashMap<>();
  private final Map<TestDevice, Log> logs = new HashMap<>();

  /** The indexes that each {@link Commit#stale} commit appended. */
  private final Map<Commit, Set<Long>> staleIndexes = new HashMap<>();

  private final RestoredNoteChecker restoredNotes;

  InboxChecker(World world, List<Submission> submissions) {
    this.world = world;
    this.submissions = submissions;
    restoredNotes = new RestoredNoteChecker(world);
  }

  void onDiskSwapped(TestDevice device) {
    logs.remove(device);
  }

  void recordCommit(TestDevice device, WriteBatch batch) {
    restoredNotes.recordCommit(device, batch);
    Commit commit = world.disks.getHead(device);
    if (!commit.stale) {
      return;
    }
    for (AuditEvent event : batch.events()) {
      if (event instanceof NoteEvent.MessageAppended appended) {
        staleIndexes.computeIfAbsent(commit, key -> new HashSet<>()).add(appended.index());
      } else if (event instanceof NoteEvent.GapAppended appended) {
        staleIndexes.computeIfAbsent(commit, key -> new HashSet<>()).add(appended.index());
      }
    }
  }

  /**
   * Returns whether {@code entry} was appended between a restore with the counter and its fence.
   */
  private boolean isStale(TestDevice device, InboxEntry entry) {
    return staleIndexes.entrySet().stream()
        .anyMatch(
            each ->
                each.getValue().contains(entry.index())
                    && world.disks.hasCommit(device, each.getKey()));
  }

  void checkInbox(TestDevice device, List<InboxEntry> entries) {
    boolean swapped = !logs.containsKey(device);
    Log log = logs.computeIfAbsent(device, key -> new Log());
    if (swapped && world.rewoundCounters.contains(device)) {
      submissions.stream()
          .filter(note -> note.destination.equals(device))
          .filter(
              note ->
                  note.shown
                      && entries.stream().noneMatch(entry -> isShowingOf(note, device, entry)))
          .forEach(
              note -> {
                note.showingErased = true;
                note.mayRepeat = true;
              });
    }
    world.assertTrue(entries.size() >= log.entryCount, "the inbox shrank", device);
    Set<Long> messageIds = new HashSet<>();
    for (InboxEntry entry : entries) {
      InboxEntry.Message message = entry.message();
      List<Long> identity = List.of(entry.sequence(), message == null ? 0 : message.messageId());
      List<Long> earlier =
          seenEntries.put(new Position(device, entry.destinationEpoch(), entry.index()), identity);
      world.assertTrue(
          earlier == null ? entry.index() > log.entryCount : earlier.equals(identity),
          "an inbox entry changed",
          device,
          entry);
      restoredNotes.recordEntry(device, entry);
      world.assertTrue(
          message == null || messageIds.add(message.messageId()) || entry.acceptedFromIndex() != 0,
          "a message was shown twice",
          entry);
      if (entry.index() > log.entryCount
          && !isRestoredNote(device, log, entry)
          && !isRelease(device, log, entry, entries)) {
        Submission note =
            message == null
                ? checkGap(device, log, entry)
                : checkMessage(device, log, entry, message, earlier == null);
        checkOrder(log, entry, note);
      }
    }
    log.entryCount = entries.size();
  }

  /**
   * Returns whether {@code entry} is the first one of a note that a fence found held back. That is
   * no showing, and must be quarantined.
   */
  private boolean isRestoredNote(TestDevice device, Log log, InboxEntry entry) {
    InboxEntry.Message message = entry.message();
    if (message == null || entry.acceptedFromIndex() != 0) {
      return false;
    }
    Submission note = getSubmission(message);
    if (note.forms.stream()
            .noneMatch(
                form ->
                    form.destinationIncarnation() != entry.destinationIncarnation()
                        && restoredNotes.wasHeldBackAtFence(device, form.sealedId()))
        || entry.kind() == InboxEntry.Kind.MESSAGE
            && note.forms.stream()
                .anyMatch(
                    form -> form.destinationIncarnation() == entry.destinationIncarnation())) {
      return false;
    }
    world.assertTrue(
        entry.kind() == InboxEntry.Kind.QUARANTINED
            && Arrays.equals(message.content().body(), note.request.body())
            && !log.shown.contains(note)
            && log.restored.add(note),
        "a note that was held back at a fence is not quarantined once",
        note,
        entry);
    world.countEvent("held-back note quarantined");
    return true;
  }

  /** Returns whether {@code entry} repeats one that a forgotten revocation has quarantined. */
  private boolean isRelease(
      TestDevice device, Log log, InboxEntry entry, List<InboxEntry> entries) {
    if (entry.acceptedFromIndex() == 0) {
      return false;
    }
    InboxEntry.Message message = Objects.requireNonNull(entry.message());
    Submission note = getSubmission(message);
    world.assertTrue(
        restoredNotes.isSuccessor(device, entry, entries)
            && Arrays.equals(message.content().body(), note.request.body()),
        "an entry repeats one that no cursor can have skipped",
        entry);
    return log.shown.contains(note) && world.mayHaveForgottenRevocation(device);
  }

  private Submission getSubmission(InboxEntry.Message message) {
    return submissions.get(ByteBuffer.wrap(message.content().body()).getInt());
  }

  private boolean isShowingOf(Submission note, TestDevice device, InboxEntry entry) {
    List<Long> identity =
        seenEntries.get(new Position(device, entry.destinationEpoch(), entry.index()));
    return identity != null && identity.get(1) == note.forms.get(0).sealedId();
  }

  private void checkOrder(Log log, InboxEntry entry, Submission note) {
    Long previous =
        log.lastSequences.put(
            new Stream(
                entry.destinationIncarnation(),
                entry.sender().index(),
                entry.incarnation(),
                entry.epoch()),
            entry.lastSequence());
    world.assertTrue(
        previous == null
            || (entry.sequence() > previous
                && LongStream.range(previous + 1, entry.sequence())
                    .allMatch(sequence -> isCancelledAncestor(note, sequence))),
        "a sequence was skipped without a gap",
        entry);
    // A sender that has a receipt no longer names the epochs before it.
    int lastErasedSerial =
        !isStale(note.destination, entry)
            ? -1
            : submissions.stream()
                .filter(
                    other ->
                        other.showingErased
                            && !log.shown.contains(other)
                            && other.sender.equals(note.sender)
                            && other.destination.equals(note.destination))
                .mapToInt(other -> other.serial)
                .max()
                .orElse(-1);
    Commit sealingCommit =
        note.forms.stream()
            .filter(form -> form.destinationIncarnation() == entry.destinationIncarnation())
            .findFirst()
            .orElseThrow()
            .commit();
    for (Submission ancestor = note.parent;
        ancestor != null && ancestor.serial > lastErasedSerial;
        ancestor = ancestor.parent) {
      boolean resolved =
          log.shown.contains(ancestor)
              || log.gaps.contains(ancestor)
              || ancestor.cancellation != null;
      world.assertTrue(
          resolved || !isAddressedTo(ancestor, entry.destinationIncarnation(), sealingCommit),
          "a note was skipped without a gap",
          ancestor,
          entry);
      if (!resolved && !isReaddressedOnALostBranch(ancestor, sealingCommit)) {
        log.overtaken.add(ancestor);
      }
    }
  }

  private static boolean isCancelledAncestor(Submission note, long sequence) {
    Submission parent = note.parent;
    return parent != null
        && parent.epoch == note.epoch
        && ((parent.cancellation != null && parent.forms.get(0).sequence() == sequence)
            || isCancelledAncestor(parent, sequence));
  }

  private static boolean isAddressedTo(
      Submission note, long destinationIncarnation, Commit successorCommit) {
    return note.forms.stream()
        .filter(form -> !isOnAnotherBranch(form.commit(), successorCommit))
        .anyMatch(form -> form.destinationIncarnation() == destinationIncarnation);
  }

  /** A successor waits for no form that a restore had erased when it was sealed. */
  private static boolean isReaddressedOnALostBranch(Submission note, Commit successorCommit) {
    return note.forms.stream().anyMatch(form -> isOnAnotherBranch(form.commit(), successorCommit));
  }

  private static boolean isOnAnotherBranch(Commit first, Commit second) {
    return !first.includesCommit(second) && !second.includesCommit(first);
  }

  private Submission checkMessage(
      TestDevice device, Log log, InboxEntry entry, InboxEntry.Message message, boolean unread) {
    byte[] body = message.content().body();
    Submission note = getSubmission(message);
    world.assertTrue(
        Arrays.equals(body, note.request.body())
            && note.destination.equals(device)
            && note.sender.getIndex() == entry.sender().index()
            && note.forms.get(0).sealedId() == message.messageId(),
        "the message differs from what was sent",
        note,
        entry);
    world.assertTrue(
        log.shown.add(note)
            && (!unread || !note.shown || (note.mayRepeat && isStale(device, entry))),
        "a message was shown twice",
        note);
    world.assertTrue(
        note.cancellation == null || note.cancellation.mayBeUndone(world, note.sender),
        "a cancelled note was shown",
        note);
    world.assertTrue(!log.overtaken.contains(note), "a message was shown out of order", note);
    if (unread) {
      note.shown = true;
      note.mayRepeat = false;
      checkOrderAcrossResets(entry, note);
      world.assertTrue(
          note.isAtLeastAsOldAs(message.delay(), world.network.getNowMicros()),
          "the lower bound exceeds the delay",
          note,
          entry);
      world.countEvent("inbox " + entry.kind());
    }
    return note;
  }

  /**
   * The app remembers what an erased inbox showed. A restored counter excuses a reordering only if
   * it erased the later note's entry, or put the two notes on different branches of their sender.
   */
  private void checkOrderAcrossResets(InboxEntry entry, Submission note) {
    Submission previous =
        lastShownNotes.put(
            new Correspondence(note.destination, entry.sender().index(), entry.incarnation()),
            note);
    world.assertTrue(
        previous == null
            || previous.serial < note.serial
            || (isStale(note.destination, entry)
                && (previous.equals(note) ? note.showingErased : previous.mayRepeat))
            || (world.rewoundCounters.contains(note.sender) && !isAncestorOf(note, previous)),
        "a message was shown after a later one",
        note);
  }

  private static boolean isAncestorOf(Submission note, Submission descendant) {
    Submission parent = descendant.parent;
    return parent != null && (parent.equals(note) || isAncestorOf(note, parent));
  }

  private Submission checkGap(TestDevice device, Log log, InboxEntry gap) {
    List<Submission> missing =
        submissions.stream()
            .filter(
                note ->
                    note.destination.equals(device)
                        && note.sender.getIndex() == gap.sender().index())
            .filter(
                note ->
                    note.forms.stream()
                        .anyMatch(
                            form ->
                                form.destinationIncarnation() == gap.destinationIncarnation()
                                    && form.epoch() == gap.epoch()
                                    && form.sequence() == gap.sequence()))
            .toList();
    world.assertTrue(missing.size() == 1, "a gap does not stand for one note", gap, missing);
    Submission note = missing.get(0);
    boolean forgotten = note.showingErased && isStale(device, gap);
    world.assertTrue(
        !log.shown.contains(note)
            && (!note.shown || forgotten)
            && (note.getExpiryMicros() <= world.network.getNowMicros() || forgotten),
        "a gap does not stand for an expired note",
        gap,
        note);
    world.assertTrue(
        note.cancellation == null || note.cancellation.mayBeUnannounced(world),
        "a cancelled note has a gap",
        gap,
        note);
    world.countEvent(note.cancellation == null ? "inbox gap" : "entry for a cancelled note");
    log.gaps.add(note);
    return note;
  }
}
