package org.vikela.replay.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.vikela.replay.state.Condition;
import org.vikela.scenario.Fault;
import org.vikela.scenario.FaultKind;

/** A device's {@link Condition} over time, from faults that may overlap. */
final class FaultTimeline {
  private record Transition(long timeMicros, Fault fault, boolean begins) {}

  private final NavigableMap<Long, Condition> conditions = new TreeMap<>();

  FaultTimeline(List<Fault> faults) {
    List<Transition> transitions = new ArrayList<>();
    for (Fault fault : faults) {
      transitions.add(new Transition(fault.timeMicros(), fault, true));
      transitions.add(new Transition(fault.timeMicros() + fault.durationMicros(), fault, false));
    }
    transitions.sort(Comparator.comparingLong(Transition::timeMicros));
    Map<FaultKind, Integer> activeCounts = new EnumMap<>(FaultKind.class);
    Predicate<FaultKind> isActive = kind -> activeCounts.getOrDefault(kind, 0) > 0;
    int crashCount = 0;
    long wallStepMicros = 0;
    for (Transition transition : transitions) {
      FaultKind effect = getEffect(transition.fault().kind());
      activeCounts.merge(effect, transition.begins() ? 1 : -1, Integer::sum);
      if (transition.begins() && effect == FaultKind.CRASH) {
        crashCount++;
      } else if (transition.begins() && effect == FaultKind.CLOCK_STEP) {
        wallStepMicros += transition.fault().valueMicros();
      }
      conditions.put(
          transition.timeMicros(),
          new Condition(
              isActive.test(FaultKind.CRASH),
              isActive.test(FaultKind.PAUSE),
              isActive.test(FaultKind.RADIO_OFF),
              isActive.test(FaultKind.DISK_FULL),
              crashCount,
              wallStepMicros));
    }
  }

  /** Returns each condition by the time at which it begins. */
  Map<Long, Condition> getConditions() {
    return conditions;
  }

  /** Returns the first time at or after {@code timeMicros} at which the device runs. */
  long findRunningMicros(long timeMicros) {
    Map.Entry<Long, Condition> entry = conditions.floorEntry(timeMicros);
    while (entry != null && (entry.getValue().crashed() || entry.getValue().paused())) {
      entry = conditions.higherEntry(entry.getKey());
    }
    return entry == null ? timeMicros : Math.max(timeMicros, entry.getKey());
  }

  /** A disk is replaced while the device is down. */
  private static FaultKind getEffect(FaultKind kind) {
    return kind == FaultKind.DISK_WIPE || kind == FaultKind.DISK_ROLLBACK ? FaultKind.CRASH : kind;
  }
}
