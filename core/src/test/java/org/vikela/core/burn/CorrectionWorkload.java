package org.vikela.core.burn;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.NoteEvent.CopyHeld;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.WaitingNotes;
import org.vikela.core.message.buffer.ChangeQueue;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/**
 * Turns some notes of a run into corrections, ODK edits and retractions of earlier ones, and checks
 * after every commit that each marks its note, also while it is held back, and that no mark or
 * notice is false.
 */
final class CorrectionWorkload implements NetworkObserver {
  private static final int OVERTAKING_INTERVAL = 16;
  private static final long HOP_MICROS = 20 * Micros.SECOND;

  private enum Kind {
    ORIGINAL,
    CORRECTION,
    RETRACTION,
    /** Names its target only by an instance id. */
    EDIT
  }

  private static final class Note {
    final TestDevice sender;
    final NoteRequest request;
    final Kind kind;
    final @Nullable Note target;
    final long expiryMicros;
    long messageId;

    /** As saved: a correction inherits the urgency of its original. */
    Priority priority;

    boolean wasHeldBack;

    Note(TestDevice sender, NoteRequest request, Kind kind, @Nullable Note target, long nowMicros) {
      this.sender = sender;
      this.request = request;
      priority = request.priority();
      this.kind = kind;
      this.target = target;
      expiryMicros = nowMicros + request.ttlMicros();
    }

    Note findOriginal() {
      return target == null ? this : target.findOriginal();
    }

    @Override
    public String toString() {
      return "%s %x from %s of %s".formatted(kind, messageId, sender, target);
    }
  }

  private final World world;
  private final SplittableRandom random;
  private final List<Note> notes = new ArrayList<>();
  private final Map<Long, Note> notesById = new HashMap<>();
  private final Set<TestDevice> changed = new HashSet<>();
  private final boolean sendsForms;
  private boolean stopped;

  /** With {@code sendsForms}, every body is replaced by an ODK submission. */
  CorrectionWorkload(World world, long seed, boolean sendsForms) {
    this.sendsForms = sendsForms;
    this.world = world;
    random = new SplittableRandom(seed * 31);
    world.requestEditor = this::editRequest;
    world.network.addObserver(this);
  }

  /** Leaves later notes as they are, so that no probe of a progress check is refused. */
  void stopEditing() {
    stopped = true;
  }

  /**
   * Sometimes sends two notes, and takes only the second to a member and on to her colleague. The
   * first loses its spare tokens, as it would with a carrier's disk.
   */
  void overtakeRandomNote(List<TestDevice> members, Consumer<TestDevice> noteSender) {
    List<TestDevice> outsiders = new ArrayList<>(world.listEnrolled());
    outsiders.removeAll(members);
    if (random.nextInt(OVERTAKING_INTERVAL) > 0 || outsiders.size() < 2 || members.isEmpty()) {
      return;
    }
    TestDevice sender = outsiders.remove(random.nextInt(outsiders.size()));
    if (!sender.isRunning()
        || sender.isPaused()
        || sender.getStore().isFull()
        || sender.getStore().isCrashPending()) {
      return;
    }
    noteSender.accept(sender);
    discardSpareTokens(sender, notes.get(notes.size() - 1).messageId);
    noteSender.accept(sender);
    int memberIndex = random.nextInt(members.size());
    List<TestDevice> path =
        List.of(
            sender,
            outsiders.get(random.nextInt(outsiders.size())),
            members.get(memberIndex),
            members.get((memberIndex + 1) % members.size()));
    for (int hop = 1; hop < path.size() && !path.get(hop).equals(path.get(hop - 1)); hop++) {
      world.network.getRadio().openLink(path.get(hop - 1), path.get(hop));
      world.network.runFor(HOP_MICROS);
    }
    world.countEvent("note overtaken");
  }

