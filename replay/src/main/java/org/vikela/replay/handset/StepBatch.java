package org.vikela.replay.handset;

import java.util.List;
import java.util.function.Function;

/**
 * Independent steps of distinct devices. A {@link BatchRunner} either calls {@link #runStep} once
 * for each index, or exchanges all requests for all replies.
 */
public interface StepBatch {
  int getStepCount();

  /** Passes one request to {@code handset}, and applies its reply. Indexes may run in parallel. */
  void runStep(int index, Function<HandsetRequest, HandsetReply> handset);

  /** Returns the requests. Call this once. */
  List<HandsetRequest> takeRequests();

  /** Stores the replies, in the order of the requests, from any thread. */
  void setReplies(List<HandsetReply> replies);
}
