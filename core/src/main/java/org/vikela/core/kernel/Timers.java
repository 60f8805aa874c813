package org.vikela.core.kernel;

import java.util.Comparator;
import java.util.TreeSet;

/** A device's timers. They are soft state; each expiry costs the host a step, so use few. */
public final class Timers {
  private final DeviceClock clock;
  private final TreeSet<Timer> pending =
      new TreeSet<>(
          Comparator.<Timer>comparingLong(timer -> timer.dueMicros)
              .thenComparingLong(timer -> timer.id));
  private long nextId;

  Timers(DeviceClock clock) {
    this.clock = clock;
  }

  /** Returns a timer that is not yet scheduled. */
  public Timer createTimer(Runnable action) {
    return new Timer(nextId++, action);
  }

  /** Runs the timers that are due, including those that they schedule for now. */
  public void runDueTimers() {
    while (getNextDueMicros() <= clock.getMonotonicMicros()) {
      Timer timer = pending.first();
      timer.cancel();
      timer.action.run();
    }
  }

  public long getNextDueMicros() {
    return pending.isEmpty() ? Long.MAX_VALUE : pending.first().dueMicros;
  }

  /** A reusable one-shot timer. Scheduling it replaces its previous due time. */
  public final class Timer {
    private final long id;
    private final Runnable action;
    private long dueMicros = Long.MAX_VALUE;

    private Timer(long id, Runnable action) {
      this.id = id;
      this.action = action;
    }

    public void scheduleAt(long monotonicMicros) {
      cancel();
      dueMicros = monotonicMicros;
      if (isScheduled()) {
        pending.add(this);
      }
    }

    /** With a {@code delayMicros} of 0, the action runs after the current step's events. */
    public void scheduleAfter(long delayMicros) {
      scheduleAt(clock.getMonotonicMicros() + delayMicros);
    }

    /** Runs the action once {@link DeviceClock#getAgeMicros} has reached {@code ageMicros}. */
    public void scheduleAtAge(long ageMicros) {
      scheduleAt(ageMicros == Long.MAX_VALUE ? ageMicros : clock.toMonotonicMicros(ageMicros));
    }

    public boolean isScheduled() {
      return dueMicros != Long.MAX_VALUE;
    }

    public void cancel() {
      if (isScheduled()) {
        pending.remove(this);
        dueMicros = Long.MAX_VALUE;
      }
    }
  }
}
