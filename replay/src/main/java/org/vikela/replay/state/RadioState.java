package org.vikela.replay.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.ScanMode;

/**
 * What a device has programmed into its radio, and what the radio remembers, while nobody is in
 * range. Times are true times.
 *
 * @param dial a pending dial, which will fail
 * @param group the membership of a Wi-Fi group that has no other member in range
 * @param transceivers by modem index; empty before the first stay
 */
public record RadioState(
    Advert advert,
    Scan scan,
    long nextLinkId,
    List<LostLink> lostLinks,
    @Nullable Dial dial,
    @Nullable Group group,
    ModemState modem,
    List<TransceiverState> transceivers) {
  public static final RadioState INITIAL =
      new RadioState(Advert.OFF, Scan.OFF, 1, List.of(), null, null, ModemState.INITIAL, List.of());

  /**
   * An advert that is first sent at {@code firstMicros}, and then once in each mean interval.
   *
   * @param changeMicros when {@code payload} was set
   */
  public record Advert(
      byte[] payload, long changeMicros, AdvertInterval interval, long firstMicros) {
    public static final Advert OFF = new Advert(new byte[0], 0, AdvertInterval.OFF, 0);
  }

  /**
   * A scan with a window that opens at {@code phaseMicros}.
   *
   * @param startMicros the recent successful starts, oldest first
   * @param reports the reports whose addresses can still be dialled
   */
  public record Scan(
      ScanMode mode, long phaseMicros, List<Long> startMicros, List<Report> reports) {
    public static final Scan OFF = new Scan(ScanMode.OFF, 0, List.of(), List.of());
  }

  /** The transmit time of the last advert that was reported from {@code address}. */
  public record Report(int address, long timeMicros) {}

  /**
   * A link whose peer is unreachable, which the device learns at {@code timeoutMicros}.
   *
   * @param busyUntilMicros when the frames queued so far will have been transmitted
   */
  public record LostLink(
      long linkId,
      int peerAddress,
      Bearer bearer,
      long bytesPerSecond,
      long busyUntilMicros,
      long timeoutMicros) {}

  /** A dial that ends at {@code endMicros}. */
  public record Dial(int address, long endMicros) {}

  /**
   * A Wi-Fi group that draws power.
   *
   * @param ownerLinkId a client's link to the owner, or 0 on the owner
   * @param readyMicros the end of the creation or the join
   */
  public record Group(int channel, long ownerLinkId, long readyMicros) {}
}
