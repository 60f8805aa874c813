package org.vikela.runtime;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.platform.DeviceOutput;
import org.vikela.core.platform.RadioEvent;

/**
 * Queues the radio events within {@link DeviceOutput#coalescingMicros} after a step. Not
 * thread-safe.
 */
final class EventCoalescer {
  /** The due time of a step that must not wait. */
  static final long IMMEDIATE = Long.MIN_VALUE;

  /** Bounds the heap that a fast link fills between two steps. */
  static final int MAX_QUEUED_BYTES = 2 << 20;

  private List<RadioEvent> events = new ArrayList<>();
  private long queuedBytes;
  private long intervalEndMicros = IMMEDIATE;

  static long countFrameBytes(List<RadioEvent> events) {
    long byteCount = 0;
    for (RadioEvent event : events) {
      if (event instanceof RadioEvent.FramesReceived received) {
        byteCount += received.frames().stream().mapToLong(frame -> frame.length).sum();
      }
    }
    return byteCount;
  }

  /** Sets the monotonic time until which events may stay queued. */
  void setIntervalEnd(long endMicros) {
    intervalEndMicros = endMicros;
  }

  /** Queues {@code added}, and returns the monotonic time at which their step is due. */
  long addEvents(List<RadioEvent> added) {
    events.addAll(added);
    queuedBytes += countFrameBytes(added);
    return queuedBytes < MAX_QUEUED_BYTES ? intervalEndMicros : IMMEDIATE;
  }

  /** Ends the interval, and returns the queued events, oldest first. */
  List<RadioEvent> takeEvents() {
    List<RadioEvent> taken = events;
    events = new ArrayList<>();
    queuedBytes = 0;
    intervalEndMicros = IMMEDIATE;
    return taken;
  }
}
