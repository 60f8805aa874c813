package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;

/** Two histories after which a member is restored from equal backups with a held-back note. */
class RestoredMemberTest extends FacilityFixture {
  @Test
  @ExpectedToFail(message = "the last copy of the note")
  void heldBackNoteOfAWipedSenderSurvivesTheMembersRestore() {
    MemoryStore backup = backUpWithHeldBackNote();
    wipeDevice(worker);
    network.runFor(10 * Micros.DAY);

    NoteFixture.restoreAndBoot(dayNurse, backup);
    network.runSessions(worker, dayNurse, nightNurse);
    network.runFor(10 * Micros.DAY);

    assertThat(readEntries(dayNurse)).as("the last copy of the note").contains("second");
  }

  @Test
  void restoreShowsNoHeldBackNoteThatWasRetractedSince() {
    MemoryStore backup = backUpWithHeldBackNote();
    long messageId = Inbox.readHeldBackIds(backup).get(0);
    TestApp.retractNote(worker, messageId, "wrong patient");
    network.runSessions(worker, dayNurse);
    assertThat(readEntries(dayNurse)).containsExactly("first", "second", "wrong patient");
    wipeDevice(worker);
    network.runFor(10 * Micros.DAY);

    NoteFixture.restoreAndBoot(dayNurse, backup);
    network.runSessions(worker, dayNurse, nightNurse);
    network.runFor(10 * Micros.DAY);

    assertThat(readEntries(dayNurse)).isEmpty();
  }

  private MemoryStore backUpWithHeldBackNote() {
    sendNote("first");
    discardSpareTokens(copy -> true);
    sendNote(worker, "second", Priority.URGENT, 3 * Micros.DAY);
    network.runSessions(worker, carrier, dayNurse);
    MemoryStore backup = dayNurse.getStore().takeSnapshot();
    assertThat(Inbox.readHeldBackIds(backup)).hasSize(1);
    return backup;
  }
}
