package org.vikela.node.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class OutboxScreenTest {

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void doubleTapOnSendSavesOneNoteInViewAndDismissesNothing() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode amina = program.startNode("amina");
    amina.sendNote(createUrgentNote("clinic", REFERRAL));
    amina.sendNote(createUrgentNote("clinic", "Boy, 7, snake bite on the ankle."));
    browser.openApp(amina, "compose");
    browser.waitForText("#overdue-banner", "2 urgent notes overdue");
    browser.writeNote("clinic", "We have no malaria tests left.");

    browser.doubleTapElement("#send");

    browser.waitForText("#conversation", "Saved", "no malaria tests");
    browser.waitUntilInView("#conversation .badge");
    browser.clickElement("#close-note");
    browser.waitForCount("#overdue-list .notice", 2);
    assertThat(amina.getOutboxCount()).isEqualTo(3);
    browser.saveScreenshot("outbox");
  }

  @Test
  void overdueWarningOutlastsLaterNotesAndItsDismissalCanBeUndone() throws Exception {
    program.setParameter("message.overdue_s", 0);
    TestNode amina = program.startNode("amina");
    String messageId = amina.sendNote(createUrgentNote("clinic", REFERRAL));
    for (int count = 0; count < 1_001; count++) {
      amina.sendNote("juma", "Visit " + count);
    }
    browser.openApp(amina, "inbox");
    browser.waitForText("#overdue-banner", "1 urgent note overdue");
    browser.clickElement("#overdue-banner");
    browser.waitForText("#overdue-list", "call, send someone");
    browser.clickElement("#overdue-list a");

    browser.clickElement(".dismiss");
    amina.waitForValue("/v1/messages/" + messageId, "/dismissed", "true");
    browser.waitForCount("#overdue-list li", 0);

    browser.clickElement(".undo");
    browser.waitForText("#conversation", "call, send someone");
  }

  @Test
  void urgentNoteWithNoRouteGetsWarningAtOnceAndKeepsItsTextAfterDelivery() throws Exception {
    TestNode amina = program.startNode("amina");
    browser.openApp(amina, "compose");
    browser.writeNote("clinic", REFERRAL);
    browser.clickElement("#urgent");

    browser.clickElement("#send");

    browser.waitForText(
        "#conversation",
        "To Maseno Clinic",
        "Saved",
        "Urgent",
        "No receipt has come from Maseno Clinic");
    JsonNode note = amina.client().getJson("/v1/messages").at("/messages/0");
    assertThat(note.required("recent_receipt_delays_s")).isEmpty();
    assertThat(note.required("overdue").asBoolean()).isFalse();
    browser.saveScreenshot("unproven-route");

    program.startNode("clinic", amina);
    amina.waitForValue("/v1/messages", "/messages/0/state", "delivered");
    browser.clickElement("#tab-outbox");
    browser.reloadPage();
    browser.waitForText("#outbox-list li", "Delivered", REFERRAL);
  }

  @Test
  void urgentNoteShowsRecentReceiptsAndWarnsOnceMostWereNotTimely() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    amina.sendNote("clinic", "We have no malaria tests left.");
    amina.waitForValue("/v1/messages", "/messages/0/state", "delivered");
    clinic.stopNode();
    amina.sendNote(createUrgentNote("clinic", REFERRAL));
    browser.openApp(amina, "outbox");
    browser.clickElement(".note-row");

    browser.waitForText("#conversation", "Recent waits for their receipt: a minute.");
    browser.waitForCount("#conversation .dismiss", 0);

    amina.sendExpiringNote("juma", "Please bring gloves.");
    amina.sendNote(createUrgentNote("juma", REFERRAL));
    browser.clickElement("#close-note");
    browser.waitForText("#outbox-list li", "Juma", "Urgent");
    browser.clickElement(".note-row");
    browser.waitForText("#conversation", "receipt: none came.", "may take more than a day");
    browser.saveScreenshot("receipt-delays");
  }

  @Test
  void sendToSomeoneElseReportsThatAnotherTabHasSentTheNoteAgain() throws Exception {
    TestNode amina = program.startNode("amina");
    amina.sendExpiringNote("clinic", REFERRAL);
    browser.openApp(amina, "outbox");
    browser.clickElement(".note-row");
    browser.clickElement(".readdress");
    browser.typeText("#recipient", "juma");
    browser.clickElement("#recipient-matches button");
    browser.openSecondTab();
    browser.openApp(amina, "outbox");
    browser.clickElement(".note-row");
    browser.clickElement(".resend");
    await().until(() -> amina.getOutboxCount() == 2);
    browser.switchTab();

    browser.clickElement("#dialog-confirm");

    browser.waitForText("#toast", "Nothing was sent", "another recipient");
  }

  @Test
  void sendAgainDisappearsAfterUseAndForARevokedAddress() throws Exception {
    TestNode amina = program.startNode("amina");
    amina.sendNote("juma", "Please bring gloves.");
    amina.sendExpiringNote("clinic", REFERRAL);
    program.changeRoster(authority -> authority.revoke("juma"), amina);
    browser.openApp(amina, "outbox");
    browser.waitForText("#outbox-list li", "Expired");
    browser.clickElement("#outbox-list a");

    browser.doubleTapElement(".resend");

    browser.waitForText("#conversation", "Saved", REFERRAL);
    assertThat(amina.getOutboxCount()).isEqualTo(3);
    browser.getDriver().navigate().back();
    browser.waitForText("#conversation", "Expired", "Sent again");
    browser.waitForCount(".resend, .readdress", 0);

    browser.clickElement("#close-note");
    browser.clickElement("#outbox-list li:last-child a");
    browser.waitForText("#conversation", "has left the programme");
    browser.waitForCount(".resend", 0);
    browser.clickElement(".readdress");
    browser.typeText("#recipient", "clinic");
    browser.saveScreenshot("readdress");
    browser.clickElement("#recipient-matches button");
    browser.clickElement("#dialog-confirm");
    browser.waitForText("#conversation", "To Maseno Clinic", "Please bring gloves.");
  }
}
