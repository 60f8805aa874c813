package org.vikela.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.file.FileInspector;
import org.vikela.core.identity.Enrolment;
import org.vikela.node.client.InboxCursor;
import org.vikela.node.client.InboxReader;
import org.vikela.node.store.JdbcConnection;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.ReadOnlyStore;

/** Real nodes on damaged data directories, seen through the API. */
class DamagedNodeTest {
  private static final String NOTE = "Give diazepam 1 mg." + " Observe the child.".repeat(50);

  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void alteredInboxNoteIsNamedAndCostsNoOtherNote() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    for (String text : List.of("short note 1 mg", NOTE, "later note")) {
      amina.deliverNote("clinic", text);
    }
    clinic.stopNode();
    program.createScanner("clinic").flipBitOfText("short note 1");
    program.createScanner("clinic").flipBitOfText("diazepam 1");

    clinic = program.startNode("clinic");
    assertThat(clinic.client().getJson("/v1/inbox").at("/entries/1/reason").asText())
        .isEqualTo("damaged");
    assertThat(clinic.readInboxTexts()).startsWith("short note 1 mg").endsWith("later note");
    assertThat(listDamage(clinic)).containsExactly("inbox_entry 2 false");
    assertThat(clinic.callApi("GET", "/metrics").getText())
        .contains("vikela_lost_items_total 1\n", "vikela_lost_rows_total 1\n");
    clinic.waitForValue("/v1/status", "/incarnation", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorClientReadsARepairedNoteOnce(boolean readBeforeDamage) throws Exception {
    TestNode clinic = startClinicWithFacilityNote();
    List<String> kinds = new ArrayList<>();
    if (readBeforeDamage) {
      kinds.addAll(readInboxKinds(clinic, 0));
    }
    clinic = restartWithDamagedNote(clinic);
    kinds.addAll(readInboxKinds(clinic, kinds.size()));
    clinic.waitForValue("/v1/inbox/1", "/reason", "damaged");
    clinic.stopNode();
    clinic = program.startNode("clinic");

    program.startNode("juma", clinic);

    clinic.waitForValue("/v1/inbox/search", "/entries/0/kind", "message");
    kinds.addAll(readInboxKinds(clinic, kinds.size()));
    assertThat(kinds)
        .isEqualTo(readBeforeDamage ? List.of("message") : List.of("gap", "message"))
        .isEqualTo(readInboxKinds(clinic, 0));
  }

  @Test
  void eachCursorGetsARepairedNoteOnce(@TempDir Path directory) throws Exception {
    TestNode clinic = startClinicWithFacilityNote();
    Path noteCursor = directory.resolve("note.cursor");
    Path gapCursor = directory.resolve("gap.cursor");
    Path legacyCursor = directory.resolve("legacy.cursor");
    assertThat(readKindsWithCursor(clinic, noteCursor, 0)).containsExactly("message");
    clinic = restartWithDamagedNote(clinic);
    assertThat(readKindsWithCursor(clinic, gapCursor, 0)).containsExactly("gap");
    ObjectNode legacy = (ObjectNode) new ObjectMapper().readTree(gapCursor.toFile());
    Files.writeString(legacyCursor, legacy.without("missing_bodies").toString());

    program.startNode("juma", clinic);
    clinic.waitForValue("/v1/inbox/search", "/entries/0/kind", "message");

    assertThat(readKindsWithCursor(clinic, noteCursor, 0)).isEmpty();
    assertThat(readKindsWithCursor(clinic, gapCursor, 0)).containsExactly("message");
    assertThat(readKindsWithCursor(clinic, legacyCursor, 0)).containsExactly("message");
    assertThat(readKindsWithCursor(clinic, directory.resolve("after.cursor"), 1))
        .containsExactly("message");
    assertThat(readKindsWithCursor(clinic, directory.resolve("new.cursor"), 0))
        .containsExactly("gap", "message");
  }

  @Test
  void deletionOfANoteThatWasRepairedInPlaceNeedsItsMessageId() throws Exception {
    TestNode clinic = startClinicWithFacilityNote();
    String messageId = clinic.client().getJson("/v1/inbox/1").required("message_id").asText();
    clinic = restartWithDamagedNote(clinic);
    clinic.waitForValue("/v1/inbox/1", "/reason", "damaged");
    TestNode juma = program.startNode("juma", clinic);
    clinic.waitForValue("/v1/inbox/1", "/kind", "message");
    clinic.client().patchJson("/v1/inbox/1", Json.createObject().put("read", true));

    assertThat(clinic.callApi("DELETE", "/v1/inbox/1").getText()).contains("entry_repaired");
    assertThat(clinic.callApi("DELETE", "/v1/inbox/1?message_id=1").getText())
        .contains("message_id must be");
    assertThat(clinic.callApi("DELETE", "/v1/inbox/1?message_id=" + "0".repeat(16)).getText())
        .contains("no entry with index 1 and message_id");
    assertThat(clinic.readInboxTexts()).containsExactly(NOTE);

    clinic.client().deleteResource("/v1/inbox/1?message_id=" + messageId);
    clinic.client().deleteResource("/v1/inbox/1?message_id=" + messageId);
    juma.waitForValue("/v1/inbox/1", "/kind", "deleted");
  }

  @Test
  void noteRepairedWhileSetAsideStaysIntactAfterItsRetry(@TempDir Path directory) throws Exception {
    TestNode clinic = startClinicWithFacilityNote();
    Path cursor = directory.resolve("note.cursor");
    assertThat(readKindsWithCursor(clinic, cursor, 0)).containsExactly("message");
    ObjectNode marks = Json.createObject();
    marks.putObject("set_aside").put("reason", "HTTP 400");
    clinic.client().patchJson("/v1/inbox/1", marks);
    clinic = restartWithDamagedNote(clinic);
    assertThat(readInboxKinds(clinic, 0)).containsExactly("gap");
    program.startNode("juma", clinic);
    clinic.waitForValue("/v1/inbox/1", "/kind", "message");

    clinic.callApi("POST", "/v1/inbox/1/accept");

    assertThat(readInboxKinds(clinic, 0)).containsExactly("message", "message");
    assertThat(readKindsWithCursor(clinic, cursor, 0)).isEmpty();
    assertThat(readKindsWithCursor(clinic, directory.resolve("new.cursor"), 0))
        .containsExactly("message");
  }

  @Test
  void senderWithAZeroedDatabaseHeaderAndNoChunkFilesStillDelivers() throws Exception {
    TestNode clinic = program.startNode("clinic");
    String filePath = clinic.publishFile("video.mp4", TestNode.createRandomBytes(3_000_000));
    String messageId = clinic.sendNote("amina", NOTE);
    clinic.stopNode();
    Files.write(getStoreFile("clinic", "store.db"), new byte[4096], StandardOpenOption.WRITE);
    DurableFiles.deleteRecursively(getStoreFile("clinic", "chunks"));
    try (ReadOnlyStore store =
        program.getDataDirectory("clinic").openReadOnlyStore(JdbcConnection.PORTS)) {
      assertThat(FileInspector.listFiles(store.getReader()))
          .noneMatch(file -> file.custody() || file.complete());
    }

    clinic = program.startNode("clinic");
    assertThat(listDamage(clinic))
        .singleElement()
        .asString()
        .startsWith(filePath.replace("/v1/files/", "file "));
    assertThat(
            clinic
                .client()
                .putJson(filePath + "/request", Json.createObject())
                .path("state")
                .asText())
        .isEqualTo("requested");
    TestNode amina = program.startNode("amina", clinic);
    clinic.waitForState("/v1/messages/" + messageId, "delivered");
    assertThat(amina.readInboxTexts()).containsExactly(NOTE);
  }

  @Test
  void directoryThatLostBothStoreAndCounterDoesNotStartAsANewOne() throws Exception {
    program.startNode("clinic").stopNode();
    program.getDataDirectory("clinic").deleteStore();
    DurableFiles.deleteRecursively(program.getDirectory().resolve("counters"));
    JsonNode status = program.startNode("clinic").client().getJson("/v1/status");
    assertThat(status.path("incarnation").asLong()).isGreaterThan(1);
    assertThat(status.at("/damage/lost_item_count").asLong()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"device.id", "device.key", "roster.bin", "api.token", "api.url"})
  void nodeKeepsItsIdentityAndNotesWhenASmallFileIsDamaged(String fileName) throws Exception {
    TestNode amina = program.startNode("amina");
    String notePath = "/v1/messages/" + amina.sendNote("clinic", NOTE);
    amina.stopNode();
    Path file = program.getDataDirectory("amina").path().resolve(fileName);
    Path mirror = file.resolveSibling("mirror").resolve(fileName);
    byte[] altered = Files.readAllBytes(file);
    altered[altered.length / 2] ^= 1;

    for (byte[] content :
        List.of(altered, new byte[altered.length], TestNode.createRandomBytes(altered.length))) {
      for (Path copy : Files.exists(mirror) ? List.of(file, mirror) : List.of(file)) {
        // Devices of one programme directory share the roster's inode.
        DurableFiles.writeAtomically(copy, content);
        program.startNode("amina").stopNode();
      }
    }
    Files.delete(file);
    amina = program.startNode("amina", program.startNode("clinic"));

    amina.waitForState(notePath, "delivered");
    amina.waitForValue("/v1/status", "/incarnation", "1");
  }

  @Test
  void directoryThatAlsoLostItsUrlAndTokenDoesNotStartAsANewOne() throws Exception {
    program.startNode("clinic").stopNode();
    for (String name : List.of("store", "api.url", "api.token", "../../counters")) {
      DurableFiles.deleteRecursively(program.getDataDirectory("clinic").path().resolve(name));
    }

    JsonNode status = program.startNode("clinic").client().getJson("/v1/status");

    assertThat(status.path("incarnation").asLong()).isGreaterThan(1);
  }

  private Path getStoreFile(String deviceId, String name) {
    return program.getDataDirectory(deviceId).getStoreDirectory().resolve(name);
  }

  /** The sender, and the other member, who has a copy of the note, are stopped. */
  private TestNode startClinicWithFacilityNote() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode juma = program.startNode("juma", clinic);
    TestNode amina = program.startNode("amina", clinic);
    program.changeRoster(
        authority ->
            authority.createFacility(
                new Enrolment("ward", "Ward", "Maseno", false), List.of("clinic", "juma")),
        clinic,
        juma,
        amina);
    amina.waitForValue("/v1/messages/" + amina.sendNote("ward", NOTE), "/replication", "confirmed");
    List.of(amina, juma).forEach(TestNode::stopNode);
    return clinic;
  }

  private TestNode restartWithDamagedNote(TestNode clinic) throws Exception {
    clinic.stopNode();
    program.createScanner("clinic").flipBitOfText("diazepam 1");
    return program.startNode("clinic");
  }

  private static List<String> readKindsWithCursor(TestNode node, Path cursorFile, long initialIndex)
      throws IOException, InterruptedException {
    List<String> kinds = new ArrayList<>();
    new InboxReader(
            node.client(),
            new InboxCursor(cursorFile, initialIndex),
            entry -> kinds.add(entry.path("kind").asText()))
        .readAvailable();
    return kinds;
  }

  private static List<String> readInboxKinds(TestNode node, int afterIndex) throws IOException {
    return node.client()
        .getJson("/v1/inbox?after=" + afterIndex)
        .path("entries")
        .valueStream()
        .map(entry -> entry.path("kind").asText())
        .toList();
  }

  private static List<String> listDamage(TestNode node) throws IOException {
    return node.client()
        .getJson("/v1/damage")
        .path("entries")
        .valueStream()
        .map(
            entry ->
                entry.path("kind").asText()
                    + " "
                    + entry.path("id").asText()
                    + " "
                    + entry.path("recoverable"))
        .toList();
  }
}
