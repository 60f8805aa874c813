package org.vikela.replay.plan;

import static org.vikela.replay.time.EventQueue.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.vikela.replay.state.Signal;
import org.vikela.scenario.Coverage;

/** When one device has a network. Immutable. */
public final class SignalTimeline {
  /** A server's 100 Mbit/s, for each of its uplinks. */
  private static final long HUB_BYTES_PER_SECOND = 12_500_000;

  private final NavigableMap<Long, Signal> signalsByEnd = new TreeMap<>();

  /** Takes the device's {@code rows}, which are disjoint and sorted by time. */
  SignalTimeline(List<Coverage> rows) {
    for (int first = 0, last = 0; last < rows.size(); last++) {
      long endMicros = rows.get(last).endMicros();
      if (last + 1 == rows.size() || rows.get(last + 1).startMicros() > endMicros) {
        long startMicros = rows.get(first).startMicros();
        for (Coverage row : rows.subList(first, last + 1)) {
          signalsByEnd.put(
              row.endMicros(),
              new Signal(
                  row.startMicros(),
                  row.endMicros(),
                  row.bytesPerSecond(),
                  startMicros,
                  endMicros));
        }
        first = last + 1;
      }
    }
  }

  static SignalTimeline createForHub(int device) {
    return new SignalTimeline(List.of(new Coverage(0, NEVER, device, HUB_BYTES_PER_SECOND)));
  }

  /** Returns the signals that overlap the interval, and the one that follows. */
  public List<Signal> listSignals(long startMicros, long endMicros) {
    if (signalsByEnd.isEmpty()) {
      return List.of();
    }
    List<Signal> signals = new ArrayList<>(2);
    for (Signal signal : signalsByEnd.tailMap(startMicros, false).values()) {
      signals.add(signal);
      if (signal.endMicros() > endMicros) {
        break;
      }
    }
    return signals;
  }

  /** Returns the first signal after {@code timeMicros}, as if there were none before then. */
  public List<Signal> listSignalsAfter(long timeMicros) {
    return listSignals(timeMicros, timeMicros).stream()
        .map(
            signal ->
                new Signal(
                    Math.max(timeMicros, signal.startMicros()),
                    signal.endMicros(),
                    signal.bytesPerSecond(),
                    signal.coverageStartMicros(),
                    signal.coverageEndMicros()))
        .toList();
  }

  /** Returns the first time at or after {@code timeMicros} with a signal, or never. */
  public long findCoveredMicros(long timeMicros) {
    Map.Entry<Long, Signal> next = signalsByEnd.higherEntry(timeMicros);
    return next == null ? NEVER : Math.max(timeMicros, next.getValue().startMicros());
  }
}
