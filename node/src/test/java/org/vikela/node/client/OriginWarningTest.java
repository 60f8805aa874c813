package org.vikela.node.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.node.client.Ledger.Status;
import org.vikela.runtime.http.Json;

/** What a forwarder does with an onward form about which the clinic has warned. */
class OriginWarningTest {
  private static final String FORM = "<data><meta><instanceID>uuid:1</instanceID></meta></data>";

  private final ObjectNode entry =
      Json.createObject()
          .put("index", 1)
          .put("kind", "message")
          .put("message_id", "00000000000000a1")
          .put("program_id", "programme")
          .put("incarnation", 1)
          .put("epoch", "1")
          .put("destination", "hospital")
          .put("device_id", "doctor")
          .put("sender", "grace")
          .put("sequence", 1)
          .put("content_type", "text/xml")
          .put("body_base64", Base64.getEncoder().encodeToString(FORM.getBytes(UTF_8)))
          .put("origin_warning", "retracted");

  @TempDir Path directory;
  private Ledger ledger;

  @BeforeEach
  void openLedger() throws IOException {
    ledger = new Ledger(directory.resolve("cursor"));
    ledger.openForWriting(new CursorOwner("forwarder", "programme", "hospital"));
  }

  @AfterEach
  void closeLedger() throws IOException {
    ledger.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"retracted", "corrected"})
  void outdatedFormIsSetAsideUntilAPersonRetriesIt(String warning) throws IOException {
    entry.put("origin_warning", warning);
    DuePosts due = computeDuePosts();
    assertThat(due.posts()).isEmpty();
    assertThat(due.marks().at("/set_aside/reason").asText()).contains("has " + warning + " it");
    entry.setAll(due.marks());
    assertThat(computeDuePosts().isFinished()).isTrue();

    entry.put("index", 2).put("accepted_from", 1).remove("set_aside");

    assertThat(computeDuePosts().posts()).extracting(Post::type).containsExactly(Post.Type.ENTRY);
  }

  @ParameterizedTest
  @CsvSource({"corrected, corrected_by", "corrected, retracted_by", "retracted, retracted_by"})
  void formLeavesSetAsideOnceTheInboxShowsItAsOutdated(String warning, String field)
      throws IOException {
    entry.put("origin_warning", warning);
    entry.setAll(computeDuePosts().marks());

    entry.put(field, "00000000000000a2");

    DuePosts due = computeDuePosts();
    assertThat(due.posts()).isEmpty();
    assertThat(due.marks().toString()).isEqualTo("{\"set_aside\":false}");
    entry.remove("set_aside");
    assertThat(computeDuePosts().isFinished()).isTrue();
  }

  @Test
  void formThatWasAcceptedBeforeItsWarningIsSetAside() throws IOException {
    entry.put("index", 2).put("accepted_from", 1);

    assertThat(computeDuePosts().posts()).isEmpty();
  }

  @Test
  void formThatTheServerHasIsNotSetAside() throws IOException {
    ledger.putStatus(Post.ofNote(entry), Status.ACCEPTED);

    assertThat(computeDuePosts().marks().has("set_aside")).isFalse();
  }

  @Test
  void webhookThatHasTheFormGetsTheWarning() throws IOException {
    ledger.putStatus(Post.ofNote(entry), Status.ACCEPTED);

    assertThat(DuePosts.compute(entry, false, Set.of(), ledger).posts())
        .map(post -> post.header().path("warning").asText())
        .containsExactly("retracted");
  }

  /** A disputed retraction may be a thief's. */
  @Test
  void disputeStopsNoForm() throws IOException {
    entry.put("origin_warning", "disputed");

    assertThat(computeDuePosts().posts()).hasSize(1);
  }

  private DuePosts computeDuePosts() throws IOException {
    DuePosts.recordRetraction(entry, ledger);
    return DuePosts.compute(entry, true, Set.of(), ledger);
  }
}
