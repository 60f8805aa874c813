package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

/** Removes the retraction of a form that the OpenRosa forwarder has skipped. */
class UndoneRetractionTest {
  private static final String INSTANCE =
      "<data id='referral'><meta><instanceID>uuid:1</instanceID></meta></data>";

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  private TestNode amina;
  private TestNode clinic;
  private String messageId;

  @BeforeEach
  void deliverForm() throws IOException {
    server.responder = call -> new Answer(call.method().equals("POST") ? 201 : 204);
    amina = program.startNode("amina");
    clinic = program.startNode("clinic", amina);
    messageId =
        amina.sendNote(
            new NoteRequest(
                "clinic", INSTANCE.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null));
    amina.waitForState("/v1/messages/" + messageId, "delivered");
  }

  @ParameterizedTest
  @CsvSource({"reject, false, 1", "reject, true, 1", "accept, false, 0", "accept, true, 0"})
  void formWithADisputedRetractionWaitsForTheDecision(
      String decision, boolean retractionDeleted, long expectedPostCount) throws Exception {
    clinic.callApi("PATCH", "/v1/inbox/1", "{\"read\": true}".getBytes(UTF_8));
    retractForm();
    assertThat(forwardInbox()).isZero();
    if (retractionDeleted) {
      clinic.client().deleteResource("/v1/inbox/2");
    }
    program.changeRoster(authority -> authority.revoke("amina"), clinic);
    assertThat(clinic.client().getJson("/v1/inbox/1").has("disputed_by")).isTrue();
    assertThat(forwardInbox()).isZero();

    clinic.client().postAction("/v1/inbox/1/" + decision + "-retraction");

    assertThat(forwardInbox()).isEqualTo(expectedPostCount);
    assertThat(forwardInbox()).isZero();
    assertThat(clinic.client().getJson("/v1/inbox/1").path("forwarded").asBoolean())
        .isEqualTo(expectedPostCount == 1);
  }

  @Test
  void formIsSetAsideAfterARestoreErasesItsRetraction() throws Exception {
    eraseRetraction();

    assertThat(forwardInbox()).isZero();
    assertThat(forwardInbox()).isZero();
    assertThat(clinic.client().getJson("/v1/inbox/1").at("/set_aside/reason").asText())
        .contains("retraction");

    clinic.client().postAction("/v1/inbox/1/accept?retry=true");
    assertThat(forwardInbox()).as("posts after the retry").isOne();
    assertThat(forwardInbox()).isZero();
  }

  @Test
  void formWhoseRetractionARestoreErasedIsNotPostedAfterItsSendersRevocation() throws Exception {
    eraseRetraction();
    program.changeRoster(authority -> authority.revoke("amina"), clinic);

    assertThat(forwardInbox()).isZero();
  }

  /** Lets the forwarder skip the retracted form, then restores a backup without the retraction. */
  private void eraseRetraction() throws Exception {
    File store = program.getDataDirectory("clinic").getStoreDirectory().toFile();
    File backup = program.getDirectory().resolve("backup").toFile();
    clinic.stopNode();
    FileUtils.copyDirectory(store, backup);
    clinic = program.startNode("clinic", amina);
    retractForm();
    assertThat(forwardInbox()).isZero();

    program.stopNodes();
    FileUtils.deleteDirectory(store);
    FileUtils.moveDirectory(backup, store);
    clinic = program.startNode("clinic");
  }

  private void retractForm() throws IOException {
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
  }

  /** Returns the number of POST requests. */
  private long forwardInbox() throws Exception {
    server.calls.clear();
    MockServer.forwardInbox(
        clinic,
        program.getDirectory().resolve("cursor"),
        new OpenRosaServer(server.createClient("", "")));
    return server.calls.stream().filter(call -> call.method().equals("POST")).count();
  }
}
