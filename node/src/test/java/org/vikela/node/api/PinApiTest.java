package org.vikela.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.vikela.core.app.Pin;
import org.vikela.node.testing.Reply;
import org.vikela.node.testing.TestNode;
import org.vikela.node.testing.TestProgram;
import org.vikela.runtime.api.ApiRoutes;
import org.vikela.runtime.http.Route;

class PinApiTest {
  private static final String RIGHT_PIN = "{'pin': '2468'}";
  private static final String WRONG_PIN = "{'pin': '1111'}";

  @RegisterExtension final TestProgram program = new TestProgram();
  private TestNode clinic;

  @BeforeEach
  void setPin() throws Exception {
    clinic = program.startNode("clinic");
    assertThat(callAsApp("PUT", "/v1/pin", RIGHT_PIN).getField("locked")).isEqualTo("false");
  }

  @Test
  void lockRefusesEveryDataCallAndContentPathOfTheApp() throws Exception {
    String filePath = clinic.publishFile("chart", new byte[1]);
    String contentUrl =
        clinic.client().getBaseUrl() + callAsApp("GET", filePath, "").getField("content_path");
    assertStatus(200, "POST", "/v1/lock", "");
    assertStatus(200, "POST", "/v1/activity", "");

    for (Route route : ApiRoutes.ROUTES) {
      if (!route.path().matches("/v1/(pin|unlock|lock|activity|rings|rings/\\{alert_id})")) {
        assertStatus(423, route.method(), route.path().replaceAll("\\{\\w+}", "1"), "");
      }
    }
    assertThat(Reply.sendGet(contentUrl).getStatus()).isEqualTo(423);
    assertStatus(403, "PUT", "/v1/pin", WRONG_PIN);
    assertStatus(403, "DELETE", "/v1/pin", "");
    assertThat(callAsApp("GET", "/v1/pin", "").getText())
        .doesNotContain(clinic.node().getEndpoint().token());

    assertStatus(200, "POST", "/v1/unlock", RIGHT_PIN);
    assertThat(Reply.sendGet(contentUrl).getStatus()).isEqualTo(200);
  }

  @Test
  void lockedAppLearnsOnlyTheIdAndStateOfAnAlert() throws Exception {
    TestNode amina = program.startNode("amina", clinic);
    String alertId =
        callAsApp("POST", "/v1/alerts", "{'text': 'Boil water', 'assigned_to': 'everyone'}")
            .getField("alert_id");
    amina.waitForValue("/v1/rings", "/unopened_count", "1");

    assertThat(amina.client().getJson("/v1/rings").toString().replace('"', '\''))
        .isEqualTo(
            "{'unopened_count':1,'unseen_count':0,'last_unseen_index':0,'due':[{'alert_id':'%s','state':'active'}]}",
            alertId);
    assertStatus(200, "POST", "/v1/lock", "");
    assertStatus(200, "GET", "/v1/rings", "");
    assertStatus(204, "POST", "/v1/rings/" + alertId, "");
  }

  @Test
  void lockedDeviceRelaysAndServesOtherClients() throws Exception {
    assertStatus(200, "POST", "/v1/lock", "");
    TestNode amina = program.startNode("amina", clinic);
    amina.sendNote("juma", "relayed");
    amina.deliverNote("clinic", "fever");

    clinic.waitForValue("/v1/status", "/queues/relayed_count", "1");
    assertThat(clinic.readInboxTexts()).containsExactly("fever");
    assertThat(Reply.sendGet(clinic.node().getOdkUrl() + "/formList").getStatus()).isEqualTo(200);
    assertStatus(423, "GET", "/v1/inbox", "");
  }

  @Test
  void idleAppLocksDespitePollingAndItsLongPollGetsNoNote() throws Exception {
    assertStatus(
        200, "PUT", "/v1/pin", "{'pin': '2468', 'current_pin': '2468', 'idle_timeout_s': 1}");
    FutureTask<Reply> poll = new FutureTask<>(() -> callAsApp("GET", "/v1/inbox?wait_s=60", ""));
    new Thread(poll).start();

    await().until(() -> callAsApp("GET", "/v1/status", "").getStatus() == 423);
    program.startNode("amina", clinic).deliverNote("clinic", "fever");

    assertThat(poll.get().getStatus()).isEqualTo(423);
  }

  @Test
  void guessesAreCountedAcrossCallsAndRestarts() throws Exception {
    assertStatus(403, "POST", "/v1/unlock", WRONG_PIN);
    assertStatus(200, "POST", "/v1/unlock", RIGHT_PIN);
    assertStatus(403, "DELETE", "/v1/pin", "{'current_pin': '1111'}");
    for (int count = 1; count < Pin.UNDELAYED_GUESS_COUNT; count++) {
      assertStatus(403, "POST", "/v1/unlock", WRONG_PIN);
      clinic.stopNode();
      clinic = program.startNode("clinic");
      assertStatus(423, "GET", "/v1/inbox", "");
    }

    Reply delayed = callAsApp("POST", "/v1/unlock", RIGHT_PIN);
    assertThat(delayed.getStatus()).isEqualTo(429);
    assertThat(delayed.getHeader("Retry-After")).asInt().isBetween(1, 30);

    clinic.client().deleteResource("/v1/pin");
    assertStatus(200, "GET", "/v1/inbox", "");
  }

  @Test
  void invalidPinChangesNothing() throws Exception {
    for (String fields :
        List.of(
            "'pin': '123'",
            "'pin': 'abcd'",
            "'pin': 1234",
            "'pin': '1234', 'idle_timeout_s': 1e9")) {
      assertStatus(400, "PUT", "/v1/pin", "{'current_pin': '2468', " + fields + "}");
    }
    assertThat(callAsApp("DELETE", "/v1/pin", "{'current_pin': '2468'}").getField("set"))
        .isEqualTo("false");
  }

  private void assertStatus(int expected, String method, String path, String body)
      throws Exception {
    Reply reply = callAsApp(method, path, body);
    assertThat(reply.getStatus())
        .as("%s %s: %s", method, path, reply.getText())
        .isEqualTo(expected);
  }

  private Reply callAsApp(String method, String path, String body) throws Exception {
    String appToken = clinic.node().getEndpoint().getAppUrl().replaceFirst(".*#token=", "");
    return Reply.sendRequest(
        method,
        clinic.client().getBaseUrl() + path,
        HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')),
        "Authorization",
        "Bearer " + appToken);
  }
}
