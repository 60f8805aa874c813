package org.vikela.core.session;

/** The parts of a beacon, in wire order. Each has at most {@link #MAX_BYTES}. */
public enum BeaconSection {
  DISCOVERY,
  CROWD;

  public static final int MAX_BYTES = 90;
}