  /**
   * Checks that {@code members}, who have just met, announce every urgent note that one of them
   * holds back and that has not expired, and none that no member holds.
   */
  void verifyNoticesAgree(List<TestDevice> members) {
    Set<Note> held =
        members.stream().flatMap(member -> listHeld(member).stream()).collect(Collectors.toSet());
    for (TestDevice member : members) {
      Map<Long, InboxEntry> entries = readEntries(member);
      List<Note> heldHere = listHeld(member);
      for (TestDevice sender : world.network.getDevices()) {
        Predicate<Note> isAbsent = note -> !entries.containsKey(note.messageId);
        Predicate<Note> isLive =
            note -> note.expiryMicros > world.network.getNowMicros() + Micros.MINUTE;
        long minCount = countUrgent(held, sender, isAbsent.and(isLive.or(heldHere::contains)));
        long count = countAnnounced(member, sender);
        world.assertTrue(count >= minCount, "a held-back note is not announced", member, sender);
        world.assertTrue(
            count <= countUrgent(held, sender, isAbsent),
            "a notice has outlived its note",
            member,
            sender);
        if (count > countUrgent(Set.copyOf(heldHere), sender, isAbsent)) {
          world.countEvent("colleague's note announced");
        }
      }
      held.forEach(note -> checkMarked(member, note, entries, "held back at the facility"));
    }
  }

  @Override
  public void onCommit(TestDevice device, WriteBatch batch) {
    changed.add(device);
    for (AuditEvent event : batch.events()) {
      if (event instanceof NoteEvent.NoteSaved saved) {
        // A progress check also repeats earlier requests, which a restored sender saves again.
        Note last = notes.get(notes.size() - 1);
        if (last.messageId == 0 && last.sender.equals(device)) {
          last.messageId = saved.messageId();
          last.priority = saved.priority();
          notesById.put(saved.messageId(), last);
        }
      } else if (event instanceof NoteEvent.NoteResealed resealed
          && notesById.containsKey(resealed.messageId())) {
        notesById.put(resealed.sealedId(), notesById.get(resealed.messageId()));
      }
    }
    listHeld(device).forEach(note -> note.wasHeldBack = true);
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    if (!world.disks.canLoad(device) || !changed.remove(device)) {
      return;
    }
    Map<Long, InboxEntry> entries = readEntries(device);
    listHeld(device).forEach(note -> checkMarked(device, note, entries, "held back"));
    for (InboxEntry entry : entries.values()) {
      Note note = notesById.get(entry.messageId());
      if (note != null && entry.message() != null) {
        checkMarked(device, note, entries, "shown");
        checkMarks(device, note, Objects.requireNonNull(entry.message()), entries);
      }
    }
    for (TestDevice sender : world.network.getDevices()) {
      world.assertTrue(
          countAnnounced(device, sender)
              <= countUrgent(
                  Set.copyOf(notes),
                  sender,
                  note -> note.wasHeldBack && !entries.containsKey(note.messageId)),
          "a note is announced that is shown, or that nobody has held back",
          device,
          sender);
    }
  }

  /** The restarts keep the device's own buffer from using the discarded tokens. */
  private void discardSpareTokens(TestDevice sender, long messageId) {
    sender.boot();
    world.tryCall(
        sender,
        services -> {
          CopyBuffer buffer =
              new CopyBuffer(
                  Internals.getKernel(services),
                  services.membership().getOwnIndexes(),
                  true,
                  new ChangeQueue());
          for (Copy copy : buffer.listCopies(stored -> stored.getMessageId() == messageId)) {
            buffer.setTokenCount(copy, 1, CopyHeld.Cause.DROPPED, CopyHeld.NO_PEER);
          }
          return services;
        });
    sender.boot();
  }

  private NoteRequest editRequest(TestDevice sender, NoteRequest request) {
    List<Note> targets =
        notes.stream()
            .filter(note -> note.sender.equals(sender) && note.messageId != 0)
            .filter(note -> note.request.destination().equals(request.destination()))
            .filter(note -> note.kind != Kind.RETRACTION)
            .toList();
    Kind kind =
        stopped || targets.isEmpty() || random.nextBoolean()
            ? Kind.ORIGINAL
            : Kind.values()[random.nextInt(1, sendsForms ? 4 : 3)];
    Note target =
        kind == Kind.ORIGINAL
            ? null
            : targets.get(targets.size() - 1 - random.nextInt(Math.min(4, targets.size())));
    NoteRequest edited =
        sendsForms ? createForm(request, kind == Kind.EDIT ? target : null) : request;
    if (target != null && kind != Kind.EDIT) {
      edited =
          kind == Kind.RETRACTION
              ? edited.toRetraction(target.messageId)
              : edited.withCorrectedIds(List.of(target.messageId));
    }
    notes.add(new Note(sender, edited, kind, target, world.network.getNowMicros()));
    return edited;
  }

