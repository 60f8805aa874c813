package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.runtime.driver.DaemonThreads;

/**
 * Sends beacons on the device's schedule, and drops those that arrive while it is not listening.
 */
final class BeaconSocket implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BeaconSocket.class);
  private static final long ANNOUNCEMENT_WINDOW_MICROS = Micros.SECOND;

  private final DatagramSocket socket;
  private final RadioContext context;
  private final boolean broadcasting;
  private volatile WakeSchedule schedule = new WakeSchedule(List.of());
  private volatile long repeatFilterMicros;
  private volatile long listenUntilMicros;
  private boolean beaconRequested;
  private byte[] payload = new byte[0];

  /** Beacons that were due up to this time have been sent. */
  private long sentUntilMicros;

  BeaconSocket(DatagramSocket socket, RadioContext context) {
    this.socket = socket;
    this.context = context;
    broadcasting = socket.getLocalAddress().isAnyLocalAddress();
  }

  void startThreads() {
    DaemonThreads.startThread("beacon-sender", this::runSender);
    DaemonThreads.startThread("beacon-receiver", this::runReceiver);
  }

  /** Applies a schedule that the device chose at {@code stepMicros}. */
  synchronized void setSchedule(RadioCommand.SetSchedule command, long stepMicros) {
    schedule = new WakeSchedule(command.cycles());
    repeatFilterMicros = command.repeatFilterMicros();
    sentUntilMicros = Math.max(sentUntilMicros, stepMicros - 1);
    notifyAll();
  }

  /** Sends a beacon now and listens, so that both ends of a new link have heard each other. */
  synchronized void announceLink() {
    listenUntilMicros = context.clock().getMicros() + ANNOUNCEMENT_WINDOW_MICROS;
    beaconRequested = true;
    notifyAll();
  }

  synchronized void setPayload(byte[] newPayload) {
    payload = newPayload;
  }

  @Override
  public synchronized void close() {
    socket.close();
    notifyAll();
  }

  private void runSender() {
    try {
      for (byte[] due = waitForBeacon(); due != null; due = waitForBeacon()) {
        if (!context.energy().isExhausted()) {
          context.energy().setAwake(true);
          context.energy().chargeBeacon();
          sendBeacon(due, context.addressBook().takeTargets(), true);
          sendBeacon(due, broadcasting ? listBroadcastAddresses() : List.of(), false);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Follows the schedule until a beacon is due and returns its payload, or null once closed. */
  private synchronized byte @Nullable [] waitForBeacon() throws InterruptedException {
    while (!socket.isClosed()) {
      long nowMicros = context.clock().getMicros();
      long beaconMicros = schedule.getNextBeaconMicros(sentUntilMicros);
      if (beaconMicros <= nowMicros || beaconRequested) {
        beaconRequested = false;
        sentUntilMicros = nowMicros;
        return payload;
      }
      boolean announcing = nowMicros < listenUntilMicros;
      context.energy().setAwake(announcing || schedule.isAwake(nowMicros));
      long wakeMicros =
          Math.min(
              beaconMicros,
              announcing ? listenUntilMicros : schedule.getNextTransitionMicros(nowMicros));
      TimeUnit.MICROSECONDS.timedWait(this, wakeMicros - nowMicros);
    }
    return null;
  }

  private void sendBeacon(byte[] content, List<InetSocketAddress> targets, boolean unicast) {
    for (InetSocketAddress target : targets) {
      byte[] datagram =
          new Beacon(context.address(), unicast, context.clock().getMicros(), content).encode();
      try {
        socket.send(new DatagramPacket(datagram, datagram.length, target));
      } catch (IOException e) {
        LOG.debug("No beacon was sent to {}: {}", target, e.getMessage());
      }
    }
  }

  /** Asks the system each time, because a device moves between networks. */
  private List<InetSocketAddress> listBroadcastAddresses() {
    int port = Math.max(0, socket.getLocalPort());
    try {
      return NetworkInterface.networkInterfaces()
          .flatMap(networkInterface -> networkInterface.getInterfaceAddresses().stream())
          .map(InterfaceAddress::getBroadcast)
          .filter(address -> address != null && !address.isAnyLocalAddress())
          .map(address -> new InetSocketAddress(address, port))
          .toList();
    } catch (SocketException e) {
      LOG.debug("No network interface is available: {}", e.getMessage());
      return List.of();
    }
  }

  private void runReceiver() {
    byte[] buffer = new byte[Beacon.MAX_BYTES + 1];
    while (!socket.isClosed()) {
      DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
      try {
        socket.receive(packet);
        handleDatagram(packet, context.clock().getMicros());
      } catch (IOException e) {
        LOG.debug("No beacon was received: {}", e.getMessage());
      }
    }
  }

  private void handleDatagram(DatagramPacket packet, long nowMicros) {
    Beacon beacon = Beacon.decode(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()));
    InetSocketAddress source = new InetSocketAddress(packet.getAddress(), packet.getPort());
    if (beacon == null || beacon.address() == context.address()) {
      return;
    }
    if (beacon.unicast()) {
      context.addressBook().creditPeer(source);
    }
    if ((schedule.isListening(nowMicros)
            || nowMicros < listenUntilMicros
            || context.energy().isLinked())
        && !context.energy().isExhausted()
        && context
            .addressBook()
            .recordBeacon(beacon.address(), source, nowMicros, repeatFilterMicros)) {
      context
          .listener()
          .accept(
              new RadioEvent.BeaconHeard(
                  beacon.address(), beacon.payload(), beacon.senderMicros(), nowMicros));
    }
  }
}
