package org.vikela.node.odk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.MalariaForm;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** Reads a submission of version 1 after version 2 has given its value another label. */
class ReplacedFormTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode clinic;

  @BeforeEach
  void deliverSubmission() throws Exception {
    clinic = program.startNode("clinic");
    publishForm(1, "Positive");
    byte[] body = MalariaForm.createSubmission("<instanceID/>");
    program
        .startNode("amina", clinic)
        .sendNote(new NoteRequest("clinic", body, Priority.URGENT, Micros.DAY, "text/xml", null));
    clinic.waitForValue("/v1/status", "/queues/inbox_count", "1");
  }

  @Test
  void labelsThatWereShownSurviveAReplacementAndARestart() throws Exception {
    assertThat(readAnswer()).isEqualTo("Positive");

    publishForm(2, "Negative");
    clinic.stopNode();
    clinic = program.startNode("clinic");

    assertThat(readAnswer()).isEqualTo("Positive");
    assertThat(clinic.client().getJson("/v1/inbox/search?q=positive").path("entries")).hasSize(1);
  }

  @Test
  void labelsThatWereNeverShownSurviveAReplacement() throws Exception {
    publishForm(2, "Negative");

    assertThat(readAnswer()).as("answer of the replaced version").isEqualTo("Positive");
  }

  @Test
  void labelsSurviveAReplacementThatArrivesFromAPeer() throws Exception {
    String oldId = clinic.client().getJson("/v1/files").at("/files/0/sha256").asText();
    TestNode office = program.startPublisher("office", clinic);
    office.waitForValue("/v1/files/" + oldId, "/publisher", "clinic");
    byte[] form = MalariaForm.createForm(2, "Negative");

    office.callApi("POST", "/v1/files?name=referral.xml&replaces=" + oldId, form);
    clinic.waitForState("/v1/files/" + oldId, "replaced");

    assertThat(readAnswer()).isEqualTo("Positive");
  }

  private void publishForm(int version, String label) throws Exception {
    clinic.publishFile("referral.xml", MalariaForm.createForm(version, label));
  }

  private String readAnswer() throws IOException {
    return clinic.client().getJson("/v1/inbox/1/answers").at("/answers/0/value").asText();
  }
}
