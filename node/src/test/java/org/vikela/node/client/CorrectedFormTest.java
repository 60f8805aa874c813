package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

class CorrectedFormTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();

  /** The instanceID of the current version of each submission on the server. */
  private final List<String> currentIds = new ArrayList<>();

  private int missingVersionStatus;
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startNodes() throws IOException {
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
  }

  /** Each letter is a version that is Forwarded at once, Retracted, Deleted, or left Waiting. */
  @ParameterizedTest
  @CsvSource({
    "FF, 404",
    "WF, 404",
    "RF, 404",
    "DF, 400",
    "FWF, 404",
    "FRF, 400",
    "FWRWF, 404",
    "RWF, 404"
  })
  void serverHasOneSubmissionWithTheLatestVersion(String versions, int status) throws Exception {
    missingVersionStatus = status;
    server.responder = this::answerLikeCentral;
    String messageId = null;

    for (int version = 0; version < versions.length(); version++) {
      messageId = sendVersion(version, messageId);
      switch (versions.charAt(version)) {
        case 'F' -> forwardInbox(new OpenRosaServer(server.createClient("", "/")));
        case 'R' -> amina.client().postAction("/v1/messages/" + messageId + "/retract");
        case 'D' -> clinic.client().deleteResource("/v1/inbox/" + (version + 1));
        default -> {}
      }
    }

    assertThat(currentIds).containsExactly("v" + (versions.length() - 1));
    assertThat(clinic.client().getJson("/v1/inbox").findValues("set_aside")).isEmpty();
  }

  /** The second cursor file stands for another member's forwarder. */
  @Test
  void forwarderThatNeverSawADeletedOriginalPostsItsCorrectionAsAnEdit() throws Exception {
    server.responder = this::answerLikeCentral;
    String originalId = sendForm("<instanceID>uuid:0a</instanceID>", null);
    forwardInbox(new OpenRosaServer(server.createClient("", "/")));
    sendForm("<instanceID>uuid:0b</instanceID>", originalId);
    clinic.client().deleteResource("/v1/inbox/1");
    clinic.stopNode();
    clinic = program.startNode("clinic");

    MockServer.forwardInbox(
        clinic,
        program.getDirectory().resolve("other"),
        new OpenRosaServer(server.createClient("", "/")));

    assertThat(currentIds).containsExactly("uuid:0b");
  }

  @Test
  void tombstoneKeepsNoInstanceIdThatMayNameAPatient() throws Exception {
    String messageId = sendForm("<instanceID>uuid:Baraka-Ouma</instanceID>", null);

    clinic.client().deleteResource("/v1/inbox/1");

    assertThat(clinic.client().getJson("/v1/inbox/messages/" + messageId + "?deleted=true"))
        .matches(tombstone -> !tombstone.toString().contains("Baraka"));
  }

  @Test
  void webhookGetsBothVersionsAndTheirLink() throws Exception {
    String originalId = sendVersion(0, null);
    String correctionId = sendVersion(1, originalId);

    forwardInbox(new Webhook(server.createClient("", "/")));

    List<String> posts = new ArrayList<>();
    for (Call call : server.calls) {
      JsonNode payload = Json.MAPPER.readTree(call.body());
      posts.add(
          payload.path("kind").asText()
              + payload.path("message_id").asText()
              + payload.path("corrects").asText());
    }
    assertThat(posts)
        .containsExactly(
            "message" + originalId,
            "message" + correctionId,
            "correction" + correctionId + originalId);
  }

  private String sendVersion(int version, String correctedId) throws IOException {
    String link = version == 0 ? "" : "<deprecatedID>v" + (version - 1) + "</deprecatedID>";
    return sendForm("<instanceID>v" + version + "</instanceID>" + link, correctedId);
  }

  private String sendForm(String meta, String correctedId) throws IOException {
    String document = "<data id='referral'><name>Zoë</name><meta>" + meta + "</meta></data>";
    JsonNode request =
        Json.createObject()
            .put("destination", "clinic")
            .put("content_type", "text/xml")
            .put("body_base64", document.getBytes(UTF_8))
            .put("corrects", correctedId);
    String messageId = amina.client().postJson("/v1/messages", request).path("message_id").asText();
    amina.waitForState("/v1/messages/" + messageId, "delivered");
    return messageId;
  }

  private Answer answerLikeCentral(Call call) {
    Matcher ids =
        Pattern.compile("<instanceID>([\\w:]+)</instanceID>(<deprecatedID>([\\w:]+))?")
            .matcher(call.body());
    if (!ids.find()) {
      return new Answer(204);
    } else if (!call.body().contains("ZoÃ«")) {
      return new Answer(422);
    } else if (ids.group(3) != null && !currentIds.remove(ids.group(3))) {
      return new Answer(missingVersionStatus);
    }
    currentIds.add(ids.group(1));
    return new Answer(201);
  }

  private void forwardInbox(RecordsSystem system) throws Exception {
    MockServer.forwardInbox(clinic, program.getDirectory().resolve("cursor"), system);
  }
}
