package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.status.StatusSender;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** Any member repeats a statement that the note's sender has not confirmed. */
class RepeatedStatusTest extends FacilityFixture {
  private static final long PAST_EXPIRY_MICROS = StatusSender.TTL_MICROS + Micros.HOUR;

  private long messageId;

  @BeforeEach
  void deliverReferral() {
    NoteRequest request = NoteRequest.of(CLINIC, new byte[1], Priority.URGENT);
    messageId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, dayNurse, nightNurse, worker);
  }

  @ParameterizedTest
  @EnumSource(names = {"HANDLED", "SEEN", "ARRIVED"})
  void authorRepeatsAnExpiredStatusAlsoAfterARestart(ReferralState state) {
    setState(dayNurse, state);
    dayNurse.boot();
    network.runFor(PAST_EXPIRY_MICROS);
    assertThat(listOverdueIds()).containsExactly(messageId);

    network.runSessions(dayNurse, carrier, worker);

    assertThat(readSentStatus().findState()).isEqualTo(state);
    assertThat(listOverdueIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleagueRepeatsAnExpiredStatusAlsoAfterADeletion(boolean deleted) {
    setState(dayNurse, ReferralState.SEEN);
    network.runSessions(dayNurse, nightNurse);
    if (deleted) {
      new TestInbox(nightNurse).deleteEntry(1);
    }
    dayNurse.crash();
    network.runFor(PAST_EXPIRY_MICROS);

    network.runSessions(nightNurse, worker);

    assertThat(readSentStatus().statements())
        .extracting(NoteStatus.Statement::authorIndex)
        .containsExactly(dayNurse.getIndex());
    assertThat(listOverdueIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"revoked", "removed", "replaced", "wiped"})
  void colleagueRepeatsAStatusAsSoonAsItsAuthorsDiskIsLost(String loss) {
    setState(dayNurse, ReferralState.SEEN);
    network.runSessions(dayNurse, nightNurse);
    // Only the colleague can then give the worker a status.
    network.runFor(StatusSender.TTL_MICROS - Micros.DAY);
    assertThat(countOwnStatuses(nightNurse)).isZero();
    switch (loss) {
      case "revoked" -> authority.revokeDevice(dayNurse);
      case "removed" -> removeMember(dayNurse);
      case "replaced" -> authority.replaceHandset(dayNurse);
      default -> {
        wipeDevice(dayNurse);
        network.runSessions(dayNurse, nightNurse);
      }
    }
    authority.pushRoster(nightNurse);
    network.runFor(Micros.MINUTE);
    assertThat(countOwnStatuses(nightNurse)).isOne();

    network.runSessions(nightNurse, worker);

    assertThat(readSentStatus().findState()).isEqualTo(ReferralState.SEEN);
  }

  @Test
  void confirmedStatusIsNotRepeated() {
    setState(dayNurse, ReferralState.SEEN);
    network.runSessions(nightNurse, dayNurse, worker, dayNurse, nightNurse);

    network.runFor(PAST_EXPIRY_MICROS);

    assertThat(countOwnStatuses(dayNurse) + countOwnStatuses(nightNurse)).isZero();
  }

  @Test
  void restoredSenderGetsAnOutcomeWhoseStatusHasExpired() {
    MemoryStore backup = worker.getStore().takeSnapshot();
    setState(dayNurse, ReferralState.ARRIVED);
    network.runSessions(dayNurse, worker, dayNurse);
    network.runFor(PAST_EXPIRY_MICROS);

    NoteFixture.restoreAndBoot(worker, backup);
    network.runSessions(worker, dayNurse, worker);

    assertThat(readSentStatus().findState()).isEqualTo(ReferralState.ARRIVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredSenderWhoNeverMeetsTheAuthorGetsItsStatusAgain(boolean isExpired) {
    Runnable restorer = NoteFixture.backUpWithCounter(worker);
    setState(dayNurse, ReferralState.SEEN);
    network.runSessions(dayNurse, carrier, worker, carrier, dayNurse);
    network.runFor(isExpired ? PAST_EXPIRY_MICROS : Micros.HOUR);

    restorer.run();
    network.runSessions(worker, carrier, worker, newNurse, dayNurse, secondCarrier, worker);

    assertThat(readSentStatus().findState()).isEqualTo(ReferralState.SEEN);
  }

  @Test
  void repeatsEndAlsoForAMemberWhoJoinsLater() {
    setState(dayNurse, ReferralState.SEEN);
    for (int repeatCount = 0; repeatCount < 3; repeatCount++) {
      network.runFor(PAST_EXPIRY_MICROS);
      assertThat(countOwnStatuses(dayNurse)).isOne();
    }
    network.runFor(PAST_EXPIRY_MICROS);
    assertThat(countOwnStatuses(dayNurse)).isZero();

    addMember(newNurse);
    network.runSessions(newNurse, dayNurse);
    network.runFor(PAST_EXPIRY_MICROS);

    assertThat(countOwnStatuses(newNurse)).isZero();
  }

  private void setState(TestDevice member, ReferralState state) {
    new TestInbox(member)
        .runAction(inbox -> inbox.setStatus(1, new StatusRequest(state), messageId));
  }

  private static long countOwnStatuses(TestDevice member) {
    return CopyBuffer.readCopies(member.getStore()).stream()
        .filter(Copy::isStatus)
        .filter(copy -> copy.getSender() == member.getIndex())
        .count();
  }

  private NoteStatus readSentStatus() {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    return worker.read(services -> services.messages().getStatuses().getStatus(entry));
  }

  private List<Long> listOverdueIds() {
    return worker.read(services -> services.messages().listOverdue(0, 100)).stream()
        .map(OutboxEntry::messageId)
        .toList();
  }
}
