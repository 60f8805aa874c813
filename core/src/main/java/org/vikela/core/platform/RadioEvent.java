package org.vikela.core.platform;

import java.util.List;

/** What a radio reports. An address is an opaque radio address, not a roster index. */
public sealed interface RadioEvent {
  /**
   * A beacon, possibly reported some time after it was heard.
   *
   * @param senderMicros the sender's monotonic clock at transmission
   * @param receiverMicros this device's monotonic clock at reception
   */
  record BeaconHeard(int address, byte[] payload, long senderMicros, long receiverMicros)
      implements RadioEvent {}

  /** A new link. Exactly one end is the {@code initiator}; a {@code linkId} is never reused. */
  record LinkOpened(long linkId, int address, boolean initiator) implements RadioEvent {}

  /** The peer left, or one end has no free link. */
  record ConnectFailed(int address) implements RadioEvent {}

  /** Whole frames, in order. A frame that a cut interrupted is never reported. */
  record FramesReceived(long linkId, List<byte[]> frames) implements RadioEvent {}

  /** The frames of a {@code Send} have left the radio; that does not say that they arrived. */
  record SendCompleted(long linkId) implements RadioEvent {}

  /** The peer closed the link or went out of range. */
  record LinkClosed(long linkId) implements RadioEvent {}

  /** The frames of one burst that this radio was awake for and did not lose. */
  record BroadcastReceived(int address, List<byte[]> frames) implements RadioEvent {}

  /** The oldest queued burst has left the radio. */
  record BroadcastCompleted() implements RadioEvent {}
}
