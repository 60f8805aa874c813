package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;

/** Which version of a form is listed while several exist. */
class FormVersionsTest extends FormListFixture {
  @ParameterizedTest
  @ValueSource(strings = {"social-media/referral", "social-media/forms/referral"})
  void formInADirectoryWithTheMediaSuffixIsListed(String stem) throws Exception {
    TestNode clinic = program.startNode("clinic");
    byte[] form = createForm("Referral", 1, EXTERNAL_SELECT);
    assertThat(clinic.callApi("POST", "/v1/files?name=" + stem + ".xml", form).getStatus())
        .as("status of a form without its media")
        .isEqualTo(400);

    clinic.publishFile(stem + "-media/itemsets.csv", new byte[10]);
    clinic.publishFile(stem + ".xml", form);

    assertThat(listForms(clinic)).contains("<name>Referral</name>");
    TestNode amina = program.startNode("amina", clinic);
    await().until(() -> listForms(amina).contains("<name>Referral</name>"));
  }

  @Test
  void xmlMediaFileWithTheXformsNamespaceMayExceedTheLimitOfAForm() throws Exception {
    byte[] choices =
        ("<root xmlns='http://www.w3.org/2002/xforms'>" + "<item/>".repeat(700_000) + "</root>")
            .getBytes(UTF_8);

    Reply reply =
        program.startNode("clinic").callApi("POST", "/v1/files?name=a-media/list.xml", choices);

    assertThat(reply.getStatus()).isEqualTo(201);
  }

  @Test
  void formWhoseNamesHaveUnrelatedMediaIsFlagged() throws Exception {
    TestNode clinic = program.startNode("clinic");
    for (String stem : List.of("a", "b")) {
      clinic.publishFile(stem + "-media/itemsets.csv", stem.getBytes(UTF_8));
      clinic.publishFile(stem + ".xml", createForm("Referral", 1, EXTERNAL_SELECT));
    }

    assertThat(listForms(clinic)).contains("Referral (conflicting versions)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jr://images/map-<output value='/data/village'/>.png",
        "<output value=\"concat('jr://images/map-', /data/village, '.png')\"/>"
      })
  void formRequiresThePublishedMediaWhoseNamesItComputes(String image) throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", 1_000_000, clinic);
    String body = "<input ref='/data/village'><label>" + image + "</label></input>";
    String unusedPath = clinic.publishFile("referral-media/unused.png", new byte[2_000_001]);
    String mapPath = clinic.publishFile("referral-media/map-a.png", new byte[2_000_000]);
    Reply form =
        clinic.callApi(
            "POST",
            "/v1/files?name=referral.xml&assigned_to=everyone",
            createForm("Referral", 1, body));
    amina.waitForState(form.getHeader("Location"), "complete");

    assertThat(amina.callApi("GET", mapPath).getField("assigned")).isEqualTo("true");
    assertThat(amina.callApi("GET", unusedPath).getField("assigned")).isEqualTo("false");
    assertThat(listForms(amina)).doesNotContain("Referral");

