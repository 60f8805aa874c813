package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The open links and pending dials, at most one of each for an address. When two radios dial each
 * other at once, the dial from the lower address wins. Thread-safe.
 */
final class LinkTable implements AutoCloseable {
  private final RadioContext context;
  private final Map<Long, TcpLink> linksById = new HashMap<>();
  private final Map<Integer, Socket> dialsByAddress = new HashMap<>();
  private long lastLinkId;
  private boolean closed;

  LinkTable(RadioContext context) {
    this.context = context;
  }

  /** Registers a dial with {@code socket}, unless {@code address} is being dialled. */
  synchronized boolean addDial(int address, Socket socket) {
    return dialsByAddress.putIfAbsent(address, socket) == null;
  }

  synchronized boolean isDialPending(int address, Socket socket) {
    return socket.equals(dialsByAddress.get(address));
  }

  /** Waits for a link to end the dial, then removes it. Returns whether it was still pending. */
  synchronized boolean expireDial(int address, Socket socket, long timeoutMicros)
      throws InterruptedException {
    long deadlineMicros = context.clock().getAsLong() + timeoutMicros;
    while (isDialPending(address, socket) && context.clock().getAsLong() < deadlineMicros) {
      TimeUnit.MICROSECONDS.timedWait(this, deadlineMicros - context.clock().getAsLong());
    }
    return dialsByAddress.remove(address, socket);
  }

  /**
   * Adds a link, which ends any dial of {@code address}, or returns null if it is refused.
   *
   * @param initiator whether the link answers this radio's dial
   */
  synchronized @Nullable TcpLink addLink(int address, Socket socket, boolean initiator)
      throws IOException {
    Socket dial = dialsByAddress.get(address);
    boolean superseded = initiator ? dial == null : dial != null && context.address() < address;
    if (closed
        || superseded
        || linksById.size() >= context.profile().link().maxLinks()
        || linksById.values().stream().anyMatch(link -> link.getAddress() == address)
        || context.energy().isExhausted()) {
      return null;
    }
    if (dial != null && !dial.equals(socket)) {
      dial.close();
    }
    dialsByAddress.remove(address);
    notifyAll();
    TcpLink link = new TcpLink(++lastLinkId, address, socket, context);
    linksById.put(link.getId(), link);
    context.energy().chargeDial();
    return link;
  }

  synchronized Optional<TcpLink> findLink(long linkId) {
    return Optional.ofNullable(linksById.get(linkId));
  }

  synchronized Optional<TcpLink> removeLink(long linkId) {
    return Optional.ofNullable(linksById.remove(linkId));
  }

  /** Drops every link and dial, with no event. */
  synchronized void abortAll() {
    linksById.values().forEach(TcpLink::abortLink);
    linksById.clear();
    dialsByAddress.values().forEach(IOUtils::closeQuietly);
    dialsByAddress.clear();
    notifyAll();
  }

  @Override
  public synchronized void close() {
    closed = true;
    abortAll();
  }
}
