package org.vikela.replay.time;

import java.util.PriorityQueue;

/** The true time of an encounter and its future actions. Equal times run in insertion order. */
public final class EventQueue {
  /** The time of something that does not happen. */
  public static final long NEVER = Long.MAX_VALUE;

  private record Event(long timeMicros, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long nextSequence;

  public long getNowMicros() {
    return nowMicros;
  }

  public long getNextEventMicros() {
    Event next = events.peek();
    return next == null ? NEVER : next.timeMicros();
  }

  /** Runs {@code action} at {@code timeMicros}, or now if that has passed. */
  public void scheduleAction(long timeMicros, Runnable action) {
    events.add(new Event(Math.max(nowMicros, timeMicros), nextSequence++, action));
  }

  /** Moves the time forward; the caller has run every earlier event. */
  public void advanceTo(long timeMicros) {
    nowMicros = timeMicros;
  }

  public void runNextEvent() {
    events.remove().action().run();
  }
}
