package org.vikela.core.platform;

/** What a link's bytes cost, which decides what a session sends over it. */
public enum LinkClass {
  /** Bluetooth, Wi-Fi or a LAN. Everything crosses. */
  LOCAL,

  /**
   * Mobile data or a site's Internet connection, whose bytes are paid for and whose round trip is
   * long. Notes cross only if they have a route over it.
   */
  METERED,

  /**
   * A modem on a shared channel, which moves a few kilobytes a minute. Only urgent notes cross,
   * with what their delivery needs, and receipts, statuses, roster changes and alerts.
   */
  NARROWBAND
}
