package org.vikela.core.testing;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;

/** A reliable, ordered link that delivers frame by frame and loses whatever a cut interrupts. */
final class TestLink {
  static final long WIFI_BYTES_PER_SECOND =
      Objects.requireNonNull(RadioProfile.ANDROID.wifi()).bytesPerSecond();

  private final long id;
  private final List<TestDevice> ends;
  private final TestNetwork network;
  private final EventQueue queue;
  private final boolean uplink;
  private final long[] busyUntilMicros = new long[2];
  private final boolean[] open = {true, true};
  private Bearer bearer = Bearer.BASE;
  private boolean inRange = true;

  TestLink(long id, TestDevice initiator, TestDevice responder, TestNetwork network) {
    this.id = id;
    this.network = network;
    ends = List.of(initiator, responder);
    queue = network.getQueue();
    uplink = network.getRadio().isUplink(initiator, responder);
    scheduleEvent(1, 0, new RadioEvent.LinkOpened(id, initiator.getIndex(), false, uplink));
    scheduleEvent(0, 0, new RadioEvent.LinkOpened(id, responder.getIndex(), true, uplink));
  }

  boolean hasEnd(TestDevice device) {
    return ends.contains(device);
  }

  /** Returns whether the link counts towards the link limit of {@code device}. */
  boolean occupiesLinkOf(TestDevice device) {
    return hasEnd(device) && open[ends.indexOf(device)] && bearer == Bearer.BASE && !uplink;
  }

  TestDevice getOtherEnd(TestDevice device) {
    return ends.get(1 - ends.indexOf(device));
  }

  void setBearer(Bearer next) {
    bearer = next;
    ends.forEach(this::reportBearer);
  }

  void reportBearer(TestDevice end) {
    scheduleEvent(ends.indexOf(end), 0, new RadioEvent.BearerChanged(id, bearer));
  }

  void loseRange() {
    inRange = false;
    queue.scheduleAfter(RadioProfile.ANDROID.link().lossTimeoutMicros(), () -> cut(null));
  }

  void sendFrames(TestDevice sender, RadioCommand.Send send) {
    int side = ends.indexOf(sender);
    for (Frame frame : send.frames()) {
      network.notifyObservers(observer -> observer.onFrameSent(sender, ends.get(1 - side), frame));
      byte[] bytes = network.getRadio().getFrameFilter().filterFrame(sender, frame.bytes());
      long airMicros = 1 + frame.getAirBytes() * Micros.SECOND / getBytesPerSecond();
      scheduleProgress(getBacklogMicros(side), airMicros);
      busyUntilMicros[side] = queue.getNowMicros() + getBacklogMicros(side) + airMicros;
      queue.scheduleAfter(
          getBacklogMicros(side) + TestRadio.LATENCY_MICROS, () -> deliverFrame(1 - side, bytes));
    }
    if (send.reportCompletion()) {
      scheduleEvent(side, getBacklogMicros(side), new RadioEvent.SendCompleted(id));
    }
  }

  /** Closes {@code closer}'s end at once, and the other after the queued frames. */
  void closeGracefully(TestDevice closer) {
    int side = ends.indexOf(closer);
    open[side] = false;
    queue.scheduleAfter(getBacklogMicros(side) + TestRadio.LATENCY_MICROS, () -> cut(closer));
  }

  /** Closes both ends, and tells each but {@code silentEnd}. */
  void cut(@Nullable TestDevice silentEnd) {
    for (int side = 0; side < open.length; side++) {
      TestDevice end = ends.get(side);
      if (open[side] && !end.equals(silentEnd)) {
        queue.scheduleAfter(0, () -> end.deliverEvent(new RadioEvent.LinkClosed(id)));
      }
      open[side] = false;
    }
    queue.scheduleAfter(0, () -> network.getRadio().removeLink(id));
  }

  private void scheduleProgress(long delayMicros, long airMicros) {
    long intervalMicros = RadioEvent.LinkProgressed.INTERVAL_MICROS;
    for (long micros = intervalMicros; micros < airMicros; micros += intervalMicros) {
      scheduleEvent(0, delayMicros + micros, new RadioEvent.LinkProgressed(id));
      scheduleEvent(1, delayMicros + micros, new RadioEvent.LinkProgressed(id));
    }
  }

  private long getBytesPerSecond() {
    return bearer == Bearer.WIFI
        ? WIFI_BYTES_PER_SECOND
        : network.getRadio().getBaseBytesPerSecond();
  }

  private void deliverFrame(int side, byte[] frame) {
    if (!inRange) {
      return;
    }
    if (open[side] && network.getRadio().countFrameAndCheckCut()) {
      cut(null);
    } else if (open[side]) {
      ends.get(side).deliverEvent(new RadioEvent.FramesReceived(id, List.of(frame)));
    }
  }

  private void scheduleEvent(int side, long delayMicros, RadioEvent event) {
    queue.scheduleAfter(
        delayMicros,
        () -> {
          if (open[side]) {
            ends.get(side).deliverEvent(event);
          } else if (event instanceof RadioEvent.LinkOpened opened) {
            ends.get(side).deliverEvent(new RadioEvent.ConnectFailed(opened.address()));
          }
        });
  }

  private long getBacklogMicros(int side) {
    return Math.max(0, busyUntilMicros[side] - queue.getNowMicros());
  }
}
