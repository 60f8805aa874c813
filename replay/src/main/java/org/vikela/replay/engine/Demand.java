package org.vikela.replay.engine;

import org.vikela.replay.handset.StepBatch;
import org.vikela.replay.plan.Stay;

/** What an {@link EncounterRun} needs before it can continue. */
public sealed interface Demand {
  /** That {@code batch} is run. */
  record Steps(StepBatch batch) implements Demand {}

  /** That {@code stay} is admitted or skipped. */
  record Arrival(Stay stay) implements Demand {}

  /** A time limit of {@code timeMicros} or more. */
  record Time(long timeMicros) implements Demand {}

  /** The grant that the encounter's group has asked for. */
  record Packets() implements Demand {}

  /** Nothing: every participant has been released. */
  record Finished() implements Demand {}
}
