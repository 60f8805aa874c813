package org.vikela.core.message.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** A first-in, first-out queue for each {@link TrafficClass}. */
final class ClassQueues<T> {
  private final List<Deque<T>> queues = new ArrayList<>();

  ClassQueues() {
    TrafficClass.IN_ORDER.forEach(trafficClass -> queues.add(new ArrayDeque<>()));
  }

  Deque<T> getQueue(TrafficClass trafficClass) {
    return queues.get(trafficClass.ordinal());
  }

  int size() {
    int size = 0;
    for (Deque<T> queue : queues) {
      size += queue.size();
    }
    return size;
  }
}
