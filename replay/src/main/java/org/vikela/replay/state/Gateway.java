package org.vikela.replay.state;

import java.util.List;
import org.vikela.core.platform.ModemProfile;
import org.vikela.replay.time.EventQueue;
import org.vikela.scenario.NarrowbandLink;

/**
 * A device's narrowband modems and their links.
 *
 * @param channels one for each modem, by modem index
 * @param onlineMicros the true time before which the device exchanges no frame
 */
public record Gateway(List<Channel> channels, long onlineMicros) {
  /** That of a device with no modem. */
  public static final Gateway NONE = new Gateway(List.of(), EventQueue.NEVER);

  /** A modem's channel. {@code links} are the device's rows on it, sorted by start time. */
  public record Channel(String name, ModemProfile profile, List<NarrowbandLink> links) {}

  /** Returns this gateway with only the links that overlap the interval. O(links). */
  public Gateway selectInterval(long startMicros, long endMicros) {
    if (channels.isEmpty()) {
      return this;
    }
    return new Gateway(
        channels.stream()
            .map(
                channel ->
                    new Channel(
                        channel.name(),
                        channel.profile(),
                        channel.links().stream()
                            .filter(
                                row ->
                                    row.startMicros() < endMicros && startMicros < row.endMicros())
                            .toList()))
            .toList(),
        onlineMicros);
  }

  /** Returns this gateway for a stay that ends at {@code endMicros}, with no link in it. */
  public Gateway disconnectUntil(long endMicros) {
    return new Gateway(
        channels.stream()
            .map(channel -> new Channel(channel.name(), channel.profile(), List.of()))
            .toList(),
        Math.max(onlineMicros, endMicros));
  }
}
