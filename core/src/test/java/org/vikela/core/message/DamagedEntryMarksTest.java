package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxMarks;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** A member marks the gap that stands for her damaged copy of a note, and retention erases it. */
class DamagedEntryMarksTest extends FacilityFixture {
  private static final InboxMarks.Update READ_AND_ANSWERED =
      new InboxMarks.Update(true, true, null, null);
  private static final InboxMarks UNMARKED =
      new InboxMarks(false, false, false, null, null, false, false);

  private final TestInbox inbox = new TestInbox(dayNurse);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksOfAGapEndWithItsRepair(boolean appendedAgain) {
    damageReplicatedNote();
    if (appendedAgain) {
      inbox.runAction(notes -> notes.registerForwarder("records", 0));
    }
    inbox.markEntries(READ_AND_ANSWERED, 1);
    dayNurse.boot();
    assertThat(getMarks(dayNurse))
        .isEqualTo(new InboxMarks(true, true, false, null, null, false, false));
    assertThat(inbox.getCounts().unreadCount()).isZero();

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(readEntries(dayNurse)).contains("referral").hasSize(appendedAgain ? 2 : 1);
    assertUnmarkedOnBothMembers();
  }

  @Test
  void markOfAGapThatARepairReplacedDoesNotApply() {
    damageReplicatedNote();
    inbox.runAction(notes -> notes.registerForwarder("records", 0));
    network.runSessions(dayNurse, nightNurse);

    inbox.markEntries(READ_AND_ANSWERED, 1);
    network.runSessions(dayNurse, nightNurse);

    assertUnmarkedOnBothMembers();
  }

  @Test
  void marksFromBeforeTheDamageAndFromAColleagueSurviveTheRepair() {
    sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    inbox.markEntries(new InboxMarks.Update(null, true, null, null), 1);
    loseInboxContent(dayNurse);
    inbox.markEntries(READ_AND_ANSWERED, 1);
    new TestInbox(nightNurse).markEntries(TestInbox.READ, 1);

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(List.of(getMarks(dayNurse), getMarks(nightNurse)))
        .containsOnly(new InboxMarks(true, true, false, null, null, false, false));
  }

  @Test
  void markOfAGapThatFollowsItsRepairLeavesTheNoteUnread() {
    damageReplicatedNote();
    network.runSessions(dayNurse, nightNurse, dayNurse);

    inbox.runAction(notes -> notes.markGap(1, TestInbox.READ));

    assertUnmarkedOnBothMembers();
  }

  @Test
  void replyToAGapLeavesItsNoteUnread() {
    long messageId = damageReplicatedNote();
    NoteRequest reply =
        NoteRequest.of(worker.getDeviceId(), new byte[1], Priority.URGENT)
            .withReferences(messageId, null);
    dayNurse.call(services -> services.messages().send(reply));

    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertUnmarkedOnBothMembers();
  }

  @Test
  void gapCanBeMarkedUnreadAgain() {
    damageReplicatedNote();
    inbox.markEntries(READ_AND_ANSWERED, 1);

    inbox.markEntries(new InboxMarks.Update(false, false, null, null), 1);

    assertUnmarkedOnBothMembers();
  }

  @Test
  void readGapIsQuarantinedByARevocation() {
    authority.revokeDevice(worker);
    network.runFor(Micros.HOUR);
    damageReplicatedNote();
    inbox.markEntries(TestInbox.READ, 1);
    authority.pushRoster(dayNurse, nightNurse);

    network.runSessions(dayNurse, nightNurse);

    assertThat(inbox.listKinds()).map(Enum::name).containsExactly("QUARANTINED");
  }

  @Test
  void retentionOfAGapLeavesTheNoteToAColleague() {
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse, nightNurse);
    sendNote("referral");
    network.runSessions(worker, dayNurse);
    loseInboxContent(dayNurse);
    inbox.markEntries(TestInbox.READ, 1);
    network.runFor(2 * Micros.HOUR);
    assertThat(readEntries(dayNurse)).containsExactly("DELETED 1-1");

    network.runSessions(dayNurse, nightNurse, worker);

    assertThat(readEntries(nightNurse)).containsExactly("referral");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneOfADamagedRetractionAppliesOnAThirdMember(boolean erasedByRetention) {
    addMember(newNurse);
    authority.getAuthority().setSettings(new ProgramSettings(3_600));
    authority.pushRoster(dayNurse, nightNurse, newNurse);
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse, newNurse);
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse, nightNurse);
    loseInboxContent(dayNurse);
    if (erasedByRetention) {
      inbox.markEntries(TestInbox.READ, 2);
      network.runFor(2 * Micros.HOUR);
      assertThat(readEntries(dayNurse)).contains("DELETED 2-2");
    }
    new TestInbox(nightNurse).deleteEntry(2);

    network.runSessions(nightNurse, dayNurse, newNurse);

    assertThat(readEntries(newNurse)).containsExactly("referral", "DELETED 2-2");
    assertThat(TestApp.getMessage(newNurse, messageId).retractionId()).isEqualTo(retractionId);
  }

  private long damageReplicatedNote() {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    loseInboxContent(dayNurse);
    return messageId;
  }

  private void assertUnmarkedOnBothMembers() {
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(getMarks(member)).isEqualTo(UNMARKED);
      assertThat(new TestInbox(member).getCounts().unreadCount()).isEqualTo(1);
    }
  }

  private static InboxMarks getMarks(TestDevice member) {
    return TestApp.readInbox(member).get(0).marks();
  }
}
