package org.vikela.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.Hashes;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.InboxCursor;
import org.vikela.node.client.InboxReader;
import org.vikela.node.program.ProgramDirectory;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

/** Runs nodes on directories that release 0.3.0 wrote; CaptureRelease030.java is their history. */
class Release030Test {
  private static final String LONG_NOTE = "pending 2 ".repeat(200);
  private static final String OLD_CHART = "old chart\n".repeat(10);
  private static final String NEW_CHART = "new chart\n".repeat(10);
  private static final String VIDEO = "frame\n".repeat(500_000);
  private static final String POSTER = "poster\n".repeat(100);

  @RegisterExtension final TestProgram program = new TestProgram();

  @BeforeEach
  void extractProgram() throws IOException {
    TestFiles.extractArchive("/org/vikela/node/release-0.3.0.zip", program.getDirectory());
  }

  @Test
  void senderOpensWholeWithoutAPeer() throws Exception {
    TestNode amina = startUnfencedNode("amina");
    assertThat(amina.client().getJson("/v1/messages").findValuesAsText("state"))
        .containsExactly("delivered", "delivered", "saved", "saved", "saved", "saved");
    amina.waitForValue("/v1/status", "/roster_version", "7");
    assertThat(amina.readInboxTexts()).containsExactly("answer");
    assertContent(amina, VIDEO);
    assertContent(amina, NEW_CHART);
    amina.waitForState(getFilePath(OLD_CHART), "replaced");
    amina.sendNote(
        new NoteRequest(
            "clinic",
            LONG_NOTE.getBytes(UTF_8),
            Priority.URGENT,
            3 * Micros.DAY,
            "text/plain",
            "visit-17"));
    assertThatThrownBy(() -> amina.sendNote("baraka", "to a revoked device"))
        .hasMessageContaining("baraka");
    assertThat(amina.getOutboxCount()).isEqualTo(6);
  }

  @Test
  void pendingAndHeldBackNotesArriveOnceInOrderAndTheCursorResumes() throws Exception {
    TestNode clinic = startUnfencedNode("clinic");
    assertThat(clinic.readInboxTexts()).containsExactly("delivered 1", "delivered 2");
    clinic.waitForValue("/v1/status", "/queues/held_back_count", "1");
    clinic.waitForValue("/v1/inbox/search", "/unread_count", "2");
    clinic.waitForValue("/v1/inbox/waiting", "/senders/0/sender", "amina");
    TestNode amina = startUnfencedNode("amina", clinic);
    amina.deliverNote("clinic", "after the upgrade");
    assertThat(clinic.readInboxTexts())
        .containsExactly(
            "delivered 1", "delivered 2", "pending 1", "held back", LONG_NOTE, "after the upgrade");
    amina.waitForValue("/v1/status", "/queues/pending_count", "1");
    amina.waitForState(getFilePath(POSTER), "complete");
    assertContent(amina, POSTER);

    List<Long> indexes = new ArrayList<>();
    InboxCursor cursor = new InboxCursor(program.getDirectory().resolve("clinic.cursor"), 0);
    new InboxReader(clinic.client(), cursor, entry -> indexes.add(entry.path("index").asLong()))
        .readAvailable();
    assertThat(indexes).containsExactly(2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void carrierDeliversItsRelayedNote() throws Exception {
    TestNode neema = startUnfencedNode("neema", startUnfencedNode("juma"));
    await().untilAsserted(() -> assertThat(neema.readInboxTexts()).containsExactly("relayed"));
  }

  @Test
  void programDirectoryEnrolsADeviceThatOldOnesAccept() throws Exception {
    try (ProgramDirectory directory = ProgramDirectory.open(program.getDirectory())) {
      directory.enrollDevices(List.of(new Enrolment("imani", "Imani", "Maseno", false)));
    }
    TestNode imani = program.startNode("imani", startUnfencedNode("clinic"));
    imani.deliverNote("clinic", "from a new device");
    imani.client().putJson(getFilePath(VIDEO) + "/request", Json.createObject());
    imani.waitForState(getFilePath(VIDEO), "complete");
    assertContent(imani, VIDEO);
  }

  private TestNode startUnfencedNode(String deviceId, TestNode... peers) throws IOException {
    TestNode node = program.startNode(deviceId, peers);
    JsonNode status = node.client().getJson("/v1/status");
    assertThat(status.path("incarnation").asLong()).isEqualTo(1);
    return node;
  }

  private static void assertContent(TestNode node, String content) throws Exception {
    assertThat(node.callApi("GET", getFilePath(content) + "/content").getBytes())
        .isEqualTo(content.getBytes(UTF_8));
  }

  private static String getFilePath(String content) {
    return "/v1/files/" + HexFormat.of().formatHex(Hashes.computeSha256(content.getBytes(UTF_8)));
  }
}
