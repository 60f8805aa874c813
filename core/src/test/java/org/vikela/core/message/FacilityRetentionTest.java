package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.InboxCounts;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestInbox;

class FacilityRetentionTest extends FacilityFixture {
  private final TestInbox dayInbox = new TestInbox(dayNurse);
  private final TestInbox nightInbox = new TestInbox(nightNurse);

  @Test
  void memberKeepsWhatAnotherMembersForwarderStillLacks() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse);
    sendNote("forwarded");
    network.runSessions(worker, nightNurse);
    nightInbox.runAction(notes -> notes.registerForwarder("webhook", 1));
    nightInbox.markEntries(TestInbox.FORWARDED, 1);
    network.runSessions(nightNurse, dayNurse);
    sendNote("not forwarded");
    network.runSessions(worker, dayNurse);
    dayInbox.markEntries(TestInbox.READ, 1, 2);
    network.runFor(Micros.DAY);
    dayNurse.boot();
    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, newNurse);

    assertThat(readEntries(newNurse))
        .isEqualTo(readEntries(dayNurse))
        .containsExactly("DELETED 1-1", "not forwarded");
    network.runSessions(nightNurse, newNurse, nightNurse);
    assertThat(readEntries(newNurse)).containsExactly("DELETED 1-1", "not forwarded");
  }

  @Test
  void memberKeepsAPhotoUntilTheColleagueWhoReadItsNoteHasIt() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse);
    Attachment photo = TestAttachments.createPhoto("wound.jpg", 20_000);
    NoteRequest request =
        NoteRequest.of(CLINIC, "referral".getBytes(UTF_8), Priority.ROUTINE)
            .withAttachments(List.of(TestAttachments.createPhoto("first.jpg", 10).withSuccessor()));
    long messageId = worker.call(services -> services.messages().send(request)).messageId();
    network.runSessions(worker, dayNurse, nightNurse);
    nightInbox.markEntries(TestInbox.READ, 1);
    network.runSessions(nightNurse, dayNurse);
    worker.call(
        services -> {
          services.messages().getAttachments().addAttachments(messageId, List.of(photo));
          return services;
        });
    network.runSessions(worker, dayNurse);

    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("referral");
    network.runSessions(dayNurse, nightNurse);

    assertThat(
            TestAttachments.readContent(
                nightNurse, new AttachmentId(worker.getIndex(), messageId, 1)))
        .isEqualTo(photo.getContent());
    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
  }

  @Test
  void retryOnOneMemberReachesTheMemberThatForwards() {
    sendNote("refused");
    network.runSessions(worker, nightNurse);
    nightInbox.markEntries(TestInbox.SET_ASIDE, 1);
    network.runSessions(nightNurse, dayNurse);
    assertThat(dayInbox.getCounts().setAsideCount()).isOne();

    dayInbox.runAction(notes -> notes.acceptEntry(1));
    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(readEntries(nightNurse))
        .isEqualTo(readEntries(dayNurse))
        .containsExactly("refused", "refused");
    assertThat(nightInbox.getCounts()).isEqualTo(new InboxCounts(1, 0, 0, 0));
    dayInbox.deleteEntry(2);
    network.runSessions(dayNurse, nightNurse);
    assertThat(readEntries(nightNurse)).containsExactly("DELETED 1-1", "DELETED 1-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberKeepsNotesForAForwarderThatHasMarkedNoneOfTheirKind(boolean relayed) {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    addMember(newNurse);
    authority.pushRoster(dayNurse, nightNurse);
    nightInbox.runAction(notes -> notes.registerForwarder("webhook", 0));
    nightNurse.boot();
    network.runSessions(nightNurse, relayed ? newNurse : dayNurse);
    network.runSessions(newNurse, dayNurse);
    sendNote("not forwarded");
    network.runSessions(worker, dayNurse);
    dayInbox.markEntries(TestInbox.READ, 1);

    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("not forwarded");

    network.runSessions(dayNurse, newNurse);
    dayInbox.runAction(ReceivedNotes::removeForwarders);
    network.runSessions(dayNurse, newNurse);
    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
  }

  @Test
  void forwarderOfSubmissionsKeepsNoPlainNoteOnAnotherMember() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse);
    nightInbox.runAction(notes -> notes.registerForwarder("openrosa", 0, true));
    sendNote("plain");
    network.runSessions(worker, dayNurse, nightNurse);
    dayInbox.markEntries(TestInbox.READ, 1);

    network.runFor(Micros.DAY);

    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
  }

  @Test
  void forwarderOfSubmissionsKeepsNoSkippedXmlOnAnotherMember() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse);
    nightInbox.runAction(notes -> notes.registerForwarder("openrosa", 0, true));
    String submission = "<data><meta><instanceID>1</instanceID></meta></data>";
    sendXml(submission);
    sendXml("<Patient/>");
    long retractedId = sendXml(submission.replace('1', '2'));
    network.runSessions(worker, dayNurse, nightNurse);
    TestApp.retractNote(worker, retractedId, "");
    network.runSessions(worker, dayNurse, nightNurse);
    dayInbox.markEntries(TestInbox.READ, 1, 2, 3, 4);

    network.runFor(Micros.DAY);

    assertThat(readEntries(dayNurse))
        .containsExactly(submission, "DELETED 2-2", "DELETED 3-3", "DELETED 4-4");
  }

  private long sendXml(String document) {
    NoteRequest request =
        new NoteRequest(
            CLINIC, document.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null);
    return worker.call(services -> services.messages().send(request)).messageId();
  }

  @Test
  void memberKeepsANoteUntilEveryOtherMembersForwarderHasMarkedIt() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse);
    nightInbox.runAction(notes -> notes.registerForwarder("second system", 0));
    network.runSessions(nightNurse, dayNurse);
    sendNote("referral");
    network.runSessions(worker, dayNurse);
    dayInbox.runAction(notes -> notes.registerForwarder("first system", 1));
    dayInbox.markEntries(TestInbox.READ, 1);
    dayInbox.markEntries(TestInbox.FORWARDED, 1);

    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("referral");

    network.runSessions(dayNurse, nightNurse);
    nightInbox.markEntries(TestInbox.FORWARDED, 1);
    network.runSessions(nightNurse, dayNurse);
    network.runFor(Micros.DAY);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldMarkDoesNotRestoreARemovedForwarder(boolean registered) {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse);
    if (registered) {
      nightInbox.runAction(notes -> notes.registerForwarder("retired", 0));
    }
    sendNote("forwarded");
    sendNote("later");
    network.runSessions(worker, nightNurse);
    nightInbox.markEntries(TestInbox.FORWARDED, 1);
    network.runSessions(nightNurse, dayNurse);
    dayInbox.runAction(ReceivedNotes::removeForwarders);
    nightInbox.runAction(ReceivedNotes::removeForwarders);
    if (registered) {
      wipeDevice(dayNurse);
      authority.pushRoster(dayNurse);
    }

    nightInbox.markEntries(TestInbox.READ, 1, 2);
    network.runSessions(nightNurse, dayNurse);
    network.runFor(Micros.DAY);

    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1", "DELETED 2-2");
  }

  @Test
  void deletionPassesThroughAMemberWhoseRetentionErasedTheNote() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    addMember(newNurse);
    sendNote("referral");
    network.runSessions(worker, newNurse, dayNurse, nightNurse);
    new TestInbox(newNurse).markEntries(TestInbox.READ, 1);
    network.runFor(Micros.DAY);
    assertThat(readEntries(newNurse)).containsExactly("DELETED 1-1");

    dayInbox.deleteEntry(1);
    network.runSessions(dayNurse, newNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("DELETED 1-1");
  }

  @Test
  void unchangedRegistrationNeedsNoCommitAfterARestart() {
    nightInbox.runAction(notes -> notes.registerForwarder("webhook", 0));
    nightNurse.boot();
    long commitNumber = Kernel.readCommitNumber(nightNurse.getStore());

    nightInbox.runAction(notes -> notes.registerForwarder("webhook", 0));

    assertThat(Kernel.readCommitNumber(nightNurse.getStore())).isEqualTo(commitNumber);
  }
}
