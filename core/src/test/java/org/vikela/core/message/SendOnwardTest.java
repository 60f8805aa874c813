package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteOrigin;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;
import org.vikela.core.testing.TestSettings;

class SendOnwardTest extends OnwardFixture {
  @Test
  void everyHopKeepsTheBodyThePhotoAndTheWorkersSignature() {
    deliverOnward();
    long secondId = sendOnward(doctor, onwardId, specialist.getDeviceId(), null);
    network.runSessions(doctor, specialist);

    Map.of(doctor, onwardId, specialist, secondId)
        .forEach(
            (reader, id) -> {
              NoteOrigin origin = readOrigin(reader, TestApp.getMessage(reader, id).content());
              assertThat(origin.verified()).isTrue();
              assertThat(origin.sender().index()).isEqualTo(worker.getIndex());
              assertThat(origin.author()).isEqualTo("Halima");
              assertThat(origin.attachments()).containsExactly(PHOTO.getDescriptor());
              assertThat(TestApp.readTexts(reader)).containsExactly(TEXT);
              assertThat(listPhotos(reader)).containsExactly(PHOTO.getContent());
            });

    setStatus(specialist, secondId, COMPLETED);
    network.runSessions(specialist, doctor, nurse, worker);
    assertThat(readWorkersStatus().listValid())
        .last()
        .satisfies(
            statement -> {
              assertThat(statement.instructions()).isEqualTo("Amoxicillin");
              assertThat(statement.statedAtIndex()).isEqualTo(specialist.getIndex());
            });
  }

  @Test
  void changedBodyIsNotVerified() {
    deliverOnward();
    NoteContent content = TestApp.getMessage(doctor, onwardId).content();
    byte[] body = content.body().clone();
    body[0]++;
    NoteContent changed =
        new NoteRequest(HOSPITAL, body, Priority.URGENT, 1, content.contentType(), null)
            .withOnward(content.onward())
            .getContent();

    assertThat(readOrigin(doctor, changed).verified()).isFalse();
  }

