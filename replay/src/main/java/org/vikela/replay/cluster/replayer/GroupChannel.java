package org.vikela.replay.cluster.replayer;

import org.vikela.replay.cluster.protocol.Message;

/**
 * One end of the traffic between a replayer's uplink groups and the run's router, which is at the
 * home of the first hub. {@link Peers} serializes every call.
 */
interface GroupChannel {
  /** The channel between two replayers of which neither runs the router. */
  GroupChannel NONE = new GroupChannel() {};

  default void onAttached() {}

  default void onDropped() {}

  /**
   * Called on each tick while the peer has no connection.
   *
   * @param peerDone whether the peer's devices have reached the end of the run
   */
  default void onDisconnectedTick(boolean peerDone) {}

  default void handleMessage(Message message) {}
}
