package org.vikela.core.file.model;

/** Where a device knows a whole copy of a title to be. The order is part of the wire format. */
public enum Availability {
  /** Another member of its village is a custodian. */
  IN_VILLAGE,
  /** The device holds it. */
  HELD,
  /** The device published it, and knows of no custodian in its village. */
  UNREPLICATED
}