  @Test
  void noteToOneDeviceHasAnUnverifiedOrigin() {
    referralId = TestApp.sendNote(worker, nurse, TEXT);
    network.runSessions(worker, nurse);
    onwardId = sendOnward(nurse, referralId, HOSPITAL, null);
    network.runSessions(nurse, doctor);

    NoteOrigin origin = readOrigin(doctor, TestApp.getMessage(doctor, onwardId).content());
    assertThat(origin.verified()).isFalse();
    assertThat(origin.sender().index()).isEqualTo(worker.getIndex());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void outcomeReachesTheWorkerThroughEitherMemberAlsoAfterADeletion(
      boolean nurseAway, boolean deleted) {
    deliverOnward();
    if (deleted) {
      new TestInbox(nurse).deleteEntry(1);
    }
    network.runSessions(nurse, colleague);
    setStatus(doctor, onwardId, COMPLETED);
    network.runSessions(doctor, nurseAway ? colleague : nurse, worker);

    NoteStatus status = readWorkersStatus();
    assertThat(status.findOpenFollowUp()).isEqualTo(COMPLETED.followUpDay());
    assertThat(status.listValid())
        .extracting(
            NoteStatus.Statement::state,
            NoteStatus.Statement::statedAtIndex,
            NoteStatus.Statement::sentToIndex,
            NoteStatus.Statement::instructions)
        .containsExactlyInAnyOrder(
            Tuple.tuple(ReferralState.SEEN, null, null, ""),
            Tuple.tuple(ReferralState.SENT_ONWARD, null, hospital.index(), ""),
            Tuple.tuple(ReferralState.SEEN, hospital.index(), null, ""),
            Tuple.tuple(ReferralState.COMPLETED, hospital.index(), null, "Amoxicillin"));
  }

  @Test
  void clinicStatesItsOwnOutcomeBesideTheHospitals() {
    deliverOnward();
    setStatus(doctor, onwardId, COMPLETED);
    network.runSessions(doctor, nurse);
    setStatus(
        nurse,
        referralId,
        new StatusRequest(ReferralState.COMPLETED, "Weigh him", null, List.of(), null));
    network.runSessions(nurse, worker);

    assertThat(readWorkersStatus().listValid())
        .extracting(NoteStatus.Statement::instructions)
        .contains("Amoxicillin", "Weigh him");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retractionReachesTheHospitalOnceAlsoAfterADeletion(boolean deleted) {
    deliverOnward();
    if (deleted) {
      new TestInbox(nurse).deleteEntry(1);
    }
    network.runSessions(nurse, colleague);
    TestApp.retractNote(worker, referralId, "Wrong child");
    network.runSessions(worker, nurse, colleague, nurse, doctor, nurse, colleague, doctor);
    network.runFor(3 * Micros.DAY);
    network.runSessions(colleague, doctor);

    assertThat(TestApp.getMessage(doctor, onwardId).retractionId()).isNotNull();
    assertThat(TestApp.readTexts(doctor)).containsExactly(TEXT, "Wrong child");
  }

  @Test
  void colleaguesWarningMarksTheNoteWhicheverArrivesFirst() {
    deliverOnward();
    network.runSessions(nurse, colleague);
    TestApp.retractNote(worker, referralId, "Wrong child");
    network.runSessions(worker, colleague, intern, doctor, intern);

    for (TestDevice reader : List.of(doctor, intern)) {
      assertThat(findWarning(reader)).contains(Onward.Kind.RETRACTED);
      assertThat(TestApp.readTexts(reader))
          .filteredOn(text -> text.contains("RETRACTED"))
          .singleElement()
          .asString()
          .endsWith("Wrong child");
      assertThat(listConversation(reader, onwardId)).hasSize(2);
    }
  }

  @Test
  void colleagueRepeatsAWarningThatHasNoReceipt() {
    deliverOnward();
    nurse.setSettings(TestSettings.create(TestSettings.SPRAY_AND_WAIT, 2));
    nurse.boot();
    TestApp.retractNote(worker, referralId, "");
    // The worker takes the only spare token of the nurse's retraction, and neither travels.
    network.runSessions(worker, nurse, worker);
    network.runSessions(nurse, colleague, doctor);
    assertThat(TestApp.readTexts(doctor)).containsExactly(TEXT);

    colleague.boot();
    network.runFor(25 * Micros.HOUR);
    network.runSessions(colleague, doctor);
    assertThat(findWarning(doctor)).contains(Onward.Kind.RETRACTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionFollowsTheReferral(boolean nurseAway) {
    deliverOnward();
    network.runSessions(nurse, colleague);
    send(
        worker,
        NoteRequest.of(CLINIC, "4 years".getBytes(UTF_8), Priority.URGENT)
            .withCorrectedIds(List.of(referralId)));
    network.runSessions(worker, nurseAway ? colleague : nurse, doctor);

    assertThat(findWarning(doctor)).contains(Onward.Kind.CORRECTED);
    assertThat(TestApp.getMessage(doctor, onwardId).correctionId()).isNotNull();
    network.runSessions(nurse, colleague, doctor, nurse, doctor);
    assertThat(TestApp.readTexts(doctor)).hasSize(3).containsOnlyOnce("4 years");
    assertThatThrownBy(() -> sendOnward(nurse, referralId, HOSPITAL, null))
        .hasMessageContaining("retracted or corrected");
  }

  @Test
  void disputedRetractionWarnsAndRetractsNothing() {
    deliverOnward();
    TestApp.retractNote(worker, referralId, "");
    network.runSessions(worker, specialist);
    authority.revokeDevice(worker);
    authority.pushRoster(nurse);
    network.runSessions(specialist, nurse, doctor);

    assertThat(findWarning(doctor)).contains(Onward.Kind.DISPUTED);
    assertThat(TestApp.getMessage(doctor, onwardId).retractionId()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void photoThatArrivesLaterFollows(boolean nurseAway) {
    referralId = send(worker, NoteRequest.of(CLINIC, TEXT.getBytes(UTF_8), Priority.URGENT));
    network.runSessions(worker, nurse);
    onwardId = sendOnward(nurse, referralId, HOSPITAL, "key");
    network.runSessions(colleague, nurse, doctor);
    assertThat(TestApp.readTexts(doctor)).containsExactly(TEXT);

    worker.call(
        services -> {
          services.messages().getAttachments().addAttachments(referralId, List.of(PHOTO));
          return referralId;
        });
    network.runSessions(worker, nurseAway ? colleague : nurse, doctor);

    assertThat(listPhotos(doctor)).containsExactly(PHOTO.getContent());
    assertThat(listConversation(doctor, onwardId)).hasSize(nurseAway ? 2 : 1);
    assertThat(sendOnward(nurse, referralId, HOSPITAL, "key")).isEqualTo(onwardId);
  }

  @Test
  @ExpectedToFail(message = "photos at the hospital")
  void latePhotoThatReachesTwoMembersIsSentOnwardOnce() {
    referralId = send(worker, NoteRequest.of(CLINIC, TEXT.getBytes(UTF_8), Priority.URGENT));
    network.runSessions(worker, nurse);
    onwardId = sendOnward(nurse, referralId, HOSPITAL, null);
    network.runSessions(colleague, nurse, doctor);
    worker.call(
        services -> {
          services.messages().getAttachments().addAttachments(referralId, List.of(PHOTO));
          return referralId;
        });

    network.runSessions(worker, colleague, doctor);
    assertThat(listPhotos(doctor)).containsExactly(PHOTO.getContent());
    network.runSessions(colleague, nurse, doctor);

    assertThat(listPhotos(doctor).size()).as("photos at the hospital").isEqualTo(1);
  }

  @Test
  void referralWithAnAwaitedPhotoCannotBeDeleted() {
    referralId =
        send(
            worker,
            NoteRequest.of(CLINIC, TEXT.getBytes(UTF_8), Priority.URGENT)
                .withAttachments(List.of(PHOTO.withSuccessor())));
    network.runSessions(worker, nurse);
    sendOnward(nurse, referralId, HOSPITAL, null);

    assertThatThrownBy(() -> new TestInbox(nurse).deleteEntry(1))
        .hasMessageContaining("has yet to arrive");
  }

  @Test
  void resendToAnotherHospitalCorrectsTheStatusAndKeepsTheOrigin() {
    deliverOnward();
    TestApp.retractNote(nurse, onwardId, "Wrong hospital");
    long resendId =
        send(
            nurse,
            NoteRequest.of(specialist.getDeviceId(), TEXT.getBytes(UTF_8), Priority.URGENT)
                .withReferences(null, onwardId));
    network.runSessions(specialist, nurse, worker);

    assertThat(
            readOrigin(specialist, TestApp.getMessage(specialist, resendId).content()).verified())
        .isTrue();
    assertThat(readWorkersStatus().listValid())
        .extracting(NoteStatus.Statement::sentToIndex)
        .containsExactly(null, specialist.getIndex());
  }

  @Test
  void everybodySeesOneConversationAndAnswersTheFacility() {
    deliverOnward();
    network.runSessions(worker, nurse, colleague, doctor, intern);
    long toClinicId = reply(doctor, CLINIC, onwardId);
    long toWorkerId = reply(doctor, worker.getDeviceId(), onwardId);
    network.runSessions(colleague, doctor, worker, colleague);
    long fromWorkerId = reply(worker, HOSPITAL, toWorkerId);
    long fromClinicId = reply(colleague, HOSPITAL, toClinicId);
    network.runSessions(worker, intern, colleague, intern);

    assertThat(listConversation(worker, toWorkerId))
        .containsExactly(referralId, toWorkerId, fromWorkerId);
    assertThat(listConversation(colleague, toClinicId))
        .containsExactly(referralId, toClinicId, fromClinicId);
    assertThat(listConversation(intern, fromWorkerId))
        .containsExactly(onwardId, fromWorkerId, fromClinicId);
    assertThat(findReplyFacility(worker, toWorkerId)).isEqualTo(hospital.index());
    assertThat(findReplyFacility(colleague, toClinicId)).isEqualTo(hospital.index());
    assertThat(findReplyFacility(intern, onwardId)).isEqualTo(clinic.index());
    assertThat(findReplyFacility(intern, fromClinicId)).isEqualTo(clinic.index());
  }

  private static long reply(TestDevice sender, String destination, long answeredId) {
    return send(
        sender,
        NoteRequest.of(destination, new byte[1], Priority.URGENT).withReferences(answeredId, null));
  }

  private static NoteOrigin readOrigin(TestDevice reader, NoteContent content) {
    return reader.read(services -> services.messages().findOrigin(content));
  }

  private static List<byte[]> listPhotos(TestDevice reader) {
    return TestAttachments.listReceived(reader).stream()
        .map(item -> TestAttachments.readContent(reader, item.id()))
        .toList();
  }

  private static int findReplyFacility(TestDevice reader, long messageId) {
    return reader.read(
        services ->
            services
                .messages()
                .findReplyFacility(services.messages().getInbox().findEntry(messageId))
                .index());
  }

  private static List<Long> listConversation(TestDevice reader, long messageId) {
    return reader.read(
        services ->
            services.messages().getConversations().listNotes(messageId).stream()
                .map(
                    note ->
                        note.incoming()
                            ? services.messages().getInbox().getEntry(note.index()).messageId()
                            : Long.valueOf(
                                services
                                    .messages()
                                    .listOutbox(note.index() - 1, 1)
                                    .get(0)
                                    .messageId()))
                .toList());
  }
}
