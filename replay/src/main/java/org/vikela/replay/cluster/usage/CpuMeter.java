package org.vikela.replay.cluster.usage;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * The CPU time of this process in one kind of span. Reading a thread's clock is a system call, so
 * only a random sample of spans is timed. Thread-safe.
 */
public final class CpuMeter {
  /** A device's step, including its {@link #STORE} spans. */
  public static final CpuMeter STEP = new CpuMeter();

  /** A read, write or sync of a device's store or of the checkpoint log. */
  public static final CpuMeter STORE = new CpuMeter();

  /** Encoding and writing a message, or waiting for, reading and decoding one. */
  public static final CpuMeter TRANSPORT = new CpuMeter();

  private static final int SAMPLING_INTERVAL = 64;
  private static final long NOT_SAMPLED = -1;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final LongAdder sampledNanos = new LongAdder();

  CpuMeter() {}

  /** Returns the argument for {@link #endSpan}, which the same thread must call. */
  public long beginSpan() {
    return ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0
        ? THREADS.getCurrentThreadCpuTime()
        : NOT_SAMPLED;
  }

  public void endSpan(long startNanos) {
    if (startNanos != NOT_SAMPLED) {
      sampledNanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
    }
  }

  public void runInSpan(Runnable action) {
    long startNanos = beginSpan();
    action.run();
    endSpan(startNanos);
  }

  long estimateNanos() {
    return sampledNanos.sum() * SAMPLING_INTERVAL;
  }
}
