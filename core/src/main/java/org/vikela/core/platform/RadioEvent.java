package org.vikela.core.platform;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a radio reports. An address is an opaque handle for dialling, not a roster index: only an
 * advert's payload identifies its sender.
 */
public sealed interface RadioEvent {
  /**
   * An advert, reported up to about a second after it was heard. The driver may omit a payload that
   * it reported for the same address within {@link #REPEAT_FILTER_MICROS}. That filter is software:
   * an omitted advert still costs its CPU wake.
   *
   * @param uplink whether a dial of {@code address} opens a link over an uplink
   */
  record AdvertHeard(int address, byte[] payload, boolean uplink) implements RadioEvent {
    /** Shorter than the gap between two low-power windows, so each of them reports all it hears. */
    public static final long REPEAT_FILTER_MICROS = 9_000_000;

    /** Creates the event of an advert within one site. */
    public AdvertHeard(int address, byte[] payload) {
      this(address, payload, false);
    }
  }

  /**
   * A new link on the base bearer. Exactly one end is the {@code initiator}; a {@code linkId} is
   * never reused.
   *
   * @param uplink whether it joins two sites, so that its bytes are paid for and its round trip is
   *     long. Each uplink carries one link, which {@link RadioProfile.Link#maxLinks} does not
   *     count.
   */
  record LinkOpened(long linkId, int address, boolean initiator, boolean uplink)
      implements RadioEvent {
    /** Creates the event of a link within one site. */
    public LinkOpened(long linkId, int address, boolean initiator) {
      this(linkId, address, initiator, false);
    }
  }

  /** The dial was invalid or lost, or the peer left, is not advertising or has no free link. */
  record ConnectFailed(int address) implements RadioEvent {}

  /**
   * The device has joined a network that may reach the Internet, or has left it. A radio starts
   * without one, and reports it again after a {@code Reset}. A loss may be reported late or never,
   * and closes no link by itself.
   *
   * @param billed whether the user pays for this network's bytes, as for mobile data
   */
  record NetworkChanged(boolean available, boolean billed) implements RadioEvent {}

  /**
   * A new {@link LinkClass#METERED} link, which {@link RadioProfile.Link#maxLinks} does not count.
   * It stays open while idle, and the radio sends nothing of its own on it. If its path fails
   * silently, no {@code LinkClosed} may follow, so each end must time out by itself.
   *
   * @param endpoint that of the {@code OpenUplink}, or null at the end that accepted the link
   */
  record UplinkOpened(long linkId, @Nullable String endpoint) implements RadioEvent {}

  /** The {@code OpenUplink} was refused or timed out, or there is no network. */
  record UplinkFailed(String endpoint) implements RadioEvent {}

  /** Whole frames, in order, on any bearer. A frame that a cut interrupted is never reported. */
  record FramesReceived(long linkId, List<byte[]> frames) implements RadioEvent {}

  /**
   * Bytes of a frame have crossed the link, in either direction, and it has had no other event for
   * {@link #INTERVAL_MICROS}. Without this, a device takes a long frame for silence.
   */
  record LinkProgressed(long linkId) implements RadioEvent {
    public static final long INTERVAL_MICROS = 5_000_000;
  }

  /** The frames of a {@code Send} have left the radio; that does not say that they arrived. */
  record SendCompleted(long linkId) implements RadioEvent {}

  /**
   * The peer closed the link, or has been unreachable for {@link
   * RadioProfile.Link#lossTimeoutMicros}. Frames sent during that timeout are lost.
   */
  record LinkClosed(long linkId) implements RadioEvent {}

  /**
   * A narrowband modem is ready, has new limits, or is absent ({@code profile} is null). A radio
   * starts without one, and reports a present one again after a {@code Reset}. It ends an
   * outstanding {@code TransmitFrame}, whose {@code FrameTransmitted} does not follow.
   *
   * @param modemIndex tells a device's modems apart. Each is on a channel of its own, and has its
   *     own duty cycle.
   */
  record ModemChanged(int modemIndex, @Nullable ModemProfile profile) implements RadioEvent {}

  /**
   * The frame of the outstanding {@code TransmitFrame} has left the air, or the modem has dropped
   * it. This is never reported earlier: the duty cycle counts the frame as ending now at the
   * latest.
   */
  record FrameTransmitted(int modemIndex) implements RadioEvent {}

  /**
   * The modem has received a frame. It has no sender's address, and may be foreign, truncated,
   * repeated or forged.
   */
  record FrameHeard(int modemIndex, byte[] bytes) implements RadioEvent {}

  /** The group of the last {@code CreateGroup} accepts clients. */
  record GroupCreated() implements RadioEvent {}

  /** The link's frames, queued ones included, now travel on {@code bearer}. None is lost. */
  record BearerChanged(long linkId, Bearer bearer) implements RadioEvent {}
}
