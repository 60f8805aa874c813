package org.vikela.replay.energy;

/** What a radio does between transmissions. */
public enum RadioMode {
  /** Off because of a fault or an empty battery. */
  OFF,
  /** Asleep except in the windows of its schedule. */
  SCHEDULED,
  /** Listening, while a link is being set up or a broadcast is queued. */
  LISTENING,
  /** Listening, with a link open. */
  LINKED;

  public boolean isAlwaysListening() {
    return this == LISTENING || this == LINKED;
  }
}
