package org.vikela.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.identity.Hashes;
import org.vikela.node.testing.CapturedRelease;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.CiphertextScanner;

/** Runs this version's nodes on the directories that each release wrote. */
class EarlierReleaseTest {
  private static final String RELEASES = "org.vikela.node.testing.CapturedRelease#listReleases";

  @RegisterExtension final TestProgram program = new TestProgram();

  @ParameterizedTest
  @MethodSource(RELEASES)
  void everyDeviceOpensWholeAtItsFirstStartAndItsSecond(CapturedRelease release) throws Exception {
    Path directory = program.getDirectory();
    release.extractProgram(directory);

    for (String device : CapturedRelease.listDevices(directory)) {
      for (int startCount = 0; startCount < 2; startCount++) {
        TestNode node = program.startNode(device);
        release.assertSameAnswers(directory, device, node);
        if (!CapturedRelease.isRevoked(node)) {
          assertContentIsIntact(node, CapturedRelease.readAnswers(directory, device));
        }
        node.stopNode();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0.3.0, clinic, 3", "0.4.0, grace, 4", "0.5.0, grace, 4"})
  void notesThatOnlyADateKeptValidAreWholeOnceAccepted(
      String version, String device, int expectedCount) throws Exception {
    new CapturedRelease(version).extractProgram(program.getDirectory());
    JsonNode answers = CapturedRelease.readAnswers(program.getDirectory(), device);
    List<JsonNode> notes =
        CapturedRelease.listNotesValidByDate(
            answers.get(CapturedRelease.INBOX_PATH).get("entries"));
    TestNode node = program.startNode(device);

    assertThat(notes).hasSize(expectedCount);
    for (JsonNode note : notes) {
      byte[] accepted =
          node.callApi("POST", "/v1/inbox/" + note.get("index") + "/accept").getBytes();
      assertThat(new ObjectMapper().readTree(accepted).get("body_base64"))
          .isEqualTo(note.get("body_base64"));
    }
  }

  @ParameterizedTest
  @MethodSource(RELEASES)
  void pendingNotesArriveOnceAndInOrder(CapturedRelease release) throws Exception {
    Path directory = program.getDirectory();
    release.extractProgram(directory);
    Map<String, TestNode> nodes = new LinkedHashMap<>();
    for (String device : List.of("clinic", "grace", "joy", "juma", "amina", "neema", "zawadi@2")) {
      nodes.put(device, program.startNode(device, nodes.values().toArray(TestNode[]::new)));
    }

    int pendingCount = 0;
    for (String sender : List.of("amina", "neema", "zawadi@2")) {
      JsonNode outbox =
          CapturedRelease.readAnswers(directory, sender).get(CapturedRelease.OUTBOX_PATH);
      for (String destination : List.of("clinic", "maseno")) {
        List<JsonNode> pending = new ArrayList<>();
        for (JsonNode note : outbox.get("messages")) {
          if (hasValue(note, "destination", destination) && hasValue(note, "state", "saved")) {
            pending.add(note);
          }
        }
        pendingCount += pending.size();
        for (String receiver :
            destination.equals("clinic") ? List.of("clinic") : List.of("grace", "joy")) {
          await().untilAsserted(() -> assertNotesArrived(nodes.get(receiver), pending));
        }
        for (JsonNode note : pending) {
          nodes
              .get(sender)
              .waitForState("/v1/messages/" + note.get("message_id").asText(), "delivered");
        }
      }
    }

    assertThat(pendingCount).isEqualTo(release.version().equals("0.3.0") ? 3 : 11);
    assertThat(nodes.get("amina").client().getJson("/v1/status").path("incarnation").asInt())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource(RELEASES)
  void deletionAfterTheUpgradeLeavesNoCopyOfTheNote(CapturedRelease release) throws Exception {
    release.extractProgram(program.getDirectory());
    TestNode clinic = program.startNode("clinic");
    CiphertextScanner scanner = program.createScanner("clinic");
    int index = clinic.readInboxTexts().indexOf("after a gap");
    assertThat(scanner.listFilesWithText("after a gap")).isNotEmpty();
    JsonNode entry = clinic.client().getJson("/v1/inbox").findParents("body_base64").get(index);

    assertThat(clinic.callApi("DELETE", "/v1/inbox/" + entry.get("index")).getStatus())
        .isEqualTo(204);

    assertThat(scanner.listFilesWithText("after a gap")).isEmpty();
    assertThat(
            TestFiles.listFilesWithText(program.getDataDirectory("clinic").path(), "after a gap"))
        .isEmpty();
  }

  private static void assertNotesArrived(TestNode receiver, List<JsonNode> notes) throws Exception {
    List<String> expectedIds = notes.stream().map(note -> note.get("message_id").asText()).toList();
    List<String> arrivedIds = new ArrayList<>();
    JsonNode entries = receiver.client().getJson(CapturedRelease.INBOX_PATH).get("entries");
    for (JsonNode entry : entries) {
      int noteIndex = expectedIds.indexOf(entry.path("message_id").asText());
      if (noteIndex < 0) {
        continue;
      }
      JsonNode note = notes.get(noteIndex);
      assertThat(entry.path("kind").asText()).isEqualTo("message");
      assertThat(entry.path("body_base64").binaryValue()).hasSize(note.path("size_bytes").asInt());
      // The outbox of 0.3.0 lists no bodies.
      assertThat(note.path("body_base64"))
          .isIn(entry.get("body_base64"), MissingNode.getInstance());
      assertThat(entry.findValuesAsText("sha256")).isEqualTo(note.findValuesAsText("sha256"));
      assertThat(entry.findValues("content_path")).hasSize(note.path("attachments").size());
      if (note.has("retracts")) {
        assertThat(entries.findValuesAsText("retracted_by")).contains(expectedIds.get(noteIndex));
      }
      // A member copies in any order what a colleague has shown first.
      int position =
          entry.path("out_of_order").asBoolean()
              ? countEarlier(arrivedIds, expectedIds, noteIndex)
              : arrivedIds.size();
      arrivedIds.add(position, expectedIds.get(noteIndex));
    }
    assertThat(arrivedIds).isEqualTo(expectedIds);
  }

  private static int countEarlier(
      List<String> arrivedIds, List<String> expectedIds, int noteIndex) {
    return (int) arrivedIds.stream().filter(expectedIds.subList(0, noteIndex)::contains).count();
  }

  private static void assertContentIsIntact(TestNode node, JsonNode answers)
      throws IOException, InterruptedException {
    for (JsonNode item : answers.findParents("content_path")) {
      if (!item.get("content_path").isNull()) {
        byte[] content = node.callApi("GET", item.get("content_path").asText()).getBytes();
        assertThat(HexFormat.of().formatHex(Hashes.computeSha256(content)))
            .isEqualTo(item.get("sha256").asText());
      }
    }
  }

  private static boolean hasValue(JsonNode object, String field, String expected) {
    return object.path(field).asText().equals(expected);
  }
}
