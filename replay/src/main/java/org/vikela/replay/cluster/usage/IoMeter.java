package org.vikela.replay.cluster.usage;

import java.util.concurrent.atomic.LongAdder;

/** What this process sends, and for how long it waits for the disk. Thread-safe. */
public final class IoMeter {
  public static final IoMeter PROCESS = new IoMeter();

  private final LongAdder localBytes = new LongAdder();
  private final LongAdder remoteBytes = new LongAdder();
  private int activeSyncCount;
  private long syncCount;
  private long syncStartNanos;
  private long syncNanos;

  private IoMeter() {}

  /** Counts a message to another machine if {@code remote}, else to a process of this one. */
  public void countSentBytes(int byteCount, boolean remote) {
    (remote ? remoteBytes : localBytes).add(byteCount);
  }

  public synchronized void beginSync() {
    syncCount++;
    if (activeSyncCount++ == 0) {
      syncStartNanos = System.nanoTime();
    }
  }

  public synchronized void endSync() {
    if (--activeSyncCount == 0) {
      syncNanos += System.nanoTime() - syncStartNanos;
    }
  }

  long getLocalBytes() {
    return localBytes.sum();
  }

  long getRemoteBytes() {
    return remoteBytes.sum();
  }

  synchronized long getSyncCount() {
    return syncCount;
  }

  /** Returns the wall time in which at least one sync was in progress. */
  synchronized long getSyncNanos() {
    return syncNanos + (activeSyncCount == 0 ? 0 : System.nanoTime() - syncStartNanos);
  }
}
