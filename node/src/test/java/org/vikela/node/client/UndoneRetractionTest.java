package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.program.ProgramDirectory;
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
  @ValueSource(booleans = {false, true})
  void formIsPostedOnceAfterItsRetractionIsQuarantined(boolean retractionDeleted) throws Exception {
    revokeSender();
    // The retraction must arrive clearly after the revocation's date.
    Thread.sleep(Duration.ofSeconds(8).toMillis());
    retractForm();
    assertThat(forwardInbox()).isZero();

    pushRoster();
    clinic.waitForValue("/v1/inbox/2", "/kind", "quarantined");
    if (retractionDeleted) {
      clinic.client().deleteResource("/v1/inbox/2");
    }

    assertThat(forwardInbox()).isOne();
    assertThat(forwardInbox()).isZero();
    clinic.waitForValue("/v1/inbox/1", "/forwarded", "true");
  }

  @Test
  void formIsNotPostedAfterARestoreErasesItsRetraction() throws Exception {
    eraseRetraction();

    assertThat(forwardInbox()).isZero();
    assertThat(clinic.client().getJson("/v1/inbox/1").has("set_aside")).isFalse();

    revokeSender();
    pushRoster();
    clinic.waitForValue("/v1/inbox/1", "/sender_status", "revoked");
    assertThat(forwardInbox()).as("posts after the revocation").isZero();
  }

  @Test
  void formOfARevokedSenderIsSetAsideAfterARestoreErasesItsRetraction() throws Exception {
    eraseRetraction();
    revokeSender();
    pushRoster();
    clinic.waitForValue("/v1/inbox/1", "/sender_status", "revoked");

    assertThat(forwardInbox()).isZero();
    assertThat(forwardInbox()).isZero();
    assertThat(clinic.client().getJson("/v1/inbox/1").at("/set_aside/reason").asText())
        .contains("retraction");

    clinic.client().postAction("/v1/inbox/1/accept");
    assertThat(forwardInbox()).as("posts after the retry").isOne();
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

  private void revokeSender() throws IOException {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.revokeDevices(List.of("amina"));
    }
  }

  private void pushRoster() throws IOException {
    clinic
        .client()
        .uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(program.getDirectory()));
  }

  private void retractForm() throws IOException {
    amina.client().postAction("/v1/messages/" + messageId + "/retract");
    clinic.waitForValue("/v1/inbox/2", "/retracts", messageId);
  }

  /** Returns the number of POST requests. */
  private long forwardInbox() throws Exception {
    server.calls.clear();
    try (RecordsSystem system = new OpenRosaServer(server.createClient("", ""))) {
      MockServer.createForwarder(clinic, program.getDirectory().resolve("cursor"), system)
          .readAvailable();
    }
    return server.calls.stream().filter(call -> call.method().equals("POST")).count();
  }
}
