package org.vikela.core.burn;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.vikela.core.Services;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.inbox.StatusFacts;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/**
 * Once the faults end, the hospital has the clinic's warnings and photos, and its outcomes reach
 * the workers.
 */
record OnwardProgressCheck(
    OnwardRun run,
    World world,
    FaultInjector faults,
    List<TestDevice> nurses,
    List<TestDevice> doctors,
    Member hospital) {
  void verifyProgress() {
    faults.getAuthority().pushRoster(world.listEnrolled().toArray(TestDevice[]::new));
    // A warning can be lost with a disk until its sender's colleague takes over, and so can hers.
    for (int dayCount = 0; dayCount < 3; dayCount++) {
      meetEverybody();
      world.network.runFor(25 * Micros.HOUR);
    }
    meetEverybody();
    TestDevice nurse =
        nurses.stream().filter(world.listEnrolled()::contains).findFirst().orElseThrow();
    TestDevice doctor =
        doctors.stream().filter(world.listEnrolled()::contains).findFirst().orElseThrow();
    // A correction that has followed by itself is stated as sent onward once it is read.
    for (InboxEntry entry : TestApp.readInbox(nurse)) {
      new TestInbox(nurse).markEntries(TestInbox.READ, entry.index());
    }
    List<Runnable> outcomeChecks = new ArrayList<>();
    for (InboxEntry copy : doctor.read(run::listOnwardNotes)) {
      long referralId = copy.message().content().onward().referralId();
      InboxEntry referral =
          nurse
              .read(
                  services ->
                      Optional.ofNullable(
                          services.messages().getInbox().findEntryOrTombstone(referralId)))
              .orElse(null);
      if (referral == null
          || referral.status().statements().stream()
              .noneMatch(
                  statement ->
                      statement.id() == StatusFacts.deriveId(copy.messageId(), hospital.index()))) {
        world.assertTrue(
            nurses.stream()
                .anyMatch(
                    member -> world.hasLostDiskSince(member, 0) || world.revoked.contains(member)),
            "the clinic has forgotten an onward note",
            copy);
        continue;
      }
      verifyUpdates(nurse, referral, doctor, copy);
      String instructions =
          doctor.call(
              services ->
                  run.completeNote(
                      services, services.messages().getInbox().getEntry(copy.index())));
      outcomeChecks.add(() -> verifyOutcome(referral, instructions));
    }
    meetEverybody();
    outcomeChecks.forEach(Runnable::run);
  }

  private void verifyUpdates(
      TestDevice nurse, InboxEntry referral, TestDevice doctor, InboxEntry copy) {
    InboxEntry.Message message = referral.message();
    if (message == null) {
      return;
    }
    Onward.Kind warning =
        doctor
            .read(
                services ->
                    Optional.ofNullable(services.messages().findOriginWarning(copy.messageId())))
            .orElse(null);
    boolean retracted =
        copy.message().retractionId() != null || copy.message().disputedRetractionId() != null;
    world.countEvent(retracted ? "retraction applied at the hospital" : "no retraction");
    world.countEvent("warning " + warning);
    if (message.retractionId() != null) {
      world.assertTrue(
          retracted || warning == Onward.Kind.RETRACTED, "the hospital lacks a retraction", copy);
    } else if (message.correctionId() != null) {
      world.assertTrue(
          retracted || warning != null, "the hospital lacks a correction's warning", copy);
      world.countEvent("correction verified");
    } else if (warning == null
        && !retracted
        && world.diskLossMicros.isEmpty()
        && world.revoked.isEmpty()) {
      verifyPhotos(nurse.read(services -> listPhotoNames(services, referral)), doctor, copy);
    }
  }

  private void verifyPhotos(List<String> names, TestDevice doctor, InboxEntry copy) {
    List<String> ownNames = doctor.read(services -> listPhotoNames(services, copy));
    List<String> laterNames =
        doctor.read(
            services ->
                services.messages().readInbox(0, Integer.MAX_VALUE).stream()
                    .filter(
                        entry ->
                            entry.message() != null
                                && copy.messageId().equals(entry.message().content().inReplyTo()))
                    .flatMap(entry -> listPhotoNames(services, entry).stream())
                    .toList());
    for (String name : names) {
      world.assertTrue(
          ownNames.contains(name) || laterNames.contains(name),
          "the hospital lacks a photo",
          copy,
          name);
      boolean late =
          copy.message().content().attachments().stream()
              .noneMatch(attachment -> attachment.name().equals(name));
      world.countEvent(
          laterNames.contains(name)
              ? "late photo sent apart"
              : late ? "late photo added" : "photo verified");
    }
  }

  private void verifyOutcome(InboxEntry referral, String instructions) {
    TestDevice worker = world.network.getDevice(referral.sender().index());
    if (world.isWithdrawn(worker, Member.getGenerationOf(referral.incarnation()))) {
      return;
    }
    worker
        .read(
            services ->
                Optional.ofNullable(services.messages().findOutboxEntry(referral.messageId()))
                    .map(services.messages().getStatuses()::getStatus))
        .ifPresent(
            status -> {
              List<String> shown =
                  status.listValid().stream()
                      .map(NoteStatus.Statement::instructions)
                      .filter(text -> !text.isEmpty())
                      .toList();
              // A referral that was sent onward many times can have more instructions than a status
              // holds.
              world.assertTrue(
                  shown.contains(instructions)
                      || shown.size() >= StatusFacts.MAX_SENT_INSTRUCTION_COUNT,
                  "the worker lacks the hospital's instructions",
                  referral,
                  status);
              world.countEvent(
                  referral.deleted()
                      ? "outcome verified after a deletion"
                      : "outcome verified at the worker");
            });
  }

  private void meetEverybody() {
    List<TestDevice> devices = world.listEnrolled();
    for (int round = 0; round < 2; round++) {
      for (int first = 0; first < devices.size(); first++) {
        for (TestDevice second : devices.subList(first + 1, devices.size())) {
          world.network.runSessions(devices.get(first), second);
        }
      }
    }
  }

  private static List<String> listPhotoNames(Services services, InboxEntry entry) {
    return services.messages().getAttachments().listReceived(entry).items().stream()
        .filter(AttachmentList.Item::readable)
        .map(item -> item.descriptor().name())
        .toList();
  }
}
