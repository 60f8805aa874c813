package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.vikela.replay.energy.RadioMode;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.time.WakeSchedule;

/**
 * A radio's modes and schedules since its stay began, so that a burst or a batch of beacons can be
 * resolved once, at its end. A query costs the changes and windows since its start.
 */
final class RadioTimeline {
  /** The radio's configuration from {@code startMicros} until the next segment. */
  record Segment(long startMicros, RadioMode mode, WakeSchedule schedule, byte[] payload) {
    long findNextBeacon(long timeMicros) {
      return mode == RadioMode.OFF ? EventQueue.NEVER : schedule.findNextBeacon(timeMicros);
    }

    long findListenStart(long timeMicros) {
      if (mode == RadioMode.OFF) {
        return EventQueue.NEVER;
      }
      return mode.isAlwaysListening() ? timeMicros : schedule.findListenStart(timeMicros);
    }

    /** Returns when listening that is under way at {@code timeMicros} ends, at most the limit. */
    long findListenEnd(long timeMicros, long limitMicros) {
      return mode.isAlwaysListening()
          ? limitMicros
          : schedule.findListenEnd(timeMicros, limitMicros);
    }

    Beacon createBeacon(int address, long timeMicros) {
      return new Beacon(
          address, timeMicros, schedule.getClock().toMonotonicMicros(timeMicros), payload);
    }
  }

  private final List<Segment> segments = new ArrayList<>();
  private Segment current;

  /** The last {@link #listBeacons} found that no beacon starts between these two times. */
  private long silentFromMicros;

  private long silentUntilMicros = Long.MIN_VALUE;

  RadioTimeline(Segment first) {
    current = first;
    segments.add(first);
  }

  Segment getCurrent() {
    return current;
  }

  void appendSegment(Segment next) {
    if (!next.schedule().equals(current.schedule()) || current.mode() == RadioMode.OFF) {
      silentUntilMicros = Math.min(silentUntilMicros, next.startMicros());
    }
    if (next.startMicros() == current.startMicros()) {
      segments.remove(segments.size() - 1);
    }
    segments.add(next);
    current = next;
  }

  /** Returns the maximal listening intervals within the given one, as start and end pairs. */
  LongList listListeningIntervals(long startMicros, long endMicros) {
    LongList bounds = new LongArrayList(2);
    for (int index = findSegmentIndex(startMicros); index < segments.size(); index++) {
      Segment segment = segments.get(index);
      long limitMicros = Math.min(endMicros, getEndMicros(index));
      long openMicros = segment.findListenStart(Math.max(startMicros, segment.startMicros()));
      while (openMicros < limitMicros) {
        long closeMicros = segment.findListenEnd(openMicros, limitMicros);
        if (!bounds.isEmpty() && bounds.getLong(bounds.size() - 1) == openMicros) {
          bounds.set(bounds.size() - 1, closeMicros);
        } else {
          bounds.add(openMicros);
          bounds.add(closeMicros);
        }
        openMicros =
            closeMicros < limitMicros ? segment.findListenStart(closeMicros + 1) : limitMicros;
      }
    }
    return bounds;
  }

  /** Returns false only if no beacon starts within the interval. Reads no other object. */
  boolean mayHaveBeacons(long startMicros, long endMicros) {
    return startMicros < silentFromMicros || endMicros > silentUntilMicros;
  }

  /** Returns the beacons that start within the interval. */
  List<Beacon> listBeacons(int address, long startMicros, long endMicros) {
    List<Beacon> beacons = new ArrayList<>();
    silentFromMicros = Math.max(startMicros, endMicros);
    silentUntilMicros = EventQueue.NEVER;
    for (int index = findSegmentIndex(startMicros); index < segments.size(); index++) {
      Segment segment = segments.get(index);
      long limitMicros = Math.min(endMicros, getEndMicros(index));
      long timeMicros = segment.findNextBeacon(Math.max(startMicros, segment.startMicros()));
      while (timeMicros < limitMicros) {
        beacons.add(segment.createBeacon(address, timeMicros));
        timeMicros = segment.findNextBeacon(timeMicros + 1);
      }
      if (timeMicros < getEndMicros(index)) {
        silentUntilMicros = Math.min(silentUntilMicros, timeMicros);
      }
    }
    return beacons;
  }

  private int findSegmentIndex(long timeMicros) {
    int index = segments.size() - 1;
    while (index > 0 && segments.get(index).startMicros() > timeMicros) {
      index--;
    }
    return index;
  }

  private long getEndMicros(int index) {
    return index + 1 < segments.size() ? segments.get(index + 1).startMicros() : EventQueue.NEVER;
  }
}
