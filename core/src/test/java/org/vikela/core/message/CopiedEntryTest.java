package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Table;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestHandovers;
import org.vikela.core.testing.TestInbox;

/** A member's entry is the same whether the note came directly or from a colleague. */
class CopiedEntryTest extends FacilityFixture {
  private final TestInbox dayInbox = new TestInbox(dayNurse);
  private final TestInbox nightInbox = new TestInbox(nightNurse);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedRetractionAppliesOnEveryMember(boolean noteCopiedFirst) {
    long messageId = sendNote("wrong");
    network.runSessions(worker, dayNurse, noteCopiedFirst ? nightNurse : carrier);
    long retractionId = TestApp.retractNote(worker, messageId, "not for you");
    network.runSessions(worker, dayNurse);
    dayInbox.deleteEntry(2);
    dayNurse.boot();
    addMember(newNurse);

    network.runSessions(dayNurse, nightNurse, newNurse);

    for (TestDevice member : List.of(nightNurse, newNurse)) {
      assertThat(TestApp.getMessage(member, messageId).retractionId()).isEqualTo(retractionId);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedRetractionOfARevokedHandsetAppliesOnlyIfItWasAccepted(boolean accepted) {
    long messageId = sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, carrier);
    authority.revokeDevice(worker, dayNurse);
    network.runSessions(carrier, dayNurse, nightNurse);
    if (accepted) {
      dayInbox.runAction(notes -> notes.acceptEntry(2));
    }
    dayInbox.deleteEntry(2);

    network.runSessions(dayNurse, nightNurse);

    assertThat(TestApp.getMessage(nightNurse, messageId).retractionId())
        .isEqualTo(accepted ? retractionId : null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfARetractedNoteIsMarkedBeforeItsRetractionIsCopied(boolean revoked) {
    long messageId = sendNote("wrong");
    network.runSessions(worker, dayNurse);
    MemoryStore beforeRetraction = dayNurse.getStore().takeSnapshot();
    long retractionId = TestApp.retractNote(worker, messageId, "");
    network.runSessions(worker, dayNurse);
    // A retraction without its content is not offered, so only the note is copied.
    Table table = MessageTables.INBOX_CONTENT;
    dayNurse
        .getStore()
        .takeSnapshot()
        .scan(
            table,
            (key, row) -> {
              if (beforeRetraction.get(table, key) == null) {
                dayNurse.getStore().loseRow(table, key);
              }
            });
    dayNurse.boot();
    if (revoked) {
      authority.revokeDevice(worker, nightNurse);
    }

    network.runSessions(dayNurse, nightNurse);

    assertThat(TestApp.getMessage(nightNurse, messageId).retractionId())
        .isEqualTo(revoked ? null : retractionId);
  }

  @Test
  void noteThatAColleagueAcceptedIsCopiedAsAMessage() {
    sendNote("referral");
    network.runSessions(worker, carrier);
    authority.revokeDevice(worker, dayNurse);
    network.runSessions(carrier, dayNurse);
    dayInbox.runAction(notes -> notes.acceptEntry(1));

    network.runSessions(dayNurse, nightNurse);

    assertThat(nightInbox.listKinds()).containsExactly(InboxEntry.Kind.MESSAGE);
  }

  @Test
  void repairedNoteIsAppendedAgainForAForwarder() {
    sendNote("referral");
    network.runSessions(worker, dayNurse, nightNurse);
    loseRows(nightNurse, MessageTables.INBOX_CONTENT);
    nightNurse.boot();
    nightInbox.markEntries(TestInbox.FORWARDED, 1);
    nightInbox.runAction(notes -> notes.registerForwarder("webhook", 1));
    nightNurse.boot();

    network.runSessions(nightNurse, dayNurse, nightNurse);
    nightInbox.markEntries(TestInbox.FORWARDED, 1);

    assertThat(readEntries(nightNurse)).containsExactly("DAMAGED 1-1", "referral");
    assertThat(readEntries(dayNurse)).containsExactly("referral");
    for (TestDevice member : List.of(dayNurse, nightNurse)) {
      assertThat(TestApp.readInbox(member)).noneMatch(entry -> entry.marks().forwarded());
    }
  }

  private static void loseRows(TestDevice device, Table table) {
    device
        .getStore()
        .takeSnapshot()
        .scan(table, (key, row) -> device.getStore().loseRow(table, key));
  }

  @Test
  void importedNoteOfASenderBeyondTheRosterIsCopied() {
    authority.enrollDevice(NoteFixture.SETTINGS);
    TestDevice newcomer = authority.enrollDevice(NoteFixture.SETTINGS);
    long messageId = sendNote(newcomer, "imported", Priority.URGENT, Micros.DAY);
    TestHandovers.importFile(
        dayNurse, newcomer.call(services -> TestHandovers.exportNote(services, messageId)));
    sendNote("later");
    network.runSessions(worker, dayNurse);

    network.runSessions(dayNurse, nightNurse);

    assertThat(readEntries(nightNurse)).containsExactly("imported", "later");
  }
}
