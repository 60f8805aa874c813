package org.vikela.runtime.server;

import java.io.IOException;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap that requests and responses hold while they wait for their clients. A connection
 * that needs more than is free waits, and closes the holder whose client has stalled longest.
 */
final class HeapBudget {
  private static final long MIN_STALL_MILLIS = 500;

  private final Map<HttpConnection, Integer> reservations = new ConcurrentHashMap<>();
  private final Semaphore freeBytes;
  private final int maxReservationBytes;

  HeapBudget(long limitBytes) {
    freeBytes = new Semaphore((int) Math.min(Integer.MAX_VALUE, limitBytes));
    // One large and slow request leaves room for smaller ones.
    maxReservationBytes = freeBytes.availablePermits() / 4 * 3;
  }

  /** Replaces the reservation of {@code connection}. It holds none meanwhile, so none deadlock. */
  void reserveBytes(HttpConnection connection, long byteCount) throws IOException {
    releaseBytes(connection);
    int reservedBytes = (int) Math.min(byteCount, maxReservationBytes);
    try {
      for (long waitMillis = 0;
          !freeBytes.tryAcquire(reservedBytes, waitMillis, TimeUnit.MILLISECONDS);
          waitMillis = MIN_STALL_MILLIS) {
        if (connection.isAborted()) {
          throw new SocketException("the connection was closed while it waited for heap");
        }
        abortStalledHolders(reservedBytes);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
    reservations.put(connection, reservedBytes);
  }

  void releaseBytes(HttpConnection connection) {
    Integer reservedBytes = reservations.remove(connection);
    if (reservedBytes != null) {
      freeBytes.release(reservedBytes);
    }
  }

  private synchronized void abortStalledHolders(int requiredBytes) {
    Map<HttpConnection, Integer> holders = new HashMap<>(reservations);
    holders.keySet().removeIf(HttpConnection::isAborted);
    for (long abortedBytes = 0; abortedBytes < requiredBytes; ) {
      HttpConnection stalled =
          HttpConnection.findLongestStalled(
              holders.keySet(), TimeUnit.MILLISECONDS.toNanos(MIN_STALL_MILLIS));
      if (stalled == null) {
        return;
      }
      stalled.abortConnection();
      abortedBytes += Objects.requireNonNull(holders.remove(stalled));
    }
  }
}
