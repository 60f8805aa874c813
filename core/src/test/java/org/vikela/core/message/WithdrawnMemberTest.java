package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Identity;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A member copies the notes of a retired or replaced handset, which gets nothing. */
class WithdrawnMemberTest extends FacilityFixture {
  private static final long CONTACT_MICROS = 2 * Micros.HOUR;

  private long messageId;

  @BeforeEach
  void deliverToOneMember() {
    messageId =
        TestAttachments.sendReferral(worker, CLINIC, TestAttachments.createPhoto("a.jpg", 30_000));
    network.runSessions(worker, dayNurse, worker);
    new TestInbox(dayNurse).markEntries(TestInbox.FORWARDED, 1);
    network.runFor(30 * Micros.DAY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void colleagueCopiesFromARetiredHandset(boolean isInformed) {
    retireDayNurse(nightNurse, worker);
    if (isInformed) {
      authority.pushRoster(dayNurse);
    }
    sendNote(nightNurse, "for members only", Priority.ROUTINE, Micros.DAY);
    assertThat(isWarned()).isTrue();

    runContact(nightNurse, dayNurse);

    assertRecovered(nightNurse);
    assertThat(readEntries(dayNurse)).hasSize(1);
    sendNote("next");
    network.runSessions(worker, nightNurse);
    assertThat(isWarned()).isFalse();
  }

  @Test
  void memberWhoJoinedAfterTheRetirementCopies() {
    retireDayNurse(dayNurse);
    TestDevice successor = authority.enrollDevice(NoteFixture.SETTINGS);
    addMember(successor);

    runContact(successor, dayNurse);

    assertRecovered(successor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedHandsetGivesItsNotes(boolean isSuccessorTheReader) {
    PrivateKeys keys = authority.enrollReplacement(dayNurse);
    TestDevice successor =
        network.addDevice(
            new Identity(authority.getAuthority().getRoster(), dayNurse.getIndex(), keys),
            NoteFixture.SETTINGS,
            7);
    TestDevice reader = isSuccessorTheReader ? successor : nightNurse;
    authority.pushRoster(reader);

    // The test radio addresses a device by its index. The first link tells the old handset.
    network.runSessions(reader, dayNurse);
    network.runSessions(reader, dayNurse);

    assertRecovered(reader);
  }

  @Test
  void revokedHandsetGivesNothing() {
    retireDayNurse(dayNurse);
    authority.revokeDevice(dayNurse, nightNurse);

    runContact(nightNurse, dayNurse);

    assertThat(readEntries(nightNurse)).isEmpty();
  }

  @Test
  void removedMemberGetsNothingFromAHandsetThatKnowsIt() {
    retireDayNurse(nightNurse);
    addMember(newNurse);
    removeMember(nightNurse, dayNurse);

    runContact(nightNurse, dayNurse);

    assertThat(readEntries(nightNurse)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "revoke,true",
    "revoke,false",
    "replace,true",
    "replace,false",
    "remove,true",
    "remove,false"
  })
  void handsetLearnsOfALaterWithdrawalFromAnyDevice(String change, boolean isInformerAMember) {
    addMember(newNurse);
    TestDevice informer = isInformerAMember ? newNurse : carrier;
    retireDayNurse(dayNurse, nightNurse, informer);
    runContact(informer, dayNurse);
    switch (change) {
      case "revoke" -> authority.revokeDevice(nightNurse);
      case "replace" -> authority.enrollReplacement(nightNurse);
      default -> removeMember(nightNurse);
    }
    // One hello does not have all the entries of the facility that the handset lacks.
    for (int count = 0; count < 3; count++) {
      addMember(secondCarrier);
      removeMember(secondCarrier);
    }
    authority.pushRoster(informer);
    runContact(informer, dayNurse);

    runContact(nightNurse, dayNurse);

    assertThat(readEntries(nightNurse)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 8})
  void handsetGivesItsNotesForAWeekEvenIfItRestarts(int dayCount) {
    retireDayNurse(dayNurse, nightNurse);
    network.runFor(dayCount * Micros.DAY);
    dayNurse.boot();
    authority.pushRoster(dayNurse);

    runContact(nightNurse, dayNurse);

    assertThat(readEntries(nightNurse)).hasSize(dayCount < 7 ? 1 : 0);
    assertThat(readEntries(dayNurse)).hasSize(1);
  }

  @Test
  void noteThatAThiefMayHaveRetractedIsCopied() {
    long retractionId = TestApp.retractNote(worker, messageId, "by a thief");
    network.runSessions(worker, dayNurse);
    authority.revokeDevice(worker);
    retireDayNurse(dayNurse, nightNurse);

    runContact(nightNurse, dayNurse);

    assertThat(TestApp.getMessage(nightNurse, messageId).retractionId()).isNull();
    assertThat(TestApp.getMessage(nightNurse, retractionId)).isNotNull();
  }

  @Test
  @ExpectedToFail(message = "the disputed referral")
  void noteIsCopiedIfTheReaderLearnsOfTheTheftLater() {
    TestApp.retractNote(worker, messageId, "by a thief");
    network.runSessions(worker, dayNurse);
    retireDayNurse(dayNurse, nightNurse);
    runContact(nightNurse, dayNurse);

    authority.revokeDevice(worker, nightNurse);
    runContact(nightNurse, dayNurse);

    assertThat(TestApp.readInbox(nightNurse))
        .as("the disputed referral")
        .anyMatch(entry -> Long.valueOf(messageId).equals(entry.messageId()));
  }

  @Test
  void cutSessionIsResumedAndACompleteOneIsNotRepeated() {
    retireDayNurse(nightNurse, dayNurse);
    network.getRadio().scheduleCut(7);
    runContact(nightNurse, dayNurse);
    assertThat(network.getRadio().isCutPending()).isFalse();
    assertRecovered(nightNurse);
    List<Frame> frames = new ArrayList<>();
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onFrameSent(TestDevice source, TestDevice receiver, Frame frame) {
            frames.add(frame);
          }
        });

    runContact(nightNurse, dayNurse);

    assertThat(frames).isEmpty();
  }

  private void retireDayNurse(TestDevice... informed) {
    authority.getAuthority().retire(dayNurse.getDeviceId());
    authority.pushRoster(informed);
  }

  private void runContact(TestDevice first, TestDevice second) {
    network.getRadio().startContact(first, second);
    network.runFor(CONTACT_MICROS);
    network.getRadio().endContact(first, second);
  }

  private void assertRecovered(TestDevice member) {
    assertThat(TestApp.readInbox(member))
        .filteredOn(entry -> Long.valueOf(messageId).equals(entry.messageId()))
        .singleElement()
        .matches(entry -> !entry.marks().forwarded(), "has none of the handset's marks");
    assertThat(TestAttachments.listReceived(member))
        .extracting(AttachmentList.Item::state)
        .containsExactly(AttachmentState.COMPLETE);
  }

  private boolean isWarned() {
    OutboxEntry entry = TestApp.getOutboxEntry(worker, messageId);
    return worker.read(services -> services.messages().isLossSuspected(entry));
  }
}
