package org.vikela.runtime;

import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.vikela.core.platform.RadioEvent;

/**
 * Passes large deliveries of frames to a listener one at a time, and all others at once. At the
 * device's lock a call, a handshake or a single note then waits for one bulk step, however many
 * links bring a backlog. Thread-safe.
 */
final class BulkGate implements Consumer<List<RadioEvent>> {
  /** Several typical notes. A delivery with more frame bytes waits for its turn. */
  static final int MAX_INTERACTIVE_BYTES = 16 << 10;

  private final ReentrantLock lock = new ReentrantLock(true);
  private final Consumer<List<RadioEvent>> listener;

  BulkGate(Consumer<List<RadioEvent>> listener) {
    this.listener = listener;
  }

  @Override
  public void accept(List<RadioEvent> events) {
    if (EventCoalescer.countFrameBytes(events) <= MAX_INTERACTIVE_BYTES) {
      listener.accept(events);
      return;
    }
    lock.lock();
    try {
      listener.accept(events);
    } finally {
      lock.unlock();
    }
  }
}
