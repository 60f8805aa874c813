package org.vikela.replay.handset;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Steps handsets in this process or in others. Called from the scheduler's executor. */
@FunctionalInterface
public interface HandsetDriver {
  /**
   * Starts {@code requests}, which are for distinct devices and may run in parallel, without
   * waiting for another thread or process. A failed future fails the run.
   *
   * @return the replies in the order of {@code requests}
   */
  CompletableFuture<List<HandsetReply>> stepHandsets(List<HandsetRequest> requests);
}
