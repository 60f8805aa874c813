package org.vikela.runtime.direct;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.radio.FrameLink;
import org.vikela.runtime.radio.LinkTable;

/**
 * Turns BLE connections into links. A caller connects from another hardware address than it
 * advertises, so its preamble names it by its advert payload.
 *
 * <p>The preamble is {@code VKD1}, a random 32-bit rank, the payload's length in one byte and the
 * payload. The callee answers with one byte, or closes. Of two preambles that cross, the lower rank
 * wins.
 */
final class BleConnector {
  private static final Logger LOG = LoggerFactory.getLogger(BleConnector.class);
  private static final int MAGIC = 0x564b4431;
  private static final int ACCEPTED = 1;
  private static final long DIAL_TIMEOUT_MICROS = 16 * Micros.SECOND;

  private final LinkTable links;
  private final HeardPeers peers;
  private final Groups groups;
  private final EventQueue events;

  /** The ranks of the preambles that await an answer. */
  private final Map<Integer, Integer> ranksByAddress = new HashMap<>();

  BleConnector(LinkTable links, HeardPeers peers, Groups groups, EventQueue events) {
    this.links = links;
    this.peers = peers;
    this.groups = groups;
    this.events = events;
  }

  void dialAddress(int address, byte[] ownPayload) {
    BleAdapter.Peer peer = peers.findPeer(address);
    ResourceScope scope = new ResourceScope();
    if (peer != null && links.hasFreeLink() && links.addDial(address, scope, false)) {
      DaemonThreads.startThread("link-reader", () -> runCaller(address, peer, ownPayload, scope));
    } else {
      events.queueEvent(new RadioEvent.ConnectFailed(address));
    }
  }

  void acceptConnection(Connection connection) {
    DaemonThreads.startThread("link-reader", () -> runCallee(connection));
  }

  private void runCaller(
      int address, BleAdapter.Peer peer, byte[] ownPayload, ResourceScope scope) {
    try (scope) {
      MultipathStream stream;
      FrameLink link;
      try (Deadline deadline = Deadline.closeAfter(DIAL_TIMEOUT_MICROS, scope)) {
        Connection connection = peer.openConnection(scope);
        connection.output().write(createPreamble(address, ownPayload));
        if (connection.input().read() != ACCEPTED) {
          throw new IOException("the peer refused the link");
        }
        stream = new MultipathStream(connection);
        link = links.addLink(address, scope, stream, true, true);
      } finally {
        removeRank(address);
      }
      runLink(link, stream, true);
    } catch (IOException e) {
      LOG.debug("Dialling address {} failed: {}", address, e.getMessage());
    }
    if (links.removeDial(address, scope)) {
      events.queueEvent(new RadioEvent.ConnectFailed(address));
    }
  }

  private void runCallee(Connection connection) {
    try (connection) {
      MultipathStream stream = new MultipathStream(connection);
      FrameLink link = null;
      try (Deadline deadline = Deadline.closeAfter(DIAL_TIMEOUT_MICROS, connection)) {
        DataInputStream preamble = new DataInputStream(connection.input());
        if (preamble.readInt() != MAGIC) {
          throw new IOException("the preamble belongs to another protocol");
        }
        int rank = preamble.readInt();
        byte[] payload = new byte[preamble.readUnsignedByte()];
        preamble.readFully(payload);
        link = addIncomingLink(peers.resolveAddress(payload), rank, stream);
        if (link != null) {
          connection.output().write(ACCEPTED);
        }
      } finally {
        // The link may have ended this radio's dial, so the device must hear of it even if it
        // broke.
        runLink(link, stream, false);
      }
    } catch (IOException e) {
      LOG.debug("A peer's dial failed: {}", e.toString());
    }
  }

  private synchronized byte[] createPreamble(int address, byte[] ownPayload) {
    int rank = ThreadLocalRandom.current().nextInt();
    ranksByAddress.put(address, rank);
    return ByteBuffer.allocate(2 * Integer.BYTES + 1 + ownPayload.length)
        .putInt(MAGIC)
        .putInt(rank)
        .put((byte) ownPayload.length)
        .put(ownPayload)
        .array();
  }

  private synchronized void removeRank(int address) {
    ranksByAddress.remove(address);
  }

  /** A dial that has sent no preamble may still fail, so it yields to the peer's. */
  private synchronized @Nullable FrameLink addIncomingLink(
      int address, int rank, MultipathStream stream) {
    Integer ownRank = ranksByAddress.get(address);
    return links.addLink(address, stream, stream, false, ownRank != null && ownRank < rank);
  }

  private void runLink(@Nullable FrameLink link, MultipathStream stream, boolean initiator) {
    if (link != null) {
      groups.addLink(new DirectLink(link.getId(), stream));
      link.runReader(
          initiator,
          () -> {
            links.removeLink(link.getId());
            groups.removeLink(link.getId());
          });
    }
  }
}
