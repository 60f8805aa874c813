package org.vikela.runtime.radio;

import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioCommand;

/** The open links and pending dials, at most one of each for an address. Thread-safe. */
public final class LinkTable implements AutoCloseable {
  private record Dial(Closeable connection, boolean uplink) {}

  private final LinkContext context;
  private final Map<Long, FrameLink> linksById = new HashMap<>();
  private final Map<Integer, Dial> dialsByAddress = new HashMap<>();
  private long lastLinkId;
  private boolean closed;

  public LinkTable(LinkContext context) {
    this.context = context;
  }

  /**
   * Registers a dial with {@code connection}, unless {@code address} is being dialled. A dial that
   * is not over an {@code uplink} reserves a link, so that no caller takes the one that was freed
   * for it.
   */
  public synchronized boolean addDial(int address, Closeable connection, boolean uplink) {
    return dialsByAddress.putIfAbsent(address, new Dial(connection, uplink)) == null;
  }

  public synchronized boolean isDialPending(int address, Closeable connection) {
    Dial dial = dialsByAddress.get(address);
    return dial != null && dial.connection().equals(connection);
  }

  /** Waits for a link to end the dial, then removes it. Returns whether it was still pending. */
  public synchronized boolean expireDial(int address, Closeable connection, long timeoutMicros)
      throws InterruptedException {
    long deadlineMicros = Uptime.getMicros() + timeoutMicros;
    while (isDialPending(address, connection) && Uptime.getMicros() < deadlineMicros) {
      TimeUnit.MICROSECONDS.timedWait(this, deadlineMicros - Uptime.getMicros());
    }
    return removeDial(address, connection);
  }

  /** Removes the dial, and returns whether it was still pending. */
  public synchronized boolean removeDial(int address, Closeable connection) {
    return isDialPending(address, connection) && dialsByAddress.remove(address) != null;
  }

  /**
   * Adds a link, which ends any dial of {@code address}, or returns null if it is refused.
   *
   * @param initiator whether the link answers this radio's dial
   * @param ownDialWins whether a pending dial of {@code address} supersedes the peer's
   */
  public synchronized @Nullable FrameLink addLink(
      int address,
      Closeable connection,
      ByteStream stream,
      boolean initiator,
      boolean ownDialWins) {
    if (!initiator && !ownDialWins) {
      closeUnacceptedLink(address);
    }
    Dial dial = dialsByAddress.get(address);
    boolean superseded = initiator ? dial == null : dial != null && ownDialWins;
    if (closed
        || superseded
        || (!stream.isUplink() && countFreeLinks() <= (dial == null ? countReservedLinks() : 0))
        || linksById.values().stream().anyMatch(link -> link.getAddress() == address)
        || context.energy().isExhausted()) {
      return null;
    }
    if (dial != null && !dial.connection().equals(connection)) {
      IOUtils.closeQuietly(dial.connection());
    }
    dialsByAddress.remove(address);
    notifyAll();
    FrameLink link = new FrameLink(++lastLinkId, address, stream, context);
    linksById.put(link.getId(), link);
    context.energy().chargeDial();
    return link;
  }

  public synchronized boolean hasFreeLink() {
    return countFreeLinks() > 0;
  }

  /**
   * Returns how long the link with {@code address} has moved no frame byte, or {@code
   * Long.MAX_VALUE} if there is none.
   */
  public synchronized long getIdleMicros(int address) {
    return linksById.values().stream()
        .filter(link -> link.getAddress() == address)
        .mapToLong(link -> Uptime.getMicros() - link.getProgressMicros())
        .findAny()
        .orElse(Long.MAX_VALUE);
  }

  public synchronized void sendFrames(RadioCommand.Send send) {
    FrameLink link = linksById.get(send.linkId());
    if (link != null) {
      link.sendFrames(send.frames(), send.reportCompletion());
    }
  }

  /** Removes the link, which closes after its queued frames. */
  public synchronized void closeLink(long linkId) {
    FrameLink link = linksById.remove(linkId);
    if (link != null) {
      link.closeAfterQueuedFrames();
    }
  }

  public synchronized void removeLink(long linkId) {
    linksById.remove(linkId);
  }

  /** Drops every link and dial, with no event. */
  public synchronized void abortAll() {
    linksById.values().forEach(FrameLink::abortLink);
    linksById.clear();
    dialsByAddress.values().forEach(dial -> IOUtils.closeQuietly(dial.connection()));
    dialsByAddress.clear();
    notifyAll();
  }

  @Override
  public synchronized void close() {
    closed = true;
    abortAll();
  }

  /** The peer's dial has crossed that of such a link, which the peer therefore refuses. */
  private void closeUnacceptedLink(int address) {
    for (FrameLink link : new ArrayList<>(linksById.values())) {
      if (link.getAddress() == address && !link.isAccepted()) {
        linksById.remove(link.getId());
        link.closeStream();
      }
    }
  }

  private long countFreeLinks() {
    return context.maxLinks() - linksById.values().stream().filter(FrameLink::occupiesLink).count();
  }

  private long countReservedLinks() {
    return dialsByAddress.values().stream().filter(dial -> !dial.uplink()).count();
  }
}
