package org.vikela.cli.lan;

import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.vikela.core.testing.PortAllocator;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * The only path between two nodes. Both directions share one rate, as on a radio. Out of range,
 * everything is dropped silently, and connections that were open stay dead.
 */
final class LinkRelay implements Closeable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int UDP_HEADER_BYTES = 28;

  /** IPv4 and TCP with timestamps. */
  private static final int TCP_HEADER_BYTES = 52;

  private static final int TCP_SEGMENT_BYTES = 1_400;
  private static final int CONNECTION_PACKET_COUNT = 7;

  /** Airtime is allotted in slices, and a thread that wakes this late loses none. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final ExecutorService threads = Executors.newCachedThreadPool(new DaemonThreads("relay"));
  private final List<Closeable> sockets = new CopyOnWriteArrayList<>();
  private final AtomicInteger cutCount = new AtomicInteger();
  private final AtomicLong firstConnectionNanos = new AtomicLong();
  private final double nanosPerByte;
  private final int portForFirst = PortAllocator.allocatePort();
  private final ServerSocket listenerForSecond;
  private long airtimeEndNanos = System.nanoTime();
  private final AtomicLong wireBytes = new AtomicLong();
  private volatile long latencyNanos = TimeUnit.MILLISECONDS.toNanos(20);
  private volatile int minSliceBytes = 256;
  private volatile boolean inRange;
  private volatile boolean oneWay;

  /** Starts out of range. The node {@code first} gets the relay's address in {@code optionName}. */
  LinkRelay(NodeProcess first, NodeProcess second, long bytesPerSecond, String optionName)
      throws IOException {
    nanosPerByte = 1e9 / bytesPerSecond;
    int portForSecond = PortAllocator.allocatePort();
    DatagramSocket udpForFirst = addSocket(new DatagramSocket(portForFirst, LOOPBACK));
    DatagramSocket udpForSecond = addSocket(new DatagramSocket(portForSecond, LOOPBACK));
    ServerSocket listenerForFirst = addSocket(new ServerSocket(portForFirst, 0, LOOPBACK));
    listenerForSecond = addSocket(new ServerSocket(portForSecond, 0, LOOPBACK));
    threads.submit(() -> forwardDatagrams(udpForFirst, udpForSecond, second.getPeerPort()));
    threads.submit(() -> forwardDatagrams(udpForSecond, udpForFirst, first.getPeerPort()));
    threads.submit(() -> acceptConnections(listenerForFirst, second.getPeerPort()));
    threads.submit(() -> acceptConnections(listenerForSecond, first.getPeerPort()));
    first.addAddress(optionName, portForFirst);
  }

  /** Creates a TCP proxy from {@code address} to {@code server}, which starts out of range. */
  LinkRelay(InetSocketAddress address, NodeProcess server, long bytesPerSecond) throws IOException {
    nanosPerByte = 1e9 / bytesPerSecond;
    ServerSocket listener = addSocket(new ServerSocket(address.getPort(), 0, address.getAddress()));
    listenerForSecond = addSocket(new ServerSocket());
    threads.submit(() -> acceptConnections(listener, server.getPeerPort()));
  }

  /**
   * Acts as a mobile network: whole segments, a round trip of 600 ms, and NAT in front of the first
   * node.
   */
  void emulateMobileNetwork() throws IOException {
    latencyNanos = TimeUnit.MILLISECONDS.toNanos(300);
    minSliceBytes = TCP_SEGMENT_BYTES;
    refuseConnectionsFromSecond();
  }

  /** Returns the forwarded bytes, with headers and one acknowledgement for each TCP segment. */
  long getWireBytes() {
    return wireBytes.get();
  }

  void startContact() {
    oneWay = false;
    inRange = true;
  }

  void endContact() {
    inRange = false;
    cutConnections();
  }

  /** Lets only the first node's adverts pass, until the next {@link #startContact}. */
  void startOneWayPartition() {
    endContact();
    oneWay = true;
  }

  void cutConnections() {
    cutCount.incrementAndGet();
  }

  /** Acts as a firewall in front of the first node. */
  void refuseConnectionsFromSecond() throws IOException {
    listenerForSecond.close();
  }

  long getFirstConnectionNanos() {
    return firstConnectionNanos.get();
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  private Void forwardDatagrams(DatagramSocket input, DatagramSocket output, int port)
      throws IOException {
    byte[] buffer = new byte[2048];
    while (true) {
      DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
      input.receive(packet);
      if (inRange || (oneWay && input.getLocalPort() == portForFirst)) {
        wireBytes.addAndGet(packet.getLength() + UDP_HEADER_BYTES);
        output.send(new DatagramPacket(buffer, packet.getLength(), LOOPBACK, port));
      }
    }
  }

  private Void acceptConnections(ServerSocket listener, int port) throws IOException {
    while (true) {
      Socket caller = listener.accept();
      threads.submit(() -> forwardConnection(caller, port));
    }
  }

  private Void forwardConnection(Socket caller, int port) throws Exception {
    try (caller;
        Socket callee = new Socket()) {
      int initialCutCount = inRange ? cutCount.get() : -1;
      if (initialCutCount >= 0) {
        callee.connect(new InetSocketAddress(LOOPBACK, port));
        firstConnectionNanos.compareAndSet(0, System.nanoTime());
        wireBytes.addAndGet(CONNECTION_PACKET_COUNT * TCP_HEADER_BYTES);
      }
      threads.invokeAll(
          List.<Callable<Void>>of(
              () -> forwardBytes(caller, callee, initialCutCount),
              () -> forwardBytes(callee, caller, initialCutCount)));
    }
    return null;
  }

  private Void forwardBytes(Socket source, Socket target, int initialCutCount) throws Exception {
    ExecutorService arrivals = Executors.newSingleThreadExecutor(new DaemonThreads("relay"));
    try {
      target.setTcpNoDelay(true);
      while (true) {
        byte[] slice = new byte[(int) Math.max(minSliceBytes, SLICE_NANOS / nanosPerByte)];
        int length = source.getInputStream().read(slice);
        if (length < 0) {
          return null;
        }
        if (cutCount.get() == initialCutCount) {
          wireBytes.addAndGet(length + 2 * TCP_HEADER_BYTES);
          long endNanos = reserveAirtime(length);
          scheduleArrival(
              arrivals,
              endNanos,
              initialCutCount,
              () -> target.getOutputStream().write(slice, 0, length));
          LockSupport.parkNanos(endNanos - System.nanoTime());
        }
      }
    } finally {
      scheduleArrival(arrivals, System.nanoTime(), initialCutCount, target::shutdownOutput);
      arrivals.shutdown();
      arrivals.awaitTermination(1, TimeUnit.MINUTES);
    }
  }

  private void scheduleArrival(
      ExecutorService arrivals, long sentNanos, int initialCutCount, Arrival arrival) {
    arrivals.submit(
        () -> {
          LockSupport.parkNanos(sentNanos + latencyNanos - System.nanoTime());
          if (cutCount.get() == initialCutCount) {
            arrival.run();
          }
          return null;
        });
  }

  private synchronized long reserveAirtime(int byteCount) {
    airtimeEndNanos =
        Math.max(airtimeEndNanos, System.nanoTime() - SLICE_NANOS)
            + (long) (byteCount * nanosPerByte);
    return airtimeEndNanos;
  }

  private <T extends Closeable> T addSocket(T socket) {
    sockets.add(socket);
    return socket;
  }

  private interface Arrival {
    void run() throws IOException;
  }
}
