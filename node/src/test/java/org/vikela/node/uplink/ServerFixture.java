package org.vikela.node.uplink;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.runtime.lan.LanRadio;
import org.vikela.runtime.lan.LanSettings;
import org.vikela.runtime.lan.LanSockets;
import org.vikela.runtime.uplink.UplinkStream;

/** A peer port on loopback, the events that it reports, and raw connections to it. */
final class ServerFixture implements AutoCloseable {
  static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  static final ServerLimits LIMITS = new ServerLimits(400, 20, 8 << 20, Duration.ofMinutes(5));

  /** A raw connection whose first frame the device has seen. */
  record RawLink(Socket socket, UplinkStream stream, long linkId) {
    void sendFrame(int byteCount) throws IOException {
      stream.queueFrames(createSend(0, new byte[byteCount], false), 0);
      socket.getOutputStream().write(stream.takeOutput());
    }
  }

  final Queue<RadioEvent> events = new ConcurrentLinkedQueue<>();
  final LanRadio lan;
  final UplinkServer server;

  /** Runs on the device's thread, before a batch is recorded. */
  volatile Consumer<List<RadioEvent>> device = batch -> {};

  private final List<Socket> sockets = new ArrayList<>();

  ServerFixture(ServerLimits limits) throws IOException {
    InetSocketAddress address = new InetSocketAddress(LOOPBACK, 0);
    LanSockets bound =
        LanSockets.bindSockets(
            address, UplinkServer.BACKLOG, () -> ServerSocketChannel.open().socket());
    lan =
        LanRadio.createWithoutAcceptor(
            new LanSettings(address, List.of()), RadioProfile.LAN, bound.udp());
    lan.startReporting(events::addAll);
    server = new UplinkServer(bound.tcp().getChannel(), lan, limits);
    server.startReporting(
        batch -> {
          device.accept(batch);
          events.addAll(batch);
        });
  }

  static RadioCommand.Send createSend(long linkId, byte[] frame, boolean reportCompletion) {
    return new RadioCommand.Send(linkId, List.of(new Frame(frame, 0, 0)), reportCompletion);
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(2)).until(condition);
  }

  /** Removes and returns the first of {@code queue}'s events that has {@code type}. */
  static <T> T takeEvent(Queue<RadioEvent> queue, Class<T> type) {
    Callable<Optional<RadioEvent>> finder =
        () -> queue.stream().filter(type::isInstance).findFirst();
    RadioEvent event =
        await()
            .atMost(Duration.ofMinutes(1))
            .pollInterval(Duration.ofMillis(2))
            .until(finder, Optional::isPresent)
            .get();
    queue.remove(event);
    return type.cast(event);
  }

  <T> T takeEvent(Class<T> type) {
    return takeEvent(events, type);
  }

  /** Connects from the loopback address 127.0.0.{@code sourceIndex}. */
  Socket connectSocket(int sourceIndex) throws IOException {
    InetAddress source = InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) sourceIndex});
    Socket socket = new Socket(LOOPBACK, lan.getPort(), source, 0);
    socket.setSoTimeout(60_000);
    sockets.add(socket);
    return socket;
  }

  RawLink openLink(int sourceIndex) throws IOException {
    Socket socket = connectSocket(sourceIndex);
    UplinkStream stream = new UplinkStream(0, true);
    new RawLink(socket, stream, 0).sendFrame(1);
    long linkId = takeEvent(RadioEvent.UplinkOpened.class).linkId();
    waitUntil(
        () ->
            events.removeIf(
                event ->
                    event instanceof RadioEvent.FramesReceived first && first.linkId() == linkId));
    return new RawLink(socket, stream, linkId);
  }

  RawLink openAdmittedLink() throws IOException {
    RawLink link = openLink(1);
    server.executeCommand(new RadioCommand.AdmitLink(link.linkId()));
    return link;
  }

  long getMetric(String name) {
    return server.listMetrics().stream()
        .filter(metric -> metric.name().equals("hub_" + name))
        .findAny()
        .orElseThrow()
        .value()
        .longValue();
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
    lan.close();
  }
}
