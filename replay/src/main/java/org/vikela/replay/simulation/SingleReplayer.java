package org.vikela.replay.simulation;

import org.vikela.replay.plan.Stay;
import org.vikela.replay.scheduler.RemotePort;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Handover;

/** The port of a replayer that is the home of every device, and so never sends anything. */
public final class SingleReplayer implements RemotePort {
  @Override
  public boolean isLocal(int device) {
    return true;
  }

  @Override
  public int getHome(int device) {
    return 0;
  }

  @Override
  public void delegateDevice(int arbiterDevice, Stay stay, Handover handover) {
    throw createError(stay);
  }

  @Override
  public void returnDevice(Stay stay, DeviceState state) {
    throw createError(stay);
  }

  @Override
  public void forwardCheckpoint(Stay stay, DeviceState state) {
    throw createError(stay);
  }

  @Override
  public void forwardWake(int arbiterDevice, Stay stay, long timeMicros) {
    throw createError(stay);
  }

  @Override
  public void reportBlocked(Stay stay) {
    throw createError(stay);
  }

  private static IllegalStateException createError(Stay stay) {
    return new IllegalStateException("there is no other replayer for " + stay);
  }
}
