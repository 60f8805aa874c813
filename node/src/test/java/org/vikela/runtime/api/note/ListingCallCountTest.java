package org.vikela.runtime.api.note;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Priority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.server.ApiServer;

/** Each device call may wait for a step, so their number must not grow with a listing's rows. */
class ListingCallCountTest implements DeviceAccess {
  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice device = network.getDevice(0);
  private long lastMessageId;
  private int callCount;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/messages",
        "/v1/messages?state=cancelled&limit=1",
        "/v1/inbox",
        "/v1/inbox/search",
        "/v1/changes",
        "/v1/conversations/MESSAGE_ID",
        "/v1/archive"
      })
  void twentyRowsTakeAsManyDeviceCallsAsTwo(String path) throws Exception {
    try (ApiServer server =
        ApiServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      String url = server.addRootDevice("token", this).url() + path;
      exchangeReplies(2);
      int expectedCount = countCalls(url);
      exchangeReplies(18);

      assertThat(countCalls(url)).isLessThanOrEqualTo(expectedCount);
    }
  }

  @Override
  public synchronized <T> T call(Function<Services, T> action) {
    callCount++;
    return device.call(action);
  }

  private int countCalls(String url) throws Exception {
    int startCount = getCallCount();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(url.replace("MESSAGE_ID", MessageIds.format(lastMessageId))))
            .header("Authorization", "Bearer token")
            .build();
    assertThat(
            HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(200);
    return getCallCount() - startCount;
  }

  private synchronized int getCallCount() {
    return callCount;
  }

  private synchronized void exchangeReplies(int pairCount) {
    for (int index = 0; index < 2 * pairCount; index++) {
      NoteRequest request =
          new NoteRequest(
                  network.getDevice(1 - index % 2).getDeviceId(),
                  new byte[100],
                  Priority.ROUTINE,
                  Micros.DAY,
                  "",
                  null)
              .withReferences(lastMessageId == 0 ? null : lastMessageId, null);
      lastMessageId =
          network
              .getDevice(index % 2)
              .call(services -> services.messages().send(request))
              .messageId();
      network.runSessions(device, network.getDevice(1));
    }
  }
}
