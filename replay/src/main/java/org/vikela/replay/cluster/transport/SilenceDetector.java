package org.vikela.replay.cluster.transport;

import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.cluster.usage.CpuMeter;
import org.vikela.replay.time.SpinWait;

/**
 * A channel's input that fails after a period without bytes. The period is counted in read timeouts
 * and not on a clock, so a pause of this process is not held against the peer.
 */
final class SilenceDetector extends InputStream {
  /** The number of heartbeat intervals in a failure timeout. */
  static final int INTERVAL_COUNT = 8;

  private final SocketChannel channel;
  private final Selector selector = Selector.open();
  private final int intervalMillis;
  private final long spinNanos;
  private volatile @Nullable ProcessHandle peerProcess;
  private Optional<Duration> peerCpuTime = Optional.empty();

  SilenceDetector(SocketChannel channel, int intervalMillis, long spinNanos) throws IOException {
    this.channel = channel;
    this.spinNanos = spinNanos;
    this.intervalMillis = intervalMillis;
    channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
  }

  void setPeerProcess(ProcessHandle process) {
    peerProcess = process;
  }

  /** Makes a blocked read notice that the channel was closed. */
  void wakeReader() {
    selector.wakeup();
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    long startNanos = CpuMeter.TRANSPORT.beginSpan();
    int count = readBytes(ByteBuffer.wrap(buffer, offset, length));
    CpuMeter.TRANSPORT.endSpan(startNanos);
    return count;
  }

  private int readBytes(ByteBuffer target) throws IOException {
    long startNanos = System.nanoTime();
    for (int poll = 0; System.nanoTime() - startNanos < spinNanos; poll++) {
      // Unlike a read, selecting does not take the socket's lock from a sender.
      int count = selector.selectNow(key -> {}) == 0 ? 0 : channel.read(target);
      if (count != 0) {
        return count;
      }
      SpinWait.pause(poll);
    }
    for (int silentCount = 0; silentCount < INTERVAL_COUNT; ) {
      selector.select(key -> {}, intervalMillis);
      int count = channel.read(target);
      if (count != 0) {
        return count;
      }
      silentCount = hasPeerUsedCpu() ? 1 : silentCount + 1;
    }
    throw new SocketTimeoutException("no heartbeat within the failure timeout");
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      selector.close();
    }
  }

  /** A process in a long garbage collection sends no heartbeat, but it is not stopped. */
  private boolean hasPeerUsedCpu() {
    ProcessHandle process = peerProcess;
    Optional<Duration> previous = peerCpuTime;
    peerCpuTime = process == null ? Optional.empty() : process.info().totalCpuDuration();
    return !peerCpuTime.equals(previous);
  }
}
