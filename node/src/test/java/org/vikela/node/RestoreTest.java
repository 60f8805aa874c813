package org.vikela.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.InboxCursor;
import org.vikela.node.client.InboxReader;
import org.vikela.node.testing.TestFiles;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.FileCommitCounter;

/** Real nodes whose directories are restored, wiped or copied, as a cursor reader sees them. */
class RestoreTest {
  @RegisterExtension final TestProgram program = new TestProgram();
  @RegisterExtension final TestProgram otherMachine = new TestProgram();

  @Test
  void readerGetsANoteThatReusesAnIndexAfterARestoreWithoutTheCounter() throws Exception {
    program.startNode("clinic").stopNode();
    backUpClinic();
    TestNode clinic = program.startNode("clinic");
    deliverNotes("amina", clinic, "one", "two", "three");
    assertThat(readNewEntries(clinic)).containsExactly("one", "two", "three");

    clinic.stopNode();
    restoreClinic();
    deleteCounters();
    clinic = program.startNode("clinic");
    deliverNotes("juma", clinic, "four");

    assertThat(readNewEntries(clinic)).containsExactly("four");
  }

  @Test
  void readerGetsTheUnreadEntriesOfABackupOnce() throws Exception {
    TestNode clinic = program.startNode("clinic");
    deliverNotes("amina", clinic, "read");
    assertThat(readNewEntries(clinic)).containsExactly("read");
    deliverNotes("amina", clinic, "unread");
    clinic.stopNode();
    backUpClinic();
    program.getDataDirectory("clinic").deleteStore();
    clinic = program.startNode("clinic");
    deliverNotes("juma", clinic, "new");
    assertThat(readNewEntries(clinic)).containsExactly("new");

    clinic.stopNode();
    restoreClinic();
    clinic = program.startNode("clinic");

    assertThat(readNewEntries(clinic)).containsExactly("unread (recovered)");
    assertThat(readNewEntries(clinic)).isEmpty();
  }

  @Test
  void directoryThatLostStoreAndCounterDoesNotStartAsANewOne() throws Exception {
    TestNode clinic = program.startNode("clinic");
    List<Long> incarnations = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      incarnations.add(clinic.client().getJson("/v1/status").path("incarnation").asLong());
      clinic.stopNode();
      program.getDataDirectory("clinic").deleteStore();
      deleteCounters();
      clinic = program.startNode("clinic");
    }

    assertThat(incarnations).startsWith(1L).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void clinicThatLostStoreAndCounterKeepsARevocation() throws Exception {
    program.deliverFromRevokedHandset(program.startNode("amina"), "first");
    program.stopNodes();
    program.getDataDirectory("clinic").deleteStore();
    deleteCounters();

    assertThatThrownBy(() -> program.startNode("clinic").sendNote("amina", "reply"))
        .hasMessageContaining("has been revoked");
  }

