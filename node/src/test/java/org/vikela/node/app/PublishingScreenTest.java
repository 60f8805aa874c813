package org.vikela.node.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A publisher's dialogs change what they say, and nothing else. */
class PublishingScreenTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final Browser browser = new Browser();
  @RegisterExtension final FaultProxy proxy = new FaultProxy();

  private TestNode clinic;

  @BeforeEach
  void startNode() throws IOException {
    clinic = program.startNode("clinic");
  }

  @Test
  void importShowsItsOutcomeAfterALock() throws Exception {
    browser.openApp(proxy.connectNode(clinic), "library");
    proxy.holdRequests("POST /v1/library/import");
    chooseFile("#library-import", "card.titles");
    browser.waitForCount("#import-result", 1);

    lockAndUnlock();
    proxy.releaseRequests();

    browser.waitForCount("dialog[open] #import-result .danger", 1);
  }

  @Test
  void publicationShowsItsRefusalAfterALock() throws Exception {
    clinic.client().deleteResource(clinic.publishFile("chart.pdf", new byte[2]));
    browser.openApp(proxy.connectNode(clinic), "library");
    proxy.holdRequests("POST /v1/files");
    chooseFile("#library-publish", "chart.pdf");
    browser.clickElement("#title-publish");

    lockAndUnlock();
    proxy.releaseRequests();

    browser.waitForText("dialog[open] #title-error", "withdrawn");
  }

  @Test
  void replacementOfATitleThatWasWithdrawnMeanwhileIsRefused() throws Exception {
    String path = clinic.publishFile("chart.pdf", new byte[77]);
    browser.openApp(clinic, "library");
    browser.clickElement(".manage");
    chooseFile("#title-replace", "chart.pdf");
    browser.waitForCount("#title-publish", 1);
    clinic.client().deleteResource(path + "?reason=Wrong+dose");

    browser.clickElement("#title-publish");

    browser.waitForText("#title-error", "withdrawn", "Wrong dose");
    assertThat(clinic.client().getJson("/v1/files").path("files")).hasSize(1);
  }

  @Test
  void undismissedImportOutcomeIsShownAgainAfterALock() throws Exception {
    browser.openApp(clinic, "library");
    chooseFile("#library-import", "card.titles");
    browser.waitForCount("dialog[open] #import-result .danger", 1);

    lockAndUnlock();

    browser.waitForCount("dialog[open] #import-result .danger", 1);
  }

  @Test
  void undismissedRefusalIsShownAgainAfterALock() throws Exception {
    clinic.client().deleteResource(clinic.publishFile("chart.pdf", new byte[2]));
    browser.openApp(clinic, "library");
    chooseFile("#library-publish", "chart.pdf");
    browser.clickElement("#title-publish");
    browser.waitForText("dialog[open] #title-error", "withdrawn");

    lockAndUnlock();

    browser.waitForText("dialog[open] #title-error", "withdrawn");
  }

  @Test
  void replaceLeavesTheEqualMediaFileOfAnotherForm() throws Exception {
    clinic.publishFile("adult-media/choices.csv", new byte[1]);
    clinic.publishFile("child-media/choices.csv", new byte[1]);
    openManageDialog();

    chooseFile("#title-replace", "choices.csv");
    submitDialog("#title-publish");

    assertThat(listCurrentValues("size_bytes")).containsExactly("2", "1");
  }

  @Test
  void replaceRefusesANewNameThatWouldEndTheMediaFileOfAnotherForm() throws Exception {
    clinic.publishFile("adult-media/dose.png", new byte[1]);
    clinic.publishFile("child-media/dose.png", new byte[1]);
    openManageDialog();

    chooseFile("#title-replace", "dose.jpg");
    browser.clickElement("#title-publish");

    browser.waitForText("#title-error", "child-media/dose.png");
    assertThat(listCurrentValues("size_bytes")).containsExactly("1", "1");
  }

  @Test
  void replaceClearsALabel() throws Exception {
    clinic.callApi("POST", "/v1/files?name=a.pdf&course=Malaria&language=English", new byte[1]);
    openManageDialog();
    chooseFile("#title-replace", "new.pdf");
    browser.waitForCount("#title-publish", 1);

    browser.typeText("dialog[open] #title-language", Keys.chord(Keys.CONTROL, "a"), Keys.DELETE);
    submitDialog("#title-publish");

    assertThat(listCurrentValues("language")).containsExactly("");
    assertThat(listCurrentValues("course")).containsExactly("Malaria");
  }

  @Test
  void withdrawIsRefusedAfterAReplacementThatTheDialogMissed() throws Exception {
    clinic.publishFile("chart.pdf", new byte[1]);
    openManageDialog();
    browser.clickElement("#title-withdraw");
    clinic.publishFile("chart.pdf", new byte[2]);

    browser.clickElement("#title-confirm-withdrawal");

    browser.waitForText("dialog[open] #title-error", "newer version");
  }

  @Test
  void noticeOfAWithdrawnVersionSaysThatAnotherIsCurrent() throws Exception {
    TestNode amina = program.startNode("amina", clinic);
    String withdrawnPath = clinic.publishFile("chart.pdf", new byte[1]);
    amina.waitForState(withdrawnPath, "complete");
    clinic.client().deleteResource(withdrawnPath);
    clinic.publishFile("chart.pdf", new byte[2]);

    browser.openApp(amina, "inbox");

    browser.waitForText("#alert-banner", "Stop using the withdrawn version of chart.pdf");
    browser.clickElement("#alert-banner");
    browser.waitForText("#alert-list", "now in the library is valid");
  }

  @Test
  void importReplacesAnOutdatedVersionThatLeavesNoRoom(@TempDir Path cards) throws Exception {
    TestNode amina = program.startNode("amina", 1_000_000);
    for (int sizeBytes : List.of(700_000, 700_001)) {
      String path = clinic.publishFile("chart.pdf", new byte[sizeBytes]);
      Path card = cards.resolve(sizeBytes + ".titles");
      Files.write(card, clinic.callApi("GET", "/v1/library/export").getBytes());
      browser.openApp(amina, "library");

      browser.typeText("#library-import", card.toString());

      amina.waitForState(path, "complete");
    }
  }

  @Test
  void withdrawEndsEveryNameOfTheFile() throws Exception {
    clinic.publishFile("Malaria/chart.pdf", new byte[1]);
    clinic.publishFile("Newborn/chart.pdf", new byte[1]);
    openManageDialog();

    browser.clickElement("#title-withdraw");
    submitDialog("#title-confirm-withdrawal");

    assertThat(listCurrentValues("name")).isEmpty();
  }

  @Test
  void replaceGivesEveryNameOfTheFileTheNewVersion() throws Exception {
    clinic.callApi("POST", "/v1/files?name=a.pdf&course=Malaria", new byte[1]);
    clinic.callApi("POST", "/v1/files?name=b.pdf&course=Newborn", new byte[1]);
    openManageDialog();

    chooseFile("#title-replace", "new.pdf");
    browser.waitForText("#title-other-names", "b.pdf");
    submitDialog("#title-publish");

    assertThat(listCurrentValues("size_bytes")).containsExactly("2", "2");
    assertThat(listCurrentValues("course")).containsExactly("Malaria", "Newborn");
  }

  @Test
  void replaceGivesAFormUnderAMediaDirectoryTheNewVersion() throws Exception {
    String form =
        """
        <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
          <h:head><h:title>Referral</h:title><model>
            <instance><data id="referral" version="%d"><meta><instanceID/></meta></data></instance>
          </model></h:head><h:body/>
        </h:html>""";
    clinic.publishFile("referral.xml", form.formatted(9).getBytes(UTF_8));
    clinic.publishFile("social-media/referral.xml", form.formatted(9).getBytes(UTF_8));
    Path successor =
        Files.writeString(program.getDirectory().resolve("referral.xml"), form.formatted(10));
    openManageDialog();

    browser.typeText("#title-replace", successor.toString());
    submitDialog("#title-publish");

    String expectedSize = Long.toString(Files.size(successor));
    assertThat(listCurrentValues("size_bytes")).containsExactly(expectedSize, expectedSize);
  }

  @Test
  void replacementOfAnotherTypeKeepsItsExtension() throws Exception {
    clinic.publishFile("chart.pdf", new byte[1]);
    openManageDialog();

    chooseFile("#title-replace", "scan.png");
    submitDialog("#title-publish");

    assertThat(listCurrentValues("name")).containsExactly("chart.png");
  }

  @Test
  void publicationUnderAnExistingNameKeepsTheAssignment() throws Exception {
    clinic.callApi("POST", "/v1/files?name=chart.pdf&assigned_to=everyone", new byte[1]);
    browser.openApp(clinic, "library");
    browser.waitForText("#library-summary", "1 title");

    chooseFile("#library-publish", "chart.pdf");
    browser.waitForText("dialog", "This replaces your title");
    submitDialog("#title-publish");

    assertThat(listCurrentValues("assigned_to")).containsExactly("everyone");
  }

  @Test
  void manageKeepsAnAssignmentThatArrivesWhileItIsOpen() throws Exception {
    String path = clinic.publishFile("chart.pdf", new byte[1]);
    openManageDialog();
    browser.typeText("#title-language", "Kiswahili");
    clinic.callApi("PATCH", path, "{\"assigned_to\": \"everyone\"}".getBytes(UTF_8));

    submitDialog("#title-save");

    assertThat(listCurrentValues("assigned_to")).containsExactly("everyone");
    assertThat(listCurrentValues("language")).containsExactly("Kiswahili");
  }

  private void lockAndUnlock() throws Exception {
    clinic.callApi("PUT", "/v1/pin", "{\"pin\": \"4711\"}".getBytes(UTF_8));
    clinic.callApi("POST", "/v1/lock");
    browser.typeText("#pin", "4711\n");
    browser.waitForCount("#pin", 0);
  }

  private void openManageDialog() {
    browser.openApp(clinic, "library");
    browser.clickElement(".manage");
  }

  private void chooseFile(String selector, String name) throws IOException {
    browser.typeText(
        selector, Files.write(program.getDirectory().resolve(name), new byte[2]).toString());
  }

  private void submitDialog(String selector) {
    browser.clickElement(selector);
    browser.waitForCount("dialog", 0);
  }

  private List<String> listCurrentValues(String field) throws IOException {
    return clinic.client().getJson("/v1/files?current=true").path("files").findValuesAsText(field);
  }
}
