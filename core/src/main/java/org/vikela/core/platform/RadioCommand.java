package org.vikela.core.platform;

import java.util.List;

/** What a device asks of its radio. A command for a link that has closed is ignored. */
public sealed interface RadioCommand {
  /**
   * Replaces the wake cycles. The radio also listens while a link is open or being set up.
   *
   * @param repeatFilterMicros after reporting a beacon, the radio reports no other from the same
   *     address for this long
   * @param coalescingMicros the radio may hold link events for up to this long, so that several
   *     share one step and one commit; not the {@code SendCompleted} of a batch that took longer
   */
  record SetSchedule(List<WakeCycle> cycles, long repeatFilterMicros, long coalescingMicros)
      implements RadioCommand {
    public SetSchedule(List<WakeCycle> cycles, long repeatFilterMicros) {
      this(cycles, repeatFilterMicros, 0);
    }
  }

  /** Replaces the content of later beacons. */
  record SetBeacon(byte[] payload) implements RadioCommand {}

  /**
   * Opens a link to an address that was heard. Ends in {@code LinkOpened} or {@code ConnectFailed};
   * two devices that connect to each other get one link.
   */
  record Connect(int address) implements RadioCommand {}

  /** Queues frames. With {@code reportCompletion}, {@code SendCompleted} follows the last one. */
  record Send(long linkId, List<Frame> frames, boolean reportCompletion) implements RadioCommand {}

  /** Closes a link after its queued frames. Only the peer gets {@code LinkClosed}. */
  record Close(long linkId) implements RadioCommand {}

  /** Queues a burst of broadcast frames. {@code BroadcastCompleted} follows the last one. */
  record Broadcast(List<Frame> frames) implements RadioCommand {}

  /** Drops every link, pending connection and queued frame, with no event for this device. */
  record Reset() implements RadioCommand {}
}
