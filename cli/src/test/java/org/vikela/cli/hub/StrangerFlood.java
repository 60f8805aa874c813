package org.vikela.cli.hub;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.IOUtils;
import org.vikela.runtime.uplink.UplinkStream;

/** Opens connections that send nothing, half a frame, an invalid first frame or random bytes. */
final class StrangerFlood {
  private static final int MAX_OPEN_COUNT = 5_000;
  private static final long INTERVAL_NANOS = 1_000_000;
  private static final int FRAME_BYTES = 15;

  private StrangerFlood() {}

  /** Floods the benchmark's own hub, at {@code port} of the loopback address. */
  static void runFlood(int port, Duration duration) throws IOException {
    Random random = new Random();
    Deque<Socket> sockets = new ArrayDeque<>();
    long startNanos = System.nanoTime();
    for (long count = 0; count * INTERVAL_NANOS < duration.toNanos(); count++) {
      LockSupport.parkNanos(startNanos + count * INTERVAL_NANOS - System.nanoTime());
      byte[] bytes = new byte[2 + FRAME_BYTES];
      random.nextBytes(bytes);
      if (count % 4 != 3) {
        bytes[0] = UplinkStream.PROTOCOL_BYTE;
        bytes[1] = 8 * FRAME_BYTES + 1;
      }
      Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
      socket.setSoLinger(true, 0);
      socket.getOutputStream().write(bytes, 0, (int) Math.min(2, count % 4) * bytes.length / 2);
      sockets.add(socket);
      if (sockets.size() > MAX_OPEN_COUNT) {
        sockets.remove().close();
      }
    }
    sockets.forEach(IOUtils::closeQuietly);
  }
}
