package org.vikela.replay.radio;

import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.state.RadioState;

/** A radio's one pending dial. The outcome is decided when the dial time has passed. */
final class Connector {
  private final RadioContext context;
  private final Radio radio;
  private final RadioProfile.Dial costs;
  private RadioState.@Nullable Dial dial;

  /** The radio that can still answer {@code dial}. */
  private @Nullable Radio target;

  Connector(RadioContext context, Radio radio) {
    this.context = context;
    this.radio = radio;
    costs = context.profile().link().dial();
  }

  RadioState.@Nullable Dial exportState() {
    return dial;
  }

  /** Dials {@code address}, whose radio is {@code peer} if it is in this encounter. */
  void startDial(int address, @Nullable Radio peer) {
    LinkEnd existing = radio.findLinkTo(address);
    if (existing != null && !existing.isKnownToDevice()) {
      // The peer's dial crossed this one, and its LinkOpened is the outcome of both.
      return;
    }
    if (dial != null
        || existing != null
        || !radio.hasFreeLink()
        || !radio.scanner.canDial(address)) {
      radio.deliverEvent(context.getArrivalMicros(), new RadioEvent.ConnectFailed(address));
      return;
    }
    if (radio.isOn()) {
      radio.chargeTransfer(costs.joules());
      boolean lost =
          context.drawUniform(
                  RandomStream.DIAL_FAILURE, radio.address, address, context.getNowMicros())
              < costs.failureProbability();
      if (!lost && peer != null && radio.range.contains(peer) && peer.advertiser.isAdvertising()) {
        target = peer;
      }
    }
    scheduleDial(
        new RadioState.Dial(address, context.getNowMicros() + Math.max(1, costs.micros())));
  }

  void scheduleDial(RadioState.Dial next) {
    dial = next;
    radio.scheduleAction(
        next.endMicros(),
        () -> {
          if (next.equals(dial)) {
            finishDial(next.address());
          }
        });
  }

  /** Makes the dial fail if its target is out of range. */
  void checkRange() {
    if (target != null && !radio.range.contains(target)) {
      target = null;
    }
  }

  /** Ends the dial with no event. */
  void cancelDial() {
    dial = null;
    target = null;
  }

  /** A pending dial holds one of the links, for the radio that it dials. */
  private boolean canAccept(int address) {
    return radio.countFreeLinks() > (dial == null || dial.address() == address ? 0 : 1);
  }

  private void finishDial(int address) {
    Radio peer = target;
    cancelDial();
    if (peer == null
        || !radio.isOn()
        || !peer.isOn()
        || !radio.hasFreeLink()
        || !peer.connector.canAccept(radio.address)) {
      // An instant dial fails after the latency, so that a retry loop advances the time.
      radio.deliverEvent(
          costs.micros() > 0 ? context.getNowMicros() : context.getArrivalMicros(),
          new RadioEvent.ConnectFailed(address));
      return;
    }
    RadioState.Dial crossed = peer.connector.dial;
    if (crossed != null && crossed.address() == radio.address) {
      peer.connector.cancelDial();
    } else {
      peer.chargeTransfer(costs.joules());
    }
    LinkEnd.openLink(context, radio, peer);
  }
}
