package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;
import static org.vikela.node.app.Samples.REFERRAL;
import static org.vikela.node.app.Samples.createUrgentNote;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.ReferralForm;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class InboxScreenTest {

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();

  @Test
  void unreadUrgentNotesStayNewAndInViewUntilTheyAreOpened() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    for (String text :
        List.of(
            REFERRAL,
            "Woman, 24, bleeding after a birth.",
            "Boy, 7, snake bite on the ankle.",
            "Newborn is not feeding.")) {
      amina.sendNote(createUrgentNote("clinic", text));
    }
    for (int count = 1; count <= 60; count++) {
      amina.sendNote("clinic", "Visited household " + count + ". Everyone is well.");
    }
    browser.openApp(clinic, "inbox");
    browser.waitForText("#inbox-unread", "64 unread");

    amina.sendNote("clinic", "We have no malaria tests left.");
    browser.waitForText("#inbox-unread", "65 unread");
    browser.reloadPage();

    browser.waitForText("#urgent-heading", "4 urgent notes unread");
    browser.waitForCount("#urgent-list .unread", 4);
    browser.waitUntilInView("#urgent-list li:last-child .name");
    browser.waitForText("#urgent-list li", "Amina Achieng", "Kisian", "New", "Urgent");
    browser.saveScreenshot("inbox");

    browser.setScreenSize(1366, 700);
    browser.clickElement("#urgent-list li:last-child a");
    browser.waitForText("#conversation", REFERRAL);
    browser.waitForText("#urgent-heading", "3 urgent notes unread");
    clinic.waitForValue("/v1/inbox/1", "/read", "true");
    clinic.waitForValue("/v1/inbox/search", "/unread_count", "64");
    browser.saveScreenshot("inbox-laptop");

    browser.clickElement(".mark-unread");
    browser.waitForCount("#urgent-list .unread", 4);
    browser.clickElement("#inbox-list ~ .more");
    browser.waitForCount("#inbox-list li", 60);

    browser.clickElement("#inbox-list a");
    browser.clickElement("#next-unread");
    browser.waitForText("#conversation", "Newborn is not feeding.");
  }

  @Test
  void urgentNoteThatArrivesUnderAFilterIsListedOnce() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.deliverNote("clinic", "Weekly report");
    browser.openApp(clinic, "inbox");
    browser.waitForText("#inbox-list", "Weekly report");
    browser.clickElement("#filter-unread");

    amina.sendNote(createUrgentNote("clinic", REFERRAL));

    browser.waitForCount("#urgent-list .note-row", 1);
    browser.waitForCount(".note-row[href='#inbox/2']", 1);
  }

  @Test
  void searchAndFiltersCombine() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.sendNote(createUrgentNote("clinic", REFERRAL));
    amina.sendNote("clinic", "Zoë's fever has gone & she eats.");
    amina.deliverNote("clinic", "Weekly report");
    browser.openApp(clinic, "inbox");

    browser.typeText("#inbox-search", "FEVER kisian");
    browser.waitForCount("#inbox-list .urgent", 1);
    browser.waitForCount("#inbox-list li", 2);
    browser.clickElement("#filter-urgent");
    browser.waitForCount("#inbox-list li", 1);

    browser.clickElement("#inbox-list a");
    browser.clickElement(".mark-answered");
    browser.clickElement("#close-note");
    browser.waitForText("#inbox-list", "Answered");
    browser.clickElement("#filter-unanswered");
    browser.waitForText("#main-pane", "No note matches");
  }

  @Test
  void patientPrecedesTheNotesOfAWorkerWithHerName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    program.startNode("juma", clinic).deliverNote("clinic", "Amina Barasa has a fever");
    TestNode amina = program.startNode("amina", clinic);
    amina.sendNote("clinic", "This is Amina");
    amina.deliverNote("clinic", "Weekly report");
    browser.openApp(clinic, "inbox");
    browser.waitForText("#inbox-list li", "Weekly report");

    browser.typeText("#inbox-search", "amina");

    browser.waitForText("#inbox-list li:nth-child(2)", "Amina Barasa");
    browser.waitForText("#inbox-list li:nth-child(3)", "Weekly report");
    browser.waitForCount("#inbox-list li", 3);
  }

  @Test
  void forgottenSearchHidesNoNewUrgentNoteAndTheBannerClearsIt() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.deliverNote("clinic", "Weekly report");
    browser.openApp(clinic, "inbox");
    browser.waitForCount("#inbox-list li", 1);
    browser.typeText("#inbox-search", "Barasa");
    browser.clickElement("#filter-unanswered");
    browser.waitForText("#main-pane", "No note matches");

    amina.sendNote(createUrgentNote("clinic", REFERRAL));

    browser.waitForText("#urgent-list", "Girl, 3");
    browser.waitForText("#main-pane", "Search results", "No note matches");
    browser.saveScreenshot("inbox-search-urgent");
    browser.clickElement("#urgent-banner");
    browser.waitForText("#inbox-list", "Weekly report");
    browser.waitForProperty("#inbox-search", "value", "");
  }

  @Test
  void formShowsItsNameAndThatItIsAnEditButNoMetadataInItsRow() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String form =
        "<data id='referral'><start>2027-01-05</start><weight>14</weight><meta><instanceID>b</instanceID>"
            + "<deprecatedID>a</deprecatedID><instanceName>Neema Barasa</instanceName></meta></data>";
    program
        .startNode("amina", clinic)
        .sendNote(
            new NoteRequest(
                "clinic", form.getBytes(UTF_8), Priority.ROUTINE, Micros.DAY, "text/xml", null));
    browser.openApp(clinic, "inbox");

    browser.waitForText("#inbox-list", "Corrected form · Neema Barasa · referral · 14");
    browser.clickElement("#inbox-list a");
    browser.waitForText("#conversation", "Neema Barasa", "These answers replace");
    browser.saveScreenshot("corrected-form");
  }

  @Test
  void searchListsThePatientBeforeNewerNotesThatMentionHerName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    ReferralForm.submitForm(amina, "", "Zuri Achieng", "Neema", "a", "", new byte[1]);
    ReferralForm.submitForm(amina, "", "Baraka", "Neema Achieng", "b", "", new byte[1]);
    amina.deliverNote("clinic", "Weekly report");
    browser.openApp(clinic, "inbox");
    browser.waitForText("#inbox-list", "Weekly report");

    browser.typeText("#inbox-search", "achieng");

    browser.waitForCount("#inbox-list li", 3);
    browser.waitForText("#inbox-list li:nth-child(1)", "Zuri Achieng");
    browser.waitForText("#inbox-list li:nth-child(2)", "Baraka");
  }

  @Test
  void gapAndSetAsideEntriesAreExplained() throws Exception {
    TestNode amina = program.startNode("amina");
    amina.sendExpiringNote("clinic", "We have no malaria tests left.");
    TestNode clinic = program.startNode("clinic", amina);
    amina.deliverNote("clinic", REFERRAL);
    clinic.callApi(
        "PATCH",
        "/v1/inbox/2",
        "{\"set_aside\": {\"reason\": \"422: age is missing\"}}".getBytes(UTF_8));
    browser.openApp(clinic, "inbox");
    browser.waitForText("#inbox-list .absence", "Amina Achieng", "1 note did not arrive");

    browser.clickElement("#filter-setAside");
    browser.waitForCount("#inbox-list li", 1);
    browser.clickElement("#inbox-list a");
    browser.waitForText("#conversation", "The records system refused", "age is missing");
    browser.saveScreenshot("set-aside");

    browser.clickElement(".accept");
    clinic.waitForValue("/v1/inbox/3", "/accepted_from", "2");
    browser.waitUntilTextIsAbsent("#conversation", "refused");
  }

  @Test
  void quarantinedNoteIsMarkedAndAccepted() throws Exception {
    TestNode clinic = program.deliverFromRevokedHandset(program.startNode("amina"), REFERRAL);
    browser.openApp(clinic, "inbox");
    browser.waitForText("#urgent-list li", "Quarantined", "may have been stolen");
    browser.clickElement("#urgent-list a");
    browser.waitForText("#conversation", "Check with the sender", "may have been stolen", REFERRAL);
    browser.waitForCount("#compose-form", 0);
    browser.saveScreenshot("quarantine");

    browser.clickElement(".accept");

    await().until(() -> browser.getDriver().getCurrentUrl().endsWith("#inbox/2"));
    browser.getDriver().navigate().back();
    browser.waitForText("#conversation", "It was accepted");
    clinic.waitForValue("/v1/inbox", "/last_index", "2");
  }

  @Test
  void unverifiedMarkDisappearsFromAnOpenInboxOnceTheRosterIsConfirmed() throws Exception {
    TestNode clinic = program.startWipedNode("clinic");
    program.startNode("amina", clinic).deliverNote("clinic", REFERRAL);
    browser.openApp(clinic, "inbox");
    browser.waitForText("#inbox-list", REFERRAL, "cannot yet confirm");

    clinic
        .client()
        .uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(program.getDirectory()));

    browser.waitUntilTextIsAbsent("#inbox-list", "cannot yet confirm");
    browser.waitForText("#inbox-list", REFERRAL);
  }

  @Test
  void unreadUrgentNotesBeyondTheFirstPageAreNotListedAsOtherNotes() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    amina.sendNote("clinic", "Weekly report");
    for (int count = 0; count < 102; count++) {
      amina.sendNote(createUrgentNote("clinic", REFERRAL));
    }
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "103");

    browser.openApp(clinic, "inbox");

    browser.waitForText("#urgent-list ~ .more", "2 not shown");
    browser.waitForCount("#inbox-list li", 1);
  }

  @Test
  void waitingUrgentNotesAreAnnouncedUntilTheirPredecessorArrives() throws Exception {
    TestNode clinic = program.startClinicWithHeldBackNotes();

    browser.openApp(clinic, "library");
    browser.waitForText("#waiting-banner", "2 urgent notes from Amina Achieng, Kisian");

    program.startNode("amina", clinic);
    browser.waitForCount("#waiting-banner[hidden]", 1);
  }
}
