package org.vikela.replay.cluster.transport;

import java.util.ArrayList;
import java.util.List;

/**
 * Lets the frames that a reader thread sends in answer to a burst of messages share system calls. A
 * loopback write costs about as much as handling a message.
 */
public final class WriteCoalescer {
  /** Bounds the delay of a frame to about a millisecond. */
  private static final int MAX_HELD_FRAME_COUNT = 48;

  private static final ThreadLocal<WriteCoalescer> CURRENT =
      ThreadLocal.withInitial(WriteCoalescer::new);

  /** Has one element for each held frame. */
  private final List<FrameWriter> writers = new ArrayList<>();

  private boolean holding;

  private WriteCoalescer() {}

  static WriteCoalescer getForCurrentThread() {
    return CURRENT.get();
  }

  /** Runs {@code action}, which must not block, with the frames that it sends coalesced. */
  public static void runCoalesced(Runnable action) {
    WriteCoalescer coalescer = getForCurrentThread();
    coalescer.holdFrames();
    action.run();
    coalescer.releaseFrames();
  }

  /** Delays frames until {@link #releaseFrames}, which the thread must call before it blocks. */
  void holdFrames() {
    holding = true;
  }

  void releaseFrames() {
    holding = false;
    flushWriters();
  }

  /** Called once for each frame that this thread has queued on {@code writer}. */
  void requestFlush(FrameWriter writer) {
    writers.add(writer);
    if (!holding || writers.size() >= MAX_HELD_FRAME_COUNT) {
      flushWriters();
    }
  }

  /** Leaves the held frames to whichever thread flushes {@code deferred}. */
  void deferFrames(DeferredWrites deferred) {
    writers.forEach(deferred::addWriter);
    writers.clear();
  }

  private void flushWriters() {
    writers.forEach(FrameWriter::flushFrames);
    writers.clear();
  }
}
