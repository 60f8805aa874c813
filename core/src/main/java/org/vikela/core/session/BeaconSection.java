package org.vikela.core.session;

/** The parts of a beacon, in wire order. Together they have room for 180 bytes. */
public enum BeaconSection {
  /** The recent peers that the sender has new data for. Omitted in a crowd. */
  INVITATIONS,
  CROWD
}