    amina.waitForState(clinic.publishFile("referral-media/map-a.png", new byte[10]), "complete");
    String laterPath = clinic.publishFile("referral-media/map-b.png", new byte[2_000_002]);
    amina.waitForValue(laterPath, "/publisher", "clinic");
    assertThat(listForms(amina)).contains("<name>Referral</name>");
  }

  @Test
  void oldVersionIsListedUntilTheMediaOfTheNewOneArrive() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", 1_000_000, clinic);
    clinic.publishFile("referral-media/itemsets.csv", new byte[10]);
    clinic.publishFile("referral.xml", createForm("Old", 1, EXTERNAL_SELECT));
    await().until(() -> listForms(amina).contains("<name>Old</name>"));

    clinic.publishFile("referral-media/itemsets.csv", new byte[2_000_000]);
    String newPath = clinic.publishFile("referral.xml", createForm("New", 2, EXTERNAL_SELECT));
    amina.waitForState(newPath, "complete");

    assertThat(listForms(amina)).contains("<name>Old (outdated)</name>").doesNotContain("New");
  }

  @Test
  void versionOfASuspendedFormStaysInUse() throws Exception {
    TestNode office = program.startPublisher("office");
    TestNode clinic = program.startNode("clinic", office);
    clinic.waitForState(office.publishFile("a.xml", createForm("Referral", 2, "")), "complete");
    program.changeRoster(authority -> authority.revoke("office"), clinic);
    await().until(() -> !listForms(clinic).contains("Referral"));

    Reply reply = clinic.callApi("POST", "/v1/files?name=a.xml", createForm("Changed", 2, ""));

    assertThat(reply.getStatus()).isEqualTo(400);
    assertThat(reply.getJson().toString()).contains("give it a new version");
  }

  @Test
  void externalSelectNeedsItsChoices() throws Exception {
    Reply reply =
        program
            .startNode("clinic")
            .callApi(
                "POST", "/v1/files?name=referral.xml", createForm("Referral", 1, EXTERNAL_SELECT));

    assertThat(reply.getField("detail")).contains("referral-media/itemsets.csv");
  }

  @Test
  void twoFilesWithOneIdAndVersionAreFlagged() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode office = program.startPublisher("office");

    clinic.publishFile("referral.xml", createForm("First", 1, ""));
    office.publishFile("referral (1).xml", createForm("Second", 1, ""));

    TestNode amina = program.startNode("amina", clinic, office);
    await().until(() -> listForms(amina).contains("(conflicting versions)"));
  }

  @Test
  void otherContentUnderAUsedVersionIsRefused() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("referral.xml", createForm("First", 1, ""));
    clinic.publishFile("referral.xml", createForm("First", 1, ""));
    clinic
        .client()
        .deleteResource(clinic.publishFile("referral.xml", createForm("Withdrawn", 2, "")));
    clinic.publishFile("referral.xml", createForm("Unversioned", "", ""));

    for (String version : List.of("1", "2", "")) {
      Reply reply =
          clinic.callApi("POST", "/v1/files?name=referral.xml", createForm("Third", version, ""));
      assertThat(reply.getStatus()).isEqualTo(400);
      assertThat(reply.getField("detail")).contains("give it a new version");
    }
  }

  @ParameterizedTest
  @CsvSource({"1.1, 2", "1.9, 1.10", "1.0.1, 1.1", "v9, v10", "2026123101, 2027010101"})
  void numbersInVersionsAreComparedByValue(String lower, String higher) throws Exception {
    TestNode clinic = program.startNode("clinic");

    clinic.publishFile("a.xml", createForm("Lower", lower, ""));
    clinic.publishFile("b.xml", createForm("Higher", higher, ""));

    assertThat(listForms(clinic)).contains("Higher").doesNotContain("Lower");
  }

  @Test
  void formsStayListedIfTwoPublishersListTheSameMedia() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("referral-media/itemsets.csv", new byte[10]);
    clinic.publishFile("referral.xml", createForm("First", 1, EXTERNAL_SELECT));
    TestNode office = program.startPublisher("office", clinic);

    office.publishFile("referral-media/itemsets.csv", new byte[10]);
    clinic.waitForValue(office.publishFile("marker.txt", new byte[1]), "/publisher", "office");

    assertThat(listForms(clinic)).contains("<name>First</name>");
    clinic.publishFile("referral.xml", createForm("Second", 2, EXTERNAL_SELECT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"referral-media/itemsets.csv", "renamed.csv"})
  void formGetsTheMediaByWhichAnotherPublisherReplacesItsOwn(String name) throws Exception {
    TestNode clinic = program.startNode("clinic");
    String oldPath = clinic.publishFile("referral-media/itemsets.csv", new byte[10]);
    String formPath =
        clinic
            .callApi(
                "POST",
                "/v1/files?name=referral.xml&assigned_to=everyone",
                createForm("Referral", 1, EXTERNAL_SELECT))
            .getHeader("Location");
    TestNode office = program.startPublisher("office", clinic);
    office.waitForState(formPath, "complete");

    String oldId = office.callApi("GET", oldPath).getField("sha256");
    Reply media =
        office.callApi("POST", "/v1/files?name=" + name + "&replaces=" + oldId, new byte[20]);

    assertThat(listForms(office)).contains("<name>Referral</name>");
    assertThat(media.getField("assigned_to")).isEqualTo("everyone");
    assertThat(getManifest(office, formPath))
        .contains("<filename>itemsets.csv</filename>", media.getField("sha256"));
  }

  @Test
  void submissionOfAWithdrawnFormIsSentAndMarkedAtBothEnds() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = clinic.publishFile("referral.xml", createForm("Referral", 1, ""));
    clinic.client().deleteResource(formPath + "?reason=Wrong+units");
    clinic.publishFile("referral.xml", createForm("Referral", 2, ""));
    TestNode amina = program.startNode("amina", clinic);
    await().until(() -> listForms(amina).contains("<version>2</version>"));

    assertThat(submitForm(amina, 1)).contains("submit_success", "WITHDRAWN", "Wrong units");
    assertThat(submitForm(amina, 2)).contains("submit_success").doesNotContain("WITHDRAWN");

    clinic.waitForValue("/v1/status", "/queues/inbox_count", "2");
    String messageId = clinic.client().getJson("/v1/inbox/1").path("message_id").asText();
    clinic.waitForValue("/v1/inbox/1/answers", "/form_withdrawal/reason", "Wrong units");
    amina.waitForValue(
        "/v1/messages/" + messageId + "/answers", "/form_withdrawal/reason", "Wrong units");
    assertThat(clinic.client().getJson("/v1/inbox/2/answers").has("form_withdrawal")).isFalse();
  }

  @Test
  void submissionStaysMarkedIfAnUninformedPublisherReusesItsVersion() throws Exception {
    TestNode office = program.startPublisher("office");
    String otherPath = office.publishFile("referral.xml", createForm("Other", 1, ""));
    TestNode clinic = program.startNode("clinic");
    clinic
        .client()
        .deleteResource(
            clinic.publishFile("referral.xml", createForm("Wrong", 1, "")) + "?reason=Wrong");
    clinic.publishFile("marker.txt", new byte[1]);
    submitForm(program.startNode("amina", clinic), 1);
    clinic.waitForValue("/v1/inbox/1/answers", "/form_withdrawal/reason", "Wrong");
    clinic.stopNode();

    clinic = program.startNode("clinic", office);
    clinic.waitForValue(otherPath, "/publisher", "office");

    assertThat(clinic.client().getJson("/v1/inbox/1/answers").has("form_withdrawal"))
        .as("withdrawal of a reused version")
        .isTrue();
    office.waitForValue("/v1/files?q=marker", "/files/0/name", "marker.txt");
    assertThat(submitForm(office, 1)).contains("WITHDRAWN: get the blank form again");
  }

  @Test
  void withdrawalMarksOnlyTheSubmissionsOfItsOwnVersion() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String firstPath = clinic.publishFile("referral.xml", createForm("Right", 1, ""));
    clinic.client().deleteResource(clinic.publishFile("referral.xml", createForm("Wrong", 2, "")));
    clinic.publishFile("referral.xml", createForm("Corrected", 3, ""));
    TestNode amina = program.startNode("amina", clinic);
    await().until(() -> listForms(amina).contains("Corrected"));

    String confirmation = submitForm(amina, 1);
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "1");

    assertThat(clinic.client().getJson("/v1/inbox/1/answers").has("form_withdrawal")).isFalse();
    assertThat(confirmation).contains("A later version of this form was WITHDRAWN");
    clinic.client().deleteResource(firstPath);
    assertThat(clinic.client().getJson("/v1/inbox/1/answers").has("form_withdrawal")).isTrue();
  }

  @Test
  void submissionOfAReinstatedFormIsNotMarked() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.client().deleteResource(clinic.publishFile("referral.xml", createForm("Right", 1, "")));

    clinic.callApi("POST", "/v1/files?name=renamed.xml&reinstate=true", createForm("Right", 1, ""));
    TestNode amina = program.startNode("amina", clinic);
    await().until(() -> listForms(amina).contains("Right"));

    assertThat(submitForm(amina, 1)).contains("submit_success").doesNotContain("WITHDRAWN");
  }

  @Test
  void corruptFormsAreOmittedFromTheFirstFormList() throws Exception {
    TestNode clinic = program.startNode("clinic");
    // A small chunk has no file of its own.
    String padding = " ".repeat(300_000);
    clinic.publishFile("a.xml", createForm("Corrupt", 2, padding));
    clinic.publishFile("b.xml", createForm("Corrupt", 3, padding));
    clinic.publishFile("c.xml", createForm("Intact", 1, ""));
    clinic.stopNode();
    for (File chunk :
        FileUtils.listFiles(
            program.getDataDirectory("clinic").getStoreDirectory().resolve("chunks").toFile(),
            null,
            true)) {
      Files.write(chunk.toPath(), new byte[64], StandardOpenOption.WRITE);
    }
    clinic = program.startNode("clinic");

    assertThat(listForms(clinic)).contains("<name>Intact</name>").doesNotContain("Corrupt");
  }

  private static String submitForm(TestNode node, int version) throws Exception {
    String body =
        "--boundary\r\nContent-Disposition: form-data; name=\"xml_submission_file\"\r\n\r\n"
            + "<data id='referral' version='%d'><meta><instanceID>%<d</instanceID></meta></data>"
                .formatted(version)
            + "\r\n--boundary--\r\n";
    return Reply.sendRequest(
            "POST",
            node.node().getOdkUrl() + "/submission",
            HttpRequest.BodyPublishers.ofString(body),
            "Content-Type",
            "multipart/form-data; boundary=boundary")
        .getText();
  }
}
