package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioCommand.SetAdvert;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;
import org.vikela.runtime.radio.LinkTable;

/**
 * A radio's {@link Uplink}s. It keeps the configured ones connected, and repeats each peer's latest
 * advert to the device locally, so a peer stays a neighbor with no traffic. Thread-safe.
 */
final class Uplinks implements AutoCloseable {
  /** The first four bytes of a control connection: {@code VKU1}. */
  static final int MAGIC = 0x564b5531;

  private static final Logger LOG = LoggerFactory.getLogger(Uplinks.class);

  /** Bounds the threads of a node, which has four for each busy uplink. */
  static final int MAX_UPLINKS = 64;

  private static final long ADVERT_INTERVAL_SECONDS = 5;
  private static final long MAX_RETRY_SECONDS = 30;

  private final LanSettings settings;
  private final RadioContext context;
  private final LinkTable links;
  private final ObjIntConsumer<DialRoute> callbackHandler;
  private final CountDownLatch closed = new CountDownLatch(1);

  /**
   * The oldest first. A peer may reconnect before this end notices the drop, so the last one
   * counts.
   */
  private final List<Uplink> connections = new CopyOnWriteArrayList<>();

  private byte[] ownAdvert = {};

  /** {@code callbackHandler} gets the route and radio address of each callback request. */
  Uplinks(
      LanSettings settings,
      RadioContext context,
      LinkTable links,
      ObjIntConsumer<DialRoute> callbackHandler) {
    this.links = links;
    this.settings = settings;
    this.context = context;
    this.callbackHandler = callbackHandler;
  }

  void startThreads() {
    DaemonThreads.startThread("uplink-adverts", this::repeatAdverts);
    settings
        .uplinks()
        .forEach(server -> DaemonThreads.startThread("uplink-client", () -> runClient(server)));
  }

  synchronized void setAdvert(SetAdvert advert) {
    ownAdvert = advert.interval() == AdvertInterval.OFF ? new byte[0] : advert.payload();
    connections.forEach(uplink -> uplink.queueDatagram(Datagram.UNICAST_ADVERT, ownAdvert));
  }

  @Nullable DialRoute findRoute(int address) {
    DialRoute route = null;
    for (Uplink uplink : connections) {
      Datagram advert = uplink.findPeerAdvert();
      if (advert != null && advert.address() == address) {
        route = uplink;
      }
    }
    return route;
  }

  /** Serves an accepted control connection until it ends. */
  void serveClient(Socket socket) throws IOException {
    if (connections.size() < MAX_UPLINKS) {
      runUplink(new Uplink(socket, false, context, links));
    } else {
      LOG.warn("Refused an uplink from {}: this node has {}", socket.getInetAddress(), MAX_UPLINKS);
    }
  }

  @Override
  public synchronized void close() {
    closed.countDown();
    connections.forEach(Uplink::closeConnection);
  }

  private void runClient(InetSocketAddress server) {
    long retrySeconds = 0;
    try {
      do {
        Uplink uplink = null;
        try (Socket socket = connectToServer(server)) {
          socket.setTcpNoDelay(true);
          socket.getOutputStream().write(ByteBuffer.allocate(Integer.BYTES).putInt(MAGIC).array());
          uplink = new Uplink(socket, true, context, links);
          runUplink(uplink);
        } catch (IOException e) {
          boolean outageStarted =
              retrySeconds == 0 || (uplink != null && uplink.findPeerAdvert() != null);
          if (outageStarted && closed.getCount() > 0) {
            LOG.warn(
                "The uplink to {}:{} is down, and is being retried: {}",
                server.getHostString(),
                server.getPort(),
                e.toString());
          }
          retrySeconds = outageStarted ? 1 : Math.min(MAX_RETRY_SECONDS, 2 * retrySeconds);
        }
      } while (!closed.await(retrySeconds, TimeUnit.SECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Resolves {@code server} anew, and tries each of its addresses. */
  private Socket connectToServer(InetSocketAddress server) throws IOException {
    IOException failure = new UnknownHostException(server.getHostString());
    for (InetAddress address : settings.nameService().resolveHost(server.getHostString())) {
      Socket socket = new Socket();
      try {
        context
            .router()
            .connectSocket(
                socket, new InetSocketAddress(address, server.getPort()), Uplink.TIMEOUT_MILLIS);
        return socket;
      } catch (IOException e) {
        socket.close();
        failure = e;
      }
    }
    throw failure;
  }

  private void runUplink(Uplink uplink) throws IOException {
    addConnection(uplink);
    try {
      uplink.runReader(
          datagram -> {
            if (datagram.kind() == Datagram.CALLBACK_REQUEST) {
              callbackHandler.accept(uplink, datagram.address());
            } else {
              reportAdverts(List.of(uplink));
            }
          });
    } finally {
      connections.remove(uplink);
    }
  }

  private synchronized void addConnection(Uplink uplink) throws IOException {
    if (closed.getCount() == 0) {
      throw new IOException("the radio is closed");
    }
    connections.add(uplink);
    uplink.queueDatagram(Datagram.UNICAST_ADVERT, ownAdvert);
  }

  private void repeatAdverts() {
    try {
      while (!closed.await(ADVERT_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
        reportAdverts(connections);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void reportAdverts(List<Uplink> uplinks) {
    List<RadioEvent> events = new ArrayList<>();
    for (Uplink uplink : uplinks) {
      Datagram advert = uplink.findPeerAdvert();
      if (advert != null && advert.payload().length > 0) {
        events.add(new RadioEvent.AdvertHeard(advert.address(), advert.payload(), true));
      }
    }
    if (!events.isEmpty() && !context.energy().isExhausted()) {
      context.listener().accept(events);
    }
  }
}
