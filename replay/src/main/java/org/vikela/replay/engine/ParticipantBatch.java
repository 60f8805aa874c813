package org.vikela.replay.engine;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.handset.HandsetReply;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.handset.StepBatch;
import org.vikela.replay.time.ParallelLoop;

/** The steps of an encounter's participants that are due within one radio latency. */
final class ParticipantBatch implements StepBatch {
  private static final int REQUEST_WORK_MICROS = 3;
  private static final int REPLY_WORK_MICROS = 1;

  private final List<StepQueue.Step> steps;
  private final ParallelLoop loop;
  private final boolean[] hasActions;
  private @Nullable List<HandsetReply> storedReplies;

  ParticipantBatch(List<StepQueue.Step> steps, ParallelLoop loop) {
    this.steps = steps;
    this.loop = loop;
    hasActions = new boolean[steps.size()];
    for (StepQueue.Step step : steps) {
      step.participant().prepareBoot(step.timeMicros());
    }
  }

  @Override
  public int getStepCount() {
    return steps.size();
  }

  @Override
  public void runStep(int index, Function<HandsetRequest, HandsetReply> handset) {
    endStep(index, handset.apply(beginStep(steps.get(index))));
  }

  @Override
  public List<HandsetRequest> takeRequests() {
    return loop.mapItems(steps, steps.size() * REQUEST_WORK_MICROS, ParticipantBatch::beginStep);
  }

  @Override
  public void setReplies(List<HandsetReply> replies) {
    storedReplies = replies;
  }

  /** Applies any stored replies, and schedules the actions of all steps in their order. */
  void finishSteps() {
    List<HandsetReply> replies = storedReplies;
    if (replies != null) {
      loop.runIterations(
          steps.size(),
          steps.size() * REPLY_WORK_MICROS,
          index -> endStep(index, replies.get(index)));
    }
    for (int index = 0; index < steps.size(); index++) {
      if (hasActions[index]) {
        steps.get(index).participant().scheduleStepActions(steps.get(index).timeMicros());
      }
    }
  }

  private static HandsetRequest beginStep(StepQueue.Step step) {
    return step.participant().beginStep(step.timeMicros());
  }

  private void endStep(int index, HandsetReply reply) {
    StepQueue.Step step = steps.get(index);
    if (step.participant().endStep(step.timeMicros(), reply)) {
      hasActions[index] = true;
    }
  }
}
