package org.vikela.replay.cluster.transport;

import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/** The writers whose frames the workers of a pool have queued and not flushed. Thread-safe. */
final class DeferredWrites {
  private static final long MAX_DELAY_NANOS = 1_000_000;

  private final Set<FrameWriter> writers = new CopyOnWriteArraySet<>();
  private volatile long flushNanos = System.nanoTime();

  void addWriter(FrameWriter writer) {
    writers.add(writer);
  }

  boolean isOverdue() {
    return System.nanoTime() - flushNanos > MAX_DELAY_NANOS;
  }

  void flushWriters() {
    flushNanos = System.nanoTime();
    writers.forEach(
        writer -> {
          // A frame that is queued after the removal adds its writer again.
          writers.remove(writer);
          writer.flushFrames();
        });
  }
}
