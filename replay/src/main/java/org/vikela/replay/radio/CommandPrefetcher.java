package org.vikela.replay.radio;

import java.util.List;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.WakeCycle;

/**
 * Reads commands, and the state that they will change, while the engine's thread waits for other
 * steps. Both were last written on another core, and executing a command is mostly cache misses.
 */
final class CommandPrefetcher {
  /** The sum of the values read, which keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  void prefetchCommands(Radio radio, List<RadioCommand> commands) {
    prefetchRadio(radio);
    for (LinkEnd link : radio.links) {
      if (link.hasPeer()) {
        checksum += link.batches.size() + link.getPeer().batches.size();
        prefetchRadio(link.getPeer().sender);
      }
    }
    for (RadioCommand command : commands) {
      if (command instanceof RadioCommand.Send send) {
        for (Frame frame : send.frames()) {
          checksum += frame.getAirBytes();
        }
      } else if (command instanceof RadioCommand.SetSchedule schedule) {
        for (WakeCycle cycle : schedule.cycles()) {
          checksum += cycle.beacons().count();
        }
      }
    }
  }

  private void prefetchRadio(Radio radio) {
    checksum +=
        radio.ledger.getNextChargeMicros()
            + radio.ledger.getTimeMicros()
            + radio.getMode().ordinal()
            + radio.getCoalescingMicros()
            + radio.transmitter.flows.size()
            + (radio.range.isOneVenue() && radio.range.findVenue() != null ? 1 : 0);
  }
}
