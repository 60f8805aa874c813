package org.vikela.replay.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.vikela.replay.settings.RunSettings;
import org.vikela.replay.time.EventQueue;

/** The next step of each participant, by time and then device. */
final class StepQueue {
  /** A step that is due at the true time {@code timeMicros}. */
  record Step(long timeMicros, int device, Participant participant) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      int order = Long.compare(timeMicros, other.timeMicros);
      return order != 0 ? order : Integer.compare(device, other.device);
    }
  }

  private final RunSettings settings;
  private final TreeSet<Step> steps = new TreeSet<>();
  private final Map<Participant, Step> stepsByParticipant = new HashMap<>();

  StepQueue(RunSettings settings) {
    this.settings = settings;
  }

  long getCommitMicros() {
    return settings.commitMicros();
  }

  long getNextStepMicros() {
    return steps.isEmpty() ? EventQueue.NEVER : steps.first().timeMicros();
  }

  void setDueTime(Participant participant, long timeMicros) {
    Step previous = stepsByParticipant.remove(participant);
    if (previous != null) {
      steps.remove(previous);
    }
    if (timeMicros != EventQueue.NEVER) {
      Step step = new Step(timeMicros, participant.getStay().device(), participant);
      stepsByParticipant.put(participant, step);
      steps.add(step);
    }
  }

  /**
   * Removes the steps due now, and those due within one radio latency: no frame that these steps
   * send can arrive before then, so they are independent.
   */
  List<Step> takeBatch(long nowMicros, long horizonMicros) {
    List<Step> batch = new ArrayList<>();
    for (Iterator<Step> iterator = steps.iterator(); iterator.hasNext(); ) {
      Step step = iterator.next();
      if (step.timeMicros() > horizonMicros) {
        break;
      }
      if (step.timeMicros() == nowMicros || step.participant().canStepAhead(step.timeMicros())) {
        iterator.remove();
        stepsByParticipant.remove(step.participant());
        batch.add(step);
      }
    }
    return batch;
  }
}
