package org.vikela.core.platform;

/** What carries a link's frames. */
public enum Bearer {
  /** The bearer on which every link opens: BLE on a handset, TCP on a LAN. */
  BASE,

  /** A Wi-Fi group of which both ends are members. */
  WIFI
}
