package org.vikela.core.burn;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.MessageInspector;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Replication;
import org.vikela.core.message.api.StoredCopy;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;

/**
 * After a {@link FacilityRun}'s faults stop: members agree, live notes are confirmed, nothing
 * stays.
 */
record FacilityProgressCheck(
    FacilityRun run,
    World world,
    List<FacilityNote> notes,
    FacilityChecker checker,
    FacilityAttachmentChecker attachments,
    @Nullable CorrectionWorkload corrections,
    @Nullable HubWorkload hubs,
    boolean hasRetention) {
  void verifyProgress() {
    for (TestDevice device : world.listEnrolled()) {
      if (run.listMembers().size() < 2 && !run.listMembers().contains(device)) {
        run.addMember(device);
      }
    }
    run.faults.getAuthority().pushRoster(world.network.getDevices().toArray(TestDevice[]::new));
    if (corrections != null) {
      corrections.stopEditing();
    }
    if (hubs != null) {
      verifyProgressOverHubs(hubs);
    }
    if (run.gateways != null) {
      verifyProgressOverGateways(run.gateways);
    }
    if (corrections != null) {
      meetMembers(run.listMembers());
      corrections.verifyNoticesAgree(run.listMembers());
    }
    List<FacilityNote> live = notes.stream().filter(this::isLiveAtSender).toList();
    List<FacilityNote> deliverable = notes.stream().filter(this::isDeliverable).toList();
    meetMembers();
    live.forEach(this::verifyConfirmed);

    long idleMicros = NoteWorkload.MAX_TTL_MICROS + Micros.DAY;
    world.network.runFor(idleMicros);
    verifyNoCopies((device, copy) -> checker.isInGracePeriod(device, copy, idleMicros));
    List<FacilityNote> probes =
        world.listEnrolled().stream().map(sender -> run.sendNote(sender, Micros.DAY)).toList();
    meetMembers();
    probes.forEach(this::verifyConfirmed);
    deliverable.forEach(this::verifyShown);
    Map<TestDevice, Map<Long, String>> inboxes = new LinkedHashMap<>();
    run.listMembers().forEach(member -> inboxes.put(member, NoteStates.readStates(member)));
    for (FacilityNote note : notes) {
      Map<TestDevice, String> sharedStates = new LinkedHashMap<>();
      inboxes.forEach(
          (member, inbox) ->
              sharedStates.put(member, inbox.getOrDefault(note.messageId, "absent")));
      note.localDeleters.forEach(member -> sharedStates.remove(member, "deleted"));
      // Retention spares unread notes, and each member applies it by herself.
      if (hasRetention && note.readByMember && sharedStates.values().removeIf("deleted"::equals)) {
        world.countEvent(note.deletedByMember ? "note deleted" : "note erased by retention");
      }
      if (NoteStates.hasUnsharedCorrection(note, notes, inboxes)) {
        sharedStates.replaceAll((member, state) -> NoteStates.omitCorrectionId(state));
      }
      Collection<String> states = sharedStates.values();
      world.assertTrue(
          note.deletedByMember || !states.contains("deleted"),
          "a note that no member deleted is erased",
          note);
      world.assertTrue(
          new HashSet<>(states).size() <= 1,
          "the members' inboxes differ",
          note,
          run.listMembers(),
          states);
      if (states.contains("absent") && !world.revoked.contains(note.sender)) {
        checker.warnings.verifyLostNote(note, run.listMembers());
      } else if (!world.revoked.contains(note.sender)) {
        checker.warnings.countSurvivingNote(note);
      }
      if (states.contains("absent")) {
        world.assertTrue(
            world.listEnrolled().stream().noneMatch(device -> showsValidNote(device, note)),
            "a former member has a note that the members lack",
            note);
      } else {
        // A sender has its own attachments, whether or not they reached the facility.
        attachments.verifyConvergence(
            note,
            sharedStates.keySet().stream().filter(member -> !member.equals(note.sender)).toList());
      }
    }
  }

  private static boolean showsValidNote(TestDevice device, FacilityNote note) {
    return TestApp.readInbox(device).stream()
        .filter(entry -> entry.kind() == InboxEntry.Kind.MESSAGE)
        .map(entry -> Objects.requireNonNull(entry.message()))
        .anyMatch(
            message ->
                message.messageId() == note.messageId
                    && Stream.of(
                            message.retractionId(),
                            message.disputedRetractionId(),
                            message.rejectedRetractionId(),
                            message.correctionId(),
                            message.disputedCorrectionId(),
                            message.missingCorrectionId())
                        .allMatch(Objects::isNull));
  }

  /** Some member gets every live note, and its sender the receipt, although no devices meet. */
  private void verifyProgressOverHubs(HubWorkload workload) {
    List<FacilityNote> live =
        notes.stream()
            .filter(note -> isLiveAtSender(note) && workload.outlivesProgress(note.expiryMicros))
            .toList();
    workload.verifyProgress(
        () -> {
          for (FacilityNote note : live) {
            world.countEvent("note verified over hubs");
            world.assertTrue(
                TestApp.getState(note.sender, note.messageId) != OutboxState.SAVED,
                "a live note was not confirmed over hubs",
                note);
          }
        });
  }

  /**
   * Returns whether a member holds {@code note} back, or its sender has a live copy of any kind.
   */
  private boolean isDeliverable(FacilityNote note) {
    return hasLiveCopy(note)
        || run.listMembers().stream()
            .anyMatch(member -> Inbox.readHeldBackIds(member.getStore()).contains(note.messageId));
  }

  private boolean hasLiveCopy(FacilityNote note) {
    return !world.revoked.contains(note.sender)
        && note.cancellation == null
        && note.expiryMicros > world.network.getNowMicros() + Micros.HOUR
        && TestApp.getTokenCount(note.sender, note.messageId) > 0;
  }

  /**
   * Only time ends the copies of a delivered note whose second receipt a device never gets, and the
   * repeats of a status that gets no receipt.
   */
  void verifyGracePeriodEnds() {
    world.network.runFor(3 * Micros.DAY);
    verifyNoCopies(StatusWorkload::isUnexpiredStatus);

    if (StatusWorkload.runUntilRepeatsEnd(world)) {
      verifyNoCopies((device, copy) -> false);
    }
  }

  private void verifyNoCopies(BiPredicate<TestDevice, StoredCopy> hasGracePeriod) {
    for (TestDevice device : world.network.getDevices()) {
      List<StoredCopy> copies = MessageInspector.listCopies(device.getStore());
      world.assertTrue(
          copies.stream().allMatch(copy -> hasGracePeriod.test(device, copy)),
          "copies outlived every expiry",
          device,
          copies);
      copies.forEach(copy -> world.countEvent("copy in its grace period"));
      if (!copies.stream().allMatch(copy -> StatusWorkload.isUnexpiredStatus(device, copy))) {
        world.countEvent("note in its grace period");
      }
    }
  }

  private boolean isLiveAtSender(FacilityNote note) {
    return hasLiveCopy(note)
        // A restored member can hold back a note that it wrote on the lost disk, which is no own
        // copy.
        && !Inbox.readHeldBackIds(note.sender.getStore()).contains(note.messageId)
        && !TestApp.getOutboxEntry(note.sender, note.messageId).deleted();
  }

  private void verifyConfirmed(FacilityNote note) {
    OutboxEntry entry = TestApp.getOutboxEntry(note.sender, note.messageId);
    if (run.listMembers().stream()
                .filter(member -> !NoteStates.hasDeletedLocally(member, note))
                .count()
            < 2
        && !hasReplication(note.sender, entry, Replication.CONFIRMED)) {
      // Her tombstone refuses the note and is no copy, so the sender must be told of one holder.
      world.assertTrue(
          hasReplication(note.sender, entry, Replication.PENDING),
          "a note with one holder is not pending",
          note,
          entry);
      world.countEvent("note deleted by a readmitted member");
    } else if (!hasReplication(note.sender, entry, Replication.CONFIRMED)) {
      world.assertTrue(
          hasReplication(note.sender, entry, Replication.PENDING)
              && checker.awaitsDeletedAttachment(note, run.listMembers()),
          "a live note got no second receipt",
          note,
          entry);
      world.countEvent("note awaits a deleted attachment");
    }
    verifyShown(note);
  }

  private static boolean hasReplication(
      TestDevice sender, OutboxEntry entry, Replication expected) {
    return sender.read(services -> services.messages().findReplication(entry) == expected);
  }

  /** A second receipt from before the faults ended may stand for two disks that were then lost. */
  private void verifyShown(FacilityNote note) {
    boolean everyHolderLost =
        note.holders.stream()
            .allMatch(
                holder ->
                    !checker.hasAppendCommit(holder, note)
                        || !run.listMembers().contains(holder)
                        || note.localDeleters.contains(holder));
    world.assertTrue(
        run.listMembers().stream()
                .allMatch(member -> NoteStates.readStates(member).containsKey(note.messageId))
            || (everyHolderLost && note.replicated),
        "a member lacks a confirmed or deliverable note",
        note);
  }

  /** Every device meets every member three times, as the first session may end in a fence. */
  private void meetMembers() {
    meetMembers(world.listEnrolled());
  }

  private void meetMembers(List<TestDevice> visitors) {
    for (int round = 0; round < 3; round++) {
      for (TestDevice member : run.listMembers()) {
        visitors.stream()
            .filter(device -> !device.equals(member))
            .forEach(device -> world.network.runSessions(device, member));
      }
    }
  }

  /** Each device's new urgent note is confirmed, after all its predecessors, although none meet. */
  private void verifyProgressOverGateways(GatewayWorkload workload) {
    BiFunction<TestDevice, NoteRequest, NoteRequest> previousEditor = world.requestEditor;
    world.requestEditor =
        (sender, request) -> previousEditor.apply(sender, GatewayWorkload.makeUrgent(request));
    List<FacilityNote> probes =
        world.listEnrolled().stream()
            .map(sender -> run.sendNote(sender, NoteWorkload.MAX_TTL_MICROS))
            .toList();
    world.requestEditor = previousEditor;
    workload.connectAllPairs();
    for (FacilityNote note : probes) {
      world.countEvent("note verified over gateways");
      world.assertTrue(
          TestApp.getState(note.sender, note.messageId) != OutboxState.SAVED,
          "a live note was not confirmed over gateways",
          note);
    }
    workload.removeModems();
  }
}
