package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.vikela.core.testing.TestApp.cancelNote;
import static org.vikela.core.testing.TestApp.getMessage;
import static org.vikela.core.testing.TestApp.retractNote;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteFileReport;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;

class FacilityRecallTest extends FacilityFixture {
  private boolean aliasEnabled;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMemberHasAnEntryForACancelledNote(boolean successorSealed) {
    sendNote("first");
    cancelBeforeSuccessor(successorSealed);
    network.runSessions(worker, dayNurse, nightNurse);

    assertThat(readEntries(dayNurse))
        .isEqualTo(readEntries(nightNurse))
        .containsExactly("first", "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptOfTheNoteBeforeACancelledOneLetsAnotherMemberGoOn(boolean successorSealed) {
    sendNote("first");
    network.runSessions(worker, secondCarrier, dayNurse);
    cancelBeforeSuccessor(successorSealed);
    // The second receipt purges the first note's copies, so the wiped member gets only its proof.
    network.runSessions(dayNurse, nightNurse, secondCarrier, worker);
    wipeDevice(nightNurse);
    network.runSessions(secondCarrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("ELSEWHERE 1-1", "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void elsewhereRangeOfAMemberFarBehindOmitsACancelledNote(boolean senderRestarts) {
    sendNote("first");
    cancelNote(worker, sendNote("wrong"));
    for (int sequence = 3; sequence <= 30; sequence++) {
      sendNote("note " + sequence);
    }
    network.runSessions(worker, dayNurse, nightNurse, worker);
    wipeDevice(nightNurse);
    if (senderRestarts) {
      worker.boot();
    }
    sendNote("last");
    network.runSessions(worker, carrier, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("ELSEWHERE 1-1", "ELSEWHERE 3-30", "last");
  }

  @Test
  void successorBringsAPlaceholderThatHasNoSpareToken() {
    long wrongId = sendNote("wrong");
    sendNote("second");
    cancelNote(worker, wrongId);
    discardSpareTokens(Copy::isPlaceholder);
    network.runSessions(worker, carrier);
    assertThat(MessageInspector.listCopies(carrier.getStore())).hasSize(1);
    carrier.boot();
    network.runSessions(carrier, secondCarrier, dayNurse);
    assertThat(readEntries(dayNurse)).containsExactly("second");
    secondCarrier.boot();
    network.runSessions(secondCarrier, nightNurse);
    assertThat(readEntries(nightNurse)).containsExactly("second");

    network.runFor(30 * Micros.DAY);
    List<byte[]> rows = new ArrayList<>();
    network
        .getDevices()
        .forEach(
            device ->
                device.getStore().scan(MessageTables.PLACEHOLDER, (key, row) -> rows.add(row)));
    assertThat(rows).isEmpty();
  }

  @Test
  void noteFileIncludesAPlaceholderThatAReceiptHasPassed() {
    long wrongId = sendNote("wrong");
    long secondId = sendNote(worker, "second", Priority.URGENT, Micros.DAY);
    long thirdId = sendNote("third");
    cancelNote(worker, wrongId);
    deliverNoteFile(secondId, dayNurse);
    network.runSessions(dayNurse, carrier, worker);

    assertThat(deliverNoteFile(thirdId, nightNurse).outcomes())
        .containsExactly(NoteFileReport.Outcome.IMPORTED);
    assertThat(readEntries(nightNurse)).containsExactly("ELSEWHERE 2-2", "third");
  }

  @Test
  void retractionThatComesFirstMarksTheNoteOnEveryMember() {
    long wrongId = sendNote(worker, "wrong", Priority.URGENT, 3 * Micros.DAY);
    network.runSessions(worker, dayNurse);
    network.runFor(4 * Micros.DAY);
    long retractionId = retractNote(worker, wrongId, "not for you");
    assertThat(retractNote(worker, wrongId, "again")).isEqualTo(retractionId);
    network.runSessions(worker, nightNurse);
    assertThat(readEntries(nightNurse)).containsExactly("ELSEWHERE 1-1", "not for you");
    nightNurse.boot();
    network.runSessions(nightNurse, dayNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(getMessage(member, wrongId).retractionId()).isEqualTo(retractionId);
      assertThat(getMessage(member, retractionId).content().getRetractedId()).isEqualTo(wrongId);
      int positionCount =
          member.read(services -> services.messages().getConversations().listNotes(wrongId).size());
      assertThat(positionCount).isEqualTo(2);
    }
  }

  @Test
  void resendToAMemberIsNoRepeatOfARetractedFacilityNote() {
    assertResendIsNoRepeat(CLINIC, dayNurse.getDeviceId());
  }

  @Test
  void resendToAFacilityIsNoRepeatOfItsMembersRetractedNote() {
    assertResendIsNoRepeat(dayNurse.getDeviceId(), CLINIC);
  }

  @Test
  void resendToAMemberUnknownToTheSenderIsNoRepeatOfARetractedFacilityNote() {
    addMember(newNurse);
    long firstId = resendNote(CLINIC, null);
    retractNote(worker, firstId, "wrong destination");
    long secondId = resendNote(newNurse.getDeviceId(), firstId);

    network.runSessions(worker, newNurse);

    assertThat(getMessage(newNurse, firstId).repeatedMessageId()).isNull();
    assertThat(getMessage(newNurse, secondId).repeatedMessageId()).isNull();
  }

  @Test
  void resendToAFacilityIsARepeatDespiteARetractionAtANonMember() {
    assertReturnIsRepeat(newNurse.getDeviceId(), CLINIC);
  }

  @Test
  void resendToAMemberIsARepeatDespiteARetractionAtAnotherFacility() {
    authority.createFacility("hospital", newNurse, secondCarrier);
    assertReturnIsRepeat("hospital", dayNurse.getDeviceId());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void retractionCoversAResendAcrossAnAliasChange(boolean aliasRemoved, boolean retractsResend) {
    setAlias(aliasRemoved);
    long firstId = resendNote(dayNurse.getDeviceId(), null);
    setAlias(!aliasRemoved);
    long secondId = resendNote(dayNurse.getDeviceId(), firstId);

    retractNote(worker, retractsResend ? secondId : firstId, "wrong patient");
    network.runSessions(worker, dayNurse);

    assertThat(getMessage(dayNurse, firstId).retractionId()).isNotNull();
    assertThat(getMessage(dayNurse, secondId).retractionId()).isNotNull();
  }

  @Test
  void laterAliasDoesNotExtendARetractionToARedirectedResend() {
    long firstId = resendNote(dayNurse.getDeviceId(), null);
    long secondId = resendNote(CLINIC, firstId);
    setAlias(true);

    retractNote(worker, firstId, "wrong destination");

    assertThat(TestApp.getOutboxEntry(worker, secondId).retractionId()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedAliasDoesNotBlockTheRetractionOfAResend(boolean retractsResend) {
    long firstId = resendNote(dayNurse.getDeviceId(), null);
    setAlias(true);
    authority.revokeDevice(dayNurse);
    authority.pushRoster(worker);
    long secondId = resendNote(dayNurse.getDeviceId(), firstId);

    long retractionId = retractNote(worker, retractsResend ? secondId : firstId, "wrong patient");
    worker.boot();
    network.runSessions(worker, nightNurse);

    assertThat(getMessage(nightNurse, secondId).retractionId()).isEqualTo(retractionId);
    assertThat(retractNote(worker, firstId, "")).isEqualTo(retractionId);
    assertThat(retractNote(worker, secondId, "")).isEqualTo(retractionId);
  }

  @Test
  void retractionIsRejectedIfEveryCopyHasARevokedDestination() {
    long firstId = resendNote(dayNurse.getDeviceId(), null);
    long secondId = resendNote(dayNurse.getDeviceId(), firstId);
    authority.revokeDevice(dayNurse);
    authority.pushRoster(worker);

    assertThatThrownBy(() -> retractNote(worker, secondId, "")).hasMessageContaining("revoked");
  }

  private void setAlias(boolean enabled) {
    List<String> deviceIds = List.of(dayNurse.getDeviceId());
    if (enabled) {
      authority.getAuthority().addFacilityAliases(CLINIC, deviceIds);
    } else if (aliasEnabled) {
      authority.getAuthority().removeFacilityAliases(CLINIC, deviceIds);
    }
    aliasEnabled = enabled;
    authority.pushRoster(worker);
  }

  private void assertReturnIsRepeat(String otherDestination, String lastDestination) {
    long firstId = resendNote(CLINIC, null);
    network.runSessions(carrier, dayNurse);
    long secondId = resendNote(otherDestination, firstId);
    retractNote(worker, secondId, "wrong destination");

    long thirdId = resendNote(lastDestination, secondId);
    network.runSessions(worker, dayNurse);

    assertThat(getMessage(dayNurse, thirdId).repeatedMessageId()).isEqualTo(firstId);
  }

  /** Sends a note with a new idempotency key, gives it to the carrier, and returns its id. */
  private long resendNote(String destination, @Nullable Long resendOf) {
    NoteRequest request =
        new NoteRequest(
                destination, new byte[1], Priority.URGENT, Micros.DAY, "", "key-" + resendOf)
            .withReferences(null, resendOf);
    long messageId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, carrier);
    return messageId;
  }

  private void assertResendIsNoRepeat(String firstDestination, String secondDestination) {
    NoteRequest first =
        new NoteRequest(firstDestination, new byte[1], Priority.URGENT, Micros.DAY, "", "first");
    long firstId = worker.call(services -> services.messages().send(first)).messageId();
    network.runSessions(worker, dayNurse);
    retractNote(worker, firstId, "wrong destination");
    NoteRequest second =
        new NoteRequest(secondDestination, new byte[1], Priority.URGENT, Micros.DAY, "", "second")
            .withReferences(null, firstId);

    long secondId = worker.call(services -> services.messages().send(second)).messageId();
    network.runSessions(worker, dayNurse);

    assertThat(getMessage(dayNurse, secondId).repeatedMessageId()).isNull();
  }

  @Test
  void onlyTheSenderRetractsANote() {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    assertThatThrownBy(() -> retractNote(nightNurse, messageId, ""))
        .hasMessageContaining("has sent no note");
    NoteRequest request =
        NoteRequest.of(CLINIC, new byte[0], Priority.URGENT).toRetraction(messageId);
    long foreignId = nightNurse.call(services -> services.messages().send(request)).messageId();
    network.runSessions(nightNurse, dayNurse);

    assertThat(getMessage(dayNurse, messageId).retractionId()).isNull();
    assertThat(getMessage(dayNurse, foreignId).content().getRetractedId()).isNull();
  }

  @Test
  void quarantinedRetractionAppliesOnceItIsAccepted() {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse);
    long retractionId = retractNote(worker, messageId, "");
    network.runSessions(worker, carrier);
    authority.revokeDevice(worker);
    authority.pushRoster(dayNurse);
    network.runSessions(carrier, dayNurse);
    assertThat(getMessage(dayNurse, messageId).retractionId()).isNull();

    dayNurse.call(services -> services.messages().getInbox().acceptEntry(2));
    assertThat(getMessage(dayNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  private NoteFileReport deliverNoteFile(long messageId, TestDevice member) {
    return TestHandovers.importFile(
        member, worker.call(services -> TestHandovers.exportNote(services, messageId)));
  }

  private void cancelBeforeSuccessor(boolean successorSealed) {
    long wrongId = sendNote("wrong");
    if (!successorSealed) {
      cancelNote(worker, wrongId);
    }
    sendNote("third");
    cancelNote(worker, wrongId);
  }
}
