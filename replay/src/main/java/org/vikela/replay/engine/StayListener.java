package org.vikela.replay.engine;

import org.vikela.replay.plan.Stay;
import org.vikela.replay.state.DeviceState;

/** Receives the states of an encounter's participants. */
public interface StayListener {
  /** The stay has ended, and the device continues from {@code state}. */
  void onReleased(Stay stay, DeviceState state);

  /**
   * A state from within the stay, about once in a virtual hour. It omits the device's links, so it
   * can be resumed only through {@link DeviceState#suspendUntil}.
   */
  void onCheckpoint(Stay stay, DeviceState state);
}
