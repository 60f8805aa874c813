package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

class StatusApiTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode clinic;
  private TestNode amina;
  private String sentPath = "";

  @BeforeEach
  void deliverReferral() throws IOException {
    program.setParameter("message.overdue_s", 0);
    clinic = program.startNode("clinic");
    amina = program.startNode("amina", clinic);
    sentPath =
        "/v1/messages/"
            + amina.sendNote(NoteRequest.of("clinic", "fever".getBytes(UTF_8), Priority.URGENT));
    amina.waitForValue(sentPath, "/status/state", "unseen");
  }

  @Test
  void aCursorThatPassesANoteEndsItsWarningAndDoesNotMakeItSeen() throws Exception {
    String cursor =
        "/v1/inbox?after=1&after_epoch="
            + clinic.client().getJson("/v1/inbox").at("/entries/0/device_epoch");
    clinic.client().getJson("/v1/inbox?after=1");
    clinic.client().getJson(cursor + "&acknowledge=false");
    assertThat(clinic.client().getJson("/v1/inbox/1").has("status")).isFalse();
    assertThat(amina.client().getJson(sentPath).path("overdue").asBoolean()).isTrue();

    clinic.client().getJson(cursor);

    amina.waitForValue(sentPath, "/status/state", "handled");
    assertThat(amina.client().getJson(sentPath).path("overdue").asBoolean()).isFalse();
    assertThat(clinic.client().getJson("/v1/inbox/1").path("read").asBoolean()).isFalse();
    assertThat(clinic.client().getJson("/v1/rings").path("unseen_count").asInt()).isZero();
  }

  @Test
  void aRegisteredForwarderMayHaveSkippedWhatItsCursorPasses() throws Exception {
    clinic
        .client()
        .putJson(
            "/v1/forwarders", Json.createObject().put("name", "emr").put("only_submissions", true));

    clinic
        .client()
        .getJson(
            "/v1/inbox?after=1&after_epoch="
                + clinic.client().getJson("/v1/inbox/1").path("device_epoch"));

    assertThat(clinic.client().getJson("/v1/inbox/1").has("status")).isFalse();
    assertThat(clinic.client().getJson("/v1/rings").path("unseen_count").asInt()).isOne();
  }

  @Test
  void theArchiveHasTheStatusAtBothEnds() throws Exception {
    clinic
        .client()
        .postJson(
            "/v1/inbox/1/status",
            Json.createObject()
                .put("state", "completed")
                .put("instructions", "Rest")
                .put("follow_up_date", "2027-03-31"));
    amina.waitForValue(sentPath, "/status/state", "completed");

    for (TestNode node : List.of(clinic, amina)) {
      Map<String, String> files = new HashMap<>();
      try (ZipInputStream zip =
          new ZipInputStream(
              new ByteArrayInputStream(node.callApi("GET", "/v1/archive").getBytes()))) {
        for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
          files.put(entry.getName(), new String(zip.readAllBytes(), UTF_8));
        }
      }
      String name = node.equals(clinic) ? "inbox" : "outbox";
      assertThat(files.get(name + ".csv")).contains("\"completed\",\"Rest\",\"2027-03-31\"");
      assertThat(files.get(name + ".json")).contains("completed", "Rest", "2027-03-31");
    }
  }

  @Test
  void anInvalidStatusNamesItsFieldAndSavesNothing() throws Exception {
    Map<String, String> fieldsByBody =
        Map.of(
            "{}",
            "state",
            "{\"state\":\"unseen\"}",
            "state",
            "{\"state\":\"seen\",\"instructions\":\"rest\"}",
            "instructions",
            "{\"state\":\"completed\",\"instructions\":\"" + "a".repeat(1_001) + "\"}",
            "instructions",
            "{\"state\":\"completed\",\"follow_up_date\":\"2027-02-30\"}",
            "follow_up_date",
            "{\"state\":\"completed\",\"follow_up_date\":\"0027-02-03\"}",
            "follow_up_date",
            "{\"state\":\"arrived\",\"replaces\":[\"0123456789abcdef\"]}",
            "replaces");
    for (Map.Entry<String, String> invalid : fieldsByBody.entrySet()) {
      Reply reply = clinic.callApi("POST", "/v1/inbox/1/status", invalid.getKey().getBytes(UTF_8));
      assertThat(reply.getStatus()).as(invalid.getKey()).isEqualTo(400);
      assertThat(new String(reply.getBytes(), UTF_8)).contains(invalid.getValue());
    }
    assertThat(clinic.client().getJson("/v1/inbox/1").has("status")).isFalse();
  }
}
