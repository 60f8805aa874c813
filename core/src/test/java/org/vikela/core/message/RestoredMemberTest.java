package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;

/** A member who is restored with her counter, and has no witness, learns that from headers. */
class RestoredMemberTest extends FacilityFixture {
  static LongStream listSeeds() {
    // In the listed seeds, the sender needs several unverified positions of one member.
    return LongStream.concat(
        LongStream.of(56, 57, 303, 336, 349, 400, 470),
        LongStream.range(0, Long.getLong("restored_member.seed_count", 20)));
  }

  /** The members never meet. Only restores that lose a delivered note may cause a fence. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyNoteThatARestoreLostWarns(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    addMember(newNurse);
    authority.pushRoster(network.getDevices().toArray(TestDevice[]::new));
    List<TestDevice> members = List.of(dayNurse, nightNurse, newNurse);
    List<Long> ids = new ArrayList<>();
    int backupStep = random.nextInt(6);
    int restoreStep = backupStep + 1 + random.nextInt(6);
    Runnable restorer = () -> {};
    for (int step = 0; step < 12; step++) {
      if (step == backupStep) {
        restorer = NoteFixture.backUpWithCounter(dayNurse);
      } else if (step == restoreStep) {
        restorer.run();
      }
      if (random.nextInt(4) == 0) {
        worker.boot();
      }
      ids.add(
          random.nextBoolean()
              ? sendNote("referral")
              : TestAttachments.sendReferral(
                  worker, CLINIC, TestAttachments.createPhoto("wound.jpg", 300)));
      carryWithoutWitness(members.get(random.nextInt(members.size())));
      network.runFor(random.nextLong(12 * Micros.DAY));
    }
    for (int count = 0; count < 4; count++) {
      sendNote("next");
      carryWithoutWitness(dayNurse);
    }

    ids.removeIf(id -> TestApp.getState(worker, id) != OutboxState.DELIVERED);
    assertThat(ids).isNotEmpty();
    for (long id : ids) {
      assertThat(members.stream().anyMatch(member -> hasNote(member, id)) || isFenced(dayNurse))
          .as("holder of %d, or a fence", id)
          .isTrue();
      assertThat(members.stream().anyMatch(member -> hasNote(member, id)) || isWarned(id))
          .as("holder or warning of %d", id)
          .isTrue();
    }
    assertThat(List.of(nightNurse, newNurse)).noneMatch(RestoredMemberTest::isFenced);
  }

  /** The second note states nothing about the first, and its receipt names the restored disk. */
  @Test
  void laterReceiptOfTheRestoredDiskDoesNotHideTheLoss() {
    Runnable restorer = NoteFixture.backUpWithCounter(dayNurse);
    long lostId = sendNote("lost");
    network.runSessions(worker, carrier, dayNurse, carrier);
    long secondId = sendNote("saved before the receipt came");
    network.runSessions(carrier, worker);
    restorer.run();
    wipeDevice(carrier);
    discardSpareTokens(copy -> copy.getMessageId() == lostId);
    network.runSessions(worker, secondCarrier, dayNurse, secondCarrier, worker);
    assertThat(TestApp.getState(worker, secondId)).isEqualTo(OutboxState.DELIVERED);
    assertThat(hasNote(dayNurse, lostId)).isFalse();
    assertThat(isFenced(dayNurse)).isFalse();

    sendNote("next");
    network.runSessions(worker, secondCarrier, dayNurse, secondCarrier, worker);

    assertThat(isFenced(dayNurse)).isTrue();
    assertThat(hasNote(dayNurse, lostId) || isWarned(lostId)).isTrue();
  }

  @Test
  void lostNoteBetweenAKeptAndARedeliveredOneWarns() {
    verifyWarningOfMiddleNote(1);
  }

  /** The sender keeps the first three and the last of the positions that no header has stated. */
  @Test
  @ExpectedToFail(message = "warning of the middle note")
  void lostNoteInALongBatchWarns() {
    verifyWarningOfMiddleNote(4);
  }

  private void verifyWarningOfMiddleNote(int keptCount) {
    for (int count = 0; count < keptCount; count++) {
      sendNote("kept");
    }
    network.runSessions(worker, carrier, dayNurse);
    Runnable restorer = NoteFixture.backUpWithCounter(dayNurse);
    long lostId = sendNote(worker, "lost", Priority.ROUTINE, Micros.HOUR);
    sendNote("delivered again");
    network.runSessions(worker, secondCarrier, dayNurse, carrier, worker, secondCarrier);
    assertThat(TestApp.getState(worker, lostId)).isEqualTo(OutboxState.DELIVERED);
    restorer.run();
    wipeDevice(carrier);
    wipeDevice(secondCarrier);
    removeMember(nightNurse, worker, dayNurse, carrier);
    network.runFor(Micros.DAY);
    carryWithoutWitness(dayNurse);

    for (int count = 0; count < 4; count++) {
      sendNote("next");
      carryWithoutWitness(dayNurse);
    }

    assertThat(hasNote(dayNurse, lostId) || isWarned(lostId))
        .as("warning of the middle note")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleaguesCopyFencesOnlyAMemberWhoLostANote(boolean isInBackup) {
    Runnable earlyRestorer = NoteFixture.backUpWithCounter(dayNurse);
    long messageId = sendNote("referral");
    carryWithoutWitness(dayNurse);
    network.runFor(12 * Micros.DAY);
    (isInBackup ? NoteFixture.backUpWithCounter(dayNurse) : earlyRestorer).run();
    sendNote("next");
    network.runSessions(worker, nightNurse, worker);
    network.runFor(12 * Micros.DAY);

    network.runSessions(nightNurse, dayNurse);

    assertThat(isFenced(dayNurse)).isEqualTo(!isInBackup);
    assertThat(hasNote(dayNurse, messageId)).isEqualTo(isInBackup);
  }

  private void carryWithoutWitness(TestDevice member) {
    network.runSessions(worker, carrier, member, carrier, worker);
    wipeDevice(carrier);
    authority.pushRoster(carrier);
  }

  private static boolean hasNote(TestDevice member, long messageId) {
    return TestApp.readInbox(member).stream()
        .anyMatch(entry -> entry.message() != null && Objects.equals(entry.messageId(), messageId));
  }

  private static boolean isFenced(TestDevice device) {
    return device.read(services -> Internals.getKernel(services).getIncarnation() > 1);
  }

  private boolean isWarned(long messageId) {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    return worker.read(services -> services.messages().isLossSuspected(entry));
  }
}
