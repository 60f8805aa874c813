package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.FileId;
import org.vikela.node.testing.TestNode;
import org.vikela.runtime.http.Json;

/** Which media a form has while it is published under several names. */
class FormAliasesTest extends FormListFixture {
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void formWithTwoNamesGetsTheMediaThatWereCorrectedUnderEither(String stem) throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);

    String mediaPath = clinic.publishFile(stem + "-media/itemsets.csv", new byte[20]);

    assertListedWithMedia(clinic, formPath, mediaPath);
  }

  @ParameterizedTest
  @CsvSource({"a, 10", "a, 30", "b, 30"})
  void withdrawnCorrectionUnlistsAFormWithTwoNamesUntilTheNextOne(String stem, int sizeBytes)
      throws Exception {
    TestNode clinic = program.startNode("clinic");
    publishFormWithTwoNames(clinic);

    clinic.client().deleteResource(clinic.publishFile("a-media/itemsets.csv", new byte[20]));

    assertThat(listForms(clinic)).doesNotContain("Referral");
    clinic.publishFile(stem + "-media/itemsets.csv", new byte[sizeBytes]);
    assertThat(listForms(clinic)).contains("<name>Referral</name>");
  }

  @Test
  void formKeepsTheMediaThatWereCorrectedUnderItsWithdrawnName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);
    String correctionPath = clinic.publishFile("a-media/itemsets.csv", new byte[20]);

    clinic.client().deleteResource(formPath + "?name=a.xml");

    assertThat(getManifest(clinic, formPath))
        .as("manifest after the withdrawal")
        .contains(clinic.callApi("GET", correctionPath).getField("sha256"));
    assertListedWithMedia(clinic, formPath, correctionPath);
    TestNode amina = program.startNode("amina", clinic);
    await().until(() -> listForms(amina).contains("Referral"));
    assertListedWithMedia(amina, formPath, correctionPath);
    assertListedWithMedia(
        clinic, formPath, clinic.publishFile("b-media/itemsets.csv", new byte[30]));
  }

  @Test
  void rollbackUnderTheRemainingNameOverridesTheCorrectionOfAWithdrawnName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);
    String correctionPath = clinic.publishFile("a-media/itemsets.csv", new byte[20]);
    clinic.publishFile("b-media/itemsets.csv", new byte[20]);
    clinic.client().deleteResource(formPath + "?name=a.xml");

    String originalPath = clinic.publishFile("b-media/itemsets.csv", new byte[10]);

    assertThat(listForms(clinic)).as("list after the rollback").contains("<name>Referral</name>");
    assertListedWithMedia(clinic, formPath, originalPath);
    clinic.client().deleteResource(correctionPath + "?name=a-media/itemsets.csv");
    assertListedWithMedia(clinic, formPath, originalPath);
  }

  @ParameterizedTest
  @CsvSource({"false, b, 20", "true, b, 30", "true, a, 10"})
  void formIsFlaggedIfOnlyItsWithdrawnNameHasTheCorrectedMedia(
      boolean correctionWithdrawn, String stem, int sizeBytes) throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);
    String correctionPath = clinic.publishFile("a-media/itemsets.csv", new byte[20]);

    withdrawNameOnly(clinic, formPath, "a.xml");
    if (correctionWithdrawn) {
      clinic.client().deleteResource(correctionPath);
    }

    assertThat(listForms(clinic)).contains("Referral (conflicting versions)");
    assertListedWithMedia(
        clinic, formPath, clinic.publishFile(stem + "-media/itemsets.csv", new byte[sizeBytes]));
  }

  @Test
  void republicationUnderTheRemainingNameClearsTheFlag() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);
    clinic.client().deleteResource(clinic.publishFile("a-media/itemsets.csv", new byte[20]));
    clinic.client().deleteResource(formPath + "?name=a.xml");

    clinic.publishFile("b-media/itemsets.csv", new byte[10]);

    assertThat(listForms(clinic))
        .as("list after the republication")
        .contains("<name>Referral</name>");
  }

  @Test
  void earlierRenewalAndRelabellingLeaveTheFlagUnchanged() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);
    clinic.publishFile("a-media/itemsets.csv", new byte[20]);
    String mediaPath = clinic.publishFile("b-media/itemsets.csv", new byte[10]);
    withdrawNameOnly(clinic, formPath, "a.xml");

    for (String expectedName : List.of("Referral (conflicting versions)", "Referral")) {
      clinic
          .client()
          .patchJson(
              mediaPath,
              Json.createObject().put("name", "b-media/itemsets.csv").put("course", expectedName));
      assertThat(listForms(clinic)).contains("<name>" + expectedName + "</name>");
      clinic.publishFile("b-media/itemsets.csv", new byte[10]);
    }
  }

  @Test
  void formKeepsItsOwnMediaAndIsFlaggedIfItsWithdrawnNamesHaveDifferentCorrections()
      throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);
    String ownMediaPath = clinic.publishFile("c-media/itemsets.csv", new byte[10]);
    clinic.publishFile("c.xml", createForm("Referral", 1, EXTERNAL_SELECT));

    for (String stem : List.of("a", "b")) {
      clinic.publishFile(stem + "-media/itemsets.csv", stem.getBytes(UTF_8));
      withdrawNameOnly(clinic, formPath, stem + ".xml");
    }

    assertThat(listForms(clinic)).contains("Referral (conflicting versions)");
    assertThat(getManifest(clinic, formPath))
        .contains(clinic.callApi("GET", ownMediaPath).getField("sha256"));
  }

  @Test
  void formTakesNoMediaFromAnotherFormThatReusesItsWithdrawnName() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String formPath = publishFormWithTwoNames(clinic);
    clinic.client().deleteResource(formPath + "?name=a.xml");

    String otherMediaPath = clinic.publishFile("a-media/itemsets.csv", new byte[20]);
    clinic.publishFile(
        "a.xml",
        FORM.replace("referral", "survey").formatted("Survey", 1, EXTERNAL_SELECT).getBytes(UTF_8));

    assertThat(listForms(clinic)).contains("Referral (conflicting versions)", "Survey");
    assertThat(getManifest(clinic, formPath))
        .contains("itemsets.csv")
        .doesNotContain(clinic.callApi("GET", otherMediaPath).getField("sha256"));
  }

  /** Withdraws a name as release 0.5.0 did, without publishing its media under the other names. */
  private static void withdrawNameOnly(TestNode node, String formPath, String name) {
    FileId id =
        FileId.fromBytes(HexFormat.of().parseHex(formPath.substring("/v1/files/".length())));
    node.node().getEndpoint().device().run(services -> services.files().withdrawFile(id, name, ""));
  }

  private static String publishFormWithTwoNames(TestNode clinic) throws Exception {
    clinic.publishFile("a-media/itemsets.csv", new byte[10]);
    clinic.publishFile("b-media/itemsets.csv", new byte[10]);
    clinic.publishFile("a.xml", createForm("Referral", 1, EXTERNAL_SELECT));
    return clinic.publishFile("b.xml", createForm("Referral", 1, EXTERNAL_SELECT));
  }
}
