package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class FacilityNotesTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @BeforeEach
  void createFacility() throws IOException {
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward Dispensary", "Maseno", false),
                List.of("clinic", "juma")));
  }

  @Test
  void ownNoteToTheFacilityShowsItsRepliesInTheInbox() throws Exception {
    TestNode clinic = startNode("clinic");
    TestNode juma = startNode("juma", clinic);
    String messageId = clinic.sendNote("ward", "Which dose?");
    juma.waitForValue("/v1/inbox/1", "/message_id", messageId);
    juma.sendNote(
        createUrgentNote("clinic", "250 mg").withReferences(MessageIds.parse(messageId), null));

    browser.openApp(clinic, "inbox");
    browser.clickElement("a[href='#inbox/1']");

    browser.waitForText("#conversation", "Which dose?", "250 mg");
  }

  @Test
  void deletionBeforeTheSecondReceiptIsNotYetPossible() throws Exception {
    TestNode amina = startNode("amina", startNode("clinic"));
    String messageId = amina.sendNote("ward", REFERRAL);
    amina.waitForValue("/v1/messages/" + messageId, "/replication", "pending");
    browser.openApp(amina, "outbox");
    browser.clickElement("a[href='#outbox/" + messageId + "']");

    browser.clickElement("#conversation .delete");
    browser.clickElement("#dialog-confirm");

    browser.waitForText("#toast", "cannot be deleted yet");
  }

  @Test
  void noteWithOneMemberWarnsItsSenderAndIsRecoveredByTheOther() throws Exception {
    TestNode clinic = startNode("clinic");
    TestNode amina = startNode("amina", clinic);
    amina.deliverNote("clinic", "Weekly report");
    amina.sendNote(
        new NoteRequest(
            "ward", REFERRAL.getBytes(UTF_8), Priority.URGENT, 3 * Micros.SECOND, "", null));
    browser.openApp(amina, "inbox");
    browser.waitForText("#overdue-banner", "1 urgent note");
    browser.clickElement("#overdue-banner");
    browser.waitForText(
        "#overdue-list", "To Ward Dispensary", "Delivered", "Only one phone at Ward Dispensary");
    browser.saveScreenshot("one-member");
    clinic.stopNode();
    // Until its grace period ends, the sender would deliver the note itself.
    amina.waitForValue("/v1/status", "/queues/stored_bytes", "0");

    TestNode juma = startNode("juma", amina);
    amina.deliverNote("ward", "She has left with her mother.");
    browser.openApp(juma, "inbox");
    browser.clickElement("#inbox-list .absence");
    browser.waitForText(
        "#conversation", "To Ward Dispensary", "1 note arrived on a colleague’s phone");
    browser.saveScreenshot("elsewhere");

    startNode("clinic", juma);
    browser.clickElement("#conversation a");
    browser.waitForText("#conversation", REFERRAL, "A colleague may have acted on it");
    browser.clickElement(".delete");
    browser.waitForText("dialog", "every phone of Ward Dispensary");
  }

  @Test
  void importedNoteOfASenderBeyondTheRosterCanBeAnswered() throws Exception {
    TestNode clinic = startNode("clinic");
    startNode("amina", clinic).deliverNote("ward", "Weekly report");
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");
    browser.waitForText("#compose-form", "Reply to Amina");
    program.startPublisher("zawadi").stopNode();
    TestNode newcomer = program.startPublisher("neema");
    String exportPath = "/v1/messages/" + newcomer.sendNote("ward", REFERRAL) + "/export";
    String contentPath = newcomer.client().postAction(exportPath).path("content_path").asText();
    clinic.callApi("POST", "/v1/inbox/import", newcomer.callApi("GET", contentPath).getBytes());

    browser.getDriver().executeScript("location.hash = 'inbox/2'");

    browser.waitForText("#compose-form", "Reply to neema");
  }

  @Test
  void replyOfAMemberNamesTheFacilityWhichGetsTheAnswer() throws Exception {
    TestNode clinic = startNode("clinic");
    TestNode amina = startNode("amina", clinic);
    amina.deliverNote("ward", REFERRAL);
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");
    browser.typeText("#note-text", "Can she drink?");
    browser.clickElement("#send");
    browser.waitForText("#conversation .out", "Can she drink?");

    browser.openApp(amina, "inbox");
    browser.waitForText("#inbox-list .village", "Ward Dispensary");
    browser.clickElement("#inbox-list a");
    browser.waitForText("#compose-form", "Reply to Ward Dispensary");
    browser.typeText("#note-text", "No");
    browser.clickElement("#send");

    clinic.waitForValue("/v1/inbox/2", "/destination", "ward");

    TestNode juma = startNode("juma", clinic);
    juma.waitForValue("/v1/inbox", "/entries/1/destination", "ward");
    browser.openApp(juma, "inbox");
    browser.clickElement("#inbox-list a");
    browser.waitForText("#conversation .member:nth-child(2)", "Can she drink?", "Delivered");
    browser.saveScreenshot("member-reply");

    program.changeRoster(authority -> authority.revoke("clinic"), juma);
    browser.waitForText("#conversation .member:nth-child(2)", "may have been stolen");
  }

  @Test
  void noteIsAnsweredUntilEveryMembersReplyIsRetracted() throws Exception {
    TestNode clinic = startNode("clinic");
    TestNode juma = startNode("juma", clinic);
    String messageId = startNode("amina", clinic).sendNote("ward", REFERRAL);
    String firstId = sendReply(clinic, messageId);
    String secondId = sendReply(juma, messageId);
    String path = "/v1/conversations/" + messageId;
    await().until(() -> clinic.client().getJson(path).path("entries").size() == 3);

    clinic.callApi("POST", "/v1/messages/" + firstId + "/retract", "{}".getBytes(UTF_8));
    assertThat(clinic.callApi("GET", "/v1/inbox/1").getField("answered")).isEqualTo("true");

    await().until(() -> juma.client().getJson(path).path("entries").size() == 4);
    juma.callApi("POST", "/v1/messages/" + secondId + "/retract", "{}".getBytes(UTF_8));
    assertThat(juma.callApi("GET", "/v1/inbox/1").getField("answered")).isEqualTo("false");
  }

  @Test
  void deletionByAColleagueErasesTheDraftOfAReplyWhileTheAppIsClosed() throws Exception {
    TestNode clinic = startNode("clinic");
    TestNode juma = startNode("juma", clinic);
    String messageId = startNode("amina", clinic).sendNote("ward", REFERRAL);
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");
    browser.typeText("#note-text", "Akinyi");
    Path photo =
        Files.write(program.getDirectory().resolve("photo.jpg"), Samples.createPhoto(64, 48));
    browser.typeText("#photo-file", photo.toString());
    browser.waitForCount("fieldset:enabled #photo-list li", 1);
    browser.getDriver().get("about:blank");
    juma.waitForValue("/v1/inbox/1", "/message_id", messageId);

    juma.client().deleteResource("/v1/inbox/1");

    clinic.waitForValue("/v1/inbox/1", "/kind", "deleted");
    assertThat(clinic.client().getJson("/v1/drafts").required("keys"))
        .map(key -> key.asText())
        .containsExactly("erased." + messageId);
    assertThat(clinic.callApi("GET", "/v1/drafts/erased." + messageId).getText()).isEqualTo("{}");

    browser.openApp(clinic, "compose");
    browser.waitForText(
        "#erased-replies:not([hidden])", "A reply that you had not sent was erased");
    browser.clickElement("#erased-replies button");
    browser.waitForCount("#erased-replies[hidden]", 1);
    assertThat(clinic.client().getJson("/v1/drafts").required("keys")).isEmpty();
  }

  @Test
  void replyOutranksAMarkThatAColleagueSetAndUndidMeanwhile() throws Exception {
    TestNode clinic = startNode("clinic");
    String messageId = startNode("amina", clinic).sendNote("ward", REFERRAL);
    startNode("juma", clinic).waitForValue("/v1/inbox/1", "/message_id", messageId);
    program.stopNodes();
    clinic = startNode("clinic");
    for (boolean answered : List.of(true, false)) {
      clinic.callApi("PATCH", "/v1/inbox/1", ("{\"answered\": " + answered + "}").getBytes(UTF_8));
    }
    TestNode juma = startNode("juma");
    sendReply(juma, messageId);
    juma.stopNode();

    startNode("juma", clinic);

    clinic.waitForValue("/v1/inbox/1", "/read", "true");
    assertThat(clinic.callApi("GET", "/v1/inbox/1").getField("answered"))
        .as("answered after the merge")
        .isEqualTo("true");
  }

  @Test
  void draftOfAReplyHoldsNoTextOfTheAnsweredNote() throws Exception {
    TestNode clinic = startNode("clinic");
    String messageId = startNode("amina", clinic).sendNote("ward", "cerebral malaria");
    browser.openApp(clinic, "inbox");
    browser.clickElement("#inbox-list a");
    browser.typeText("#note-text", "Come");

    String path = "/v1/drafts/reply-" + messageId;
    await()
        .untilAsserted(
            () ->
                assertThat(clinic.callApi("GET", path).getText())
                    .contains("Come")
                    .doesNotContain("malaria"));
  }

  private static String sendReply(TestNode member, String messageId) throws IOException {
    member.waitForValue("/v1/inbox/1", "/message_id", messageId);
    return member.sendNote(
        createUrgentNote("amina", "Come").withReferences(MessageIds.parse(messageId), null));
  }

  private TestNode startNode(String deviceId, TestNode... peers) throws IOException {
    TestNode node = program.startNode(deviceId, peers);
    node.client()
        .uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(program.getDirectory()));
    return node;
  }
}