  private NoteRequest createForm(NoteRequest request, @Nullable Note original) {
    String document =
        "<data id='form'><filler>%s</filler><meta><instanceID>%d</instanceID>%s</meta></data>"
            .formatted(
                "x".repeat(request.body().length / 2),
                notes.size(),
                original != null
                    ? "<deprecatedID>" + notes.indexOf(original) + "</deprecatedID>"
                    : "");
    return new NoteRequest(
            request.destination(),
            document.getBytes(UTF_8),
            request.priority(),
            request.ttlMicros(),
            "text/xml",
            request.idempotencyKey())
        .withAttachments(request.attachments());
  }

  /** Checks that the target of {@code note}, if {@code entries} show it, does not look valid. */
  private void checkMarked(
      TestDevice device, Note note, Map<Long, InboxEntry> entries, String state) {
    InboxEntry entry = note.target == null ? null : entries.get(note.target.messageId);
    InboxEntry.Message target = entry == null ? null : entry.message();
    if (target == null) {
      return;
    }
    List<Long> markIds =
        note.kind == Kind.RETRACTION ? listRetractionIds(target) : listCorrectionIds(target);
    world.assertTrue(
        !markIds.isEmpty(), "a note looks valid, although one is " + state, device, note);
    world.countEvent(note.kind + " " + state);
  }

  private void checkMarks(
      TestDevice device, Note note, InboxEntry.Message message, Map<Long, InboxEntry> entries) {
    for (long id : listRetractionIds(message)) {
      Note retraction = notesById.get(id);
      world.assertTrue(
          retraction == null
              || (retraction.kind == Kind.RETRACTION && note.equals(retraction.target)),
          "a note is retracted by one that does not name it",
          device,
          note);
    }
    for (long id : listCorrectionIds(message)) {
      Note correction = notesById.get(id);
      world.assertTrue(
          correction == null
              || (correction.kind != Kind.RETRACTION
                  && notes.indexOf(correction) > notes.indexOf(note)
                  && correction.findOriginal().equals(note.findOriginal())),
          "a note is corrected by one that is no later version of it",
          device,
          note);
      world.assertTrue(
          entries.containsKey(id) != Objects.equals(message.missingCorrectionId(), id),
          "a correction is both shown and missing, or neither",
          device,
          note);
    }
  }

  private static List<Long> listRetractionIds(InboxEntry.Message message) {
    return Stream.of(message.retractionId(), message.disputedRetractionId())
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<Long> listCorrectionIds(InboxEntry.Message message) {
    return Stream.of(
            message.correctionId(), message.disputedCorrectionId(), message.missingCorrectionId())
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Note> listHeld(TestDevice device) {
    return Inbox.readHeldBackIds(device.getStore()).stream()
        .map(notesById::get)
        .filter(Objects::nonNull)
        .toList();
  }

  private static Map<Long, InboxEntry> readEntries(TestDevice device) {
    Map<Long, InboxEntry> entries = new HashMap<>();
    TestApp.readInbox(device).forEach(entry -> entries.put(entry.messageId(), entry));
    return entries;
  }

  private static long countUrgent(Set<Note> notes, TestDevice sender, Predicate<Note> filter) {
    return notes.stream()
        .filter(note -> note.sender.equals(sender) && note.priority == Priority.URGENT)
        .filter(filter)
        .count();
  }

  private static long countAnnounced(TestDevice device, TestDevice sender) {
    return device.read(services -> services.messages().listWaitingNotes()).stream()
        .filter(waiting -> waiting.sender().index() == sender.getIndex())
        .mapToLong(WaitingNotes::urgentCount)
        .sum();
  }
}
