package org.vikela.replay.engine;

import static org.vikela.replay.time.EventQueue.NEVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time of each participant's next step. An update costs O(1), and those of distinct
 * participants may run in parallel; a batch costs a scan of one array.
 */
final class StepQueue {
  /** A step that is due at the true time {@code timeMicros}. */
  record Step(long timeMicros, int device, Participant participant) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      int order = Long.compare(timeMicros, other.timeMicros);
      return order != 0 ? order : Integer.compare(device, other.device);
    }
  }

  /** A participant's entry in the queue. */
  final class Slot {
    private final Participant participant;
    private final int device;
    private int index;

    private Slot(Participant participant, int device, int index) {
      this.participant = participant;
      this.device = device;
      this.index = index;
    }

    /** Replaces the participant's step; {@code timeMicros} may be never. */
    void setDueTime(long timeMicros) {
      dueMicros[index] = timeMicros;
      if (timeMicros < lowerBoundMicros.get()) {
        lowerBoundMicros.accumulateAndGet(timeMicros, Math::min);
      }
    }

    /** Removes this slot, which must not be used again. */
    void release() {
      Slot last = slots.remove(slots.size() - 1);
      if (last.index != index) {
        dueMicros[index] = dueMicros[last.index];
        last.index = index;
        slots.set(index, last);
      }
      index = -1;
    }
  }

  private final List<Slot> slots = new ArrayList<>(2);

  /** No step is due before this time. */
  private final AtomicLong lowerBoundMicros = new AtomicLong(NEVER);

  private long[] dueMicros = new long[2];

  /** Adds a participant that has no step yet. */
  Slot allocateSlot(Participant participant, int device) {
    Slot slot = new Slot(participant, device, slots.size());
    slots.add(slot);
    if (slot.index == dueMicros.length) {
      dueMicros = Arrays.copyOf(dueMicros, 2 * dueMicros.length);
    }
    dueMicros[slot.index] = NEVER;
    return slot;
  }

  /** Returns the time of the first step if that is before {@code limitMicros}, else never. */
  long findStepBefore(long limitMicros) {
    if (lowerBoundMicros.get() >= limitMicros) {
      return NEVER;
    }
    long firstMicros = NEVER;
    for (int index = 0; index < slots.size(); index++) {
      firstMicros = Math.min(firstMicros, dueMicros[index]);
    }
    lowerBoundMicros.setPlain(firstMicros);
    return firstMicros < limitMicros ? firstMicros : NEVER;
  }

  /**
   * Removes the steps due now, and those due within one radio latency: no frame that these steps
   * send can arrive before then, so they are independent. They are sorted by time, then device.
   */
  List<Step> takeBatch(long nowMicros, long horizonMicros) {
    List<Step> batch = new ArrayList<>();
    for (int index = 0; index < slots.size(); index++) {
      long timeMicros = dueMicros[index];
      if (timeMicros <= horizonMicros) {
        Slot slot = slots.get(index);
        if (timeMicros == nowMicros || slot.participant.canStepAhead(timeMicros)) {
          dueMicros[index] = NEVER;
          batch.add(new Step(timeMicros, slot.device, slot.participant));
        }
      }
    }
    batch.sort(null);
    return batch;
  }
}