  @Test
  void wipedClinicQuarantinesAHandsetWhoseRevocationItForgot() throws Exception {
    program.deliverFromRevokedHandset(program.startNode("amina"), "first");
    program.stopNodes();
    program.getDataDirectory("clinic").deleteStore();
    assertThatThrownBy(() -> program.startNode("clinic").sendNote("amina", "reply"))
        .hasMessageContaining("has been revoked");
    program.stopNodes();
    // Release 0.4.0 kept no copy of the roster, so the clinic cannot refuse the session.
    program.getDataDirectory("clinic").deleteStore();
    Files.delete(program.getDataDirectory("clinic").path().resolve("roster.changes"));
    try (Stream<Path> files = Files.walk(program.getDirectory().resolve("counters"))) {
      for (Path file : files.filter(path -> path.endsWith("counter")).toList()) {
        Files.delete(FileCommitCounter.getRosterPath(file));
      }
    }
    TestNode clinic = program.startNode("clinic");

    deliverNotes("amina", clinic, "second");

    clinic.waitForValue("/v1/inbox", "/entries/0/kind", "quarantined");
    clinic.waitForValue("/v1/inbox", "/entries/0/sender_status", "revoked");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 7, 15})
  void notesArriveAfterABitOfTheCounterFlips(int byteIndex) throws Exception {
    TestNode amina = program.startNode("amina");
    amina.sendNote("clinic", "before");
    amina.stopNode();
    try (Stream<Path> files = Files.walk(program.getDirectory().resolve("counters"))) {
      Path counter = files.filter(file -> file.endsWith("counter")).findFirst().orElseThrow();
      byte[] content = Files.readAllBytes(counter);
      content[byteIndex] ^= 1;
      Files.write(counter, content);
    }

    TestNode clinic = program.startNode("clinic");
    deliverNotes("amina", clinic, "after");

    assertThat(readNewEntries(clinic)).containsExactly("before", "after");
  }

  @Test
  void twoCopiesOfOneDirectoryDeliverEveryNoteAndAreTold() throws Exception {
    DurableFiles.deleteRecursively(otherMachine.getDataDirectory("amina").path());
    TestFiles.copyDirectory(
        program.getDataDirectory("amina").path(), otherMachine.getDataDirectory("amina").path());
    TestNode clinic = program.startNode("clinic");
    List<TestNode> clones =
        List.of(program.startNode("amina", clinic), otherMachine.startNode("amina", clinic));

    for (int index = 0; index < 12; index++) {
      TestNode sender = clones.get(index % 2);
      String messageId =
          sender.sendNote(
              NoteRequest.of("clinic", String.valueOf(index).getBytes(UTF_8), Priority.URGENT));
      sender.waitForState("/v1/messages/" + messageId, "delivered");
    }

    assertThat(readNewEntries(clinic)).hasSize(12).doesNotHaveDuplicates();
    clones.forEach(clone -> clone.waitForValue("/v1/status", "/clone_detected", "true"));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void lowerBoundCountsTheTimeForWhichTheProcessWasStopped() throws Exception {
    TestNode amina = program.startNode("amina");
    Instant sentAt = Instant.now();
    String messageId = amina.sendNote("clinic", "referral");
    amina.stopNode();
    Thread.sleep(3_500);

    TestNode clinic = program.startNode("clinic");
    program.startNode("amina", clinic).waitForState("/v1/messages/" + messageId, "delivered");

    JsonNode entry = clinic.client().getJson("/v1/inbox").at("/entries/0");
    assertThat(entry.path("min_delay_s").asLong())
        .isBetween(2L, Duration.between(sentAt, Instant.now()).toSeconds());
    assertThat(Instant.parse(entry.path("sent_at").asText()))
        .isBetween(sentAt.minusSeconds(1), Instant.now().minusSeconds(3));
  }

  @Test
  void requestThatIsRetriedAfterTheSenderForgotItsKeyIsMarkedAsARepeat() throws Exception {
    TestNode clinic = program.startNode("clinic");
    TestNode amina = program.startNode("amina", clinic);
    String firstId = deliverWithKey(amina, "visit-17", "fever");
    deliverWithKey(amina, "visit-18", "cough");
    amina.stopNode();
    program.getDataDirectory("amina").deleteStore();

    amina = program.startNode("amina", clinic);
    deliverWithKey(amina, "visit-17", "fever");
    deliverWithKey(amina, "visit-18", "rash");
    deliverWithKey(amina, "visit-19", "fever");
    deliverWithKey(program.startNode("juma", clinic), "visit-17", "fever");

    assertThat(clinic.client().getJson("/v1/inbox").path("entries"))
        .extracting(entry -> entry.path("repeat_of").asText())
        .containsExactly("", "", firstId, "", "", "");
  }

  private static String deliverWithKey(TestNode sender, String key, String text)
      throws IOException {
    String messageId =
        sender.sendNote(
            new NoteRequest("clinic", text.getBytes(UTF_8), Priority.URGENT, Micros.DAY, "", key));
    sender.waitForState("/v1/messages/" + messageId, "delivered");
    return messageId;
  }

  private void deliverNotes(String senderId, TestNode clinic, String... texts) throws IOException {
    TestNode sender = program.startNode(senderId, clinic);
    for (String text : texts) {
      sender.deliverNote("clinic", text);
    }
    sender.stopNode();
  }

  private List<String> readNewEntries(TestNode clinic) throws IOException, InterruptedException {
    List<String> texts = new ArrayList<>();
    new InboxReader(
            clinic.client(),
            new InboxCursor(program.getDirectory().resolve("cursor"), 0),
            entry ->
                texts.add(
                    new String(entry.path("body_base64").binaryValue(), UTF_8)
                        + (entry.path("recovered").asBoolean() ? " (recovered)" : "")))
        .readAvailable();
    return texts;
  }

  private void backUpClinic() throws IOException {
    TestFiles.copyDirectory(
        program.getDataDirectory("clinic").path(), program.getDirectory().resolve("backup"));
  }

  private void restoreClinic() throws IOException {
    DurableFiles.deleteRecursively(program.getDataDirectory("clinic").path());
    TestFiles.copyDirectory(
        program.getDirectory().resolve("backup"), program.getDataDirectory("clinic").path());
  }

  private void deleteCounters() throws IOException {
    DurableFiles.deleteRecursively(program.getDirectory().resolve("counters"));
  }
}
