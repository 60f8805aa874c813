package org.vikela.runtime.lan;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A TCP and a UDP socket on one port. */
public record LanSockets(ServerSocket tcp, DatagramSocket udp) {
  private static final int MAX_BIND_ATTEMPTS = 20;

  interface InterfaceSource {
    Enumeration<NetworkInterface> listInterfaces() throws SocketException;
  }

  /** Binds both to {@code address}. A {@code backlog} of 0 selects the system's default. */
  public static LanSockets bindSockets(InetSocketAddress address, int backlog) throws IOException {
    return bindSockets(address, backlog, ServerSocket::new);
  }

  /**
   * Like {@link #bindSockets(InetSocketAddress, int)}, with unbound sockets from {@code factory}.
   */
  public static LanSockets bindSockets(
      InetSocketAddress address, int backlog, IOSupplier<ServerSocket> factory) throws IOException {
    for (int attempt = 1; ; attempt++) {
      ServerSocket tcp = factory.get();
      try {
        tcp.bind(address, backlog);
        return new LanSockets(tcp, new DatagramSocket(tcp.getLocalPort(), address.getAddress()));
      } catch (BindException e) {
        tcp.close();
        if (address.getPort() != 0 || attempt == MAX_BIND_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** Returns the addresses that can broadcast. Not cached: a device moves between networks. */
  public static List<InterfaceAddress> listLocalAddresses() {
    return listLocalAddresses(NetworkInterface::getNetworkInterfaces);
  }

  static List<InterfaceAddress> listLocalAddresses(InterfaceSource source) {
    try {
      return Collections.list(source.listInterfaces()).stream()
          .flatMap(networkInterface -> networkInterface.getInterfaceAddresses().stream())
          .filter(address -> findBroadcastAddress(address) != null)
          .collect(Collectors.toList());
    } catch (SocketException | NullPointerException e) {
      // Android may return null, and before API 31 throws if a virtual interface has no parent.
      LoggerFactory.getLogger(LanSockets.class)
          .debug("No network interface is available: {}", e.getMessage());
      return List.of();
    }
  }

  public static List<InetSocketAddress> listBroadcastAddresses(int port) {
    return listLocalAddresses().stream()
        .map(address -> new InetSocketAddress(findBroadcastAddress(address), port))
        .collect(Collectors.toList());
  }

  private static @Nullable InetAddress findBroadcastAddress(InterfaceAddress address) {
    return findBroadcastAddress(
        address.getAddress(), address.getNetworkPrefixLength(), address.getBroadcast());
  }

  /** {@code configured} is null if the interface cannot broadcast, and 0.0.0.0 if none was set. */
  static @Nullable InetAddress findBroadcastAddress(
      InetAddress address, int prefixLength, @Nullable InetAddress configured) {
    if (configured == null || !configured.isAnyLocalAddress()) {
      return configured;
    }
    boolean isPointToPoint = prefixLength >= Integer.SIZE - 1;
    return isPointToPoint ? null : computeBroadcastAddress(address, prefixLength);
  }

  /** Returns the last address of the subnet of the IPv4 {@code address}. */
  public static InetAddress computeBroadcastAddress(InetAddress address, int prefixLength) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    int hostMask = (int) (0xFFFF_FFFFL >>> prefixLength);
    return Uncheck.apply(
        InetAddress::getByAddress, bytes.putInt(0, bytes.getInt(0) | hostMask).array());
  }
}
