package org.vikela.replay.cluster.transport;

import java.io.FilterInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A socket's input that fails after a period without bytes. The period is counted in read timeouts
 * and not on a clock, so a pause of this process is not held against the peer.
 */
final class SilenceDetector extends FilterInputStream {
  /** The number of heartbeat intervals in a failure timeout. */
  static final int INTERVAL_COUNT = 8;

  private volatile @Nullable ProcessHandle peerProcess;
  private Optional<Duration> peerCpuTime = Optional.empty();

  SilenceDetector(Socket socket, int intervalMillis) throws IOException {
    super(socket.getInputStream());
    socket.setSoTimeout(intervalMillis);
  }

  void setPeerProcess(ProcessHandle process) {
    peerProcess = process;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    for (int silentCount = 0; silentCount < INTERVAL_COUNT; ) {
      try {
        return in.read(buffer, offset, length);
      } catch (SocketTimeoutException e) {
        silentCount = hasPeerUsedCpu() ? 1 : silentCount + 1;
      }
    }
    throw new SocketTimeoutException("no heartbeat within the failure timeout");
  }

  /** A process in a long garbage collection sends no heartbeat, but it is not stopped. */
  private boolean hasPeerUsedCpu() {
    ProcessHandle process = peerProcess;
    Optional<Duration> previous = peerCpuTime;
    peerCpuTime = process == null ? Optional.empty() : process.info().totalCpuDuration();
    return !peerCpuTime.equals(previous);
  }
}
