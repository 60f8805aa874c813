package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** The outbox states no more than its receipts prove. */
class SentStatusTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  @Test
  void rowCountsOnlyThePhotosThatHaveAReceipt() throws Exception {
    TestNode amina = program.startNode("amina");
    String path = deliverAndLeave(amina);
    long messageId = MessageIds.parse(path.substring("/v1/messages/".length()));
    List<Attachment> photos =
        IntStream.range(0, 4)
            .mapToObj(index -> Attachment.of(index + ".jpg", "image/jpeg", new byte[100]))
            .toList();
    amina
        .node()
        .getEndpoint()
        .device()
        .call(
            services -> {
              services.messages().getAttachments().addAttachments(messageId, photos);
              return photos;
            });
    browser.openApp(amina, "outbox");

    browser.waitForText("#outbox-list li", "Text delivered", "0 of 4 photos delivered");
    browser.waitForCount("#outbox-list .badge.success", 0);
    browser.saveScreenshot("photos-pending");

    program.startNode("clinic", amina);
    browser.waitForText("#outbox-list li", "Delivered", "4 photos");
    browser.waitUntilTextIsAbsent("#outbox-list li", "of 4");
  }

  @Test
  void noteIsRetractedOnlyOnceItsRetractionHasAReceipt() throws Exception {
    TestNode amina = program.startNode("amina");
    String path = deliverAndLeave(amina);
    amina.client().postAction(path + "/retract");
    browser.openApp(amina, "outbox");

    browser.waitForText("#outbox-list li:last-child", "Retraction not delivered yet");
    browser.waitUntilTextIsAbsent("#outbox-list li:last-child", "Retracted");
    assertThat(amina.client().getJson(path).path("retraction_state").asText()).isEqualTo("saved");
    browser.saveScreenshot("retraction-pending");

    program.startNode("clinic", amina);
    browser.waitForText("#outbox-list li:last-child", "Retracted");
  }

  @Test
  void unansweredRetractionKeepsItsReasonAndIsRecalledAfterAReload() throws Exception {
    TestNode amina = program.startNode("amina");
    String path = deliverAndLeave(amina);
    browser.openApp(proxy.connectNode(amina), "outbox");
    browser.clickElement(".note-row");
    browser.clickElement(".retract-note");
    browser.typeText("#retraction-reason", "Wrong patient");
    proxy.dropRequests("POST .*/retract");

    browser.clickElement("#dialog-confirm");

    browser.waitForText("dialog", "may not be saved");
    browser.waitForProperty("#retraction-reason", "value", "Wrong patient");
    browser.saveScreenshot("retraction-unanswered");
    browser.clickElement("#dialog-cancel");
    browser.clickElement(".retract-note");
    browser.waitForProperty("#retraction-reason", "value", "Wrong patient");
    browser.reloadPage();
    browser.waitForText("#conversation", "Your retraction was not saved");
    browser.saveScreenshot("retraction-unsaved");
    assertThat(amina.client().getJson(path).has("retracted_by")).isFalse();

    proxy.dropRequests("");
    browser.clickElement(".retract-note");
    browser.clickElement("#dialog-confirm");
    browser.waitUntilTextIsAbsent("#conversation", "was not saved");
  }

  @Test
  void cancelledResendRestoresTheWarningAndAllowsAnother() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode amina = program.startNode("amina");
    String messageId = amina.sendNote(createShortLivedNote("clinic"));
    String path = "/v1/messages/" + messageId;
    amina.waitForState(path, "expired_unconfirmed");
    browser.openApp(amina, "outbox");
    browser.clickElement(".note-row");
    browser.clickElement(".resend");
    browser.clickElement(".cancel-note");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation", "Cancelled");

    browser.clickElement("#close-note");

    browser.waitForText("#overdue-list", "Expired", "call, send someone");
    browser.waitUntilTextIsAbsent("#overdue-list", "Sent again");
    assertThat(amina.client().getJson(path).has("resent_as")).isFalse();
    browser.clickElement("#overdue-list a");
    browser.clickElement(".resend");
    amina.waitForValue("/v1/messages", "/messages/2/state", "saved");
    amina.waitForValue(
        path,
        "/resent_as",
        amina.client().getJson("/v1/messages").at("/messages/2/message_id").asText());
  }

  @Test
  void correctedNoteHasNoWarningAndNoResend() throws Exception {
    TestNode amina = program.startNode("amina");
    String messageId = amina.sendNote(createShortLivedNote("clinic"));
    amina.waitForState("/v1/messages/" + messageId, "expired_unconfirmed");
    amina.sendNote(
        createUrgentNote("clinic", "Girl, 4")
            .withCorrectedIds(List.of(MessageIds.parse(messageId))));
    browser.openApp(amina, "outbox");

    browser.clickElement("#outbox-list a[href='#outbox/" + messageId + "']");

    browser.waitForText("#conversation", "Replaced by a correction");
    browser.waitForCount(".resend, #overdue-list li", 0);
  }

  @Test
  void carriedCopyIsNotWordedOrColouredAsDeliveredInFrench() throws Exception {
    TestNode amina = program.startNode("amina");
    String messageId = amina.sendNote(createUrgentNote("clinic", REFERRAL));
    program.startNode("juma", amina);
    amina.waitForValue("/v1/messages/" + messageId, "/location", "carried");
    browser.openApp(amina, "device");
    browser.clickElement("#language option[value=fr]");
    browser.waitForProperty("html", "lang", "fr");

    browser.clickElement("#tab-outbox");

    browser.waitForText("#outbox-list li", "Copie confiée");
    browser.waitUntilTextIsAbsent("#outbox-list li", "remis", "Remis");
    browser.waitForCount("#outbox-list .badge.success", 0);
    browser.saveScreenshot("fr-carried");
  }

  @Test
  void lostNoteThatRetentionHasErasedIsListedUntilItIsDeleted() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    program.changeRoster(
        authority -> {
          authority.createFacility(
              new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic"));
          authority.setSettings(new ProgramSettings(1));
        },
        amina,
        clinic);
    String path =
        "/v1/messages/"
            + amina.sendNote(
                new NoteRequest(
                    "ward", new byte[1], Priority.ROUTINE, 5 * Micros.SECOND, "", null));
    amina.waitForValue(path, "/deleted", "true");
    assertThat(amina.client().getJson("/v1/messages").path("messages")).isEmpty();

    program.changeRoster(authority -> authority.revoke("clinic"), amina);

    browser.openApp(amina, "outbox");
    browser.waitForText("#outbox-list li", "may have lost this note", "Ask them");
    browser.clickElement(".note-row");
    browser.waitForText("#conversation", "may have lost this note");
    browser.saveScreenshot("lost-erased");
    amina.client().deleteResource(path);
    assertThat(amina.client().getJson("/v1/messages").path("messages")).isEmpty();
  }

  private static NoteRequest createShortLivedNote(String destination) {
    return new NoteRequest(destination, new byte[] {'x'}, Priority.URGENT, Micros.SECOND, "", null);
  }

  /** Returns the path of a note that the clinic has, and stops the clinic. */
  private String deliverAndLeave(TestNode sender) throws IOException {
    TestNode clinic = program.startNode("clinic", sender);
    String path = "/v1/messages/" + sender.sendNote("clinic", REFERRAL);
    sender.waitForState(path, "delivered");
    clinic.stopNode();
    return path;
  }
}
