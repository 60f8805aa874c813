package org.vikela.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.http.Json;

class TripApiTest {
  @RegisterExtension final TestProgram program = new TestProgram();

  @Test
  void tripIsReplacedSurvivesRestartAndIsCancelled() throws Exception {
    TestNode amina = program.startNode("amina");
    for (int leadSeconds : new int[] {60, 7_200}) {
      amina
          .client()
          .putJson(
              "/v1/trips",
              Json.createObject().put("village", "Maseno").put("departure_in_s", leadSeconds));
    }
    amina.stopNode();
    amina = program.startNode("amina");

    assertThat(amina.client().getJson("/v1/trips").path("trips"))
        .singleElement()
        .satisfies(trip -> assertThat(trip.path("departure_in_s").asInt()).isBetween(6_600, 7_200));
    assertThat(amina.client().deleteResource("/v1/trips?village=Maseno").path("trips")).isEmpty();
    assertProblem(amina.callApi("DELETE", "/v1/trips?village=Maseno"), 404, "Maseno");
  }

  @Test
  void villageIsFoundInAnotherCaseOrSpacing() throws Exception {
    JsonNode answer =
        program
            .startNode("amina")
            .client()
            .putJson("/v1/trips", Json.createObject().put("village", "MASENO\u00a0"));

    assertThat(answer.findValuesAsText("village")).containsExactly("Maseno");
  }

  @Test
  void invalidTripIsRefused() throws Exception {
    TestNode amina = program.startNode("amina");
    Map<String, String> problemsByBody =
        Map.of(
            "{}", "village is required",
            "{'village': 'Atlantis'}", "Atlantis",
            "{'village': 'Maseno', 'departure_in_s': -1}", "departure_in_s",
            "{'village': 'Maseno', 'departure_in_s': 1e30}", "departure");

    for (Map.Entry<String, String> entry : problemsByBody.entrySet()) {
      assertProblem(
          amina.callApi("PUT", "/v1/trips", entry.getKey().replace('\'', '"').getBytes(UTF_8)),
          400,
          entry.getValue());
    }
    assertThat(amina.client().getJson("/v1/trips").path("trips")).isEmpty();
  }

  private static void assertProblem(Reply reply, int expectedStatus, String expectedDetail)
      throws IOException {
    assertThat(reply.getStatus()).isEqualTo(expectedStatus);
    assertThat(reply.getField("detail")).contains(expectedDetail);
  }
}
