package org.vikela.core.platform;

import java.util.List;

/**
 * What a device asks of its radio. {@link RadioProfile} has the costs and limits. A command for a
 * link that has closed is ignored. A radio starts with its advert and its scan off.
 */
public sealed interface RadioCommand {
  /** Replaces the advert, which the radio repeats without waking the device. */
  record SetAdvert(byte[] payload, AdvertInterval interval) implements RadioCommand {
    public static final SetAdvert OFF = new SetAdvert(new byte[0], AdvertInterval.OFF);

    public SetAdvert {
      if (payload.length > Frame.MAX_ADVERT_BYTES) {
        throw new IllegalArgumentException(
            "payload has " + payload.length + " bytes; the limit is " + Frame.MAX_ADVERT_BYTES);
      }
    }
  }

  /**
   * Stops the scan and, unless {@code mode} is {@code OFF}, starts one at a new random phase, even
   * if the mode is unchanged. A start beyond {@link RadioProfile.Scan#maxStarts} fails with no
   * event and leaves the scan off.
   */
  record SetScan(ScanMode mode) implements RadioCommand {}

  /**
   * Dials an address. Ends in {@code LinkOpened} or {@code ConnectFailed}. It fails at once while
   * another dial is pending, if this device has no free link, or if the address was not heard
   * within {@link RadioProfile.Link#addressTtlMicros}. Two devices that dial each other get one
   * link, and one {@code LinkOpened} each, which ends both dials. A dial over an uplink needs no
   * free link, and is independent of other dials.
   */
  record Connect(int address) implements RadioCommand {}

  /**
   * Opens an uplink: one {@link LinkClass#METERED} link to the device that listens at {@code
   * endpoint}. Ends in {@code UplinkOpened} or {@code UplinkFailed}. It needs no advert and no free
   * link, and is independent of other dials. At most one is pending for each {@code endpoint}.
   */
  record OpenUplink(String endpoint) implements RadioCommand {}

  /**
   * Says that the peer of an accepted uplink has authenticated. Until then, a radio may read only a
   * handshake's bytes from that link, and may close it after a timeout or to make room.
   */
  record AdmitLink(long linkId) implements RadioCommand {}

  /**
   * Queues frames. With {@code reportCompletion}, {@code SendCompleted} follows the last one.
   *
   * @param urgent whether an urgent note waits for the peer to handle these or earlier frames. A
   *     radio may pass that on, so that a busy peer serves the link first.
   */
  record Send(long linkId, List<Frame> frames, boolean reportCompletion, boolean urgent)
      implements RadioCommand {
    public Send(long linkId, List<Frame> frames, boolean reportCompletion) {
      this(linkId, frames, reportCompletion, false);
    }
  }

  /**
   * Broadcasts one frame on the narrowband channel, as soon as the modem can. It may or may not
   * sense a carrier first, and hears nothing meanwhile. At most one is outstanding for each modem;
   * it ends in {@code FrameTransmitted} or {@code ModemChanged}. It is ignored while there is no
   * modem.
   *
   * @param bytes within the sizes of the {@link ModemProfile}
   */
  record TransmitFrame(int modemIndex, byte[] bytes) implements RadioCommand {}

  /** Closes a link after its queued frames. Only the peer gets {@code LinkClosed}. */
  record Close(long linkId) implements RadioCommand {}

  /**
   * Leaves any Wi-Fi group and creates one that this device owns. {@code GroupCreated} follows. The
   * group draws idle power until {@code LeaveGroup}, even with no client and no link.
   *
   * @param channel from 0 to {@link RadioProfile.Wifi#channelCount} - 1
   */
  record CreateGroup(int channel) implements RadioCommand {}

  /**
   * Leaves any Wi-Fi group and joins the one that the link's peer owns; the radios exchange the
   * credentials. The link keeps working on its base bearer meanwhile. On success both ends get
   * {@code BearerChanged(WIFI)}. If the peer's group is not yet created, is full or ends during the
   * join, only this device gets {@code BearerChanged(BASE)}. A client leaves the group, or abandons
   * the join, when this link closes.
   */
  record JoinGroup(long linkId) implements RadioCommand {}

  /**
   * Leaves the Wi-Fi group, or abandons its creation or the join. An owner's group ends. Both ends
   * of each affected link get {@code BearerChanged(BASE)}, or {@code LinkClosed} if an end has no
   * free link on the base bearer. Ignored outside a group.
   */
  record LeaveGroup() implements RadioCommand {}

  /**
   * Turns the advert and the scan off and drops the group, the dial, every link and every queued
   * frame, with no event for this device. A frame that the modem has been given may still go out,
   * and {@code ModemChanged} follows only after it has.
   */
  record Reset() implements RadioCommand {}
}
