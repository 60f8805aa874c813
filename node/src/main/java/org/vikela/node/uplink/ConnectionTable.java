package org.vikela.node.uplink;

import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the open connections. A stranger, which is a connection with no authenticated peer, closes
 * after a timeout. At a limit, the oldest stranger of the source with the most strangers closes.
 * Admitted connections are never evicted, and have no limit for each source, since carrier-grade
 * NAT puts thousands of handsets behind one address.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot fail.
final class ConnectionTable {
  /** The strangers of one source, the oldest first, each with its timeout. */
  private record Source(long sequence, Map<SocketChannel, Future<?>> timeouts) {}

  private final ServerLimits limits;
  private final UplinkCounters counters;
  private final Set<SocketChannel> admitted = new HashSet<>();
  private final Map<SocketChannel, Long> sourceKeysByStranger = new HashMap<>();
  private final Map<Long, Source> sourcesByKey = new HashMap<>();
  private final TreeSet<Source> sourcesByEvictionOrder =
      new TreeSet<>(
          Comparator.<Source>comparingInt(source -> -source.timeouts().size())
              .thenComparingLong(Source::sequence));
  private long nextSequence;

  ConnectionTable(ServerLimits limits, UplinkCounters counters) {
    this.limits = limits;
    this.counters = counters;
  }

  /** Returns the IPv4 address, or the IPv6 network of 64 bits, which one subscriber gets. */
  static long getSourceKey(SocketChannel channel) {
    InetAddress address = channel.remoteAddress().getAddress();
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.remaining() == Integer.BYTES ? bytes.getInt() : bytes.getLong();
  }

  int getAdmittedCount() {
    return admitted.size();
  }

  int getStrangerCount() {
    return sourceKeysByStranger.size();
  }

  /** Adds a new connection as a stranger, which may close it or another. */
  void addConnection(SocketChannel channel) {
    counters.acceptedCount++;
    channel.closeFuture().addListener(closed -> removeConnection(channel));
    markStranger(channel);
  }

  void markAdmitted(SocketChannel channel) {
    removeConnection(channel);
    if (channel.isOpen()) {
      admitted.add(channel);
    }
  }

  /** Starts the timeout of {@code channel} anew, and makes it evictable. */
  void markStranger(SocketChannel channel) {
    removeConnection(channel);
    if (!channel.isOpen()) {
      return;
    }
    long sourceKey = getSourceKey(channel);
    Source source =
        sourcesByKey.computeIfAbsent(
            sourceKey, key -> new Source(nextSequence++, new LinkedHashMap<>()));
    sourceKeysByStranger.put(channel, sourceKey);
    sourcesByEvictionOrder.remove(source);
    source.timeouts().put(channel, scheduleTimeout(channel));
    sourcesByEvictionOrder.add(source);
    if (getStrangerCount() > limits.maxStrangers()
        || getStrangerCount() + getAdmittedCount() > limits.maxConnections()) {
      counters.evictedCount++;
      sourcesByEvictionOrder.first().timeouts().keySet().iterator().next().close();
    }
  }

  void removeConnection(SocketChannel channel) {
    admitted.remove(channel);
    Long sourceKey = sourceKeysByStranger.remove(channel);
    Source source = sourceKey == null ? null : sourcesByKey.get(sourceKey);
    if (source == null) {
      return;
    }
    sourcesByEvictionOrder.remove(source);
    Future<?> timeout = source.timeouts().remove(channel);
    if (timeout != null) {
      timeout.cancel(false);
    }
    if (source.timeouts().isEmpty()) {
      sourcesByKey.remove(sourceKey);
    } else {
      sourcesByEvictionOrder.add(source);
    }
  }

  private Future<?> scheduleTimeout(SocketChannel channel) {
    return channel
        .eventLoop()
        .schedule(
            () -> {
              counters.timedOutCount++;
              channel.close();
            },
            limits.strangerTimeout().toMillis(),
            TimeUnit.MILLISECONDS);
  }
}
