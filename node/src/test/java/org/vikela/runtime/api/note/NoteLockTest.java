package org.vikela.runtime.api.note;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.message.NoteLock;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.api.ApiRoutes;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Route;

/** Revokes a clinic that has a received note, an undelivered reply and a draft. */
class NoteLockTest {
  private static final byte[] SECRET = "Tested positive".getBytes(UTF_8);

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode clinic;
  private String receivedId;
  private String sentId;
  private String contentPath;

  @BeforeEach
  void storeNotes() throws Exception {
    clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    receivedId = amina.sendNote(createNote("clinic"));
    clinic.waitForValue("/v1/inbox/1", "/attachments/0/state", "complete");
    amina.stopNode();
    contentPath = clinic.client().getJson("/v1/inbox/1").at("/attachments/0/content_path").asText();
    sentId = clinic.sendNote(createNote("amina"));
    clinic.callApi("PUT", "/v1/drafts/1", "{\"text\": \"Tested positive\"}".getBytes(UTF_8));
  }

  @Test
  void noRouteRevealsOrErasesANoteAndTheProgrammesKeyExportsAll() throws Exception {
    program.changeRoster(authority -> authority.revoke("clinic"), clinic);
    clinic.stopNode();
    clinic = program.startNode("clinic");

    for (Route route : ApiRoutes.ROUTES) {
      for (String messageId : List.of(receivedId, sentId)) {
        String path = route.path().replace("{message_id}", messageId).replaceAll("\\{\\w+}", "1");
        assertThat(clinic.callApi(route.method(), path).getText())
            .as(route.method() + " " + path)
            .doesNotContain("positive", Base64.getEncoder().encodeToString(SECRET));
      }
    }
    for (String path : List.of(contentPath, "/v1/archive", "/v1/inbox/search?q=positive")) {
      assertThat(clinic.callApi("GET", path).getJson().path("code").asText())
          .isEqualTo("notes_locked");
    }
    JsonNode sent = clinic.client().getJson("/v1/messages/" + sentId);
    assertThat(sent.path("reason").asText()).isEqualTo("sender_revoked");

    PrivateKeys programKeys = ProgramDirectory.readProgramKeys(program.getDirectory());
    assertThat(exportArchive(programKeys, "amina").getStatus()).isEqualTo(403);
    assertThat(exportArchive(new PrivateKeys(new byte[32]), "clinic").getStatus()).isEqualTo(403);
    int secretFileCount = 0;
    try (ZipInputStream zip =
        new ZipInputStream(
            new ByteArrayInputStream(exportArchive(programKeys, "clinic").getBytes()))) {
      while (zip.getNextEntry() != null) {
        secretFileCount += new String(zip.readAllBytes(), UTF_8).equals("Tested positive") ? 1 : 0;
      }
    }
    assertThat(secretFileCount).as("bodies and photos of both notes").isEqualTo(4);
  }

  @Test
  void onlyTheProgrammesKeyRevealsTheInstructionsOfASentNote() throws Exception {
    TestNode amina = program.startNode("amina", clinic);
    amina.waitForValue("/v1/inbox/1", "/message_id", sentId);
    amina
        .client()
        .postJson(
            "/v1/inbox/1/status",
            Json.createObject().put("state", "completed").put("instructions", "Start treatment"));
    clinic.waitForValue("/v1/messages/" + sentId, "/status/state", "completed");
    program.changeRoster(authority -> authority.revoke("clinic"), clinic);

    assertThat(clinic.client().getJson("/v1/messages").toString()).doesNotContain("treatment");
    Reply archive =
        exportArchive(ProgramDirectory.readProgramKeys(program.getDirectory()), "clinic");
    StringBuilder files = new StringBuilder();
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(archive.getBytes()))) {
      while (zip.getNextEntry() != null) {
        files.append(new String(zip.readAllBytes(), UTF_8));
      }
    }
    assertThat(files).contains("Start treatment");
  }

  @Test
  void retiredHandsetIsNotLocked() throws Exception {
    program.changeRoster(authority -> authority.retire("clinic"), clinic);

    assertThat(clinic.readInboxTexts()).containsExactly("Tested positive");
  }

  private Reply exportArchive(PrivateKeys keys, String deviceId)
      throws IOException, InterruptedException {
    long incarnation = clinic.client().getJson("/v1/status").path("incarnation").asLong();
    byte[] permit = NoteLock.signPermit(keys, deviceId, incarnation);
    return clinic.callApi("GET", "/v1/archive?permit=" + HexFormat.of().formatHex(permit));
  }

  private static NoteRequest createNote(String destination) {
    return NoteRequest.of(destination, SECRET, Priority.URGENT)
        .withAttachments(List.of(Attachment.of("positive.jpg", "image/jpeg", SECRET)));
  }
}
