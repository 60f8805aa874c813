package org.vikela.node.odk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.driver.DeviceAccess;

class AnswersTest {
  private static final String FORM =
      """
      <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml"
          xmlns:jr="http://openrosa.org/javarosa">
        <h:head><h:title>Child referral</h:title><model>
          <itext>
            <translation lang="Swahili (sw)">
              <text id="signs"><value>Dalili</value></text><text id="s-0"><value>Homa</value></text>
              <text id="s-1"><value>-</value></text>
            </translation>
            <translation lang="English (en)" default="true()">
              <text id="signs"><value>Danger signs</value><value form="guidance">Ask</value></text>
              <text id="s-0"><value>Fever</value></text><text id="s-1"><value>Fits</value></text>
            </translation>
          </itext>
          <instance><data id="referral" version="1">
            <page><transport/></page><child><name/><signs/><weight/></child><photo/><score/>
            <meta><instanceID/></meta>
          </data></instance>
          <instance id="signs"><root>
            <item><itextId>s-0</itextId><name>f</name></item>
            <item><itextId>s-1</itextId><name>c</name></item>
          </root></instance>
          <bind id="picture" nodeset="/data/photo" type="binary"/>
        </model></h:head>
        <h:body>
          <group ref="/data/page"><select1 ref="transport"><label>Transport</label>
            <item><label>On foot</label><value>1</value></item>
          </select1></group>
          <group ref="/data/child"><label>Child</label><repeat nodeset="/data/child">
            <input ref="/data/child/name"><label>Name</label><hint>In full</hint></input>
            <select ref="/data/child/signs"><label ref="jr:itext('signs')"/>
              <itemset nodeset="instance('signs')/root/item">
                <value ref="name"/><label ref="jr:itext(itextId)"/>
              </itemset>
            </select>
            <input ref="/data/child/weight"><label>Weight of <output value=" ../name "/></label></input>
          </repeat></group>
          <upload bind="picture" mediatype="image/*"><label>Photo</label></upload>
        </h:body>
      </h:html>""";
  private static final String SUBMISSION =
      """
      <data id="referral" version="1"><page><transport>1</transport></page>
        <child><name>Zoë</name><signs>f c x</signs><weight/></child>
        <child><name>Ali</name><signs/><weight>9</weight></child>
        <photo>a.jpg</photo><score>4</score><meta><instanceID>uuid:1</instanceID></meta>
      </data>""";
  private static final String RELABELLED_FORM = FORM.replace("On foot", "By ambulance");

  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void questionWithOnlyAHintIsShownByIt() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile(
        "referral.xml",
        FORM.replace("<label>Transport</label>", "<label/><hint>By which means?</hint>")
            .getBytes(UTF_8));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .startsWith("By which means? (transport): On foot");
  }

  @Test
  void choiceThatIsAHyphenInEveryLanguageIsShownAsOne() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("referral.xml", FORM.replace("Fits", "-").getBytes(UTF_8));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .contains(" Danger signs: Fever, -, x");
  }

  @Test
  void tableListHasTheHeadingOfItsGeneratedNote() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String page = "<page><generated_table_list_label_2/>";
    String note = "<input ref='generated_table_list_label_2'><label>Mother</label></input>";
    clinic.publishFile(
        "referral.xml",
        FORM.replace("<page>", page).replace("<select1 ", note + "<select1 ").getBytes(UTF_8));

    String messageId = sendXml(clinic, SUBMISSION.replace("<page>", page));

    assertThat(readLines(clinic, "/v1/messages/" + messageId + "/answers"))
        .startsWith("Mother", " Transport: On foot");
  }

  @Test
  void answersHaveTheFormsLabelsInTheRequestedLanguage() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String path = "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers";
    assertThat(readLines(clinic, path))
        .startsWith("page", " transport: 1", "child 1", " name: Zoë");
    clinic.publishFile("referral.xml", FORM.getBytes(UTF_8));
    assertThat(readLines(clinic, path))
        .containsExactly(
            "Transport: On foot",
            "Child 1",
            " Name: Zoë",
            " Danger signs: Fever, Fits, x",
            "Child 2",
            " Name: Ali",
            " Weight of Ali: 9",
            "Photo: a.jpg",
            "score: 4");
    assertThat(clinic.client().getJson(path).findValuesAsText("attachment"))
        .containsExactly("a.jpg");
    assertThat(readLines(clinic, path + "?language=sw")).contains(" Dalili: Homa, Fits, x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"swahili", "Kiswahili", "Kiswahili (sw-KE)"})
  void languageCodeSelectsATranslationByItsName(String name) throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile(
        "referral.xml", FORM.replaceFirst("lang=\"[^\"]+", "lang=\"" + name).getBytes(UTF_8));

    assertThat(
            readLines(
                clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers?language=sw"))
        .contains(" Dalili: Homa, Fits, x");
  }

  @Test
  void submissionOfAReplacedVersionHasItsRawValues() throws Exception {
    TestNode office = program.startPublisher("office");
    office.publishFile("referral.xml", FORM.getBytes(UTF_8));
    TestNode clinic = startClinicWithSecondVersion(office);

    String path = "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers";

    assertThat(readLines(clinic, path)).startsWith("page", " transport: 1");
    assertThat(clinic.callApi("GET", path).getField("version_matches")).isEqualTo("false");
    assertThat(clinic.callApi("GET", path).getField("form_title")).isEqualTo("Child referral");
  }

  @Test
  void submissionHasItsRawValuesIfAnotherFileHasHadItsVersion() throws Exception {
    TestNode office = program.startPublisher("office");
    String otherPath = office.publishFile("referral.xml", RELABELLED_FORM.getBytes(UTF_8));
    TestNode clinic = program.startNode("clinic");
    String ownPath = clinic.publishFile("referral.xml", FORM.getBytes(UTF_8));
    String path = "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers";
    clinic.client().deleteResource(ownPath);
    clinic.stopNode();

    clinic = program.startNode("clinic", office);
    clinic.callApi("PUT", otherPath + "/request");
    clinic.waitForState(otherPath, "complete");

    assertThat(readLines(clinic, path)).startsWith("page", " transport: 1");
  }

  @Test
  void valueOfTwoChoicesIsShownRaw() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String duplicate = "<item><label>By boat</label><value>1</value></item></select1>";
    clinic.publishFile("referral.xml", FORM.replace("</select1>", duplicate).getBytes(UTF_8));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .startsWith("Transport: 1");
  }

  @Test
  void outputThatIsNoPathIsShownAsAnOmission() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String label = ">Transport for <output value='count(/data/child)'/> children<";
    clinic.publishFile("referral.xml", FORM.replace(">Transport<", label).getBytes(UTF_8));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .startsWith("Transport for […] children: On foot");
  }

  @Test
  void labelsKeepTheTextOfInlineElements() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile(
        "referral.xml",
        FORM.replace("On foot", "<h:b>NOT</h:b> on<h:br/>foot")
            .replace("Fever", "No <h:i>high</h:i> fever")
            .replace("<output value=\" ../name \"/>", "<h:b>only</h:b> <output ref='../name'/>")
            .getBytes(UTF_8));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .contains(
            "Transport: NOT on foot",
            " Danger signs: No high fever, Fits, x",
            " Weight of only Ali: 9");
  }

  @Test
  void archiveIndentsTheAnswersOfAGroup() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("referral.xml", FORM.getBytes(UTF_8));
    sendXml(clinic, SUBMISSION);

    StringBuilder text = new StringBuilder();
    try (ZipInputStream archive =
        new ZipInputStream(
            new ByteArrayInputStream(clinic.callApi("GET", "/v1/archive").getBytes()))) {
      while (archive.getNextEntry() != null) {
        text.append(new String(archive.readAllBytes(), UTF_8));
      }
    }

    assertThat(text).contains("\nChild 2\n  Name: Ali\n  Weight of Ali: 9\nPhoto: a.jpg");
  }

  @Test
  void destinationFetchesAMissingForm() throws Exception {
    TestNode clinic = program.startNode("clinic");
    clinic.publishFile("referral.xml", FORM.getBytes(UTF_8));
    sendXml(clinic, SUBMISSION);
    TestNode amina = program.startNode("amina", clinic);
    amina.waitForValue("/v1/inbox/1/answers", "/version_matches", "true");
    assertThat(List.of("zoe+foot+fever", "homa", "transport", "zoe+cough", "fever,+fits"))
        .map(words -> amina.client().getJson("/v1/inbox/search?q=" + words).path("entries").size())
        .containsExactly(1, 1, 0, 0, 1);
  }

  @Test
  void groupWithNoReferenceHeadsOnlyItsOwnQuestions() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String data =
        "<data id='birth'><visit><a>36.5</a><b>39.8</b><c>3</c><d>Kisian</d></visit><meta><instanceID/></meta></data>";
    String form =
        """
        <h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml">
          <h:head><h:title>Birth</h:title><model><instance>%s</instance></model></h:head>
          <h:body><group ref="/data/visit">
            <group><label>Mother</label><input ref="a"><label>Temperature</label></input></group>
            <group><label>Baby</label><group>
              <input ref="b"><label>Temperature</label></input><input ref="c"><label>Weight</label></input>
            </group></group>
            <input ref="d"><label>Village</label></input>
          </group></h:body>
        </h:html>""";
    clinic.publishFile("birth.xml", form.formatted(data).getBytes(UTF_8));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, data) + "/answers"))
        .containsExactly(
            "Mother",
            " Temperature: 36.5",
            "Baby",
            " Temperature: 39.8",
            " Weight: 3",
            "Village: Kisian");
  }

  @Test
  void otherNotesAndDocumentsWithEntitiesHaveNoAnswers() throws Exception {
    TestNode clinic = program.startNode("clinic");
    for (String body :
        List.of(
            "text",
            "<other/>",
            "<r id='1'><allergy substance='penicillin'/></r>",
            "<r id='1' allergy='penicillin'/>",
            "<r id='1'>Fatuma</r>",
            "<r id='1'><meta><patient>Otieno</patient></meta><plan>Refer</plan></r>",
            "<r id='1'><plan>Do not give <drug>amoxicillin</drug></plan></r>",
            "<!DOCTYPE data [<!ENTITY a 'b'>]>" + SUBMISSION)) {
      assertThat(
              clinic
                  .callApi("GET", "/v1/messages/" + sendXml(clinic, body) + "/answers")
                  .getStatus())
          .isEqualTo(404);
    }
  }

  @Test
  void submissionHasItsRawValuesIfAFormWithoutAContentKeyHasHadItsVersion() throws Exception {
    TestNode clinic = program.startNode("clinic");
    publishWithoutContentKey(clinic, "referral.xml", FORM);
    String path = "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers";
    assertThat(readLines(clinic, path)).contains("Transport: On foot");

    publishWithoutContentKey(clinic, "referral.xml", RELABELLED_FORM);

    assertThat(readLines(clinic, path))
        .as("answers of a version reused under 0.3.0")
        .doesNotContain("Transport: By ambulance");
  }

  @ParameterizedTest
  @ValueSource(strings = {"referral.xml", "renamed.xml"})
  void deviceThatNeverHadTheEarlierFormWithoutAContentKeyShowsRawValues(String name)
      throws Exception {
    TestNode office = program.startPublisher("office");
    String firstPath = publishWithoutContentKey(office, "referral.xml", FORM);
    if (!name.equals("referral.xml")) {
      office.client().deleteResource(firstPath);
    }
    TestNode clinic =
        startClinicWithFile(office, publishWithoutContentKey(office, name, RELABELLED_FORM));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .startsWith("page", " transport: 1");
  }

  @Test
  void successorOfAFormWithoutAContentKeyNeedsANewVersionAndHasItsLabels() throws Exception {
    TestNode office = program.startPublisher("office");
    publishWithoutContentKey(office, "referral.xml", FORM);
    assertThat(
            office
                .callApi("POST", "/v1/files?name=referral.xml", RELABELLED_FORM.getBytes(UTF_8))
                .getText())
        .contains("give it a new version");

    TestNode clinic = startClinicWithSecondVersion(office);

    assertThat(
            readLines(
                clinic,
                "/v1/messages/" + sendXml(clinic, toSecondVersion(SUBMISSION)) + "/answers"))
        .contains("Transport: By ambulance");
    assertThat(readLines(office, "/v1/messages/" + sendXml(office, SUBMISSION) + "/answers"))
        .contains("Transport: On foot");
  }

  @Test
  void withdrawalOfAFormWithoutAContentKeyMarksItsSubmissions() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String path = "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers";

    clinic.client().deleteResource(publishWithoutContentKey(clinic, "referral.xml", FORM));

    assertThat(clinic.client().getJson(path).has("form_withdrawal")).isTrue();
  }

  /** The withdrawn file may have been an edit with this version and other labels. */
  @Test
  void formWithoutAContentKeyHasRawValuesIfAnUnknownFormWasWithdrawn() throws Exception {
    TestNode office = program.startPublisher("office");
    String formPath = publishWithoutContentKey(office, "referral.xml", FORM);
    String survey = FORM.replace("referral", "survey");
    publishWithoutContentKey(office, "survey.xml", survey);
    FileId surveyId = FileId.fromBytes(Hashes.computeSha256(survey.getBytes(UTF_8)));
    office.node().getEndpoint().device().run(services -> services.files().withdrawFile(surveyId));
    TestNode clinic = startClinicWithFile(office, formPath);

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .contains(" transport: 1");
  }

  @Test
  void returnToTheVersionOfALostFormWithoutAContentKeyRelabelsNothing() throws Exception {
    TestNode office = program.startPublisher("office");
    publishWithoutContentKey(office, "referral.xml", FORM);
    String secondPath = publishWithoutContentKey(office, "referral.xml", toSecondVersion(FORM));
    TestNode clinic = startClinicWithFile(office, secondPath);

    clinic.callApi(
        "POST",
        "/v1/files?name=referral.xml&replaces=" + secondPath.substring("/v1/files/".length()),
        RELABELLED_FORM.getBytes(UTF_8));

    assertThat(readLines(clinic, "/v1/messages/" + sendXml(clinic, SUBMISSION) + "/answers"))
        .as("answers after a return to a lost version")
        .doesNotContain("Transport: By ambulance");
  }

  private TestNode startClinicWithSecondVersion(TestNode publisher) throws Exception {
    return startClinicWithFile(
        publisher,
        publisher.publishFile("referral.xml", toSecondVersion(RELABELLED_FORM).getBytes(UTF_8)));
  }

  private TestNode startClinicWithFile(TestNode publisher, String filePath) throws Exception {
    TestNode clinic = program.startNode("clinic", publisher);
    clinic.callApi("PUT", filePath + "/request");
    clinic.waitForState(filePath, "complete");
    return clinic;
  }

  private static String toSecondVersion(String document) {
    return document.replaceFirst("version=.1.", "version='2'");
  }

  private static String publishWithoutContentKey(TestNode node, String name, String form) {
    byte[] content = form.getBytes(UTF_8);
    PublishOptions options =
        new PublishOptions(name, PublishOptions.NO_EXPIRY, content.length, null);
    DeviceAccess device = node.node().getEndpoint().device();
    long uploadId = device.call(services -> services.files().beginPublish(options));
    device.run(services -> services.files().appendPublish(uploadId, content));
    return "/v1/files/" + device.call(services -> services.files().finishPublish(uploadId)).id();
  }

  private static String sendXml(TestNode sender, String body) throws IOException {
    return sender.sendNote(
        new NoteRequest(
                "amina", body.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null)
            .withAttachments(List.of(Attachment.of("a.jpg", "image/jpeg", new byte[1]))));
  }

  private static List<String> readLines(TestNode node, String path) throws IOException {
    return node.client()
        .getJson(path)
        .path("answers")
        .valueStream()
        .map(
            answer ->
                " ".repeat(answer.path("depth").asInt())
                    + answer.path("label").asText()
                    + (answer.has("value") ? ": " + answer.path("value").asText() : ""))
        .toList();
  }
}
