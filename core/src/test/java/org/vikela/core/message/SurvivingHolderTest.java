package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.Replication;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestStatuses;

/** A delivered note has a surviving holder, or its sender has a warning. The inboxes decide. */
class SurvivingHolderTest extends FacilityFixture {
  private static final Attachment PHOTO = TestAttachments.createPhoto("wound.jpg", 3_000);
  private static final int STEP_COUNT = 40;

  private final List<TestDevice> nurses = List.of(dayNurse, nightNurse, newNurse);
  private final List<TestDevice> members = new ArrayList<>(List.of(dayNurse, nightNurse));

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("surviving_holder.seed_count", 20));
  }

  /** The clinic's nurses change, and {@code secondCarrier} is a clinic of one device. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyLostNoteWarnsAndTheNextReceiptEndsTheOtherWarnings(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<TestDevice> receivers = List.of(dayNurse, nightNurse, newNurse, secondCarrier);
    Map<TestDevice, MemoryStore> backups = new HashMap<>();
    List<Long> ids = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      TestDevice receiver = receivers.get(random.nextInt(receivers.size()));
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3, 4 -> {
          String address = receiver.equals(secondCarrier) ? receiver.getDeviceId() : CLINIC;
          ids.add(
              random.nextBoolean()
                  ? TestAttachments.sendReferral(worker, address, PHOTO)
                  : TestAttachments.sendReferral(worker, address));
          network.runSessions(worker, receiver);
        }
        case 5, 6 -> {
          int first = random.nextInt(nurses.size());
          network.runSessions(
              nurses.get(first), nurses.get((first + 1) % nurses.size()), carrier, worker);
        }
        case 7 -> backups.put(receiver, receiver.getStore().takeSnapshot());
        case 8 -> {
          NoteFixture.restoreAndBoot(
              receiver, backups.getOrDefault(receiver, new MemoryStore()).takeSnapshot());
        }
        case 9 -> changeMembership(nurses.get(random.nextInt(nurses.size())));
        case 10 -> sendNote(worker, "expires unseen", Priority.ROUTINE, Micros.SECOND);
        default -> network.runFor(random.nextLong(12 * Micros.DAY));
      }
      network.runFor(Micros.MINUTE);
    }
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
    meetInPairs(receivers);
    ids.removeIf(id -> TestApp.getState(worker, id) != OutboxState.DELIVERED);

    assertThat(ids).allMatch(id -> isHeldWhole(id) || isWarned(id), "has a holder or a warning");

    sendNote("next");
    TestApp.sendNote(worker, secondCarrier, "next");
    meetInPairs(receivers);
    for (long id : ids) {
      boolean mayBeLost = isWarned(id) && findReplication(worker, id) != Replication.UNCONFIRMED;
      assertThat(isHeldWhole(id) || isWarned(id)).as("holder or warning of %d", id).isTrue();
      assertThat(isHeldWhole(id) && mayBeLost).as("false warning of %d", id).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmedNoteWarnsOnlyOnceBothHoldersAreLost(boolean firstHolderFirst) {
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse, nightNurse, dayNurse, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    network.runFor(100 * Micros.DAY);

    authority.revokeDevice(firstHolderFirst ? dayNurse : nightNurse, worker);
    assertThat(isWarned(messageId)).isFalse();
    authority.revokeDevice(firstHolderFirst ? nightNurse : dayNurse, worker);

    assertThat(isWarned(messageId)).isTrue();
  }

  @Test
  void memberRecoversFromRemovedMembersTheNotesButNotTheirMarks() {
    long deletedId = sendNote("deleted by a removed member");
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    long retractedId = sendNote("wrong patient");
    TestApp.retractNote(worker, retractedId, "");
    addMember(newNurse);
    members.replaceAll(removed -> newNurse);
    removeMember(dayNurse, newNurse);
    removeMember(nightNurse, newNurse);
    network.runSessions(worker, dayNurse, nightNurse, dayNurse, worker);
    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.CONFIRMED);
    new TestInbox(dayNurse).deleteEntry(1);
    new TestInbox(dayNurse).markEntries(TestInbox.FORWARDED, 2);
    sendNote(newNurse, "for members only", Priority.ROUTINE, Micros.DAY);

    network.runSessions(dayNurse, newNurse, nightNurse);

    assertThat(List.of(deletedId, messageId)).allMatch(this::isHeldWhole);
    assertThat(isHeldWhole(retractedId)).isFalse();
    assertThat(TestApp.readInbox(newNurse)).noneMatch(entry -> entry.marks().forwarded());
    assertThat(readEntries(dayNurse)).doesNotContain("for members only");
    network.runSessions(newNurse, worker);
    assertThat(isWarned(messageId)).isTrue();
    sendNote("next");
    network.runSessions(worker, newNurse);
    assertThat(isWarned(messageId)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredCorrectionMarksTheFirstVersionEvenIfItIsRetracted(boolean isRetracted) {
    long firstId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, nightNurse);
    if (isRetracted) {
      network.runSessions(nightNurse, dayNurse);
    }
    NoteRequest request =
        new NoteRequest(CLINIC, new byte[] {50}, Priority.ROUTINE, Micros.DAY, "", null)
            .withCorrectedIds(List.of(firstId));
    long correctionId = worker.call(services -> TestStatuses.sendSeenNote(services, request));
    network.runSessions(worker, nightNurse);
    Long retractionId = null;
    if (isRetracted) {
      retractionId = TestApp.retractNote(worker, correctionId, "wrong patient");
      network.runSessions(worker, nightNurse);
    }
    network.runFor(30 * Micros.DAY);
    members.remove(nightNurse);
    removeMember(nightNurse, dayNurse, nightNurse);

    network.runSessions(nightNurse, dayNurse);

    assertThat(isHeldWhole(firstId)).isTrue();
    assertThat(TestApp.getMessage(dayNurse, firstId).correctionId()).isEqualTo(correctionId);
    assertThat(TestApp.getMessage(dayNurse, correctionId).retractionId()).isEqualTo(retractionId);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 16, 17, 50})
  void consecutiveReceiptsCoverTheNotesBetweenExpiredOnes(int expiredCount) {
    assertThat(countWarningsAfterHandover(expiredCount)).isZero();
  }

  @Test
  @ExpectedToFail(message = "warnings before 256 expired notes")
  void receiptsCoverTheNotesBeforeHundredsOfExpiredOnes() {
    assertThat(countWarningsAfterHandover(270)).as("warnings before 256 expired notes").isZero();
  }

  @Test
  void successorsReceiptCoversALongHistoryAfterARestart() {
    List<Long> ids = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      ids.add(sendNote("referral " + index));
    }
    network.runSessions(worker, dayNurse, nightNurse, worker);
    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, newNurse, worker);
    for (int index = 0; index < 2; index++) {
      sendNote("later");
      network.runSessions(worker, newNurse);
      newNurse.boot();
    }
    worker.boot();

    removeMember(dayNurse, worker);
    removeMember(nightNurse, worker);

    assertThat(ids).noneMatch(this::isWarned);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retractionThatARestoreLostCanBeRepeated(boolean isInBackup) {
    long messageId = TestApp.sendNote(worker, secondCarrier, "referral");
    network.runSessions(worker, secondCarrier);
    MemoryStore earlyBackup = secondCarrier.getStore().takeSnapshot();
    long retractionId = TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, secondCarrier);
    NoteFixture.restoreAndBoot(
        secondCarrier, isInBackup ? secondCarrier.getStore().takeSnapshot() : earlyBackup);

    network.runSessions(worker, secondCarrier);
    TestApp.sendNote(worker, secondCarrier, "next");
    network.runSessions(worker, secondCarrier);
    assertThat(findRetractionState(messageId))
        .isEqualTo(isInBackup ? OutboxState.DELIVERED : OutboxState.UNDELIVERABLE);

    long repeatId = TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, secondCarrier);

    assertThat(repeatId == retractionId).isEqualTo(isInBackup);
    assertThat(findRetractionState(messageId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(TestApp.getMessage(secondCarrier, messageId).retractionId()).isEqualTo(repeatId);
  }

  @Test
  void noteThatAMembersUndetectedRestoreLostWarns() {
    removeMember(nightNurse, worker, dayNurse);
    members.remove(nightNurse);
    Runnable restorer = NoteFixture.backUpWithCounter(dayNurse);
    long messageId = sendNote("referral");
    network.runSessions(worker, carrier, dayNurse, carrier, worker);
    restorer.run();
    wipeDevice(carrier);

    sendNote("next");
    network.runSessions(worker, secondCarrier, dayNurse, secondCarrier, worker);

    assertThat(isHeldWhole(messageId) || isWarned(messageId))
        .as("warning of an undetected restore")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unconfirmedNoteWarnsOnlyUntilTwoMembersCoverIt(boolean isDeleted) {
    long messageId = TestAttachments.sendReferral(worker, CLINIC, PHOTO);
    network.runSessions(worker, dayNurse, worker);
    if (isDeleted) {
      new TestInbox(dayNurse).deleteEntry(1);
    }
    network.runFor(30 * Micros.DAY);
    sendNote("next");
    network.runSessions(worker, dayNurse, worker);
    assertThat(isWarned(messageId)).isTrue();

    network.runSessions(dayNurse, nightNurse);
    network.runFor(30 * Micros.DAY);
    sendNote("last");
    network.runSessions(worker, nightNurse, worker);

    assertThat(findReplication(worker, messageId)).isEqualTo(Replication.UNCONFIRMED);
    assertThat(isWarned(messageId)).isFalse();
    authority.revokeDevice(dayNurse, worker);
    assertThat(isWarned(messageId)).isFalse();
    addMember(newNurse);
    authority.revokeDevice(nightNurse, worker);
    assertThat(isWarned(messageId)).isTrue();
  }

  @Test
  void retentionSparesAWarnedNoteUntilItIsDismissed() {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse, worker);
    addMember(newNurse);
    removeMember(dayNurse);
    removeMember(nightNurse);
    authority.getAuthority().setSettings(new ProgramSettings(Micros.DAY / Micros.SECOND));
    authority.pushRoster(worker);
    network.runFor(30 * Micros.DAY);
    assertThat(TestApp.getOutboxEntry(worker, messageId).deleted()).isFalse();

    worker.call(services -> services.messages().setDismissed(messageId, true));
    network.runFor(Micros.DAY);

    assertThat(TestApp.getOutboxEntry(worker, messageId).deleted()).isTrue();
  }

  /** Every second note expires. The successor then issues one receipt for each page of runs. */
  private long countWarningsAfterHandover(int expiredCount) {
    List<Long> ids = new ArrayList<>(List.of(sendNote("first")));
    for (int index = 0; index < expiredCount; index++) {
      sendNote(worker, "expires unseen", Priority.ROUTINE, Micros.SECOND);
      ids.add(sendNote("referral " + index));
      network.runFor(Micros.MINUTE);
      network.runSessions(worker, dayNurse);
    }
    network.runSessions(dayNurse, nightNurse, worker);
    network.runFor(30 * Micros.DAY);
    addMember(newNurse);
    network.runSessions(newNurse, dayNurse);
    members.replaceAll(removed -> newNurse);
    removeMember(dayNurse, worker, newNurse);
    removeMember(nightNurse, worker, newNurse);
    assertThat(ids).allMatch(this::isWarned);
    for (int index = 0; index <= expiredCount / 12; index++) {
      sendNote("next");
      network.runSessions(worker, newNurse);
    }
    return ids.stream().filter(this::isWarned).count();
  }

  private void changeMembership(TestDevice nurse) {
    if (!members.contains(nurse)) {
      members.add(nurse);
      addMember(nurse);
    } else if (members.size() > 1) {
      members.remove(nurse);
      removeMember(nurse, members.get(0));
    }
  }

  private void meetInPairs(List<TestDevice> receivers) {
    for (int round = 0; round < 2; round++) {
      network.runSessions(dayNurse, nightNurse, newNurse, dayNurse);
      receivers.forEach(receiver -> network.runSessions(receiver, worker));
    }
  }

  private boolean isHeldWhole(long messageId) {
    return Stream.concat(members.stream(), Stream.of(secondCarrier))
        .anyMatch(
            device ->
                TestApp.readInbox(device).stream()
                    .filter(entry -> entry.message() != null)
                    .filter(entry -> Objects.equals(entry.messageId(), messageId))
                    .anyMatch(entry -> hasAttachments(device, entry)));
  }

  private static boolean hasAttachments(TestDevice device, InboxEntry entry) {
    return device.read(
        services ->
            services.messages().getAttachments().listReceived(entry).items().stream()
                .allMatch(item -> item.state() == AttachmentState.COMPLETE));
  }

  private boolean isWarned(long messageId) {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    return worker.read(services -> services.messages().isLossSuspected(entry));
  }

  private @Nullable OutboxState findRetractionState(long messageId) {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    return worker.read(services -> services.messages().getRecalls().findRetractionState(entry));
  }
}
