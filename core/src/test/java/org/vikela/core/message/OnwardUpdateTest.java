package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.NoteStatus;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.ReferralState;
import org.vikela.core.message.api.StatusRequest;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** What follows an onward note, beyond the versions of {@link OnwardModelTest}. */
class OnwardUpdateTest extends OnwardFixture {
  private static final String COMMENT = "Diazepam given at 9";

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void correctionFollowsOnceToADeviceThatHasBecomeAnAlias() {
    receiveReferral(CLINIC, "");
    onwardId = sendOnward(nurse, referralId, doctor.getDeviceId(), null);
    network.runSessions(nurse, doctor);
    authority.getAuthority().addFacilityAliases(HOSPITAL, List.of(doctor.getDeviceId()));
    authority.pushRoster(nurse, doctor);

    sendCorrection();
    network.runSessions(worker, nurse, doctor);

    assertThat(TestApp.readTexts(doctor)).hasSize(3).containsOnlyOnce("4 years");
    assertThat(TestApp.getMessage(doctor, onwardId).correctionId()).isNotNull();
  }

  @Test
  void correctionThatFollowsByItselfIsUnseenUntilSomebodyOpensIt() {
    deliverOnward();
    referralId = sendCorrection();
    network.runSessions(worker, nurse, worker);

    assertThat(readWorkersStatus().statements()).isEmpty();
    assertThat(
            nurse.<List<Long>>read(services -> services.messages().getInbox().listUnseenIndexes()))
        .containsExactly(2L);

    setStatus(nurse, referralId, new StatusRequest(ReferralState.SEEN));
    network.runSessions(nurse, worker);
    assertThat(readWorkersStatus().findState()).isEqualTo(ReferralState.SENT_ONWARD);
  }

