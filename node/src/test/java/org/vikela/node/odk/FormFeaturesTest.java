package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.message.api.TermPage;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** Edits of sent forms, entity lists and choices from files. */
class FormFeaturesTest {
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml"
          xmlns:jr="http://openrosa.org/javarosa" xmlns:entities="http://www.opendatakit.org/xforms/entities">
        <h:head><h:title>Form</h:title><model entities:entities-version="2024.1.0">
          <instance><data id="%s" version="1"><start/><patient/><meta><instanceID/>%s</meta></data></instance>%s
        </model></h:head>
        <h:body>%s</h:body>
      </h:html>""";
  private static final String REGISTRATION =
      FORM.formatted(
          "register", "<entity dataset='patients' create='1' id=''><label/></entity>", "", "");
  private static final String REFERRAL =
      FORM.formatted(
          "referral",
          "",
          "<instance id='patients' src='jr://file-csv/patients.csv'/>",
          """
          <select1 ref="/data/patient"><label>Patient</label>
            <itemset nodeset="instance('patients')/root/item"><value ref="name"/><label ref="label"/></itemset>
          </select1>""");
  private static final String LIST_NAME = "referral-media/patients.csv";
  private static final String PATIENT_ID = "6f1c0b52-9d3e-4c57-8a41-0e2f7b9d5c13";

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode office;

  @BeforeEach
  void startNode() throws IOException {
    office = program.startPublisher("office");
  }

  @Test
  void editNamesItsOriginalWhichIsThenNotSentAgain() throws Exception {
    submitForm("41", "first", "");
    String firstPath = "/v1/messages/" + getSentNote(0).path("message_id").asText();
    office.client().postAction(firstPath + "/cancel");
    submitForm("14", "second", "<deprecatedID>first</deprecatedID>");
    submitForm("15", "third", "<deprecatedID>second</deprecatedID>");
    assertThat(submitForm("16", "fourth", "<deprecatedID>unknown</deprecatedID>").getText())
        .contains("NOT SENT: this is an edit of a form that this device has not sent");
    submitForm("16", "fourth", "<deprecatedID>unknown</deprecatedID>");

    assertThat(submitForm("41", "first", "").getText()).contains("replaced by its correction");
    assertThat(office.getOutboxCount()).isEqualTo(4);
    assertThat(getSentNote(0).path("corrected_by")).isEqualTo(getSentNote(2).get("message_id"));
    TestNode clinic = program.startNode("clinic", office);
    clinic.waitForValue("/v1/inbox/3/answers", "/is_correction", "true");
    assertThat(clinic.client().getJson("/v1/inbox").path("entries").findValues("corrects"))
        .containsExactly(getSentNote(0).get("message_id"), getSentNote(1).get("message_id"));
  }

  @Test
  void editThatOmitsTheDestinationFieldGoesToThePhonesClinic() throws Exception {
    submitForm("41", "first", "<vikela_destination>juma</vikela_destination>");
    submitForm("14", "second", "<deprecatedID>first</deprecatedID>");

    assertThat(getSentNote(0).has("retracted_by")).isTrue();
    assertThat(getSentNote(2).path("destination").asText()).isEqualTo("clinic");
  }

  @Test
  void onlyAListThatCollectCanImportIsDeclared() throws Exception {
    publishText(LIST_NAME, "name,label\n");
    String formPath = office.publishFile("referral.xml", REFERRAL.getBytes(UTF_8));
    assertThat(getManifest(formPath)).contains("patients.csv").doesNotContain("entityList");
    assertThat(publishText("register.xml", REGISTRATION).getText()).contains("needs the columns");

    publishText(LIST_NAME, "\ufeff\"name\",label,__version\n");

    assertThat(publishText("register.xml", REGISTRATION).getStatus()).isEqualTo(201);
    assertThat(getManifest(formPath)).contains("type=\"entityList\"");
    assertThat(publishText(LIST_NAME, "name,label\na,b\n").getText()).contains("needs the columns");
  }

  @Test
  void patientFromAFileIsShownAndFoundByNameOnlyIfHerValueIsAUuid() throws Exception {
    publishText(LIST_NAME, "\ufeffname,label\n" + PATIENT_ID + ",\"Barasa, Neema\"\n7,Zawadi\n");
    publishText("referral.xml", REFERRAL);
    TestNode clinic = program.startNode("clinic", office);
    submitForm(PATIENT_ID, "first", "");
    for (int count = 1; count < TermPage.ENTRY_COUNT; count++) {
      submitForm(
          "7", "id" + count, count == 1 ? "<instanceName>Visit of Rehema</instanceName>" : "");
    }

    clinic.waitForValue("/v1/inbox/1/answers", "/answers/1/value", "Barasa, Neema");
    clinic.waitForSearchIndex();
    JsonNode second = clinic.client().getJson("/v1/inbox/2/answers");
    assertThat(second.path("instance_name").asText()).isEqualTo("Visit of Rehema");
    assertThat(second.at("/answers/0/metadata").asBoolean()).isTrue();
    assertThat(second.at("/answers/1/value").asText()).isEqualTo("7");
    assertThat(searchInbox(clinic, "neema+barasa").findValuesAsText("index")).containsExactly("1");
    assertThat(searchInbox(clinic, "rehema").findValuesAsText("index")).containsExactly("2");
  }

  @Test
  void imageOfASearchQuestionIsAColumnUnlessItsChoiceIsStatic() throws Exception {
    String form =
        FORM.formatted(
            "signs",
            "",
            """
            <itext><translation lang="English">
              <text id="rows"><value>title</value><value form="image">jr://images/picture</value></text>
              <text id="none"><value>None</value><value form="image">jr://images/none.png</value></text>
            </translation></itext>""",
            """
            <select1 ref="/data/patient" appearance="quick search('signs')"><label>Sign</label>
              <item><label ref="jr:itext('rows')"/><value>key</value></item>
              <item><label ref="jr:itext('none')"/><value>0</value></item>
            </select1>""");
    publishText("signs-media/signs.csv", "key,title,picture\nrash,Rash,rash.png\n");
    publishText("signs-media/rash.png", "rash");
    assertThat(publishText("signs.xml", form).getText()).contains("signs-media/none.png");

    publishText("signs-media/none.png", "none");

    assertThat(getManifest(office.publishFile("signs.xml", form.getBytes(UTF_8))))
        .contains("rash.png", "none.png");
  }

  @Test
  void oversizedSubmissionIsRefusedWithAdvice() throws Exception {
    Reply reply = submitForm("x".repeat(80_000), "first", "");

    assertThat(reply.getStatus()).isEqualTo(413);
    assertThat(reply.getText()).contains("NOT SENT", "several new forms", "write a note");
  }

  private Reply publishText(String name, String text) throws Exception {
    return office.callApi("POST", "/v1/files?name=" + name, text.getBytes(UTF_8));
  }

  private String getManifest(String formPath) throws Exception {
    return Reply.sendGet(
            office.node().getOdkUrl() + formPath.replace("/v1/files", "/forms") + "/manifest")
        .getText();
  }

  private JsonNode getSentNote(int position) throws IOException {
    return office.client().getJson("/v1/messages").path("messages").get(position);
  }

  private static JsonNode searchInbox(TestNode node, String query) throws IOException {
    return node.client().getJson("/v1/inbox/search?q=" + query).path("entries");
  }

  private Reply submitForm(String patient, String instanceId, String metadata) throws Exception {
    return Reply.sendRequest(
        "POST",
        office.node().getOdkUrl() + "/submission",
        HttpRequest.BodyPublishers.ofString(
            """
            --outer\r
            Content-Disposition: form-data; name="xml_submission_file"\r
            \r
            <data id="referral" version="1"><start>2027-01-05T08:00:00</start><patient>%s</patient>\
            <meta><instanceID>%s</instanceID>%s</meta></data>\r
            --outer--\r
            """
                .formatted(patient, instanceId, metadata)),
        "Content-Type",
        "multipart/form-data; boundary=outer");
  }
}
