package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.identity.ProgramSettings;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.TermPage;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;

class InboxApiTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode amina;
  private TestNode clinic;

  @BeforeEach
  void startNodes() throws IOException {
    amina = program.startNode("amina");
    clinic = program.startNode("clinic", amina);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchIgnoresCaseAccentsAndMarkup(boolean indexed) throws Exception {
    amina.sendNote("clinic", "Aïssata KONÉ: fièvre, œil rouge");
    amina.sendNote("clinic", "Ameumwa na ng’ombe");
    String form =
        "<data id='f'><patient>Kon&#233; &amp; son</patient><sign><![CDATA[fever]]></sign></data>";
    amina.sendNote(
        new NoteRequest(
            "clinic", form.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "text/xml", null));
    amina.deliverNote("clinic", "ትኩሳት");
    if (indexed) {
      for (int count = 4; count < TermPage.ENTRY_COUNT; count++) {
        amina.sendNote("clinic", "filler");
      }
      clinic.waitForSearchIndex();
    }
    program.stopNodes();
    // A fenced device with no peer does not trust its catalog of forms.
    DurableFiles.deleteRecursively(program.getDirectory().resolve("counters"));
    clinic = program.startNode("clinic");

    assertThat(searchText("kone")).containsExactly(3, 1);
    assertThat(searchText(" OEIL\u00a0 fie\u0300vre ")).containsExactly(1);
    assertThat(searchText("ng'ombe")).containsExactly(2);
    assertThat(searchText("& fever")).containsExactly(3);
    assertThat(searchText("ትኩሳት achieng kisian")).containsExactly(4);
    assertThat(searchText("patient")).isEmpty();
    assertThat(searchText("sonfever")).isEmpty();
    assertThat(searchText(".*")).isEmpty();
  }

  @Test
  void filtersAndPagesFollowTheMarksAcrossARestart() throws Exception {
    for (int index = 1; index <= 149; index++) {
      amina.sendNote(
          NoteRequest.of("clinic", new byte[1], index <= 4 ? Priority.URGENT : Priority.ROUTINE));
    }
    amina.deliverNote("clinic", "last");
    patchEntry("2", "{\"read\": true, \"answered\": true}");
    patchEntry("7", "{\"set_aside\": {\"reason\": \"no such patient\"}}");
    clinic.stopNode();
    clinic = program.startNode("clinic");

    assertThat(searchInbox("unread=true&priority=urgent")).containsExactly(4, 3, 1);
    assertThat(searchInbox("answered=true&village=KISIAN&sender=amina&destination=clinic"))
        .containsExactly(2);
    assertThat(searchInbox("set_aside=true")).containsExactly(7);
    assertThat(searchInbox("village=Maseno")).isEmpty();
    JsonNode page = clinic.client().getJson("/v1/inbox/search?limit=100");
    assertThat(List.of("next_before", "unread_count", "unread_urgent_count", "set_aside_count"))
        .map(name -> page.path(name).asInt())
        .containsExactly(51, 149, 3, 1);
    assertThat(searchInbox("before=51")).hasSize(50).startsWith(50).endsWith(1);
    assertThat(
            clinic.client().getJson("/v1/inbox/search?before=51").required("next_before").isNull())
        .isTrue();
    assertThat(patchEntry("7", "{\"set_aside\": null}").getJson().has("set_aside")).isFalse();
  }

  @Test
  void badInputChangesNothing() throws Exception {
    amina.deliverNote("clinic", "note");
    for (String marks :
        List.of(
            "\"answered\": 1",
            "\"red\": true",
            "\"set_aside\": true",
            "\"set_aside\": {\"reason\": \" \"}",
            "\"set_aside\": {\"reason\": \"" + "x".repeat(1_001) + "\"}")) {
      assertThat(patchEntry("1", "{\"read\": true, " + marks + "}").getStatus())
          .as(marks)
          .isEqualTo(400);
    }
    for (String query :
        List.of("unread=maybe", "limit=-1", "destination=nobody", "q=" + "x".repeat(257))) {
      assertThat(clinic.callApi("GET", "/v1/inbox/search?" + query).getStatus())
          .as(query)
          .isEqualTo(400);
    }
    assertThat(patchEntry("1?device_epoch=1", "{\"read\": true}").getStatus()).isEqualTo(404);
    assertThat(clinic.callApi("DELETE", "/v1/inbox/1?device_epoch=1").getStatus()).isEqualTo(404);
    assertThat(clinic.callApi("DELETE", "/v1/inbox/0").getStatus()).isEqualTo(404);
    assertThat(clinic.callApi("DELETE", "/v1/inbox/2").getStatus()).isEqualTo(404);
    assertThat(clinic.callApi("DELETE", "/v1/messages/" + clinic.sendNote("juma", "x")).getStatus())
        .isEqualTo(409);
    assertThat(searchInbox("unread=true")).containsExactly(1);
  }

  @Test
  void archiveHasEveryNoteThatIsNotDeleted() throws Exception {
    byte[] photo = TestNode.createRandomBytes(30_000);
    String deletedId = amina.sendNote("clinic", "confidential");
    amina.sendNote(
        NoteRequest.of("clinic", "=1+1, \"fièvre\"".getBytes(UTF_8), Priority.URGENT)
            .withAttachments(List.of(Attachment.of("rash: left?.jpg", "image/jpeg", photo))));
    clinic.waitForValue("/v1/inbox/2", "/attachments/0/state", "complete");
    amina.waitForState("/v1/messages/" + deletedId, "delivered");
    clinic.client().deleteResource("/v1/inbox/1");
    amina.client().deleteResource("/v1/messages/" + deletedId);

    for (String name : List.of("inbox", "outbox")) {
      Map<String, byte[]> files = readArchive(name.equals("inbox") ? clinic : amina);
      assertThat(files)
          .containsOnlyKeys(
              "inbox.csv",
              "inbox.json",
              "outbox.csv",
              "outbox.json",
              name + "/2/body.txt",
              name + "/2/1-rash__left_.jpg")
          .containsEntry(name + "/2/1-rash__left_.jpg", photo);
      assertThat(files.get(name + ".csv"))
          .asString(UTF_8)
          .startsWith("\ufeff\"index\"")
          .contains("\"'=1+1, \"\"fièvre\"\"\"")
          .hasLineCount(2);
      assertThat(Json.MAPPER.readTree(files.get(name + ".json"))).hasSize(1);
      assertThat(files.get(name + ".json")).asString(UTF_8).doesNotContain("key=");
    }
    assertThat(Reply.sendGet(clinic.client().getBaseUrl() + "/v1/archive?key=0").getStatus())
        .isEqualTo(401);
  }

  @Test
  void retentionErasesReadNotesFromBothDisks() throws Exception {
    amina.sendNote("clinic", "cerebral malaria");
    amina.deliverNote("clinic", "unread referral");
    patchEntry("1", "{\"read\": true}");
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.changeRoster(
          authority -> {
            authority.setSettings(new ProgramSettings(1));
            return true;
          });
    }
    for (TestNode node : List.of(amina, clinic)) {
      node.client()
          .uploadFile("PUT", "/v1/roster", ProgramDirectory.getRosterFile(program.getDirectory()));
    }

    clinic.waitForValue("/v1/inbox/1", "/kind", "deleted");
    await().until(() -> amina.getOutboxCount() == 0);

    assertThat(program.createScanner("amina").listFilesWithText("cerebral")).isEmpty();
    assertThat(program.createScanner("clinic").listFilesWithText("cerebral")).isEmpty();
    assertThat(program.createScanner("clinic").listFilesWithText("unread referral")).isNotEmpty();
  }

  private static Map<String, byte[]> readArchive(TestNode node) throws Exception {
    String path = node.client().getJson("/v1/inbox/search").path("archive_path").asText();
    byte[] archive = Reply.sendGet(node.client().getBaseUrl() + path).getBytes();
    Map<String, byte[]> files = new HashMap<>();
    try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        files.put(entry.getName(), zip.readAllBytes());
      }
    }
    return files;
  }

  private Reply patchEntry(String index, String body) throws Exception {
    return clinic.callApi("PATCH", "/v1/inbox/" + index, body.getBytes(UTF_8));
  }

  private List<Integer> searchText(String words) throws IOException {
    return searchInbox("q=" + URLEncoder.encode(words, UTF_8));
  }

  private List<Integer> searchInbox(String query) throws IOException {
    return clinic.client().getJson("/v1/inbox/search?" + query).findValues("index").stream()
        .map(JsonNode::asInt)
        .toList();
  }
}
