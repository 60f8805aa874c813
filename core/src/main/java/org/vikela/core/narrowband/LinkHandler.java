package org.vikela.core.narrowband;

/** Uses one {@link StationLink}. */
public interface LinkHandler {
  /** Creates the handler of each link. */
  @FunctionalInterface
  interface Factory {
    LinkHandler onLinkOpened(StationLink link);
  }

  /**
   * Handles the next message; each arrives once and in order.
   *
   * @param queuedMicros a time on the age clock by which the peer had sent it
   */
  void onMessage(byte[] message, long queuedMicros);

  /** The peer has handled every message that was sent, and committed that step. */
  void onDrained();

  /** {@link StationLink#isStalled} has changed. */
  void onStallChanged();

  /** The link has ended, and not by {@link StationLink#close}. */
  void onClosed();
}
