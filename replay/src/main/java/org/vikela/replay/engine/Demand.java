package org.vikela.replay.engine;

import java.util.List;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.plan.Stay;

/** What an {@link EncounterRun} needs before it can continue. */
public sealed interface Demand {
  /** The replies to {@code requests}. */
  record Steps(List<HandsetRequest> requests) implements Demand {}

  /** That {@code stay} is admitted or skipped. */
  record Arrival(Stay stay) implements Demand {}

  /** A time limit of {@code timeMicros} or more. */
  record Time(long timeMicros) implements Demand {}

  /** Nothing: every participant has been released. */
  record Finished() implements Demand {}
}
