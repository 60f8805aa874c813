package org.vikela.replay.scheduler;

import org.vikela.replay.plan.Stay;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;

/** The other replayers of a run. No method blocks; each may be called from any thread. */
public interface RemotePort {
  /** Returns whether this replayer is the home of {@code device}. */
  boolean isLocal(int device);

  /** Returns the index of the home replayer of {@code device}. */
  int getHome(int device);

  /** Calls {@link Scheduler#admitDevice} on the home replayer of {@code arbiterDevice}. */
  void delegateDevice(int arbiterDevice, Stay stay, Handover handover);

  /** Calls {@link Scheduler#returnDevice} on the device's home replayer. */
  void returnDevice(Stay stay, DeviceState state);

  /** Calls {@link Scheduler#saveCheckpoint} on the device's home replayer. */
  void forwardCheckpoint(Stay stay, DeviceState state);

  /** Calls {@link Scheduler#wakeParticipant} on the home replayer of {@code arbiterDevice}. */
  void forwardWake(int arbiterDevice, Stay stay, long timeMicros);

  /**
   * Reports that an encounter is blocked until a remote device's {@code stay} is admitted or
   * skipped. Called again for a stay only after a failure.
   */
  void reportBlocked(Stay stay);
}
