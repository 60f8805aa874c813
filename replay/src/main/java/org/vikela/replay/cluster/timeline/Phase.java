package org.vikela.replay.cluster.timeline;

/** What a machine is doing, in order. */
public enum Phase {
  /** Reading the scenario, creating stores, and waiting for the neighbors to start. */
  STARTUP,
  REPLAY,
  /** Its devices have reached the end, and a neighbor's have not. */
  DRAIN,
  /** Checking its history and writing its results. */
  REDUCE,
  DONE,
  /** It was stopped by a signal or an error. */
  STOPPED
}
