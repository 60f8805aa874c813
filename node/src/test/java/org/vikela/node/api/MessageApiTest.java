package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.node.client.ApiException;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;

class MessageApiTest {
  private static final String NOTE = "{\"destination\":\"clinic\",\"body_base64\":\"%s\"}";

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode amina;

  @BeforeEach
  void startNode() throws IOException {
    amina = program.startNode("amina");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"destination":                                            | malformed JSON at line 1
      {} {}                                                      | malformed JSON
      {"destination":"juma","destination":"clinic"}              | malformed JSON
      []                                                         | JSON object
      {"body_base64":""}                                         | destination is required
      {"destination":7,"body_base64":""}                         | destination must be a string
      {"destination":"nobody","body_base64":""}                  | destination 'nobody'
      {"destination":"clinic"}                                   | body_base64 is required
      {"destination":"clinic","body_base64":"a b!"}              | body_base64 is not valid
      {"destination":"clinic","body_base64":"","priority":"now"} | priority must be one of
      {"destination":"clinic","body_base64":"","ttl_s":0}        | ttl_s
      {"destination":"clinic","body_base64":"","ttl_s":-1}       | ttl_s
      {"destination":"clinic","body_base64":"","ttl_s":1e30}     | ttl_s
      {"destination":"clinic","body_base64":"","ttl_s":"5"}      | ttl_s
      {"destination":"clinic","body_base64":"","urgent":true}    | unknown field 'urgent'
      """)
  void badNoteNamesItsFieldAndSavesNothing(String body, String expectedDetail) throws Exception {
    Reply reply = amina.callApi("POST", "/v1/messages", body.getBytes(UTF_8));

    assertThat(reply.getStatus()).isEqualTo(400);
    assertThat(reply.getHeader("Content-Type")).isEqualTo("application/problem+json");
    assertThat(reply.getField("detail")).contains(expectedDetail);
    assertThat(amina.getOutboxCount()).isZero();
  }

  @Test
  void bodyWithTooManyTokensIsRefusedBeforeItsTreeIsBuilt() throws Exception {
    String body = "{\"attachments\":[" + "{},".repeat(100_000) + "{}]}";

    Reply reply = amina.callApi("POST", "/v1/messages", body.getBytes(UTF_8));

    assertThat(reply.getStatus()).isEqualTo(400);
    assertThat(reply.getField("detail")).contains("16384 JSON tokens");
  }

  @ParameterizedTest
  @CsvSource({"65536,201,saved", "65537,413,65536", "5000000,413,65536"})
  void bodyIsLimitedTo64KiB(int sizeBytes, int expectedStatus, String expectedText)
      throws Exception {
    Reply reply = amina.callApi("POST", "/v1/messages", encodeNote(sizeBytes));

    assertThat(reply.getStatus()).isEqualTo(expectedStatus);
    assertThat(reply.getText()).contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"after,-1", "after,1.5", "limit,0", "limit,many", "wait_s,NaN"})
  void badQueryNamesItsParameter(String name, String value) throws Exception {
    assertThat(amina.callApi("GET", "/v1/inbox?" + name + "=" + value).getField("detail"))
        .startsWith(name);
  }

  @Test
  void idempotencyKeyReturnsTheFirstAnswerAfterDeliveryAndRestart() throws Exception {
    Reply first = amina.callApi("POST", "/v1/messages", encodeNote(3), "Idempotency-Key", "k");
    program.startNode("clinic", amina);
    amina.waitForState(first.getHeader("Location"), "delivered");
    amina.stopNode();
    amina = program.startNode("amina");

    Reply repeated = amina.callApi("POST", "/v1/messages", encodeNote(3), "Idempotency-Key", "k");
    Reply different = amina.callApi("POST", "/v1/messages", encodeNote(4), "Idempotency-Key", "k");

    assertThat(repeated.getStatus()).isEqualTo(201);
    assertThat(repeated.getText()).isEqualTo(first.getText());
    assertThat(different.getStatus()).isEqualTo(409);
    assertThat(different.getField("code")).isEqualTo("idempotency_conflict");
    assertThat(different.getField("detail")).contains(first.getField("message_id"));
    assertThat(amina.getOutboxCount()).isEqualTo(1);
  }

  @Test
  void idempotencyKeyOfDeletedNoteAcceptsOnlyTheSameContent() throws Exception {
    Reply first = amina.callApi("POST", "/v1/messages", encodeNote(3), "Idempotency-Key", "k");
    program.startNode("clinic", amina);
    amina.waitForState(first.getHeader("Location"), "delivered");
    amina.client().deleteResource(first.getHeader("Location"));

    Reply repeated = amina.callApi("POST", "/v1/messages", encodeNote(3), "Idempotency-Key", "k");
    Reply different = amina.callApi("POST", "/v1/messages", encodeNote(4), "Idempotency-Key", "k");

    assertThat(repeated.getText()).isEqualTo(first.getText());
    assertThat(different.getStatus()).isEqualTo(409);
    assertThat(different.getField("detail")).contains(first.getField("message_id"));
  }

  @Test
  void clientFailsWhenIdempotencyKeyIsReusedForAnotherNote() throws Exception {
    amina.callApi("POST", "/v1/messages", encodeNote(3), "Idempotency-Key", "k");
    NoteRequest other =
        new NoteRequest("clinic", new byte[1], Priority.URGENT, Micros.DAY, "", "k");

    assertThatThrownBy(() -> amina.client().sendMessage(other))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("Idempotency-Key was used");
  }

  @Test
  void longPollReturnsAnEntryThatArrivesLater() throws Exception {
    assertThat(amina.client().getJson("/v1/inbox?wait_s=0.05").path("entries")).isEmpty();
    ExecutorService executor = Executors.newSingleThreadExecutor();
    var poll = executor.submit(() -> amina.callApi("GET", "/v1/inbox?wait_s=300"));
    executor.shutdown();

    String messageId = program.startNode("clinic", amina).sendNote("amina", "hello");

    assertThat(poll.get(1, TimeUnit.MINUTES).getJson().at("/entries/0/message_id").asText())
        .isEqualTo(messageId);
  }

  @Test
  void listsArePagedAndFilteredAndTheInboxShowsGaps() throws Exception {
    amina.sendExpiringNote("clinic", "lost");
    List<String> expected = new ArrayList<>(List.of("(gap)"));
    for (int index = 2; index <= 40; index++) {
      expected.add("note " + index);
      amina.sendNote("clinic", "note " + index);
    }
    TestNode clinic = program.startNode("clinic", amina);
    clinic.waitForValue("/v1/inbox", "/last_index", "40");

    assertThat(clinic.readInboxTexts()).isEqualTo(expected);
    assertThat(clinic.client().getJson("/v1/inbox?after=10&limit=20").findValuesAsText("index"))
        .hasSize(20)
        .startsWith("11")
        .endsWith("30");
    assertThat(
            amina
                .client()
                .getJson("/v1/messages?state=expired_unconfirmed")
                .findValuesAsText("index"))
        .containsExactly("1");
    assertThat(amina.callApi("GET", "/v1/messages/0123456789abcdef").getStatus()).isEqualTo(404);
    assertThat(clinic.callApi("GET", "/metrics").getText())
        .contains("\nvikela_inbox_entries_total 40\n");
  }

  private static byte[] encodeNote(int sizeBytes) {
    return NOTE.formatted(Base64.getEncoder().encodeToString(new byte[sizeBytes])).getBytes(UTF_8);
  }
}
