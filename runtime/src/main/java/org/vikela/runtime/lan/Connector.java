package org.vikela.runtime.lan;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.radio.FrameLink;
import org.vikela.runtime.radio.LinkTable;

/**
 * Turns TCP connections into links. The caller sends a preamble with both radio addresses, and the
 * callee answers with one byte or closes. The caller's link opens without that answer, which saves
 * a round trip, and keeps a stopped peer, whose kernel still accepts, from delaying other dials. A
 * radio that cannot connect, as to a peer behind a firewall, asks that peer to call back, so a
 * device can dial whatever it hears.
 *
 * <p>The preamble is {@code VKL2}, the callee's address, the caller's, and a byte of flags: 1 for a
 * callback, and 2 for a link over one of the {@link LegacyUplinks}. Of two crossing dials, the
 * lower address wins.
 */
final class Connector {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);

  private static final int CALLBACK_FLAG = 1;
  private static final int UPLINK_FLAG = 2;

  /** A link, and one that is closing or lost a crossing dial. */
  private static final int CONNECTIONS_PER_PEER = 2;

  private final RadioContext context;
  private final LinkTable links;

  private final LegacyUplinks uplinks;
  private final Semaphore incomingPermits;

  Connector(RadioContext context, LinkTable links, LegacyUplinks uplinks) {
    incomingPermits =
        new Semaphore(
            CONNECTIONS_PER_PEER * (LegacyUplinks.MAX_SITES + context.profile().link().maxLinks()));
    this.context = context;
    this.links = links;
    this.uplinks = uplinks;
  }

  /** Accepts links until {@code serverSocket} is closed. */
  void startAccepting(ServerSocket serverSocket) {
    DaemonThreads.startThread("link-acceptor", () -> runAcceptor(serverSocket));
  }

  /** Serves a connection whose {@code preamble} has been read. */
  void acceptLink(Socket socket, byte[] preamble) {
    servePeer(socket, () -> runCallee(socket, new ByteArrayInputStream(preamble)));
  }

  /** Dials {@code address} by {@code route}, which is null if it was never heard. */
  void dialAddress(int address, @Nullable DialRoute route) {
    Socket socket = new Socket();
    if (links.addDial(address, socket, route != null && route.isUplink())) {
      DaemonThreads.startThread("link-reader", () -> runDial(address, route, socket));
    }
  }

  /** Opens the connection for a dial that {@code address} could not complete. */
  void callBack(DialRoute route, int address) {
    Socket socket = new Socket();
    servePeer(socket, () -> runCaller(address, route, socket, false));
  }

  private void runDial(int address, @Nullable DialRoute route, Socket socket) {
    long timeoutMicros = 0;
    try (socket) {
      if (route != null) {
        runCaller(address, route, socket, true);
      }
    } catch (IOException e) {
      LOG.debug("Connecting to address {} failed: {}", address, e.getMessage());
      if (route != null && links.isDialPending(address, socket)) {
        timeoutMicros = route.requestCallback();
      }
    }
    try {
      if (links.expireDial(address, socket, timeoutMicros)) {
        context.listener().accept(List.of(new RadioEvent.ConnectFailed(address)));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runCaller(int address, DialRoute route, Socket socket, boolean initiator)
      throws IOException {
    route.connectSocket(socket);
    socket.setTcpNoDelay(true);
    ByteBuffer preamble = ByteBuffer.allocate(LanRadio.PREAMBLE_BYTES);
    preamble
        .putInt(LanRadio.LINK_MAGIC)
        .putInt(address)
        .putInt(context.address())
        .put((byte) (initiator ? 0 : CALLBACK_FLAG));
    FrameLink link = addLink(address, SocketStream.ofCaller(socket), initiator);
    try {
      if (link != null) {
        socket.getOutputStream().write(preamble.array());
      }
    } finally {
      // The link has ended this radio's dial, so the device must hear of it even if it broke.
      runLink(link, initiator);
    }
  }

  private void runAcceptor(ServerSocket serverSocket) {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        servePeer(socket, () -> runCallee(socket, socket.getInputStream()));
      } catch (IOException e) {
        LOG.debug("Accepting a connection failed: {}", e.getMessage());
      }
    }
  }

  private void runCallee(Socket socket, InputStream preambleInput) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(LanRoute.PREAMBLE_TIMEOUT_MILLIS);
    DataInputStream preamble = new DataInputStream(preambleInput);
    if (preamble.readInt() != LanRadio.LINK_MAGIC || preamble.readInt() != context.address()) {
      return;
    }
    int address = preamble.readInt();
    int flags = preamble.readUnsignedByte();
    boolean callback = (flags & CALLBACK_FLAG) != 0;
    boolean uplink = (flags & UPLINK_FLAG) != 0;
    if (uplink && uplinks.findRoute(address) == null) {
      // Only an accepted uplink is exempt from the link limit.
      return;
    }
    FrameLink link = addLink(address, SocketStream.ofCallee(socket, uplink), callback);
    try {
      if (link != null) {
        socket.getOutputStream().write(SocketStream.ACCEPTED);
      }
    } finally {
      // The link may have ended this radio's dial, so the device must hear of it even if it broke.
      runLink(link, callback);
    }
  }

  private @Nullable FrameLink addLink(int address, SocketStream stream, boolean initiator) {
    return links.addLink(address, stream.socket(), stream, initiator, context.address() < address);
  }

  private void runLink(@Nullable FrameLink link, boolean initiator) {
    if (link != null) {
      link.runReader(initiator, () -> links.removeLink(link.getId()));
    }
  }

  /** Runs {@code task} on its own thread, unless peers already occupy too many. */
  private void servePeer(Socket socket, SocketTask task) {
    if (!incomingPermits.tryAcquire()) {
      IOUtils.closeQuietly(socket);
      return;
    }
    DaemonThreads.startThread(
        "link-reader",
        () -> {
          try (socket) {
            task.run();
          } catch (IOException e) {
            LOG.debug("A peer's dial failed: {}", e.toString());
          } finally {
            incomingPermits.release();
          }
        });
  }

  private interface SocketTask {
    void run() throws IOException;
  }
}
