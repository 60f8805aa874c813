package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.client.MockServer.Answer;
import org.vikela.node.client.MockServer.Call;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

/** Resumes the forwarders of earlier releases; capture_cursors.py is their history. */
class CursorMigrationTest {
  private static final Pattern INSTANCE_OR_PHOTO = Pattern.compile("uuid:\\w+|\\w+ photo");

  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final MockServer server = new MockServer();
  private TestNode clinic;

  @Test
  void webhookOfRelease030GetsWhatItLacks() throws Exception {
    startClinic("0.3.0");

    assertThat(forwardInbox("webhook")).containsExactly("interrupted", "uuid:unsent");
    assertThat(forwardInbox("webhook")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void webhookGetsWhatItLacksWithTheEarlierBytes(String release) throws Exception {
    startClinic(release);
    program.rollBackRoster(
        Files.readAllBytes(ProgramDirectory.getRosterFile(program.getDirectory())));
    program.changeRoster(
        authority -> authority.editMember(new Enrolment("amina", "Amina Oduya", "Maseno", false)),
        clinic);

    assertThat(forwardInbox("webhook")).containsExactly("interrupted", "uuid:unsent", "late photo");
    clinic.client().postAction("/v1/inbox/2/accept?retry=true");
    clinic.client().postAction("/v1/inbox/3/accept?retry=true");
    assertThat(forwardInbox("webhook")).startsWith("refused").endsWith("refused photo");
    assertThat(forwardInbox("webhook")).isEmpty();

    List<String> acceptedTexts = new ArrayList<>();
    int repeatCount = 0;
    for (JsonNode earlier :
        Json.MAPPER.readTree(program.getDirectory().resolve("posts.json").toFile())) {
      if (earlier.path("status").asInt() == 200) {
        acceptedTexts.add(describePayload(earlier.path("body").asText()));
      }
      for (Call call : server.calls) {
        if (call.getHeader("Idempotency-Key").equals(earlier.path("key").asText())) {
          assertThat(call.body()).isEqualTo(earlier.path("body").asText());
          repeatCount++;
        }
      }
    }
    assertThat(repeatCount).as("refused and interrupted posts").isGreaterThanOrEqualTo(3);
    for (Call call : server.calls) {
      acceptedTexts.add(describePayload(call.body()));
    }
    assertThat(acceptedTexts)
        .containsOnlyOnce("accepted", "accepted photo", "first photo", "late photo");
    assertThat(clinic.client().getJson("/v1/inbox/search?forwarded=false").path("entries"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0"})
  void openRosaServerGetsTheLateFileAndTheNewForm(String release) throws Exception {
    startClinic(release);

    assertThat(forwardInbox("openrosa")).containsExactly("uuid:unsent", "uuid:split late photo");
    assertThat(forwardInbox("openrosa")).isEmpty();
  }

  private void startClinic(String release) throws IOException {
    TestFiles.extractArchive(
        "/org/vikela/node/client/cursors-" + release + ".zip", program.getDirectory());
    server.responder = call -> new Answer(201);
    clinic = program.startNode("clinic");
  }

  /** Returns a description of each new post. */
  private List<String> forwardInbox(String name) throws Exception {
    int startCount = server.calls.size();
    RecordsClient client = server.createClient("", "/");
    boolean isWebhook = name.equals("webhook");
    MockServer.forwardInbox(
        clinic,
        program.getDirectory().resolve(name + ".cursor"),
        isWebhook ? new Webhook(client) : new OpenRosaServer(client));
    List<String> descriptions = new ArrayList<>();
    for (Call call : server.calls.subList(startCount, server.calls.size())) {
      descriptions.add(isWebhook ? describePayload(call.body()) : describeForm(call.body()));
    }
    return descriptions;
  }

  private static String describePayload(String body) throws IOException {
    String text = new String(Json.MAPPER.readTree(body).path("body_base64").binaryValue(), UTF_8);
    return text.startsWith("<") ? describeForm(text) : text;
  }

  private static String describeForm(String text) {
    return String.join(
        " ", INSTANCE_OR_PHOTO.matcher(text).results().map(MatchResult::group).toList());
  }
}
