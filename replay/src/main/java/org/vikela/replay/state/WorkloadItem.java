package org.vikela.replay.state;

import org.vikela.replay.handset.NumberedOperation;

/** Something that the scenario does to a device at a true time. */
public sealed interface WorkloadItem {
  long timeMicros();

  /** A fault begins or ends. */
  record ChangeCondition(long timeMicros, Condition condition) implements WorkloadItem {}

  /** An operation, which waits if the device is not running. */
  record SubmitOperation(long timeMicros, NumberedOperation operation) implements WorkloadItem {}
}
