package org.vikela.analysis.scan;

import java.util.List;
import org.vikela.history.CommitEvent;

/** Follows one aspect of a device's flash through its commits. */
interface Tracker {
  /** Applies {@code event} if it concerns this tracker. */
  void applyEvent(CommitEvent event);

  /** Checks what must hold between commits. */
  default void finishCommit() {}

  /**
   * Discards what a disk fault at {@code lossMicros} destroyed, before the fencing commit applies.
   *
   * @param fenceEvents the events of the fencing commit, which restate what survived
   */
  default void discardLostState(long lossMicros, List<CommitEvent> fenceEvents) {}

  /** Checks progress at the end of the run. */
  default void finishRun() {}
}
