package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.api.MessageIds;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class RecallScreenTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void colleaguesNoteIsCancelledAndSentToTheRightRecipientUnderHerName() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode amina = program.startNode("amina");
    browser.openApp(amina, "compose");
    browser.writeNote("juma", REFERRAL);
    browser.clickElement("#urgent");
    browser.clickElement(".author-field summary");
    browser.typeText("#author", "Zoë <b>Wanjiru\n");
    browser.saveScreenshot("author");
    browser.clickElement("#send");
    browser.waitForText("#overdue-banner", "1 urgent note overdue");
    browser.clickElement(".cancel-note");
    browser.clickElement("#dialog-confirm");
    browser.waitForText(
        "#conversation", "Cancelled", "Written by Zoë <b>Wanjiru, as stated on this phone");
    browser.waitForCount("#overdue-banner[hidden]", 1);
    browser.saveScreenshot("cancelled");
    browser.clickElement(".readdress");
    browser.typeText("#recipient", "clinic");
    browser.clickElement("#recipient-matches button");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation", "To Maseno Clinic");

    TestNode juma = program.startNode("juma", amina);
    amina.deliverNote("juma", "Please bring gloves.");
    assertThat(juma.readInboxTexts()).containsExactly("Please bring gloves.");
    browser.openApp(program.startNode("clinic", amina), "inbox");
    browser.typeText("#inbox-search", "wanjiru");
    browser.clickElement("#inbox-list a");
    browser.waitForText(
        "#conversation",
        REFERRAL,
        "Written by Zoë <b>Wanjiru, as stated on the phone of Amina Achieng");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void retractionCoversEveryCopyThatWasSentToItsRecipient(int retractedIndex) throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    List<String> messageIds = new ArrayList<>();
    Long previousId = null;
    for (String destination : List.of("clinic", "clinic", "clinic", "juma")) {
      String messageId =
          amina.sendNote(createUrgentNote(destination, REFERRAL).withReferences(null, previousId));
      messageIds.add(messageId);
      previousId = MessageIds.parse(messageId);
    }
    amina.waitForState("/v1/messages/" + messageIds.get(2), "delivered");
    browser.openApp(amina, "outbox");
    browser.clickElement("a[href='#outbox/" + messageIds.get(retractedIndex) + "']");

    browser.clickElement(".retract-note");
    browser.clickElement("#dialog-confirm");

    browser.waitForText("#conversation", "Retracted");
    assertThat(messageIds)
        .map(id -> amina.client().getJson("/v1/messages/" + id).has("retracted_by"))
        .containsExactly(true, true, true, false);
    await()
        .until(() -> clinic.client().getJson("/v1/inbox").findValues("retracted_by").size() == 3);
  }

  @Test
  void noteCanBeRetractedAgainOnceItsFailedRetractionIsDeleted() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String messageId = amina.sendNote("clinic", REFERRAL);
    String path = "/v1/messages/" + messageId;
    amina.waitForState(path, "delivered");
    clinic.stopNode();
    String failedPath =
        "/v1/messages/"
            + amina.client().postAction(path + "/retract").path("retracted_by").asText();
    PublicKeys keys = new PrivateKeys(new byte[PrivateKeys.SEED_BYTES]).getPublicKeys();
    program.changeRoster(
        authority -> authority.replace(authority.getDevice("clinic").enrolment(), keys), amina);
    amina.waitForState(failedPath, "undeliverable");
    amina.client().deleteResource(failedPath);
    browser.openApp(amina, "outbox");
    browser.clickElement("a[href='#outbox/" + messageId + "']");

    browser.clickElement(".retract-note");
    browser.clickElement("#dialog-confirm");

    browser.waitForCount(".retract-note", 0);
    amina.waitForState(
        "/v1/messages/" + amina.callApi("GET", path).getField("retracted_by"), "saved");
  }

  @Test
  void dialogSaysWhyANoteThatIsOnlyHereCannotBeCancelledAfterARestart() throws Exception {
    program.startNode("amina").sendNote("clinic", REFERRAL);
    program.stopNodes();
    browser.openApp(program.startNode("amina"), "outbox");
    browser.clickElement(".note-row");
    browser.waitForText("#conversation", "Only on this phone");

    browser.clickElement(".retract-note");

    browser.waitForText("dialog", "after a restart", "cannot be cancelled", "still sent");
  }

  @Test
  void noteThatLeavesDuringTheQuestionIsRetractedInstead() throws Exception {
    TestNode amina = program.startNode("amina");
    String messageId = amina.sendNote(createUrgentNote("clinic", REFERRAL));
    browser.openApp(amina, "outbox");
    browser.clickElement(".note-row");
    browser.clickElement(".cancel-note");
    TestNode clinic = program.startNode("clinic", amina);
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("dialog", "too late to cancel");
    browser.typeText("#retraction-reason", "She went to the hospital.");
    browser.saveScreenshot("retract");
    browser.clickElement("#dialog-confirm");
    browser.waitForText(
        "#conversation",
        "Retracted",
        "Send it to the right recipient",
        "She went to the hospital.");
    browser.waitForCount(".cancel-note, .retract-note", 0);

    browser.openApp(clinic, "inbox");
    browser.waitForText("#urgent-list", "Retraction", "Retracted");
    browser.clickElement("#urgent-list li:last-child a");
    browser.waitForText("#conversation", REFERRAL, "Do not act on it", "She went to the hospital.");
    browser.saveScreenshot("retracted");
  }
}
