package org.vikela.replay.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.plan.Encounter;
import org.vikela.replay.plan.Stay;
import org.vikela.replay.radio.Medium;
import org.vikela.scenario.Attendance;

/** A change to an encounter's participants or range, which the trace fixes in advance. */
record TraceEntry(long timeMicros, @Nullable Stay arrival, Runnable action) {
  /**
   * Lists the changes by time. At one instant, everything begins before anything ends, so a link
   * survives when a contact ends as its devices enter a gathering.
   */
  static Deque<TraceEntry> listEntries(
      Encounter encounter,
      long durationMicros,
      Medium medium,
      Consumer<Stay> onBegin,
      Consumer<Stay> onEnd) {
    List<TraceEntry> entries = new ArrayList<>();
    BiConsumer<Long, Runnable> add =
        (timeMicros, action) ->
            entries.add(new TraceEntry(Math.min(timeMicros, durationMicros), null, action));
    List<Attendance> attendances = new ArrayList<>();
    encounter.gatherings().forEach(row -> attendances.addAll(row.attendances()));
    for (Stay stay : encounter.stays()) {
      entries.add(new TraceEntry(stay.startMicros(), stay, () -> onBegin.accept(stay)));
    }
    encounter
        .gatherings()
        .forEach(row -> add.accept(row.startMicros(), () -> medium.beginGathering(row)));
    attendances.forEach(row -> add.accept(row.startMicros(), () -> medium.beginAttendance(row)));
    encounter
        .contacts()
        .forEach(row -> add.accept(row.startMicros(), () -> medium.beginContact(row)));
    encounter.contacts().forEach(row -> add.accept(row.endMicros(), () -> medium.endContact(row)));
    attendances.forEach(row -> add.accept(row.endMicros(), () -> medium.endAttendance(row)));
    encounter
        .gatherings()
        .forEach(row -> add.accept(row.endMicros(), () -> medium.endGathering(row)));
    encounter.stays().forEach(stay -> add.accept(stay.endMicros(), () -> onEnd.accept(stay)));
    entries.sort(Comparator.comparingLong(TraceEntry::timeMicros));
    return new ArrayDeque<>(entries);
  }
}
