package org.vikela.runtime.lan;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Opens and accepts links, at most one for each address. The caller sends a preamble with both
 * addresses, and the callee answers with one byte or closes. When two radios call each other at
 * once, the call from the lower address is accepted.
 */
final class LinkTable implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkTable.class);
  private static final int MAGIC = 0x564b4c31;
  private static final int ACCEPTED = 1;
  private static final int SETUP_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_INCOMING_CONNECTIONS = 64;

  private final ServerSocket serverSocket;
  private final RadioContext context;
  private final int maxLinks;
  private final Semaphore incomingPermits = new Semaphore(MAX_INCOMING_CONNECTIONS);
  private final Map<Long, TcpLink> linksById = new HashMap<>();
  private final Map<Integer, Socket> pendingByAddress = new HashMap<>();
  private long lastLinkId;

  LinkTable(ServerSocket serverSocket, RadioContext context, int maxLinks) {
    this.serverSocket = serverSocket;
    this.context = context;
    this.maxLinks = maxLinks;
  }

  void startAccepting() {
    DaemonThreads.startThread("link-acceptor", this::runAcceptor);
  }

  synchronized void connectTo(int address) {
    if (!pendingByAddress.containsKey(address)) {
      Socket socket = new Socket();
      pendingByAddress.put(address, socket);
      updateEnergyState();
      DaemonThreads.startThread("link-reader", () -> runOutgoing(address, socket));
    }
  }

  synchronized Optional<TcpLink> findLink(long linkId) {
    return Optional.ofNullable(linksById.get(linkId));
  }

  synchronized List<TcpLink> listLinks() {
    return List.copyOf(linksById.values());
  }

  synchronized void closeLink(long linkId) {
    findLink(linkId).ifPresent(TcpLink::closeAfterQueuedFrames);
    removeLink(linkId);
  }

  /** Drops every link and pending connection, with no event. */
  synchronized void abortAll() {
    linksById.values().forEach(TcpLink::abortLink);
    linksById.clear();
    pendingByAddress.values().forEach(TcpLink::closeQuietly);
    pendingByAddress.clear();
    updateEnergyState();
  }

  @Override
  public void close() {
    TcpLink.closeQuietly(serverSocket);
    abortAll();
  }

  private void runOutgoing(int address, Socket socket) {
    try (socket) {
      InetSocketAddress target =
          context
              .addressBook()
              .findSource(address)
              .orElseThrow(() -> new IOException("no beacon is on record"));
      configureSocket(socket);
      socket.connect(target, SETUP_TIMEOUT_MILLIS);
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(3 * Integer.BYTES)
                  .putInt(MAGIC)
                  .putInt(address)
                  .putInt(context.address())
                  .array());
      TcpLink link =
          socket.getInputStream().read() == ACCEPTED ? admitOutgoing(address, socket) : null;
      if (link != null) {

        link.runReader(true, () -> removeLink(link.getId()));
      }
    } catch (IOException e) {
      LOG.debug("Connecting to address {} failed: {}", address, e.getMessage());
    }
    if (removePending(address, socket)) {
      context.listener().accept(new RadioEvent.ConnectFailed(address));
    }
  }

  private void runAcceptor() {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        if (incomingPermits.tryAcquire()) {
          DaemonThreads.startThread("link-reader", () -> runIncoming(socket));
        } else {
          socket.close();
        }
      } catch (IOException e) {
        LOG.debug("Accepting a connection failed: {}", e.getMessage());
      }
    }
  }

  private void runIncoming(Socket socket) {
    try (socket) {
      configureSocket(socket);
      DataInputStream preamble = new DataInputStream(socket.getInputStream());
      boolean forThisRadio = preamble.readInt() == MAGIC && preamble.readInt() == context.address();
      TcpLink link = forThisRadio ? admitIncoming(preamble.readInt(), socket) : null;
      if (link != null) {
        link.runReader(false, () -> removeLink(link.getId()));
      }
    } catch (IOException e) {
      LOG.debug("An incoming connection failed: {}", e.toString());
    } finally {
      incomingPermits.release();
    }
  }

  private synchronized @Nullable TcpLink admitOutgoing(int address, Socket socket) {
    return mayAddLink(address) && pendingByAddress.remove(address, socket)
        ? addLink(address, socket)
        : null;
  }

  private synchronized @Nullable TcpLink admitIncoming(int address, Socket socket)
      throws IOException {
    if (!mayAddLink(address)
        || (pendingByAddress.containsKey(address) && context.address() < address)) {
      return null;
    }
    socket.getOutputStream().write(ACCEPTED);
    Optional.ofNullable(pendingByAddress.remove(address)).ifPresent(TcpLink::closeQuietly);
    return addLink(address, socket);
  }

  private boolean mayAddLink(int address) {
    return !serverSocket.isClosed()
        && linksById.size() < maxLinks
        && linksById.values().stream().noneMatch(link -> link.getAddress() == address)
        && !context.energy().isExhausted();
  }

  private TcpLink addLink(int address, Socket socket) {
    TcpLink link = new TcpLink(++lastLinkId, address, socket, context);
    linksById.put(link.getId(), link);
    updateEnergyState();
    context.energy().chargeLinkSetup();
    return link;
  }

  private synchronized void removeLink(long linkId) {
    linksById.remove(linkId);
    updateEnergyState();
  }

  private synchronized boolean removePending(int address, Socket socket) {
    boolean removed = pendingByAddress.remove(address, socket);
    updateEnergyState();
    return removed;
  }

  private void updateEnergyState() {
    context.energy().setLinked(!linksById.isEmpty() || !pendingByAddress.isEmpty());
  }

  private static void configureSocket(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SETUP_TIMEOUT_MILLIS);
  }
}
