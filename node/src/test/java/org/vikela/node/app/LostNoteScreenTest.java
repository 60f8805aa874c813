package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.fleet.TestReports;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestInbox;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class LostNoteScreenTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void oldUrgentNotesOfAWipedDeviceAreOneCount() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    String messageId =
        amina.sendNote(NoteRequest.of("clinic", REFERRAL.getBytes(UTF_8), Priority.URGENT));
    amina.waitForValue("/v1/messages/" + messageId, "/state", "delivered");
    clinic
        .node()
        .getEndpoint()
        .device()
        .run(services -> services.messages().getInbox().markEntry(1, TestInbox.READ));
    amina.waitForValue("/v1/messages/" + messageId, "/status/state", "handled");
    clinic.stopNode();
    amina
        .node()
        .getEndpoint()
        .device()
        .run(services -> TestReports.advanceAgeClock(services, 11 * Micros.DAY));
    program.getDataDirectory("clinic").deleteStore();
    program.startNode("clinic", amina);
    amina.waitForValue("/v1/messages/" + messageId, "/loss_suspected", "true");
    browser.openApp(amina, "outbox");
    browser.waitForText("#show-old-losses", "Older urgent notes that may be lost (1)");

    browser.clickElement("#show-old-losses");

    browser.waitForText("#overdue-list", "may have lost this note");
  }

  @Test
  void retiredPhoneSaysThatACarriedNoteMayHaveArrived() throws Exception {
    program.startNode("clinic").stopNode();
    TestNode amina = program.startNode("amina");
    amina.sendNote("clinic", REFERRAL);
    amina.stopNode();
    // A note from before the last start may have left.
    TestNode restarted = program.startNode("amina");
    program.changeRoster(authority -> authority.retire("amina"), restarted);

    browser.openApp(restarted, "outbox");

    browser.waitForText("#outbox-list", "It may have arrived");
  }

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
