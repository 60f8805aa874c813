package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioEvent;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Micros;

/**
 * One radio's end of a link, and the frames that it sends. An end with no peer is an attempt that
 * fails when its set-up time has passed.
 */
final class LinkEnd extends Flow {
  /** A batch that has been arriving for this long is delivered in parts. */
  private static final long MAX_BATCH_DELAY_MICROS = 5 * Micros.PER_SECOND;

  private enum Phase {
    SETUP,
    OPEN,
    ENDED
  }

  final int peerAddress;
  final long linkId;

  private Phase phase = Phase.SETUP;
  private @Nullable LinkEnd peer;
  private LinkMeter meter = new LinkMeter();
  private long readyMicros;
  private long bytesPerSecond;
  private boolean dialed;
  private boolean closing;
  private List<byte[]> undeliveredFrames = new ArrayList<>();
  private long deliveryDeadlineMicros;
  private long lastReportMicros;

  LinkEnd(RadioContext context, Airtime airtime, Radio radio, int peerAddress) {
    super(context, airtime, radio);
    this.peerAddress = peerAddress;
    linkId = radio.allocateLinkId();
  }

  boolean isOpen() {
    return phase == Phase.OPEN;
  }

  /** Returns whether this end's device has closed the link, and so gets no more events for it. */
  boolean isClosing() {
    return closing;
  }

  boolean hasPeer() {
    return peer != null;
  }

  /** Returns the end of set-up. */
  long getReadyMicros() {
    return readyMicros;
  }

  /** Notes that this end's device asked for the link, and so must learn of a failure. */
  void markDialed() {
    dialed = true;
  }

  /** Starts set-up as the initiator. Without a {@code responder} the attempt will fail. */
  void beginSetup(@Nullable LinkEnd responder) {
    readyMicros = context.getNowMicros() + Math.max(1, context.profile().link().setupMicros());
    peer = responder;
    context.queue().scheduleAction(readyMicros, this::endSetup);
    if (responder != null) {
      Range.ActiveContact active = sender.range.contacts.get(responder.sender);
      long contactRate = active == null ? Contact.DEFAULT_RATE : active.contact.bytesPerSecond();
      bytesPerSecond =
          contactRate == Contact.DEFAULT_RATE
              ? context.profile().link().bytesPerSecond()
              : contactRate;
      responder.peer = this;
      responder.meter = meter;
      responder.readyMicros = readyMicros;
      responder.bytesPerSecond = bytesPerSecond;
      context.queue().scheduleAction(readyMicros, responder::endSetup);
      responder.sender.updateMode();
    }
    sender.updateMode();
  }

  void sendFrames(List<Frame> frames, boolean reportCompletion) {
    if (isIdle()) {
      deliveryDeadlineMicros = context.getNowMicros() + MAX_BATCH_DELAY_MICROS;
    }
    enqueueBatch(new Batch(frames, reportCompletion));
  }

  /** Ends the link once the queued frames have been sent. */
  void closeLink() {
    closing = true;
    if (isIdle()) {
      cutLink();
    }
  }

  /** Ends this end at once, with an event for its device only if {@code reported}. */
  void abortLink(boolean reported) {
    closing |= !reported;
    cutLink();
    if (phase == Phase.SETUP) {
      removeEnd();
      sender.updateMode();
    }
  }

  /** Separates the two ends. In set-up, an end that dialed keeps waiting until it fails. */
  void cutLink() {
    LinkEnd other = peer;
    if (other == null) {
      return;
    }
    List<LinkEnd> ends = List.of(this, other);
    if (isOpen()) {
      for (LinkEnd end : ends) {
        end.discardBatches();
        end.deliverFrames();
      }
      context
          .history()
          .accept(
              meter.createRecord(sender.address, peerAddress, readyMicros, context.getNowMicros()));
    }
    for (LinkEnd end : ends) {
      end.peer = null;
      if (end.isOpen() || !end.dialed) {
        end.removeEnd();
      }
    }
    ends.forEach(end -> end.sender.updateMode());
  }

  @Override
  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  @Override
  void handleAirtime(double frameMicros, double payloadMicros) {
    getPeer().sender.chargeAirtime(context.profile().power().receiveWatts(), frameMicros);
    meter.addPayloadAirtime(payloadMicros, context.getNowMicros());
  }

  @Override
  void handleFrame(Frame frame, Batch batch, boolean lastInBatch) {
    if (sender.settleLedger().isEmpty() || getPeer().sender.settleLedger().isEmpty()) {
      cutLink();
      return;
    }
    meter.addFrame(frame);
    undeliveredFrames.add(frame.bytes());
    if (lastInBatch || context.getNowMicros() >= deliveryDeadlineMicros) {
      deliverFrames();
    }
    if (closing && isIdle()) {
      cutLink();
    } else if (lastInBatch && batch.reportCompletion() && !closing) {
      reportCompletion(batch);
    }
  }

  /** A long batch's completion is not coalesced, so that a bulk transfer has no gaps. */
  private void reportCompletion(Batch batch) {
    long nowMicros = context.getNowMicros();
    boolean coalesced = computeAirMicros(batch) < sender.getCoalescingMicros();
    sender.deliverEvent(
        coalesced ? sender.roundUpToReportTick(nowMicros) : nowMicros,
        new RadioEvent.SendCompleted(linkId));
  }

  /** Runs for the initiator first, which opens both ends. */
  private void endSetup() {
    if (phase != Phase.SETUP || context.getNowMicros() < readyMicros) {
      return;
    }
    LinkEnd responder = peer;
    if (responder == null) {
      removeEnd();
    } else {
      meter.setInGathering(sender.range.sharesVenue(responder.sender));
      openEnd(true);
      responder.openEnd(false);
      responder.sender.updateMode();
    }
    sender.updateMode();
  }

  private void openEnd(boolean initiator) {
    phase = Phase.OPEN;
    sender.beaconReceiver.addKnownAddress(peerAddress);
    reportEvent(readyMicros, new RadioEvent.LinkOpened(linkId, peerAddress, initiator));
  }

  private void removeEnd() {
    long arrivalMicros = context.getArrivalMicros();
    if (isOpen()) {
      reportEvent(arrivalMicros, new RadioEvent.LinkClosed(linkId));
    } else if (dialed) {
      reportEvent(readyMicros, new RadioEvent.ConnectFailed(peerAddress));
    }
    phase = Phase.ENDED;
    sender.links.remove(this);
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

  /** Reports {@code event}, in order even if the device changes its coalescing interval. */
  private void reportEvent(long timeMicros, RadioEvent event) {
    if (!closing) {
      lastReportMicros = Math.max(lastReportMicros, sender.roundUpToReportTick(timeMicros));
      sender.deliverEvent(lastReportMicros, event);
    }
  }

  LinkEnd getPeer() {
    return Objects.requireNonNull(peer);
  }
}
