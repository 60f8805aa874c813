package org.vikela.core.session;

/** How much a feature needs another session with a neighbor, from least to most. */
public enum Reopening {
  /** There is news that the neighbor may need. It is dialed in its turn, once it is heard. */
  ROUTINE,

  /** Data is addressed to the neighbor, or an app is waiting. It is searched for and goes first. */
  PREFERRED,

  /** As {@link #PREFERRED}, and the dial is exempt from pacing. */
  URGENT
}
