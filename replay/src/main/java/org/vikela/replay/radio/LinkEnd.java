package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.state.RadioState;
import org.vikela.scenario.Micros;

/**
 * One radio's end of a link. An end whose peer became unreachable stays open, and transmits to
 * nobody, until the loss timeout.
 */
final class LinkEnd {
  /** A batch that has been arriving for this long is delivered in parts. */
  private static final long MAX_BATCH_DELAY_MICROS = Micros.PER_SECOND;

  final Radio radio;
  final long linkId;
  final int peerAddress;
  private final RadioContext context;
  private final Flow flow;
  private LinkMeter meter = new LinkMeter(0, false);
  private long openStepCount = -1;
  private @Nullable LinkEnd peer;
  private Bearer bearer = Bearer.BASE;
  private long bytesPerSecond;
  private boolean closing;
  private List<byte[]> undeliveredFrames = new ArrayList<>();
  private long deliveryDeadlineMicros;
  private long lastReportMicros;
  private boolean progressCheckScheduled;

  /** Once the peer is unreachable: the end of the queued frames, and of the link. */
  private long busyUntilMicros;

  private long timeoutMicros;

  private LinkEnd(RadioContext context, Radio radio, long linkId, int peerAddress) {
    this.context = context;
    this.radio = radio;
    this.linkId = linkId;
    this.peerAddress = peerAddress;
    flow = new Flow(context, this);
  }

  static void openLink(RadioContext context, Radio initiator, Radio responder) {
    LinkEnd first = new LinkEnd(context, initiator, initiator.allocateLinkId(), responder.address);
    LinkEnd second = new LinkEnd(context, responder, responder.allocateLinkId(), initiator.address);
    LinkMeter meter =
        new LinkMeter(context.getNowMicros(), initiator.range.sharesGathering(responder));
    first.openEnd(second, meter, true);
    second.openEnd(first, meter, false);
  }

  /** Resumes an end at the start of a stay. */
  static void restoreEnd(RadioContext context, Radio radio, RadioState.LostLink state) {
    LinkEnd end = new LinkEnd(context, radio, state.linkId(), state.peerAddress());
    end.bearer = state.bearer();
    end.bytesPerSecond = state.bytesPerSecond();
    end.busyUntilMicros = state.busyUntilMicros();
    radio.links.add(end);
    radio.scheduleAction(state.busyUntilMicros(), radio::updateLoad);
    end.scheduleTimeout(state.timeoutMicros());
  }

  RadioState.LostLink exportState() {
    return new RadioState.LostLink(
        linkId, peerAddress, bearer, bytesPerSecond, busyUntilMicros, timeoutMicros);
  }

  /** Returns whether this end's device has closed the link, and so gets no more events for it. */
  boolean isClosing() {
    return closing;
  }

  boolean isConnected() {
    return peer != null;
  }

  /** Returns whether a step has taken this end's {@code LinkOpened}. */
  boolean isKnownToDevice() {
    return radio.getStepCount() > openStepCount;
  }

  /** Returns whether frames are being sent in either direction. */
  boolean isBusy() {
    return peer == null ? context.getNowMicros() < busyUntilMicros : countFlows() > 0;
  }

  /** Returns the number of directions that have a frame on the air. */
  int countFlows() {
    return (isSending() ? 1 : 0) + (peer != null && peer.isSending() ? 1 : 0);
  }

  boolean isSending() {
    return !flow.isIdle();
  }

