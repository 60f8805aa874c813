package org.vikela.replay.state;

import java.util.List;
import org.vikela.core.platform.RadioCommand;

/**
 * What a device has programmed into its radio, and what the radio remembers.
 *
 * @param reports the recent beacon reports, which the repeat filter needs
 */
public record RadioState(
    RadioCommand.SetSchedule schedule, byte[] beacon, long nextLinkId, List<BeaconReport> reports) {
  public static final RadioState INITIAL =
      new RadioState(new RadioCommand.SetSchedule(List.of(), 0), new byte[0], 1, List.of());

  /** The true time of the last beacon that was reported from {@code address}. */
  public record BeaconReport(int address, long timeMicros) {}
}
