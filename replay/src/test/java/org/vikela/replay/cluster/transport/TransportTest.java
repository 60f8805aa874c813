package org.vikela.replay.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.runtime.driver.DaemonThreads;

class TransportTest {
  private static final long SPIN_NANOS = 100_000;
  private static final int TIMEOUT_MILLIS = 1_000;
  private static final Authenticator AUTHENTICATOR = new Authenticator("secret", "run");

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final Transport<String> transport =
      new Transport<>(String.class, AUTHENTICATOR, TIMEOUT_MILLIS, SPIN_NANOS, events::add);

  @Test
  void peerOfAnotherRunIsRejected() throws Exception {
    try (ServerSocket server = startServer();
        Socket first = connectTo(server);
        Socket second = connectTo(server)) {
      assertThatThrownBy(() -> new Authenticator("other", "run").authenticatePeer(first, true))
          .isInstanceOf(IOException.class);
      assertThat(takeEvent()).contains("different run secret");
      assertThatThrownBy(() -> new Authenticator("secret", "other").authenticatePeer(second, true))
          .isInstanceOf(IOException.class);
      assertThat(takeEvent()).contains("different scenario");
    }
  }

  @Test
  void silentPeerTimesOut() throws Exception {
    try (ServerSocket server = startServer();
        Socket socket = connectTo(server)) {
      AUTHENTICATOR.authenticatePeer(socket, true);
      assertThat(takeEvent()).isEqualTo("SocketTimeoutException");
    }
  }

  @Test
  void peerThatIsBusyBeyondTheTimeoutStaysConnected() throws Exception {
    Consumer<Connection<String>> sendSlowly =
        connection -> {
          connection.send("first");
          Threads.sleepMillis(2L * TIMEOUT_MILLIS);
          connection.send("second");
        };
    try (ServerSocket server = startServer()) {
      dialOnce(server, sendSlowly);
      assertThat(List.of(takeEvent(), takeEvent())).containsExactly("first", "second");
    }
  }

  @Test
  void concurrentSendersLoseNothingAndKeepTheirOrder() throws Exception {
    List<String> senders = List.of("a", "b", "c", "d");
    List<String> bodies =
        IntStream.range(0, 300)
            .mapToObj(index -> index + "x".repeat(index % 50 == 0 ? 300_000 : 0))
            .toList();
    try (ServerSocket server = startServer()) {
      dialOnce(
          server,
          connection -> {
            for (String sender : senders) {
              DaemonThreads.startThread(
                  sender, () -> bodies.forEach(body -> connection.send(sender + body)));
            }
          });
      List<String> received = new ArrayList<>();
      while (received.size() < senders.size() * bodies.size()) {
        received.add(takeEvent());
      }
      for (String sender : senders) {
        assertThat(
                received.stream()
                    .filter(text -> text.startsWith(sender))
                    .map(text -> text.substring(1)))
            .isEqualTo(bodies);
      }
    }
  }

  private void dialOnce(ServerSocket server, Consumer<Connection<String>> openHandler) {
    AtomicBoolean firstAttempt = new AtomicBoolean(true);
    transport.maintainConnection(
        () -> (InetSocketAddress) server.getLocalSocketAddress(),
        () -> firstAttempt.getAndSet(false),
        new Recorder(events, openHandler));
  }

  private ServerSocket startServer() throws IOException {
    return transport.acceptConnections(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        new Recorder(events, connection -> {}));
  }

  private static Socket connectTo(ServerSocket server) throws IOException {
    return new Socket(server.getInetAddress(), server.getLocalPort());
  }

  private String takeEvent() throws InterruptedException {
    return Objects.requireNonNull(events.poll(1, TimeUnit.MINUTES), "no event within 1 minute");
  }

  private record Recorder(BlockingQueue<String> events, Consumer<Connection<String>> openHandler)
      implements Connection.Listener<String> {
    @Override
    public void onOpened(Connection<String> connection) {
      openHandler.accept(connection);
    }

    @Override
    public void onMessage(Connection<String> connection, String message) {
      events.add(message);
    }

    @Override
    public void onClosed(Connection<String> connection, IOException cause) {
      events.add(cause.getClass().getSimpleName());
    }
  }
}
