package org.vikela.core.session;

/** How much energy a feature spends to reach peers again. Each level includes those before it. */
public enum Reopening {
  /** Connects when either device next hears the other, which costs nothing if the peer has left. */
  AT_NEXT_BEACON,
  /** Connects now to the neighbors that were just heard. */
  IF_HEARD,
  /** Connects now to silent peers of recent sessions too. One that has left costs an attempt. */
  AT_ONCE
}
