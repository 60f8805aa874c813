package org.vikela.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.vikela.core.app.FormArchive;
import org.vikela.core.file.model.FileId;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestInbox;

/** Members copy the archived forms that their stored submissions were filled from. */
class SharedFormsTest extends FacilityFixture {
  private static final int LARGE_FORM_BYTES = 900_000;

  /** The number of large forms that fit the limit of 8 MiB. */
  private static final int MAX_LARGE_COUNT = 9;

  @Test
  void memberGetsOnlyTheVersionsThatStoredNotesUse() {
    FileId archivedFirst = archiveForm(dayNurse, 1, 100);
    FileId unused = archiveForm(dayNurse, 2, 100);
    FileId ofDeletedNote = archiveForm(dayNurse, 3, 100);
    deliverSubmissions(3, 1, 4);
    FileId archivedLater = archiveForm(dayNurse, 4, 100_000);
    new TestInbox(dayNurse).deleteEntry(1);

    addMember(newNurse);
    network.runSessions(newNurse, dayNurse, nightNurse);
    wipeDevice(nightNurse);
    network.runSessions(nightNurse, newNurse, nightNurse, newNurse, carrier);

    List<FileId> ids = List.of(archivedFirst, unused, ofDeletedNote, archivedLater);
    assertThat(listArchived(newNurse, ids))
        .isEqualTo(listArchived(nightNurse, ids))
        .containsExactly(archivedFirst, archivedLater);
    assertThat(listArchived(carrier, ids)).isEmpty();
  }

  @Test
  void formCrossesInShortContactsAndBehindUrgentNotes() {
    List<FileId> ids = List.of(archiveForm(dayNurse, 1, LARGE_FORM_BYTES));
    deliverSubmissions(1);
    int contactCount = 0;

    while (listArchived(nightNurse, ids).isEmpty()) {
      assertThat(++contactCount).isLessThan(40);
      long urgentId = sendNote(worker, "urgent " + contactCount, Priority.URGENT, Micros.DAY);
      network.runSessions(worker, dayNurse);
      network.getRadio().scheduleCut(40);
      network.runSessions(dayNurse, nightNurse);
      assertThat(TestApp.getMessage(nightNurse, urgentId).priority()).isEqualTo(Priority.URGENT);
      nightNurse.boot();
    }

    assertThat(contactCount).isGreaterThan(1);
  }

  @Test
  void copiesAreBoundedAndThoseOfErasedNotesMakeRoom() {
    List<FileId> ids = new ArrayList<>();
    for (int version = 0; version <= MAX_LARGE_COUNT; version++) {
      ids.add(archiveForm(dayNurse, version, LARGE_FORM_BYTES));
      deliverSubmissions(version);
    }
    network.runSessions(dayNurse, nightNurse, dayNurse);
    assertThat(listArchived(nightNurse, ids)).isEqualTo(ids.subList(0, MAX_LARGE_COUNT));

    new TestInbox(dayNurse).deleteEntry(1);
    FileId latest = archiveForm(dayNurse, ids.size(), LARGE_FORM_BYTES);
    deliverSubmissions(ids.size());
    network.runSessions(dayNurse, nightNurse, dayNurse);

    assertThat(listArchived(nightNurse, ids)).isEqualTo(ids.subList(1, MAX_LARGE_COUNT));
    assertThat(listArchived(nightNurse, List.of(latest))).containsExactly(latest);
    assertThat(listArchived(dayNurse, ids)).isEqualTo(ids);
  }

  @Test
  void copyWithAnotherHashIsNotImported() {
    byte[] compressed = FormArchive.compressForm(List.of(createForm(1, 100)));
    FileId otherId = FileId.fromBytes(Hashes.computeSha256(createForm(2, 100)));

    boolean imported = dayNurse.call(services -> services.forms().importForm(otherId, compressed));

    assertThat(imported).isFalse();
    assertThat(listArchived(dayNurse, List.of(otherId))).isEmpty();
  }

  private void deliverSubmissions(int... versions) {
    for (int version : versions) {
      byte[] body = "<data id='referral' version='%d'/>".formatted(version).getBytes(UTF_8);
      NoteRequest request =
          new NoteRequest(CLINIC, body, Priority.ROUTINE, Micros.DAY, "text/xml", null);
      worker.call(services -> services.messages().send(request));
    }
    network.runSessions(worker, dayNurse);
  }

  /** Returns a form that compresses to about {@code compressedBytes}. */
  private static byte[] createForm(int version, int compressedBytes) {
    byte[] label = new byte[compressedBytes];
    new Random(version).nextBytes(label);
    return ("<html><head><model><instance><data id='referral' version='%d'/></instance></model>"
            + "</head><body>%s</body></html>")
        .formatted(version, Base64.getEncoder().encodeToString(label))
        .getBytes(UTF_8);
  }

  private static FileId archiveForm(TestDevice member, int version, int compressedBytes) {
    byte[] form = createForm(version, compressedBytes);
    FileId id = FileId.fromBytes(Hashes.computeSha256(form));
    return member.call(
        services -> {
          services.forms().saveForm(id, FormArchive.compressForm(List.of(form)));
          return id;
        });
  }

  private static List<FileId> listArchived(TestDevice member, List<FileId> ids) {
    return member.read(
        services -> ids.stream().filter(id -> services.forms().findForm(id) != null).toList());
  }
}
