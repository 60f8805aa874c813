package org.vikela.core.kernel;

import java.util.ArrayList;
import java.util.List;

/**
 * A device's timers. They are soft state; each expiry costs the host a step, so use few. Scheduling
 * takes logarithmic time.
 */
public final class Timers {
  private static final int NOT_PENDING = -1;

  private final DeviceClock clock;

  /** A binary heap: the earliest timer first, and of equal ones the first that was created. */
  private final List<Timer> pending = new ArrayList<>();

  private long nextId;
  private long ageGranularityMicros = 1;
  private long coalescingMicros;

  Timers(DeviceClock clock) {
    this.clock = clock;
  }

  /** Returns a timer that is not yet scheduled. */
  public Timer createTimer(Runnable action) {
    return new Timer(nextId++, action);
  }

  /** Returns a timer that a full store does not hold, because {@code action} needs no commit. */
  public Timer createRadioTimer(Runnable action) {
    Timer timer = createTimer(action);
    timer.isRadioTimer = true;
    return timer;
  }

  /** Rounds later calls of {@link Timer#scheduleAtAge} up, so that many expiries share one wake. */
  public void setAgeGranularity(long granularityMicros) {
    ageGranularityMicros = granularityMicros;
  }

  /** Allows the host to delay timers and radio events by up to {@code intervalMicros}. */
  public void setCoalescingMicros(long intervalMicros) {
    coalescingMicros = intervalMicros;
  }

  public long getCoalescingMicros() {
    return coalescingMicros;
  }

  /** Runs the timers that are due, including those that they schedule for now. */
  public void runDueTimers() {
    while (getNextDueMicros() <= clock.getMonotonicMicros()) {
      Timer timer = pending.get(0);
      timer.cancel();
      timer.action.run();
    }
  }

  /** Runs each radio timer that is due once. */
  public void runDueRadioTimers() {
    for (Timer timer : new ArrayList<>(pending)) {
      if (timer.isRadioTimer
          && timer.isScheduled()
          && timer.dueMicros <= clock.getMonotonicMicros()) {
        timer.cancel();
        timer.action.run();
      }
    }
  }

  public long getNextDueMicros() {
    return pending.isEmpty() ? Long.MAX_VALUE : pending.get(0).dueMicros;
  }

  /** Returns when the next step is due if only radio timers run before {@code heldUntilMicros}. */
  public long getNextStepMicros(long heldUntilMicros) {
    if (heldUntilMicros <= getNextDueMicros()) {
      return getNextDueMicros();
    }
    long stepMicros = heldUntilMicros;
    for (Timer timer : pending) {
      if (timer.isRadioTimer) {
        stepMicros = Math.min(stepMicros, timer.dueMicros);
      }
    }
    return stepMicros;
  }

  /** Moves {@code timer} from {@code startIndex}, which is vacant, to its position in the heap. */
  private void siftTimer(Timer timer, int startIndex) {
    int index = startIndex;
    while (index > 0 && timer.precedes(pending.get((index - 1) / 2))) {
      storeTimer(pending.get((index - 1) / 2), index);
      index = (index - 1) / 2;
    }
    for (int child = 2 * index + 1; child < pending.size(); child = 2 * index + 1) {
      if (child + 1 < pending.size() && pending.get(child + 1).precedes(pending.get(child))) {
        child++;
      }
      if (!pending.get(child).precedes(timer)) {
        break;
      }
      storeTimer(pending.get(child), index);
      index = child;
    }
    storeTimer(timer, index);
  }

  private void storeTimer(Timer timer, int index) {
    pending.set(index, timer);
    timer.index = index;
  }

  private void removeTimer(Timer timer) {
    Timer last = pending.remove(pending.size() - 1);
    if (timer.index < pending.size()) {
      siftTimer(last, timer.index);
    }
    timer.index = NOT_PENDING;
  }

  /** A reusable one-shot timer. Scheduling it replaces its previous due time. */
  public final class Timer {
    private final long id;
    private final Runnable action;
    private int index = NOT_PENDING;
    private long dueMicros;
    private boolean isRadioTimer;

    private Timer(long id, Runnable action) {
      this.id = id;
      this.action = action;
    }

    public void scheduleAt(long monotonicMicros) {
      if (monotonicMicros == Long.MAX_VALUE) {
        cancel();
        return;
      }
      dueMicros = Math.max(clock.getMonotonicMicros(), monotonicMicros);
      if (!isScheduled()) {
        index = pending.size();
        pending.add(this);
      }
      siftTimer(this, index);
    }

    private boolean precedes(Timer other) {
      return dueMicros != other.dueMicros ? dueMicros < other.dueMicros : id < other.id;
    }

    /** With a {@code delayMicros} of 0, the action runs after the current step's events. */
    public void scheduleAfter(long delayMicros) {
      scheduleAt(clock.getMonotonicMicros() + delayMicros);
    }

    /** Runs the action once {@link DeviceClock#getAgeMicros} has reached {@code ageMicros}. */
    public void scheduleAtAge(long ageMicros) {
      scheduleAt(
          ageMicros == Long.MAX_VALUE
              ? ageMicros
              : clock.toMonotonicMicros(
                  ageMicros + Math.floorMod(-ageMicros, ageGranularityMicros)));
    }

    public boolean isScheduled() {
      return index != NOT_PENDING;
    }

    public void cancel() {
      if (isScheduled()) {
        removeTimer(this);
      }
    }
  }
}
