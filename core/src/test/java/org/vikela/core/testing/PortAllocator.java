package org.vikela.core.testing;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Allocates ports that a test or its child process binds later. They are even, and below the
 * system's range for outgoing connections. This JVM keeps the next UDP port bound, which excludes
 * other test JVMs.
 */
public final class PortAllocator {
  @SuppressWarnings("ModifiedButNotUsed") // Unreachable sockets would be closed.
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private static int lastPort = 10_000 + 2 * new Random().nextInt(10_000);

  private PortAllocator() {}

  /** Returns a port that is free for both TCP and UDP. */
  public static synchronized int allocatePort() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    lastPort += 2;
    try {
      // Reserving first keeps the probe off a port that another JVM's child is about to bind.
      RESERVATIONS.add(new DatagramSocket(lastPort + 1, loopback));
      new ServerSocket(lastPort, 0, loopback).close();
      new DatagramSocket(lastPort, loopback).close();
      return lastPort;
    } catch (BindException e) {
      return allocatePort();
    }
  }
}
