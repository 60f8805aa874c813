package org.vikela.runtime.lan;

import java.io.DataInputStream;
import java.io.IOException;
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
 * callee answers with one byte or closes. A radio that cannot connect, as to a peer behind a
 * firewall, asks that peer to call back, so a device can dial whatever it hears.
 *
 * <p>The preamble is {@code VKL2}, the callee's address, the caller's, and a byte of flags: 1 for a
 * callback, and 2 for a link over an {@link Uplink}. Of two crossing dials, the lower address wins.
 */
final class Connector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
  private static final int MAGIC = 0x564b4c32;
  private static final int ACCEPTED = 1;

  private static final int CALLBACK_FLAG = 1;
  private static final int UPLINK_FLAG = 2;

  /** A link, and one that is closing or lost a crossing dial. */
  private static final int CONNECTIONS_PER_PEER = 2;

  private final ServerSocket serverSocket;
  private final RadioContext context;
  private final LinkTable links;

  private final Semaphore incomingPermits;

  /** Each of up to {@code maxUplinks} has a control connection and a link of its own. */
  Connector(ServerSocket serverSocket, RadioContext context, LinkTable links, int maxUplinks) {
    incomingPermits =
        new Semaphore(
            maxUplinks + CONNECTIONS_PER_PEER * (maxUplinks + context.profile().link().maxLinks()));
    this.serverSocket = serverSocket;
    this.context = context;
    this.links = links;
  }

  /** Accepts links, and passes control connections to {@code uplinks}. */
  void startAccepting(Uplinks uplinks) {
    DaemonThreads.startThread("link-acceptor", () -> runAcceptor(uplinks));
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

  @Override
  public void close() {
    IOUtils.closeQuietly(serverSocket);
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
    ByteBuffer preamble = ByteBuffer.allocate(3 * Integer.BYTES + 1);
    preamble
        .putInt(MAGIC)
        .putInt(address)
        .putInt(context.address())
        .put((byte) ((initiator ? 0 : CALLBACK_FLAG) | (route.isUplink() ? UPLINK_FLAG : 0)));
    socket.getOutputStream().write(preamble.array());
    if (socket.getInputStream().read() == ACCEPTED) {
      runLink(addLink(address, new SocketStream(socket, route.isUplink()), initiator), initiator);
    }
  }

  private void runAcceptor(Uplinks uplinks) {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        servePeer(socket, () -> runCallee(socket, uplinks));
      } catch (IOException e) {
        LOG.debug("Accepting a connection failed: {}", e.getMessage());
      }
    }
  }

  private void runCallee(Socket socket, Uplinks uplinks) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(Uplink.TIMEOUT_MILLIS);
    DataInputStream preamble = new DataInputStream(socket.getInputStream());
    int magic = preamble.readInt();
    if (magic == Uplinks.MAGIC) {
      uplinks.serveClient(socket);
    }
    if (magic != MAGIC || preamble.readInt() != context.address()) {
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
    FrameLink link = addLink(address, new SocketStream(socket, uplink), callback);
    try {
      if (link != null) {
        socket.getOutputStream().write(ACCEPTED);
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
