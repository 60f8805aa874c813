package org.vikela.replay.cluster.replayer;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.vikela.replay.cluster.config.PacedTime;
import org.vikela.replay.cluster.config.Timing;
import org.vikela.replay.engine.Pacer;
import org.vikela.runtime.driver.DaemonThreads;

/** Virtual time that follows the wall clock. It jumps forward on request, and never back. */
final class PaceClock implements Pacer {

  private record Waiter(long timeMicros, Runnable callback) {}

  private final Timing timing;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::timeMicros));
  private final PacedTime time;
  private final ClockJumps jumps;

  PaceClock(Timing timing) {
    this.timing = timing;
    time = new PacedTime(timing, System::nanoTime);
    jumps = new ClockJumps(timing);
  }

  void start() {
    time.start();
    DaemonThreads.startThread(
        "pacer",
        () -> {
          while (true) {
            takeDueWaiter().callback().run();
          }
        });
  }

  /** Returns 0 in a run that is not paced, where each device has its own present. */
  long getPresentMicros() {
    return time.getPresentMicros();
  }

  ClockJumps getJumps() {
    return jumps;
  }

  /** Adopts {@code presentMicros} if it is later, and returns whether the devices must reboot. */
  synchronized boolean advanceTo(long presentMicros) {
    boolean recorded = timing.isPaced() && jumps.recordJump(getPresentMicros(), presentMicros);
    time.advanceTo(presentMicros);
    notifyAll();
    return recorded;
  }

  @Override
  public long getLimitMicros() {
    return timing.isPaced() ? getPresentMicros() : Long.MAX_VALUE;
  }

  @Override
  public synchronized void runWhenReached(long timeMicros, Runnable callback) {
    waiters.add(new Waiter(timeMicros, callback));
    if (waiters.element().timeMicros() == timeMicros) {
      notifyAll();
    }
  }

  private synchronized Waiter takeDueWaiter() {
    try {
      while (waiters.isEmpty() || waiters.element().timeMicros() > getLimitMicros()) {
        if (waiters.isEmpty()) {
          wait();
        } else {
          double wallMicros = (waiters.element().timeMicros() - getLimitMicros()) / timing.speed();
          TimeUnit.MICROSECONDS.timedWait(this, (long) Math.ceil(wallMicros));
        }
      }
      return waiters.remove();
    } catch (InterruptedException e) {
      throw new IllegalStateException("the pacer thread was interrupted", e);
    }
  }
}
