package org.vikela.runtime.api.note;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.testing.TestAttachments;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.node.testing.Reply;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.server.ApiServer;

/** A note and its photo are delivered between two of a listing's device calls. */
class OutboxReaderTest implements DeviceAccess {
  private final TestNetwork network = new TestNetwork(2);
  private final TestDevice sender = network.getDevice(0);
  private int callsUntilDelivery = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void listedNoteAndItsAttachmentsAreFromOneInstant(int callCount) throws Exception {
    TestAttachments.sendReferral(
        sender,
        TestNetwork.createEnrolment(1).deviceId(),
        TestAttachments.createPhoto("wound.jpg", 100));
    try (ApiServer server =
        ApiServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      String url = server.addRootDevice("token", this).url() + "/v1/messages";
      synchronized (this) {
        callsUntilDelivery = callCount;
      }

      JsonNode listing =
          Reply.sendRequest(
                  "GET", url, HttpRequest.BodyPublishers.noBody(), "Authorization", "Bearer token")
              .getJson();

      assertThat(listing.requiredAt("/messages/0/attachments/0/state").asText())
          .isEqualTo(listing.requiredAt("/messages/0/state").asText());
    }
  }

  @Override
  public synchronized <T> T call(Function<Services, T> action) {
    if (--callsUntilDelivery == 0) {
      network.runSessions(sender, network.getDevice(1));
    }
    return sender.call(action);
  }
}
