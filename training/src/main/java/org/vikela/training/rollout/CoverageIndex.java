package org.vikela.training.rollout;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.vikela.scenario.Coverage;

/** Answers whether a device has mobile data at an instant. */
final class CoverageIndex {
  private final Map<Integer, NavigableMap<Long, Long>> intervalsByDevice = new HashMap<>();

  CoverageIndex(List<Coverage> coverage) {
    for (Coverage row : coverage) {
      intervalsByDevice
          .computeIfAbsent(row.device(), device -> new TreeMap<>())
          .put(row.startMicros(), row.endMicros());
    }
  }

  boolean isOnline(int device, long timeMicros) {
    NavigableMap<Long, Long> intervals = intervalsByDevice.get(device);
    Map.Entry<Long, Long> interval = intervals == null ? null : intervals.floorEntry(timeMicros);
    return interval != null && timeMicros < interval.getValue();
  }
}