  @Test
  void correctionThatFollowsToItsSendersFacilityStaysUnread() {
    NoteRequest request = NoteRequest.of(CLINIC, TEXT.getBytes(UTF_8), Priority.URGENT);
    referralId = send(doctor, request);
    network.runSessions(doctor, nurse);
    sendOnward(nurse, referralId, HOSPITAL, null);

    long correctionId =
        send(
            doctor,
            NoteRequest.of(CLINIC, "4 years".getBytes(UTF_8), Priority.URGENT)
                .withCorrectedIds(List.of(referralId)));
    network.runSessions(doctor, nurse, intern);

    assertThat(TestApp.readTexts(intern)).contains("4 years");
    InboxEntry correction =
        nurse.read(services -> services.messages().getInbox().findEntry(correctionId));
    assertThat(correction.marks().read()).isFalse();
    assertThat(correction.marks().answered()).isFalse();
    assertThat(
            nurse.<List<Long>>read(services -> services.messages().getInbox().listUnseenIndexes()))
        .containsExactly(correction.index());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commentIsRecalledAndResentWithItsNote(boolean cancelled) {
    receiveReferral(cancelled ? nurse.getDeviceId() : CLINIC, "");
    NoteRequest request =
        NoteRequest.of(specialist.getDeviceId(), COMMENT.getBytes(UTF_8), Priority.URGENT);
    onwardId =
        nurse
            .call(services -> services.messages().getInbox().sendOnward(1, request, 0, null))
            .messageId();
    if (cancelled) {
      TestApp.cancelNote(nurse, onwardId);
    } else {
      network.runSessions(nurse, specialist);
      TestApp.retractNote(nurse, onwardId, "");
    }
    send(
        nurse,
        NoteRequest.of(HOSPITAL, TEXT.getBytes(UTF_8), Priority.URGENT)
            .withReferences(null, onwardId));

    network.runSessions(specialist, nurse, doctor);

    assertThat(TestApp.readTexts(doctor)).containsExactly(TEXT, COMMENT);
    assertThat(TestApp.readInbox(specialist))
        .filteredOn(entry -> entry.message() != null && !entry.message().content().retraction())
        .hasSize(cancelled ? 0 : 2)
        .allMatch(entry -> entry.message().retractionId() != null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void latePhotoOfAFormTravelsInARepeatOfThatForm(boolean nurseAway) {
    receiveReferral(CLINIC, "text/xml");
    onwardId = sendOnward(nurse, referralId, HOSPITAL, null);
    network.runSessions(colleague, nurse, doctor, nurse);
    network.runFor(nurseAway ? 0 : 2 * Micros.DAY);
    worker.call(
        services -> {
          services.messages().getAttachments().addAttachments(referralId, List.of(PHOTO));
          return referralId;
        });

    network.runSessions(worker, nurseAway ? colleague : nurse, doctor);

    assertThat(TestApp.readTexts(doctor)).containsExactly(TEXT, TEXT);
    InboxEntry repeat = TestApp.readInbox(doctor).get(1);
    assertThat(repeat.repeatedMessageId()).isEqualTo(onwardId);
    assertThat(repeat.message().content().attachments()).containsExactly(PHOTO.getDescriptor());
    assertThat(TestAttachments.listReceived(doctor))
        .singleElement()
        .matches(item -> item.readable());
  }

  @Test
  void outcomesOfAMemberOfTwoDestinationsKeepTheirAddresses() {
    Member lab = authority.createFacility("lab", doctor);
    deliverOnward();
    long labId = sendOnward(nurse, referralId, "lab", null);
    network.runSessions(colleague, nurse, doctor);
    setStatus(doctor, labId, COMPLETED);
    setStatus(doctor, onwardId, new StatusRequest(ReferralState.DID_NOT_ARRIVE));

    network.runSessions(doctor, colleague, worker);

    assertThat(readWorkersStatus().listValid())
        .filteredOn(statement -> statement.statedAtIndex() != null && statement.state().isOutcome())
        .extracting(NoteStatus.Statement::state, NoteStatus.Statement::statedAtIndex)
        .containsExactlyInAnyOrder(
            Tuple.tuple(ReferralState.COMPLETED, lab.index()),
            Tuple.tuple(ReferralState.DID_NOT_ARRIVE, hospital.index()));
  }

  @Test
  void outcomeIsDeliveredOnlyByTheReceiptOfTheNotesSender() {
    deliverOnward();
    network.runSessions(nurse, colleague);
    setStatus(doctor, onwardId, COMPLETED);

    network.runSessions(doctor, colleague, doctor);
    assertThat(TestApp.readInbox(doctor).get(0).status().statements())
        .noneMatch(NoteStatus.Statement::delivered);

    network.runSessions(doctor, nurse, doctor);
    assertThat(TestApp.readInbox(doctor).get(0).status().statements())
        .anyMatch(NoteStatus.Statement::delivered);
  }

  @Test
  void correctionThatARestoredMemberSendsAgainIsOnlyARepeat() {
    deliverOnward();
    MemoryStore backup = nurse.getStore().takeSnapshot();
    sendCorrection();
    network.runSessions(worker, nurse, doctor);
    NoteFixture.restoreAndBoot(nurse, backup);

    network.runSessions(worker, nurse, worker, nurse, doctor, nurse, doctor);

    assertThat(TestApp.readInbox(doctor))
        .filteredOn(
            entry -> entry.correctedId() != null && entry.sender().index() == nurse.getIndex())
        .hasSize(2)
        .allMatch(entry -> entry.message().correctionId() == null)
        .filteredOn(entry -> entry.repeatedMessageId() == null)
        .hasSize(1);
  }

  @Test
  void revocationDisputesNoReferralThatANurseHasSentOnward() {
    deliverOnward();
    network.runSessions(worker, colleague);
    authority.revokeDevice(worker);
    authority.pushRoster(colleague, doctor);

    network.runSessions(doctor, colleague, doctor);

    assertThat(TestApp.readInbox(colleague).get(0).status().listOnwardAddresses()).hasSize(1);
    assertThat(findWarning(doctor)).isEmpty();
  }

  @Test
  void revocationDoesNotRepeatARequestedOnwardNote() {
    deliverOnward();
    network.runSessions(worker, colleague);
    authority.revokeDevice(worker);
    authority.pushRoster(nurse, colleague, doctor);
    network.runSessions(doctor, colleague, doctor);

    network.runSessions(colleague, nurse, doctor, colleague, doctor);

    assertThat(TestApp.readTexts(doctor)).containsOnlyOnce(TEXT);
  }

  /** The hospital needs the second copy, since a warning cannot be lowered. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void disputedCorrectionIsSentAgainOnce(boolean readByNurse, boolean hospitalFirst) {
    deliverOnwardCorrection();
    if (readByNurse) {
      new TestInbox(nurse).markEntries(TestInbox.READ, 2);
    }
    authority.revokeDevice(worker);
    authority.pushRoster(nurse, colleague, doctor);
    network.runSessions(nurse, doctor, colleague);
    if (!readByNurse) {
      new TestInbox(nurse).runAction(inbox -> inbox.acceptEntry(2));
    }
    if (hospitalFirst) {
      network.runSessions(nurse, doctor, colleague, doctor);
    }

    for (int round = 0; round < 3; round++) {
      network.runSessions(colleague, nurse, doctor, colleague);
      network.runFor(Micros.HOUR);
    }

    assertThat(listCorrectionWarnings())
        .containsExactly(Optional.of(Onward.Kind.DISPUTED), Optional.empty());
  }

  @Test
  void colleagueConfirmsADisputedCorrectionWhileItsSenderIsAway() {
    deliverOnwardCorrection();
    authority.revokeDevice(worker);
    authority.pushRoster(colleague, doctor);
    network.runSessions(colleague, doctor);
    new TestInbox(colleague).runAction(inbox -> inbox.acceptEntry(2));

    network.runFor(2 * Micros.MINUTE);
    network.runSessions(colleague, doctor);

    assertThat(listCorrectionWarnings())
        .containsExactly(Optional.of(Onward.Kind.DISPUTED), Optional.empty());
  }

  @Test
  void copyFromAnOutsiderReplacesNothing() {
    deliverOnward();
    long correctionId = sendCorrection();
    network.runSessions(worker, nurse);
    NoteContent copy =
        nurse.read(
            services -> {
              Messages messages = services.messages();
              return messages.listOutbox(0, 10).stream()
                  .map(entry -> messages.findOutboxContent(entry.messageId()))
                  .filter(content -> Long.valueOf(correctionId).equals(content.inReplyTo()))
                  .findFirst()
                  .orElseThrow();
            });
    long rootId = send(specialist, NoteRequest.of(HOSPITAL, new byte[1], Priority.URGENT));
    send(
        specialist,
        NoteRequest.of(HOSPITAL, copy.body(), Priority.URGENT)
            .withReferences(rootId, null)
            .withOnward(copy.onward()));

    network.runSessions(specialist, doctor);

    assertThat(TestApp.readTexts(doctor)).contains("4 years");
    assertThat(findCorrectionId(doctor)).isEmpty();
  }

  private void deliverOnwardCorrection() {
    deliverOnward();
    sendCorrection();
    network.runSessions(worker, nurse, doctor, nurse, colleague, nurse);
  }

  /** Returns the warning of each copy of the correction at the hospital. */
  private List<Optional<Onward.Kind>> listCorrectionWarnings() {
    return TestApp.readInbox(doctor).stream()
        .filter(entry -> new String(entry.message().content().body(), UTF_8).equals("4 years"))
        .map(entry -> findWarning(doctor, entry.messageId()))
        .toList();
  }

  private Optional<Long> findCorrectionId(TestDevice reader) {
    return Optional.ofNullable(TestApp.getMessage(reader, onwardId).correctionId());
  }

  private void receiveReferral(String destination, String contentType) {
    referralId =
        send(
            worker,
            new NoteRequest(
                destination,
                TEXT.getBytes(UTF_8),
                Priority.URGENT,
                30 * Micros.DAY,
                contentType,
                null));
    network.runSessions(worker, nurse);
  }

  private long sendCorrection() {
    return send(
        worker,
        NoteRequest.of(CLINIC, "4 years".getBytes(UTF_8), Priority.URGENT)
            .withCorrectedIds(List.of(referralId)));
  }
}
