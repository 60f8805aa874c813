package org.vikela.node.uplink;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What the connections of a peer port may cost.
 *
 * @param maxConnections strangers included
 * @param maxStrangers the limit on connections whose peer has not authenticated
 * @param maxBufferedBytes the limit on undelivered input and unsent output, of all uplinks together
 * @param strangerTimeout the time for a handshake, and for a closed link's last frames
 */
public record ServerLimits(
    int maxConnections, int maxStrangers, long maxBufferedBytes, Duration strangerTimeout) {
  /** The store, the API and LAN links must always be able to open theirs. */
  private static final int RESERVED_FILE_COUNT = 512;

  private static final int MIN_CONNECTIONS = 64;

  /** A stranger's channel, input and handshake take 16 kB; all get an eighth of the heap. */
  private static final int HEAP_BYTES_PER_STRANGER = 8 * (16 << 10);

  private static final int HEAP_BYTES_PER_CONNECTION = 64 << 10;
  private static final int HEAP_BYTES_PER_BUFFERED_BYTE = 4;

  /** Covers several retransmissions on a mobile network. */
  private static final Duration STRANGER_TIMEOUT = Duration.ofSeconds(20);

  /** Returns the limits that fit this process's heap and its limit on open files. */
  public static ServerLimits createForProcess() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long connectionCount = Math.min(Integer.MAX_VALUE, heapBytes / HEAP_BYTES_PER_CONNECTION);
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      connectionCount =
          Math.min(connectionCount, system.getMaxFileDescriptorCount() - RESERVED_FILE_COUNT);
    }
    return new ServerLimits(
        (int) Math.max(MIN_CONNECTIONS, connectionCount),
        (int) Math.min(UplinkServer.BACKLOG, heapBytes / HEAP_BYTES_PER_STRANGER),
        heapBytes / HEAP_BYTES_PER_BUFFERED_BYTE,
        STRANGER_TIMEOUT);
  }
}
