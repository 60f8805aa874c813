package org.vikela.scenario;

/** How a device is powered and connected. */
public enum Installation {
  /** A handset, whose radio has an energy budget. */
  BATTERY,

  /** A device with no energy budget. */
  MAINS,

  /** A server with no energy budget, which is always online and accepts uplinks. */
  HUB
}
