package org.vikela.core.routing.reach;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Finds the targets that most carried notes are for, with a fixed number of counters. */
final class TargetDemand {
  private static final int COUNTER_COUNT = 16;
  private static final int HALVING_COUNT = 1 << 10;

  private final int[] keys = new int[COUNTER_COUNT];
  private final int[] counts = new int[COUNTER_COUNT];

  /** Counts {@code key}; an untracked key wears down the smallest counter, then takes it over. */
  void recordDemand(int key) {
    int smallest = 0;
    for (int index = 0; index < COUNTER_COUNT; index++) {
      if (keys[index] == key) {
        if (++counts[index] == HALVING_COUNT) {
          Arrays.setAll(counts, other -> counts[other] / 2);
        }
        return;
      }
      smallest = counts[index] < counts[smallest] ? index : smallest;
    }
    if (--counts[smallest] <= 0) {
      keys[smallest] = key;
      counts[smallest] = 1;
    }
  }

  /** Returns the tracked keys, the most frequent first. */
  List<Integer> listKeys() {
    List<Integer> ranking = new ArrayList<>();
    for (int index = 0; index < COUNTER_COUNT; index++) {
      if (counts[index] > 0) {
        ranking.add(index);
      }
    }
    ranking.sort(Comparator.comparingInt(index -> -counts[index]));
    ranking.replaceAll(index -> keys[index]);
    return ranking;
  }
}
