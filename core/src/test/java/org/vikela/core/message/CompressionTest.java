package org.vikela.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.testing.ExpectedToFail;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestTexts;

/** A note is compressed exactly when all its recipients are known to read that. */
class CompressionTest {
  private static final String CLINIC = "clinic";
  private static final byte[] FORM = TestTexts.createForm(1, 2_500);

  private final TestNetwork network =
      new TestNetwork(1, 6, DeviceSettings.DEFAULT, index -> index != 4);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice worker = network.getDevice(0);
  private final TestDevice neighbor = network.getDevice(1);
  private final TestDevice nurse = network.getDevice(3);

  /** Its roster entry states nothing, as after an upgrade. */
  private final TestDevice upgraded = network.getDevice(4);

  private long lastMessageId;

  @Test
  void firstNoteToAnEnrolledReaderIsCompressed() {
    assertThat(isSentCompressed(worker, nurse.getDeviceId())).isTrue();
    network.runSessions(worker, nurse);
    assertShown(nurse);
  }

  @Test
  void editOfAnEntryKeepsItsStatement() {
    authority.getAuthority().editMember(new Enrolment(nurse.getDeviceId(), "N", "village-1", true));
    authority.pushRoster(worker);
    assertThat(isSentCompressed(worker, nurse.getDeviceId())).isTrue();
  }

  @Test
  void upgradedReaderTellsTheVillageOfItsSender() {
    assertThat(isSentCompressed(worker, upgraded.getDeviceId())).isFalse();
    network.runSessions(worker, upgraded, worker, neighbor);
    network.runFor(30 * Micros.DAY);
    neighbor.boot();

    assertThat(isSentCompressed(worker, upgraded.getDeviceId())).isTrue();
    assertThat(isSentCompressed(neighbor, upgraded.getDeviceId())).isTrue();
    network.runSessions(neighbor, upgraded);
    assertShown(upgraded);
  }

  @Test
  void facilityNeedsEveryMemberToRead() {
    authority.createFacility(CLINIC, nurse, upgraded);
    assertThat(isSentCompressed(worker, CLINIC)).isFalse();
    // The second member gets the note from her colleague, and her notice returns the same way.
    network.runSessions(worker, nurse, upgraded, nurse, worker);

    assertThat(isSentCompressed(worker, CLINIC)).isTrue();
    network.runSessions(worker, nurse, upgraded);
    assertShown(nurse);
    assertShown(upgraded);
  }

  /** The new member states no support for compression, like a handset on release 0.5.0. */
  @Test
  @ExpectedToFail(message = "compressed notes after the member joined")
  void pendingNoteIsSealedAgainForANewMemberWhoCannotDecompress() {
    authority.createFacility(CLINIC, nurse);
    assertThat(isSentCompressed(worker, CLINIC)).isTrue();

    authority.getAuthority().addFacilityMembers(CLINIC, List.of(upgraded.getDeviceId()));
    authority.pushRoster(worker, upgraded);
    network.runFor(Micros.HOUR);

    assertThat(isSentCompressed(worker, CLINIC)).isFalse();
    assertThat(listSealedNotes(worker))
        .hasSize(2)
        .as("compressed notes after the member joined")
        .noneMatch(CompressionTest::isCompressed);
  }

  @Test
  void resetReaderGetsUncompressedNotesUntilItsNotice() {
    TestApp.sendNote(nurse, worker, "before the reset");
    nurse.restoreDisk(new MemoryStore());
    nurse.boot();
    network.runFor(Micros.MINUTE);
    network.runSessions(nurse, worker);
    assertThat(isSentCompressed(worker, nurse.getDeviceId())).isFalse();
    network.runSessions(worker, nurse, worker);
    assertThat(isSentCompressed(worker, nurse.getDeviceId())).isTrue();
  }

  @Test
  void damagedFormIsSealedAgainCompressed() {
    assertThat(isSentCompressed(worker, nurse.getDeviceId())).isTrue();
    worker.getStore().loseRow(MessageTables.SEALED_NOTE, MessageTables.encodeKey(lastMessageId));
    worker.boot();

    assertThat(listSealedNotes(worker))
        .singleElement()
        .matches(note -> note.getMessageId() != lastMessageId)
        .matches(CompressionTest::isCompressed);
    network.runSessions(worker, nurse);
    assertShown(nurse);
  }

  @Test
  void replacementInheritsNoStatement() {
    authority.replaceHandset(nurse);
    authority.pushRoster(worker);
    assertThat(isSentCompressed(worker, nurse.getDeviceId())).isFalse();
  }

  private boolean isSentCompressed(TestDevice sender, String destination) {
    NoteRequest request = new NoteRequest(destination, FORM, Priority.URGENT, Micros.DAY, "", null);
    lastMessageId = sender.call(services -> services.messages().send(request)).messageId();
    List<SealedNote> notes = listSealedNotes(sender);
    notes.removeIf(note -> note.getMessageId() != lastMessageId);
    assertThat(notes).hasSize(1);
    return isCompressed(notes.get(0));
  }

  private static boolean isCompressed(SealedNote note) {
    return note.bytes().length < FORM.length / 2;
  }

  private static List<SealedNote> listSealedNotes(TestDevice device) {
    List<SealedNote> notes = new ArrayList<>();
    device
        .getStore()
        .scan(MessageTables.SEALED_NOTE, (key, row) -> notes.add(SealedNote.decode(row)));
    return notes;
  }

  private void assertShown(TestDevice reader) {
    assertThat(TestApp.getMessage(reader, lastMessageId).content().body()).isEqualTo(FORM);
  }
}
