package org.vikela.core.uplink;

/** Why the peer of a metered session leads to a destination, from the best reason to none. */
public enum Reach {
  /** The peer is the destination, or a member of it. */
  RECIPIENT,

  /** The peer has declared that it reaches a recipient now. */
  LIVE_PATH,

  /** The peer lives in a recipient's village or has declared it, or is a hub with such a peer. */
  VILLAGE,

  /** The peer is this device's way to every destination that has no better one. */
  UPSTREAM,

  NONE
}
