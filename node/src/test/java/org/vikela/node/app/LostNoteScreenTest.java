package org.vikela.node.app;

import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class LostNoteScreenTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void noteThatWasLostWithAFacilitysOnlyMemberIsSentAgain() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic")),
        amina,
        clinic);
    String messageId = amina.sendNote("ward", REFERRAL);
    amina.waitForValue("/v1/messages/" + messageId, "/replication", "single_member");
    clinic.stopNode();
    program.getDataDirectory("clinic").deleteStore();
    TestNode wipedClinic = program.startNode("clinic", amina);
    amina.waitForValue("/v1/messages/" + messageId, "/loss_suspected", "true");
    browser.openApp(amina, "outbox");
    browser.clickElement("a[href='#outbox/" + messageId + "']");
    browser.waitForText("#conversation", "may have lost this note");

    browser.clickElement("#conversation .resend");

    await()
        .until(
            () ->
                wipedClinic
                    .client()
                    .getJson("/v1/inbox")
                    .findValuesAsText("kind")
                    .contains("message"));
  }
}
