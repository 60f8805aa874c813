package org.vikela.core.testing;

import java.util.List;
import java.util.Objects;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;

/** A connection that stops for good, with no event, once either end's coverage has changed. */
final class TestUplink {
  private static final long LATENCY_MICROS = TestInternet.ROUND_TRIP_MICROS / 2;

  private final long id;
  private final TestNetwork network;
  private final TestInternet internet;
  private final EventQueue queue;
  private final List<TestDevice> ends;
  private final List<TestInternet.Coverage> coverages;
  private final long[] busyUntilMicros = new long[2];
  private final boolean[] open = {true, true};
  private boolean broken;

  TestUplink(long id, TestDevice dialer, TestDevice listener, TestNetwork network) {
    this.id = id;
    this.network = network;
    internet = network.getInternet();
    queue = network.getQueue();
    ends = List.of(dialer, listener);
    coverages =
        ends.stream().map(end -> Objects.requireNonNull(internet.findCoverage(end))).toList();
  }

  boolean isOpenAt(TestDevice device) {
    return ends.contains(device) && open[ends.indexOf(device)];
  }

  void sendFrames(TestDevice sender, RadioCommand.Send send) {
    int side = ends.indexOf(sender);
    long bytesPerSecond =
        Math.min(coverages.get(0).bytesPerSecond(), coverages.get(1).bytesPerSecond());
    for (Frame frame : send.frames()) {
      network.notifyObservers(observer -> observer.onFrameSent(sender, ends.get(1 - side), frame));
      ends.forEach(end -> internet.countBytes(end, frame.getAirBytes()));
      long airMicros = 1 + frame.getAirBytes() * Micros.SECOND / bytesPerSecond;
      long intervalMicros = RadioEvent.LinkProgressed.INTERVAL_MICROS;
      for (long micros = intervalMicros; micros < airMicros; micros += intervalMicros) {
        scheduleEvent(1 - side, getBacklogMicros(side) + micros, new RadioEvent.LinkProgressed(id));
        scheduleAcknowledgement(
            side, getBacklogMicros(side) + micros, new RadioEvent.LinkProgressed(id));
      }
      busyUntilMicros[side] = queue.getNowMicros() + getBacklogMicros(side) + airMicros;
      scheduleEvent(
          1 - side,
          getBacklogMicros(side) + LATENCY_MICROS,
          new RadioEvent.FramesReceived(id, List.of(frame.bytes())));
    }
    if (send.reportCompletion()) {
      scheduleAcknowledgement(
          side, getBacklogMicros(side) + LATENCY_MICROS, new RadioEvent.SendCompleted(id));
    }
  }

  /** Closes the end of {@code device} at once, and the other after the queued frames. */
  void closeEnd(TestDevice device) {
    if (!isOpenAt(device)) {
      return;
    }
    int side = ends.indexOf(device);
    open[side] = false;
    if (!open[1 - side]) {
      internet.removeLink(id);
    }
    queue.scheduleAfter(
        getBacklogMicros(side) + LATENCY_MICROS,
        () -> {
          if (open[1 - side] && isWorking()) {
            open[1 - side] = false;
            internet.removeLink(id);
            ends.get(1 - side).deliverEvent(new RadioEvent.LinkClosed(id));
          }
        });
  }

  /** A paused process acknowledges nothing. */
  private void scheduleAcknowledgement(int side, long delayMicros, RadioEvent event) {
    queue.scheduleAfter(
        delayMicros,
        () -> {
          if (ends.get(1 - side).isPaused()) {
            if (open[side] && event instanceof RadioEvent.SendCompleted) {
              scheduleAcknowledgement(side, Micros.SECOND, event);
            }
          } else {
            scheduleEvent(side, LATENCY_MICROS, event);
          }
        });
  }

  private void scheduleEvent(int side, long delayMicros, RadioEvent event) {
    queue.scheduleAfter(
        delayMicros,
        () -> {
          if (open[side] && isWorking()) {
            ends.get(side).deliverEvent(event);
          }
        });
  }

  private boolean isWorking() {
    broken |=
        internet.isBlocked(ends.get(0), ends.get(1))
            || !coverages.get(0).equals(internet.findCoverage(ends.get(0)))
            || !coverages.get(1).equals(internet.findCoverage(ends.get(1)));
    return !broken;
  }

  private long getBacklogMicros(int side) {
    return Math.max(0, busyUntilMicros[side] - queue.getNowMicros());
  }
}
