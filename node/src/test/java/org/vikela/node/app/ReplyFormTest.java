package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** Which note a reply form answers. */
class ReplyFormTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  private TestNode clinic;
  private TestNode amina;
  private String firstId;

  @BeforeEach
  void openRoutineNote() throws IOException {
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
    firstId = amina.sendNote("clinic", "Fever");
    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");
    browser.waitForCount("#note-text:enabled", 1);
  }

  @Test
  void replyThatIsResumedFromWriteShowsTheRetractionOfItsNote() throws Exception {
    browser.typeText("#note-text", "Come today");
    clinic.waitForValue("/v1/drafts/reply-" + firstId, "/text", "Come today");
    browser.clickElement("#tab-compose");
    browser.clickElement("#draft-list a");
    browser.waitForText("#reply-subject", "Fever");

    amina.callApi("POST", "/v1/messages/" + firstId + "/retract", "{}".getBytes(UTF_8));

    browser.waitForText("#compose-form", "has retracted");
  }

  @Test
  void noteWrittenAfterADiscardedReplyIsNoReplyDraft() throws Exception {
    browser.typeText("#note-text", "Come today");
    clinic.waitForValue("/v1/drafts/reply-" + firstId, "/text", "Come today");
    browser.clickElement("#tab-compose");
    browser.clickElement("#draft-list a");
    browser.waitForProperty("#note-text", "value", "Come today");
    browser.clickElement("#discard");
    browser.clickElement("#dialog-confirm");
    browser.waitForCondition("#note-text:enabled", "!document.querySelector('#note-text').value");

    browser.writeNote("juma", REFERRAL);

    await()
        .untilAsserted(
            () ->
                assertThat(clinic.client().getJson("/v1/drafts").required("keys"))
                    .hasToString("[\"new\"]"));
  }

  @Test
  void addressOfAReplyThatNoLongerExistsOpensANewNote() {
    browser.getDriver().executeScript("location.hash = 'compose/reply-00000000000000aa'");

    browser.waitForCondition("body", "location.hash === '#compose'");
  }

  @Test
  void emptyFormAnswersAnUrgentFollowUpAndKeepsTheFocus() throws Exception {
    sendReply("Any other signs?");
    browser.waitForText("#conversation .out", "Any other signs?");
    browser.clickElement("#note-text:enabled");

    String followUpId = sendFollowUp();

    browser.waitForText("#reply-subject", "Worse");
    browser.waitForCondition("body", "document.activeElement.id === 'note-text'");
    sendReply("Come now");
    amina.waitForValue("/v1/inbox/2", "/in_reply_to", followUpId);
    assertThat(amina.callApi("GET", "/v1/inbox/2").getField("priority")).isEqualTo("urgent");
  }

  @Test
  void startedReplyKeepsItsNoteAndTheNextReplyAnswersTheFollowUp() throws Exception {
    browser.typeText("#note-text", "Any other signs?");
    sendFollowUp();
    browser.waitForText("#conversation", "Worse");

    browser.clickElement("#send");

    amina.waitForValue("/v1/inbox/1", "/in_reply_to", firstId);
    browser.waitForText("#reply-subject", "Worse");
    browser.reloadPage();
    browser.waitForText("#reply-subject", "Worse");
    browser.waitForCount("#urgent:checked", 1);
  }

  @Test
  void secondReplyToAnOpenedUrgentNoteIgnoresARoutineFollowUp() throws Exception {
    String urgentId = sendFollowUp();
    clinic.waitForValue("/v1/inbox/2", "/message_id", urgentId);
    long parentId = MessageIds.parse(urgentId);
    clinic.sendNote(createUrgentNote("amina", "Give 50 mg").withReferences(parentId, null));
    String routineId =
        amina.sendNote(
            NoteRequest.of("clinic", "Send gloves".getBytes(UTF_8), Priority.ROUTINE)
                .withReferences(parentId, null));
    clinic.waitForValue("/v1/inbox/3", "/message_id", routineId);
    browser.getDriver().executeScript("location.hash = 'inbox/2'");
    browser.reloadPage();

    sendReply("Correction: 5 mg");

    amina.waitForValue("/v1/inbox/2", "/kind", "message");
    assertThat(amina.callApi("GET", "/v1/inbox/2").getField("in_reply_to")).isEqualTo(urgentId);
    assertThat(amina.callApi("GET", "/v1/inbox/2").getField("priority")).isEqualTo("urgent");
  }

  @Test
  void ownNoteToTheOwnFacilityHasNoReplyForm() throws Exception {
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward Dispensary", "Maseno", false),
                List.of("clinic", "juma")));
    clinic
        .client()
        .uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(program.getDirectory()));
    clinic.waitForValue("/v1/inbox/2", "/message_id", clinic.sendNote("ward", "Shift handover"));

    browser.getDriver().executeScript("location.hash = 'inbox/2'");

    browser.waitForText("#conversation", "Shift handover");
    browser.waitForCount("#compose-form", 0);
  }

  private void sendReply(String text) {
    browser.typeText("#note-text:enabled", text);
    browser.clickElement("#send");
  }

  private String sendFollowUp() throws IOException {
    return amina.sendNote(
        createUrgentNote("clinic", "Worse").withReferences(MessageIds.parse(firstId), null));
  }
}
