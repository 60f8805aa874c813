package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.platform.WriteBatch;
import org.vikela.node.testing.MalariaForm;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.SqliteStore;

/** A nurse who only ever meets her colleague at the clinic sees what that colleague knows. */
class ColleagueScreenTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  private TestNode clinic;
  private TestNode amina;

  @BeforeEach
  void createWard() throws IOException {
    program.startPublisher("nurse").stopNode();
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic", "nurse")),
        clinic,
        amina);
  }

  @Test
  void heldBackNotesAreAnnouncedAndMarkTheirReferrals() throws Exception {
    String retractedId = amina.sendNote(createNote("Girl, 4, fever."));
    String correctedId = amina.sendNote(createNote("Boy, 2, weighs 41 kg."));
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "2");
    clinic.stopNode();
    String lostId = amina.sendNote("ward", "Monthly report.");
    amina.callApi("POST", "/v1/messages/" + retractedId + "/retract", "{}".getBytes(UTF_8));
    amina.sendNote(
        createNote("Boy, 2, weighs 14 kg.")
            .withCorrectedIds(List.of(MessageIds.parse(correctedId))));
    carryAllBut(lostId, 2);

    TestNode nurse = program.startNode("nurse", clinic);

    nurse.waitForValue("/v1/inbox/waiting", "/senders/0/urgent_count", "2");
    assertThat(nurse.readInboxTexts()).containsExactly("Girl, 4, fever.", "Boy, 2, weighs 41 kg.");
    browser.openApp(nurse, "inbox");
    browser.waitForText("#waiting-banner", "2 urgent notes from Amina Achieng, Kisian");
    browser.waitForText("#main-pane", "Retracted");
    browser.waitForText("#main-pane", "Outdated");
    browser.saveScreenshot("held-back-list");
    browser.clickElement("#main-pane a[href='#inbox/2']");
    browser.waitForText("#note-pane", "has corrected this note");
    browser.waitForText("#note-pane", "41 kg");
    browser.saveScreenshot("held-back-correction");
    for (String language : List.of("fr", "sw")) {
      browser.clickElement("#tab-device");
      browser.clickElement("#language option[value=" + language + "]");
      browser.waitForProperty("html", "lang", language);
      browser.clickElement("#tab-inbox");
      browser.clickElement("#main-pane a[href='#inbox/2']");
      browser.waitForText("#note-pane", language.equals("fr") ? "a corrigé" : "amesahihisha");
      browser.saveScreenshot("held-back-correction-" + language);
    }

    program.startNode("amina", clinic);
    browser.waitForCount("#waiting-banner[hidden]", 1);
    browser.waitForCount("#note-pane .open-correction", 1);
  }

  @Test
  void absentNurseReadsAReplacedFormWithItsLabels() throws Exception {
    publishForm(1, "Positive");
    sendForm("<instanceID>a</instanceID>");
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "1");
    publishForm(2, "Negative");

    TestNode nurse = program.startNode("nurse", clinic);

    nurse.waitForValue("/v1/status", "/queues/inbox_count", "1");
    nurse.waitForValue("/v1/inbox/1/answers", "/answers/0/value", "Positive");
    assertThat(nurse.client().getJson("/v1/inbox/search?q=positive").path("entries")).hasSize(1);
  }

  @Test
  void editThatNamesNoMessageIdReplacesItsOriginal() throws Exception {
    String originalId = sendForm("<instanceID>a</instanceID>");
    String editId = sendForm("<instanceID>b</instanceID><deprecatedID>a</deprecatedID>");

    TestNode nurse = program.startNode("nurse", clinic);

    nurse.waitForValue("/v1/status", "/queues/inbox_count", "2");
    assertThat(nurse.client().getJson("/v1/inbox/1").path("corrected_by").asText())
        .isEqualTo(editId);
    assertThat(nurse.client().getJson("/v1/inbox/2").path("corrects").asText())
        .isEqualTo(originalId);
  }

  /** Takes Amina's notes to the clinic by a carrier that loses one, and leaves her stopped. */
  private void carryAllBut(String lostId, int laterCount) throws IOException {
    TestNode juma = program.startNode("juma", amina);
    juma.waitForValue("/v1/status", "/queues/relayed_count", String.valueOf(1 + laterCount));
    program.stopNodes();
    byte[] key = HexFormat.of().parseHex(lostId);
    try (SqliteStore store = program.openStore("juma")) {
      store.commit(
          new WriteBatch(List.of(new WriteBatch.Write(MessageTables.COPY, key, null)), List.of()));
    }
    clinic = program.startNode("clinic", program.startNode("juma"));
    clinic.waitForValue("/v1/status", "/queues/held_back_count", String.valueOf(laterCount));
  }

  private void publishForm(int version, String label) throws Exception {
    clinic.publishFile("referral.xml", MalariaForm.createForm(version, label));
  }

  private String sendForm(String meta) throws IOException {
    byte[] body = MalariaForm.createSubmission(meta);
    return amina.sendNote(
        new NoteRequest("ward", body, Priority.URGENT, Micros.DAY, "text/xml", null));
  }

  private static NoteRequest createNote(String text) {
    return NoteRequest.of("ward", text.getBytes(UTF_8), Priority.URGENT);
  }
}
