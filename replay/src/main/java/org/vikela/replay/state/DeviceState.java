package org.vikela.replay.state;

import java.util.List;

/**
 * A device as the engine sees it at the true time {@code timeMicros}, when it has no link.
 * Everything before that time has happened, and nothing at or after it has. Immutable.
 */
public record DeviceState(
    int device, long timeMicros, ProcessState process, RadioState radio, LedgerState ledger) {
  /** Returns the state at the start of a run. */
  public static DeviceState createInitial(int device) {
    return new DeviceState(
        device, 0, ProcessState.INITIAL, RadioState.INITIAL, LedgerState.INITIAL);
  }

  /** Returns the earliest time of the device's next step. */
  public long getResumeMicros() {
    return Math.max(timeMicros, process.busyUntilMicros());
  }

  /**
   * Returns this state for a device that may have run beyond it, as after the loss of a replayer.
   * The device is out of range until {@code resumeMicros}, and is then rebooted. Operations that it
   * has already run are not run again.
   */
  public DeviceState suspendUntil(long resumeMicros) {
    return new DeviceState(
        device,
        timeMicros,
        new ProcessState(
            process.condition(),
            false,
            process.clockOriginMicros(),
            process.nextTimerMicros(),
            resumeMicros,
            process.peakStateBytes(),
            new ProcessState.Backlog(process.backlog().operations(), List.of(), List.of())),
        RadioState.INITIAL,
        ledger);
  }
}
