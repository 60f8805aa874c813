package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class HandoverScreenTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  @Test
  void workerPicksATakerAndSeesWhichNotesHaveLeft() throws Exception {
    TestNode amina = program.startNode("amina");
    sendReferral(amina);
    browser.openApp(amina, "outbox");
    browser.waitForText("#outbox-list", "Only on this phone");
    browser.clickElement(".hand-over");
    browser.waitForText("#handover-status", "Looking for phones");

    TestNode juma = program.startNode("juma", amina);
    browser.waitForText("#handover-takers", "Juma");
    browser.saveScreenshot("handover-takers");
    browser.clickElement("#handover-takers button");
    browser.waitForText("#handover-status", "Juma <i>Otieno</i> has your note.");
    browser.saveScreenshot("handover-complete");
    juma.waitForValue("/v1/status", "/queues/relayed_count", "1");
    juma.stopNode();
    sendReferral(amina);
    browser.clickElement("#dialog-cancel");

    browser.waitForText("#outbox-list li:first-child", "Only on this phone");
    browser.waitForText("#outbox-list li:last-child", "Taken by Juma");
    browser.saveScreenshot("handover-outbox");
    browser.setScreenSize(1280, 720);
    browser.clickElement("#outbox-list li:last-child a");
    browser.waitForText(".takers", "Juma", "Kisian");
    browser.saveScreenshot("handover-laptop");
  }

  @Test
  void handoverIsOfferedOnlyWhileAnOwnUrgentNoteWaits() throws Exception {
    TestNode amina = program.startNode("amina");
    sendReferral(program.startNode("juma", amina));
    amina.waitForValue("/v1/status", "/queues/urgent_count", "1");
    amina.sendNote("clinic", "Weekly report");

    browser.openApp(amina, "outbox");

    browser.waitForText("#outbox-list", "Weekly report");
    browser.waitForCount(".hand-over[hidden]", 1);
  }

  @Test
  void handoverIsNotOfferedForAnUrgentNoteThatOnlyAwaitsASecondMember() throws Exception {
    TestNode amina = program.startNode("amina");
    TestNode clinic = program.startNode("clinic", amina);
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic", "juma")),
        amina,
        clinic);
    String messageId = amina.sendNote(Samples.createUrgentNote("ward", Samples.REFERRAL));
    amina.waitForValue("/v1/messages/" + messageId, "/replication", "pending");

    browser.openApp(amina, "outbox");

    browser.waitForText("#outbox-list", "Delivered");
    browser.waitForCount(".hand-over[hidden]", 1);
  }

  @Test
  void anotherTakerCanBeChosenWhileTheFirstDoesNotAnswer() throws Exception {
    TestNode amina = program.startNode("amina");
    sendReferral(amina);
    amina.callApi("PUT", "/v1/handover", "{\"device_id\": \"clinic\"}".getBytes(UTF_8));
    program.startNode("juma", amina);
    browser.openApp(amina, "outbox");
    browser.clickElement(".hand-over");
    browser.waitForText("#handover-status", "Connecting to Maseno Clinic", "choose someone else");
    browser.saveScreenshot("handover-other");

    browser.clickElement("#handover-takers button");

    browser.waitForText("#handover-status", "Juma <i>Otieno</i> has your note.");
  }

  @Test
  void dialogDropsItsErrorAndItsQuestionOnceTheyAreUntrue() throws Exception {
    TestNode amina = program.startNode("amina");
    String messageId = sendReferral(amina);
    browser.openApp(proxy.connectNode(amina), "outbox");
    browser.clickElement(".hand-over");
    browser.waitForCount("#handover-status li", 1);
    proxy.dropAnswers("GET /v1/handover");
    browser.waitForText("dialog", "did not answer");

    proxy.dropAnswers("");
    browser.waitUntilTextIsAbsent("dialog", "did not answer");

    program.startNode("clinic", amina);
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    browser.clickElement("#handover-takers button");
    browser.waitForText("dialog", "no urgent note waiting");
    browser.waitUntilTextIsAbsent("dialog", "Who will carry");
  }

  @Test
  void savedFileOpensOnlyAtItsDestination(@TempDir Path directory) throws Exception {
    TestNode amina = program.startNode("amina");
    Path file = directory.resolve("vikela-" + sendReferral(amina) + ".vknote");
    browser
        .getDriver()
        .executeCdpCommand(
            "Browser.setDownloadBehavior",
            Map.of("behavior", "allow", "downloadPath", directory.toString()));
    browser.openApp(amina, "outbox");
    browser.clickElement("#outbox-list a");
    browser.clickElement(".export-note");
    browser.saveScreenshot("handover-export");
    browser.clickElement("#dialog-confirm");
    browser.waitForText(".takers", "A sealed file");
    Awaitility.await().until(() -> Files.exists(file) && Files.size(file) > 0);

    browser.openApp(program.startNode("juma"), "inbox");
    browser.typeText("#note-file", file.toString());
    browser.waitForText("#import-error", "another person or facility");
    browser.saveScreenshot("handover-import");

    TestNode clinic = program.startNode("clinic");
    browser.openApp(clinic, "inbox");
    browser.typeText(
        "#note-file", Files.write(directory.resolve("video.mp4"), new byte[20_000_000]).toString());
    browser.waitForText("#import-error", "damaged");
    browser.typeText("#note-file", file.toString());
    browser.waitForText("#conversation", Samples.REFERRAL);
    browser.clickElement("#close-note");
    browser.typeText("#note-file", file.toString());
    browser.waitForText("#toast", "had already arrived");
    assertThat(clinic.readInboxTexts()).containsExactly(Samples.REFERRAL);
  }

  private static String sendReferral(TestNode sender) throws IOException {
    return sender.sendNote(Samples.createUrgentNote("clinic", Samples.REFERRAL));
  }
}
