package org.vikela.replay.cluster.replayer;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.vikela.replay.plan.Stay;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Scenario;

/** When each local device can reach another, by radio, uplink or modem. Immutable. */
final class ContactIndex {
  /** The starts and ends of a device's disjoint intervals, alternating and strictly ascending. */
  private final Int2ObjectMap<LongArrayList> boundsByDevice = new Int2ObjectOpenHashMap<>();

  private final long durationMicros;

  ContactIndex(Scenario slice, IntPredicate isLocal) {
    durationMicros = slice.durationMicros();
    List<Stay> intervals = new ArrayList<>();
    slice
        .contacts()
        .forEach(
            row -> {
              intervals.add(new Stay(row.deviceA(), row.startMicros(), row.endMicros()));
              intervals.add(new Stay(row.deviceB(), row.startMicros(), row.endMicros()));
            });
    slice.gatherings().stream()
        .flatMap(gathering -> gathering.attendances().stream())
        .forEach(row -> intervals.add(new Stay(row.device(), row.startMicros(), row.endMicros())));
    slice
        .coverage()
        .forEach(row -> intervals.add(new Stay(row.device(), row.startMicros(), row.endMicros())));
    for (NarrowbandLink row : slice.links()) {
      intervals.add(new Stay(row.deviceA(), row.startMicros(), row.endMicros()));
      intervals.add(new Stay(row.deviceB(), row.startMicros(), row.endMicros()));
    }
    for (int device = 0; device < slice.devices().size(); device++) {
      if (slice.devices().get(device).hub()) {
        intervals.add(new Stay(device, 0, durationMicros));
      }
    }
    intervals.stream()
        .filter(
            interval ->
                isLocal.test(interval.device()) && interval.startMicros() < interval.endMicros())
        .sorted(Comparator.comparingLong(Stay::startMicros))
        .forEach(this::addInterval);
  }

  /**
   * Returns {@code timeMicros} if {@code device} is in a contact, else its next, else the end of
   * the run.
   */
  long findContactMicros(int device, long timeMicros) {
    LongArrayList bounds = boundsByDevice.get(device);
    if (bounds == null) {
      return durationMicros;
    }
    int found = Arrays.binarySearch(bounds.elements(), 0, bounds.size(), timeMicros);
    int passedCount = found >= 0 ? found + 1 : -found - 1;
    if (passedCount % 2 == 1) {
      return timeMicros;
    }
    return passedCount < bounds.size() ? bounds.getLong(passedCount) : durationMicros;
  }

  private void addInterval(Stay interval) {
    LongArrayList bounds =
        boundsByDevice.computeIfAbsent(interval.device(), device -> new LongArrayList());
    int lastIndex = bounds.size() - 1;
    if (lastIndex > 0 && bounds.getLong(lastIndex) >= interval.startMicros()) {
      bounds.set(lastIndex, Math.max(bounds.getLong(lastIndex), interval.endMicros()));
    } else {
      bounds.add(interval.startMicros());
      bounds.add(interval.endMicros());
    }
  }
}
