package org.vikela.node.odk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.node.testing.ReferralForm;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** A form's {@code vikela_destination} overrides the node's destination, which is clinic. */
class FormDestinationTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @ParameterizedTest
  @CsvSource({"juma,juma", "' ',clinic"})
  void submissionGoesToTheNamedDestinationOnce(String named, String expected) throws Exception {
    TestNode amina = program.startNode("amina");
    for (int count = 0; count < 2; count++) {
      assertThat(submitForm(amina, named, "a", "").getStatus()).isEqualTo(201);
    }

    assertThat(listSent(amina)).containsExactly(expected);
  }

  @Test
  void unknownDestinationLeavesTheFormInCollect() throws Exception {
    TestNode amina = program.startNode("amina");
    Reply reply = submitForm(amina, "nowhere", "a", "");

    assertThat(reply.getStatus()).isEqualTo(503);
    assertThat(reply.getText()).contains("NOT SENT", "nowhere");
    assertThat(listSent(amina)).isEmpty();
  }

  @Test
  void editRetractsItsOriginalOnlyIfItChangesTheDestination() throws Exception {
    TestNode amina = program.startNode("amina");
    submitForm(amina, "juma", "a", "");
    submitForm(amina, "juma", "b", "a");
    submitForm(amina, "clinic", "c", "b");

    assertThat(listSent(amina))
        .containsExactly("juma", "juma", "juma retracts", "juma retracts", "clinic");
  }

  @Test
  void encryptedFormWithTheFieldIsNotPublished() throws Exception {
    TestNode clinic = program.startNode("clinic");
    Reply reply =
        clinic.callApi(
            "POST",
            "/v1/files?name=referral.xml",
            ReferralForm.createForm("<submission base64RsaPublicKey='AQAB'/>"));

    assertThat(reply.getStatus()).isBetween(400, 499);
    assertThat(reply.getText()).contains("could not read its vikela_destination");
  }

  private static Reply submitForm(
      TestNode node, String destination, String instanceId, String deprecatedId) throws Exception {
    return ReferralForm.submitForm(
        node, destination, "Baraka", "Neema", instanceId, deprecatedId, new byte[1]);
  }

  private static List<String> listSent(TestNode node) throws IOException {
    return node.client()
        .getJson("/v1/messages")
        .path("messages")
        .valueStream()
        .map(note -> note.path("destination").asText() + (note.has("retracts") ? " retracts" : ""))
        .toList();
  }
}
