package org.vikela.runtime.lan;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.radio.LinkTable;

/**
 * One end of the control connection between two sites. It carries {@link Datagram}s, each after its
 * length in one byte: an advert when it changes, and callback requests. A length of 0 is the
 * client's keepalive, which the server echoes. Links are separate connections, all opened by the
 * client, which may be behind NAT. Thread-safe.
 */
final class Uplink implements DialRoute {
  /** The time allowed for an answer. It covers several retransmissions on a mobile network. */
  static final int TIMEOUT_MILLIS = 15_000;

  /** Trades idle traffic against the time that a silent drop goes unnoticed. */
  private static final int KEEPALIVE_INTERVAL_MILLIS = 60_000;

  private static final byte[] KEEPALIVE = {};

  private final Socket socket;
  private final boolean client;
  private final RadioContext context;
  private final LinkTable links;

  /** The latest unsent datagram of each kind, so a stalled connection queues nothing. */
  private final Map<Integer, byte[]> unsentByKind = new TreeMap<>();

  private boolean keepaliveDue;
  private boolean awaitingEcho;
  private long deadlineMicros;
  private volatile @Nullable Datagram peerAdvert;

  Uplink(Socket socket, boolean client, RadioContext context, LinkTable links) {
    this.links = links;
    this.socket = socket;
    this.client = client;
    this.context = context;
    // The server's first advert is the answer to the connection.
    awaitingEcho = client;
    setDeadline(TIMEOUT_MILLIS);
  }

  @Nullable Datagram findPeerAdvert() {
    return peerAdvert;
  }

  @Override
  public void connectSocket(Socket linkSocket) throws IOException {
    if (!client) {
      throw new ConnectException("only the client of an uplink opens connections");
    }
    // A session's replies may need a callback, so a dropped control connection must be found now.
    requestKeepalive();
    context
        .router()
        .connectSocket(
            linkSocket, (InetSocketAddress) socket.getRemoteSocketAddress(), TIMEOUT_MILLIS);
    linkSocket.setSoTimeout(TIMEOUT_MILLIS);
  }

  @Override
  public long requestCallback() {
    if (client) {
      return 0;
    }
    queueDatagram(Datagram.CALLBACK_REQUEST, new byte[0]);
    return TimeUnit.MILLISECONDS.toMicros(TIMEOUT_MILLIS);
  }

  @Override
  public boolean isUplink() {
    return true;
  }

  synchronized void queueDatagram(int kind, byte[] payload) {
    unsentByKind.put(kind, new Datagram(context.address(), kind, payload).encode());
    notifyAll();
  }

  /** Passes each datagram to {@code handler}, and throws when the connection ends. */
  void runReader(Consumer<Datagram> handler) throws IOException {
    DaemonThreads.startThread("uplink-writer", this::runWriter);
    try {
      // The writer enforces the deadlines, unless it is blocked.
      socket.setSoTimeout(2 * KEEPALIVE_INTERVAL_MILLIS);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      while (true) {
        byte[] record = new byte[input.readUnsignedByte()];
        input.readFully(record);
        recordArrival(record.length == 0);
        Datagram datagram = Datagram.decode(ByteBuffer.wrap(record));
        if (datagram != null && datagram.address() != context.address()) {
          if (datagram.kind() == Datagram.UNICAST_ADVERT) {
            peerAdvert = datagram;
          }
          handler.accept(datagram);
        }
      }
    } finally {
      closeConnection();
    }
  }

  synchronized void closeConnection() {
    IOUtils.closeQuietly(socket);
    notifyAll();
  }

  private synchronized void requestKeepalive() {
    keepaliveDue = !awaitingEcho;
    notifyAll();
  }

  /**
   * Only an awaited record restarts a client's interval, so that a server that only sends still
   * hears from it.
   */
  private synchronized void recordArrival(boolean keepalive) {
    if (!client) {
      keepaliveDue |= keepalive;
      setDeadline(KEEPALIVE_INTERVAL_MILLIS + 2 * TIMEOUT_MILLIS);
    } else if (awaitingEcho) {
      awaitingEcho = false;
      setDeadline(KEEPALIVE_INTERVAL_MILLIS);
    }
    notifyAll();
  }

  private void runWriter() {
    try {
      while (true) {
        byte[] record = waitForRecord();
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(1 + record.length)
                    .put((byte) record.length)
                    .put(record)
                    .array());
      }
    } catch (IOException | InterruptedException e) {
      closeConnection();
    }
  }

  private synchronized byte[] waitForRecord() throws IOException, InterruptedException {
    while (!socket.isClosed()) {
      long waitMicros = deadlineMicros - context.clock().getAsLong();
      if (!unsentByKind.isEmpty()) {
        return Objects.requireNonNull(unsentByKind.remove(unsentByKind.keySet().iterator().next()));
      } else if (keepaliveDue || (waitMicros <= 0 && client && !awaitingEcho)) {
        keepaliveDue = false;
        if (client) {
          awaitingEcho = true;
          setDeadline(TIMEOUT_MILLIS);
        }
        return KEEPALIVE;
      } else if (waitMicros <= 0) {
        waitMicros = TimeUnit.MILLISECONDS.toMicros(TIMEOUT_MILLIS) - getLinkIdleMicros();
        if (waitMicros <= 0) {
          break;
        }
      }
      TimeUnit.MICROSECONDS.timedWait(this, waitMicros);
    }
    throw new IOException("the uplink is closed or silent");
  }

  /** A keepalive may be queued behind the link's frames, whose progress is as good as an answer. */
  private long getLinkIdleMicros() {
    Datagram advert = peerAdvert;
    return advert == null ? Long.MAX_VALUE : links.getIdleMicros(advert.address());
  }

  private synchronized void setDeadline(int delayMillis) {
    deadlineMicros = context.clock().getAsLong() + TimeUnit.MILLISECONDS.toMicros(delayMillis);
  }
}
