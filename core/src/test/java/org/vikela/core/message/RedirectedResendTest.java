package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.testing.TestApp.getMessage;
import static org.vikela.core.testing.TestApp.retractNote;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;
import org.vikela.core.testing.TestInbox;

/** The repeat marks of a member whose inbox has one request under several destinations. */
class RedirectedResendTest extends FacilityFixture {
  private static final String HOSPITAL = "hospital";

  private final TestInbox inbox = new TestInbox(dayNurse);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void facilityNoteIsNoRepeatOfItsPersonalResend(boolean resendDeleted) {
    long firstId = sendReferral(CLINIC, null);
    network.runSessions(worker, nightNurse);
    discardSpareTokens(copy -> true);
    long resendId = sendReferral(dayNurse.getDeviceId(), firstId);
    network.runSessions(worker, carrier, dayNurse);
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isNull();
    assertThat(readEntries(dayNurse)).hasSize(1);
    if (resendDeleted) {
      inbox.deleteEntry(1);
    }

    network.runSessions(nightNurse, dayNurse);

    assertThat(getMessage(dayNurse, firstId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, firstId).repeatIndexes()).containsExactly(1L);
  }

  @Test
  void facilityResendIsNoRepeatOfAPersonalNote() {
    long firstId = deliverReferral(dayNurse.getDeviceId(), null);
    long resendId = deliverReferral(CLINIC, firstId);
    long secondResendId = deliverReferral(CLINIC, resendId);

    assertThat(getMessage(dayNurse, firstId).repeatedMessageId()).isEqualTo(resendId);
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, resendId).repeatIndexes()).containsExactly(1L);
    assertThat(getMessage(dayNurse, secondResendId).repeatedMessageId()).isEqualTo(resendId);
  }

  @Test
  void facilityNoteIsNoRepeatOfAnotherFacilitysNote() {
    authority.createFacility(HOSPITAL, dayNurse, newNurse);
    long firstId = deliverReferral(CLINIC, null);
    long resendId = deliverReferral(HOSPITAL, firstId);

    assertThat(getMessage(dayNurse, firstId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, firstId).repeatIndexes()).isEmpty();
    assertThat(getMessage(dayNurse, resendId).repeatIndexes()).isEmpty();
  }

  @Test
  void eachFacilityKeepsItsFirstNoteAsTheOriginal() {
    authority.createFacility(HOSPITAL, dayNurse, newNurse);
    long clinicId = deliverReferral(CLINIC, null);
    long hospitalId = deliverReferral(HOSPITAL, clinicId);
    long clinicResendId = deliverReferral(CLINIC, hospitalId);
    dayNurse.boot();
    long hospitalResendId = deliverReferral(HOSPITAL, clinicResendId);
    network.runSessions(nightNurse, dayNurse, newNurse);

    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(getMessage(member, clinicId).repeatedMessageId()).isNull();
      assertThat(getMessage(member, clinicResendId).repeatedMessageId()).isEqualTo(clinicId);
    }
    for (TestDevice member : List.of(dayNurse, newNurse)) {
      assertThat(getMessage(member, hospitalId).repeatedMessageId()).isNull();
      assertThat(getMessage(member, hospitalResendId).repeatedMessageId()).isEqualTo(hospitalId);
    }
  }

  @Test
  void retractedNotesAreNotLinkedToAnotherFacilitysLaterNote() {
    authority.createFacility(HOSPITAL, dayNurse, newNurse);
    long firstId = deliverReferral(HOSPITAL, null);
    long resendId = deliverReferral(HOSPITAL, firstId);
    long clinicId = sendReferral(CLINIC, resendId);
    long retractionId = retractNote(worker, firstId, "wrong destination");
    importNote(retractionId);

    importNote(clinicId);

    assertThat(getMessage(dayNurse, firstId).retractionId()).isEqualTo(retractionId);
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isEqualTo(firstId);
    assertThat(getMessage(dayNurse, clinicId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, clinicId).repeatIndexes()).isEmpty();
  }

  @Test
  void retractedFacilityResendIsNoOriginalOfAPersonalNote() {
    long firstId = deliverReferral(dayNurse.getDeviceId(), null);
    long resendId = deliverReferral(CLINIC, firstId);

    deliverRetraction(resendId);

    assertThat(getMessage(dayNurse, firstId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, resendId).repeatIndexes()).isEmpty();
  }

  @Test
  void facilityResendIsNotLinkedToARetractedPersonalNote() {
    long firstId = deliverReferral(dayNurse.getDeviceId(), null);
    long resendId = deliverReferral(CLINIC, firstId);

    deliverRetraction(firstId);

    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, resendId).repeatIndexes()).isEmpty();
  }

  @Test
  void personalResendLosesItsMarkWhenTheFacilityNoteIsRetracted() {
    long firstId = deliverReferral(CLINIC, null);
    long resendId = deliverReferral(dayNurse.getDeviceId(), firstId);
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isEqualTo(firstId);

    deliverRetraction(firstId);
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isNull();

    inbox.deleteEntry(1);
    dayNurse.boot();
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isNull();
  }

  @Test
  void resendThatArrivesAfterTheRetractionIsTheOriginalOfLaterOnes() {
    long firstId = deliverReferral(CLINIC, null);
    long resendId = sendReferral(dayNurse.getDeviceId(), firstId);
    long secondResendId = sendReferral(dayNurse.getDeviceId(), resendId);
    discardSpareTokens(copy -> copy.getMessageId() == resendId);
    discardSpareTokens(copy -> copy.getMessageId() == secondResendId);
    retractNote(worker, firstId, "wrong destination");

    network.runSessions(worker, nightNurse, dayNurse, worker);

    assertThat(getMessage(dayNurse, firstId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, resendId).repeatedMessageId()).isNull();
    assertThat(getMessage(dayNurse, secondResendId).repeatedMessageId()).isEqualTo(resendId);
  }

  private void importNote(long messageId) {
    TestHandovers.importFile(
        dayNurse, worker.call(services -> TestHandovers.exportNote(services, messageId)));
  }

  private void deliverRetraction(long messageId) {
    retractNote(worker, messageId, "wrong destination");
    network.runSessions(worker, dayNurse);
  }

  private long deliverReferral(String destination, @Nullable Long resendOf) {
    long messageId = sendReferral(destination, resendOf);
    network.runSessions(worker, dayNurse);
    return messageId;
  }

  private long sendReferral(String destination, @Nullable Long resendOf) {
    Priority priority = Priority.URGENT;
    NoteRequest request =
        new NoteRequest(
                destination,
                new byte[1],
                priority,
                priority.getDefaultTtlMicros(),
                "",
                "key-" + resendOf)
            .withReferences(null, resendOf);
    return worker.call(services -> services.messages().send(request)).messageId();
  }
}
