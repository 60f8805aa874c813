package org.vikela.core.burn;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.CommitHeaders;
import org.vikela.core.kernel.Fenced;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.platform.AuditEvent;
import org.vikela.core.platform.WriteBatch;
import org.vikela.core.testing.TestDevice;

/** Promises 1 and 5: a saved note stays stored until a true outcome is reported, once. */
final class OutboxChecker {
  private final World world;
  private final List<Submission> submissions;
  private final CopyChecker copies;
  private final Map<Long, Submission> notesById = new HashMap<>();

  /** The highest incarnation that a fence has given each device. */
  private final Map<TestDevice, Long> fencedIncarnations = new HashMap<>();

  OutboxChecker(World world, List<Submission> submissions, CopyChecker copies) {
    this.world = world;
    this.submissions = submissions;
    this.copies = copies;
  }

  /** Records the sealed forms that a commit created. Only the latest call can have saved a note. */
  void recordCommit(TestDevice device, WriteBatch batch) {
    Cancellation.recordCommit(
        world,
        device,
        batch,
        (messageId, cancellation) ->
            Objects.requireNonNull(notesById.get(messageId)).cancellation = cancellation);
    for (AuditEvent event : batch.events()) {
      if (event instanceof Fenced fenced) {
        fencedIncarnations.merge(device, fenced.incarnation(), Math::max);
      } else if (event instanceof NoteEvent.NoteSaved saved) {
        Submission note = submissions.get(submissions.size() - 1);
        notesById.put(saved.messageId(), note);
        note.forms.add(
            new Submission.SealedForm(
                saved.messageId(),
                saved.incarnation(),
                saved.destinationIncarnation(),
                note.epoch,
                saved.sequence(),
                world.disks.getHead(device)));
      } else if (event instanceof NoteEvent.NoteResealed resealed) {
        List<Submission.SealedForm> forms =
            Objects.requireNonNull(notesById.get(resealed.messageId())).forms;
        forms.add(
            new Submission.SealedForm(
                resealed.sealedId(),
                forms.get(0).incarnation(),
                resealed.destinationIncarnation(),
                CommitHeaders.readEpoch(batch),
                resealed.sequence(),
                world.disks.getHead(device)));
        world.countEvent("note readdressed");
      }
    }
  }

  void checkOutbox(TestDevice sender, Messages messages) {
    Map<Long, OutboxEntry> entries = new LinkedHashMap<>();
    messages
        .listOutbox(0, Integer.MAX_VALUE)
        .forEach(entry -> entries.put(entry.messageId(), entry));
    for (Submission note : submissions) {
      if (note.sender.equals(sender) && note.entry != null) {
        OutboxEntry entry = entries.remove(note.entry.messageId());
        note.erased = entry == null;
        if (entry == null) {
          world.assertTrue(
              !world.disks.hasCommit(sender, note.forms.get(0).commit()),
              "a saved note is lost",
              note);
        } else {
          checkEntry(note, entry);
        }
      }
    }
    // The rest were saved by calls that a crash left unanswered.
    for (OutboxEntry entry : entries.values()) {
      Submission note = Objects.requireNonNull(notesById.get(entry.messageId()));
      world.assertTrue(note.entry == null, "one call saved two notes", note, entry);
      checkEntry(note, entry);
    }
  }

  void checkEntry(Submission note, OutboxEntry entry) {
    OutboxState previous = note.entry == null ? OutboxState.SAVED : note.entry.state();
    if (previous != entry.state()) {
      world.countEvent("note " + entry.state());
      world.assertTrue(
          previous == OutboxState.SAVED
              || entry.state() == OutboxState.DELIVERED
              || !world.disks.hasCommit(note.sender, note.stateCommit),
          "a reported state changed",
          note,
          entry);
      note.stateCommit = world.disks.getHead(note.sender);
    }
    note.entry = entry;
    note.observedMicros = world.network.getNowMicros();
    boolean truthful =
        switch (entry.state()) {
          case SAVED ->
              note.forms.stream().anyMatch(form -> copies.isHeld(note.sender, form.sealedId()));
          case DELIVERED -> note.shown;
          case CANCELLED ->
              Objects.requireNonNull(note.cancellation).mayBeUndone(world, note.sender)
                  || (!note.shown
                      && world.network.getDevices().stream()
                          .noneMatch(device -> copies.isHeld(device, entry.messageId())));
          case EXPIRED_UNCONFIRMED ->
              entry.reason() == UndeliverableReason.SENDER_REVOKED
                  ? hasCause(note, UndeliverableReason.SENDER_REVOKED)
                  : note.observedMicros >= note.getExpiryMicros();
          case UNDELIVERABLE -> hasCause(note, Objects.requireNonNull(entry.reason()));
        };
    world.assertTrue(truthful, "the outbox state is wrong", note);
    world.assertTrue(
        note.isAtLeastAsOldAs(entry.age(), note.observedMicros),
        "the lower bound exceeds the age",
        note);
  }

  /** Judges by the last sealed form that the sender's present disk has. */
  private boolean hasCause(Submission note, UndeliverableReason reason) {
    Submission.SealedForm form =
        note.forms.stream()
            .filter(each -> world.disks.hasCommit(note.sender, each.commit()))
            .reduce((first, second) -> second)
            .orElseThrow();
    long addressedGeneration = Member.getGenerationOf(form.destinationIncarnation());
    return switch (reason) {
      case DESTINATION_RESET ->
          world.hasLostDiskSince(note.destination, 0)
              && fencedIncarnations.getOrDefault(note.destination, 0L)
                  > form.destinationIncarnation();
      case DESTINATION_REPLACED -> World.getGeneration(note.destination) > addressedGeneration;
      case DESTINATION_REVOKED ->
          world.revokedGenerations.getOrDefault(note.destination, -1) >= addressedGeneration;
      case DAMAGED -> false;
      case SENDER_REVOKED ->
          world.isWithdrawn(note.sender, Member.getGenerationOf(form.incarnation()));
    };
  }
}
