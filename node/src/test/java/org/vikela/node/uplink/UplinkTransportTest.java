package org.vikela.node.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.node.uplink.ServerFixture.createSend;
import static org.vikela.node.uplink.ServerFixture.takeEvent;
import static org.vikela.node.uplink.ServerFixture.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.runtime.driver.Transport;
import org.vikela.runtime.radio.EnergyBudget;
import org.vikela.runtime.uplink.UplinkClient;
import org.vikela.runtime.uplink.UplinkNetwork;

/** The real client against the real server. */
class UplinkTransportTest {
  private record End(Transport transport, Queue<RadioEvent> events, long linkId) {}

  private final Queue<RadioEvent> clientEvents = new ConcurrentLinkedQueue<>();
  private final EnergyBudget energy = new EnergyBudget(RadioProfile.ANDROID, () -> 0);
  private final UplinkClient client = new UplinkClient(energy);
  private ServerFixture hub;
  private End clientEnd;
  private End serverEnd;

  @BeforeEach
  void openUplink() throws IOException {
    hub = new ServerFixture(ServerFixture.LIMITS);
    client.setNetwork(new NetworkWithDeadAddress(), true);
    client.startReporting(clientEvents::addAll);
    assertThat(takeEvent(clientEvents, RadioEvent.NetworkChanged.class).billed()).isTrue();
    client.executeCommand(new RadioCommand.OpenUplink("hub:" + hub.lan.getPort()));
    clientEnd =
        new End(
            client, clientEvents, takeEvent(clientEvents, RadioEvent.UplinkOpened.class).linkId());
    client.executeCommand(createSend(clientEnd.linkId(), new byte[] {1}, false));
    serverEnd =
        new End(hub.server, hub.events, hub.takeEvent(RadioEvent.UplinkOpened.class).linkId());
    hub.takeEvent(RadioEvent.FramesReceived.class);
    hub.server.executeCommand(new RadioCommand.AdmitLink(serverEnd.linkId()));
  }

  @AfterEach
  void closeTransports() throws IOException {
    client.close();
    hub.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sendCompletesAndTheQueueArrivesBeforeTheClose(boolean fromClient) {
    End sender = fromClient ? clientEnd : serverEnd;
    End receiver = fromClient ? serverEnd : clientEnd;
    byte[] frame = new byte[Frame.MAX_UNICAST_BYTES];
    new Random(1).nextBytes(frame);
    sender.transport().executeCommand(createSend(sender.linkId(), new byte[] {2}, true));
    takeEvent(sender.events(), RadioEvent.SendCompleted.class);
    takeEvent(receiver.events(), RadioEvent.FramesReceived.class);

    sender.transport().executeCommand(createSend(sender.linkId(), frame, false));
    sender.transport().executeCommand(new RadioCommand.Close(sender.linkId()));

    takeEvent(receiver.events(), RadioEvent.LinkClosed.class);
    assertThat(takeEvent(receiver.events(), RadioEvent.FramesReceived.class).frames())
        .containsExactly(frame);
    waitUntil(() -> hub.getMetric("uplinks") + hub.getMetric("strangers") == 0);
    assertThat(hub.getMetric("buffered_bytes")).isZero();
    assertThat(sender.events()).noneMatch(RadioEvent.LinkClosed.class::isInstance);
  }

  @Test
  void resetDropsTheUplinkAndRepeatsTheNetworksState() {
    client.executeCommand(new RadioCommand.Reset());

    hub.takeEvent(RadioEvent.LinkClosed.class);
    assertThat(takeEvent(clientEvents, RadioEvent.NetworkChanged.class).available()).isTrue();
    assertThat(clientEvents).isEmpty();
  }

  @Test
  void firstFrameHasAHeaderOfOneByteAndWakesTheModem() {
    assertThat(hub.getMetric("received_bytes_total")).isEqualTo(2);
    assertThat(energy.getRemainingJoules())
        .isEqualTo(
            RadioProfile.ANDROID.budget().joules() - RadioProfile.ANDROID.uplink().wakeJoules());
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown:1", "hub:70000", "a:b:c"})
  void unusableEndpointFailsItsDial(String endpoint) {
    client.executeCommand(new RadioCommand.OpenUplink(endpoint));

    assertThat(takeEvent(clientEvents, RadioEvent.UplinkFailed.class).endpoint())
        .isEqualTo(endpoint);
  }

  /** Knows one name, and fails the first socket. */
  private static final class NetworkWithDeadAddress implements UplinkNetwork {
    private int socketCount;

    @Override
    public InetAddress[] resolveHost(String host) throws UnknownHostException {
      if (!host.equals("hub")) {
        throw new UnknownHostException(host);
      }
      return new InetAddress[] {ServerFixture.LOOPBACK, ServerFixture.LOOPBACK};
    }

    @Override
    public void bindSocket(Socket socket) throws IOException {
      if (socketCount++ == 0) {
        throw new IOException("the first address is unreachable");
      }
    }
  }
}
