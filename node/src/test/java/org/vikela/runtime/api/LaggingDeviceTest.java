package org.vikela.runtime.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.Services;
import org.vikela.core.kernel.Micros;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.server.ApiServer;

/**
 * A device of an overloaded replay. Its time stands still during the requests, so its lag grows
 * with each call, and each lifetime must end 900 s after the caller's time of the last call.
 */
class LaggingDeviceTest implements DeviceAccess {
  private static final long TTL_MICROS = 900 * Micros.SECOND;
  private static final long LAG_PER_CALL_MICROS = 60 * Micros.SECOND;
  private static final long MARGIN_MICROS = 30 * Micros.SECOND;

  private final TestNetwork network = new TestNetwork(2);
  private final HttpClient http = HttpClient.newHttpClient();
  private ApiServer server;
  private URI url;
  private TestDevice device = network.getDevice(0);
  private long lagMicros;

  @BeforeEach
  void startServer() throws Exception {
    server = ApiServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    url = server.addRootDevice("token", this).url();
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void titleExpiresByTheCallersClock() throws Exception {
    JsonNode title = sendRequest("POST", "/v1/files?name=chart.pdf&ttl_s=900", "content");

    assertExpiry("/v1/files/" + title.required("sha256").asText(), "/file_state", "expired");
  }

  @Test
  void fileRequestExpiresByTheCallersClock() throws Exception {
    String path = "/v1/files/" + "ab".repeat(32);
    sendRequest("PUT", path + "/request", "{\"ttl_s\": 900}");

    assertExpiry(path, "/request_state", "expired");
  }

  @Test
  void noteExpiresByTheCallersClock() throws Exception {
    String body =
        "{\"destination\": \"%s\", \"body_base64\": \"RmV2ZXI=\", \"ttl_s\": 900}"
            .formatted(network.getDevice(1).getDeviceId());
    JsonNode note = sendRequest("POST", "/v1/messages", body);

    assertExpiry(
        "/v1/messages/" + note.required("message_id").asText(), "/state", "expired_unconfirmed");
  }

  @Test
  void alertExpiresByTheCallersClockOnAReceiverAndItsRepeatIsAccepted() throws Exception {
    String body = "{\"text\": \"Cholera\", \"assigned_to\": \"everyone\", \"ttl_s\": 900}";
    JsonNode alert = sendRequest("POST", "/v1/alerts", body);
    long firstLagMicros = lagMicros;
    assertThat(sendRequest("POST", "/v1/alerts", body)).isEqualTo(alert);

    long startMicros = network.getNowMicros();
    network.runSessions(device, network.getDevice(1));
    synchronized (this) {
      device = network.getDevice(1);
      lagMicros = firstLagMicros - (network.getNowMicros() - startMicros);
    }

    assertExpiry("/v1/alerts", "/alerts/0/state", "expired");
  }

  @Override
  public synchronized <T> T call(Function<Services, T> action) {
    lagMicros += LAG_PER_CALL_MICROS;
    return device.call(action);
  }

  @Override
  public synchronized <T> T query(Function<Services, T> action) {
    return device.call(action);
  }

  @Override
  public synchronized long getLagMicros() {
    return lagMicros;
  }

  private void assertExpiry(String path, String pointer, String expectedState) throws Exception {
    network.runFor(getLagMicros() + TTL_MICROS - MARGIN_MICROS);
    assertThat(sendRequest("GET", path, "").requiredAt(pointer).asText())
        .isNotEqualTo(expectedState);

    network.runFor(2 * MARGIN_MICROS);
    assertThat(sendRequest("GET", path, "").requiredAt(pointer).asText()).isEqualTo(expectedState);
  }

  private JsonNode sendRequest(String method, String path, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Authorization", "Bearer token")
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", "key")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 201);
    return new ObjectMapper().readTree(response.body());
  }
}