  Bearer getBearer() {
    return bearer;
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  LinkEnd getPeer() {
    return Objects.requireNonNull(peer);
  }

  LinkMeter getMeter() {
    return meter;
  }

  void sendBatch(RadioCommand.Send batch) {
    if (peer == null) {
      loseBatch(batch, flow.computeAirMicros(batch.frames()));
    } else {
      if (flow.isIdle()) {
        deliveryDeadlineMicros = context.getNowMicros() + MAX_BATCH_DELAY_MICROS;
      }
      flow.enqueueBatch(batch);
      scheduleProgressCheck();
    }
    updateLoads();
  }

  /** Ends the link once the queued frames have been sent. */
  void closeLink() {
    closing = true;
    if (flow.isIdle()) {
      disconnectLink();
    }
  }

  /** Ends the link at once, with an event for the peer only. */
  void resetLink() {
    closing = true;
    disconnectLink();
  }

  /** Ends this end at once, because its radio is off. The peer's end times out. */
  void abortEnd() {
    loseLink();
    removeEnd(context.getArrivalMicros());
  }

  /** Follows a change of range: the link is lost, or continues at the rate that now applies. */
  void checkRange() {
    LinkEnd other = peer;
    if (other != null && !radio.range.contains(other.radio)) {
      loseLink();
    } else if (other != null && computeRate(bearer) != bytesPerSecond) {
      switchBearer(bearer);
      other.switchBearer(bearer);
    }
  }

  /** Moves the link to Wi-Fi if both ends are in one group, and otherwise to the base bearer. */
  void updateBearer() {
    LinkEnd other = peer;
    if (other == null) {
      return;
    }
    Bearer next = radio.station.sharesGroup(other.radio.station) ? Bearer.WIFI : Bearer.BASE;
    if (next == bearer) {
      return;
    }
    if (next == Bearer.BASE && !(radio.hasFreeLink() && other.radio.hasFreeLink())) {
      disconnectLink();
      return;
    }
    for (LinkEnd end : List.of(this, other)) {
      end.switchBearer(next);
      end.reportEvent(context.getNowMicros(), new RadioEvent.BearerChanged(end.linkId, next));
    }
    updateLoads();
  }

  /** Handles a whole frame; {@code finished} is its batch if it was the last one. */
  void handleFrame(Frame frame, RadioCommand.@Nullable Send finished) {
    if (radio.settleLedger().isEmpty() || getPeer().radio.settleLedger().isEmpty()) {
      loseLink();
      return;
    }
    meter.addFrame(frame);
    undeliveredFrames.add(frame.bytes());
    if (finished != null || context.getNowMicros() >= deliveryDeadlineMicros) {
      deliverFrames();
    }
    if (finished != null) {
      reportCompletion(finished, context.getNowMicros());
    }
    if (flow.isIdle() && closing) {
      disconnectLink();
    } else if (flow.isIdle()) {
      updateLoads();
    }
  }

  /** Reports {@code event} no earlier than this end's previous event. */
  void reportEvent(long timeMicros, RadioEvent event) {
    if (!closing) {
      lastReportMicros = Math.max(lastReportMicros, timeMicros);
      radio.deliverEvent(lastReportMicros, event);
    }
  }

  private void openEnd(LinkEnd other, LinkMeter sharedMeter, boolean initiator) {
    LinkEnd stale = radio.findLinkTo(peerAddress);
    if (stale != null && !stale.isConnected()) {
      stale.removeEnd(context.getNowMicros());
    }
    peer = other;
    meter = sharedMeter;
    openStepCount = radio.getStepCount();
    bytesPerSecond = computeRate(bearer);
    radio.links.add(this);
    reportEvent(context.getNowMicros(), new RadioEvent.LinkOpened(linkId, peerAddress, initiator));
    radio.updateLoad();
    if (!initiator) {
      updateBearer();
    }
  }

  private void scheduleProgressCheck() {
    if (!progressCheckScheduled) {
      progressCheckScheduled = true;
      radio.scheduleAction(
          context.getNowMicros() + RadioEvent.LinkProgressed.INTERVAL_MICROS, this::reportProgress);
    }
  }

  /** Tells both ends of a frame that has been on the air for long. */
  private void reportProgress() {
    progressCheckScheduled = false;
    LinkEnd receiver = peer;
    if (receiver == null || flow.isIdle()) {
      return;
    }
    long silentSinceMicros = deliveryDeadlineMicros - MAX_BATCH_DELAY_MICROS;
    if (context.getNowMicros() - silentSinceMicros >= RadioEvent.LinkProgressed.INTERVAL_MICROS) {
      reportEvent(context.getNowMicros(), new RadioEvent.LinkProgressed(linkId));
      receiver.reportEvent(
          context.getArrivalMicros(), new RadioEvent.LinkProgressed(receiver.linkId));
    }
    scheduleProgressCheck();
  }

  private long computeRate(Bearer next) {
    return radio.range.capRate(
        getPeer().radio,
        next == Bearer.WIFI
            ? context.getWifi().bytesPerSecond()
            : context.profile().link().bytesPerSecond());
  }

  private void switchBearer(Bearer next) {
    flow.suspendFrame();
    bearer = next;
    bytesPerSecond = computeRate(next);
    flow.resumeFrame();
  }

  /** Ends both ends with a disconnect message. Queued frames are dropped. */
  private void disconnectLink() {
    List<LinkEnd> ends = peer == null ? List.of(this) : separateEnds();
    ends.forEach(end -> end.flow.drainBatches((batch, airMicros) -> {}));
    ends.forEach(end -> end.removeEnd(context.getArrivalMicros()));
  }

  /** Separates the ends silently. Each keeps transmitting until its timeout. */
  private void loseLink() {
    if (peer == null) {
      return;
    }
    for (LinkEnd end : separateEnds()) {
      end.scheduleTimeout(context.getNowMicros() + context.profile().link().lossTimeoutMicros());
      end.flow.drainBatches(end::loseBatch);
      if (end.closing) {
        end.removeEnd(context.getNowMicros());
      } else if (end.radio.station.isClientThrough(end)) {
        end.radio.station.disconnectOwner();
      }
      end.radio.updateLoad();
    }
  }

  private List<LinkEnd> separateEnds() {
    List<LinkEnd> ends = List.of(this, getPeer());
    for (LinkEnd end : ends) {
      end.flow.suspendFrame();
      end.deliverFrames();
    }
    context
        .history()
        .accept(meter.createRecord(radio.address, peerAddress, context.getNowMicros()));
    ends.forEach(end -> end.peer = null);
    return ends;
  }

  /** Accounts for a batch that nobody receives. It takes no airtime from other links. */
  private void loseBatch(RadioCommand.Send batch, double airMicros) {
    long startMicros = Math.max(context.getNowMicros(), busyUntilMicros);
    busyUntilMicros = Math.min(timeoutMicros, startMicros + Math.round(airMicros));
    if (bearer == Bearer.WIFI && radio.isOn()) {
      radio.chargeWifi(
          context.getWifi().sendWatts(), (double) Math.max(0, busyUntilMicros - startMicros));
    }
    if (busyUntilMicros < timeoutMicros) {
      reportCompletion(batch, busyUntilMicros);
      radio.scheduleAction(busyUntilMicros, radio::updateLoad);
    }
  }

  private void scheduleTimeout(long timeMicros) {
    timeoutMicros = timeMicros;
    radio.scheduleAction(timeMicros, () -> removeEnd(timeMicros));
  }

  private void removeEnd(long reportMicros) {
    if (radio.links.remove(this)) {
      reportEvent(reportMicros, new RadioEvent.LinkClosed(linkId));
      if (radio.station.isClientThrough(this)) {
        radio.station.leaveGroup();
      }
      radio.updateLoad();
    }
  }

  private void reportCompletion(RadioCommand.Send batch, long timeMicros) {
    if (batch.reportCompletion() && !closing && radio.isOn()) {
      radio.deliverEvent(timeMicros, new RadioEvent.SendCompleted(linkId));
    }
  }

  private void deliverFrames() {
    if (!undeliveredFrames.isEmpty()) {
      LinkEnd receiver = getPeer();
      receiver.reportEvent(
          context.getArrivalMicros(),
          new RadioEvent.FramesReceived(receiver.linkId, undeliveredFrames));
      undeliveredFrames = new ArrayList<>();
      deliveryDeadlineMicros = context.getNowMicros() + MAX_BATCH_DELAY_MICROS;
    }
  }

  private void updateLoads() {
    radio.updateLoad();
    if (peer != null) {
      peer.radio.updateLoad();
    }
  }
}
