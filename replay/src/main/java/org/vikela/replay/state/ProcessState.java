package org.vikela.replay.state;

import java.util.List;
import org.vikela.core.platform.RadioCommand;
import org.vikela.replay.handset.NumberedOperation;

/**
 * What the engine knows of a device's program. Times are true times unless stated otherwise.
 *
 * @param booted false if the next step must reboot the device
 * @param clockOriginMicros the hardware clock minus the monotonic clock
 * @param nextTimerMicros the time of the next step that the device asked for
 * @param busyUntilMicros the end of the last step's commits, or of a period of unavailability
 * @param backlog what is in transit between the engine and the device
 */
public record ProcessState(
    Condition condition,
    boolean booted,
    long clockOriginMicros,
    long nextTimerMicros,
    long busyUntilMicros,
    long peakStateBytes,
    Backlog backlog) {
  static final ProcessState INITIAL =
      new ProcessState(
          Condition.HEALTHY, false, 0, 0, 0, 0, new Backlog(List.of(), List.of(), List.of()));

  /** The input of the next steps, and the commands that wait for {@code busyUntilMicros}. */
  public record Backlog(
      List<NumberedOperation> operations, List<TimedEvent> events, List<RadioCommand> commands) {}
}
