package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.energy.RadioMode;

/** Applies devices' commands to their radios. A command past a limit of the radio fails the run. */
final class CommandInterpreter {
  private final RadioContext context;
  private final Airtime airtime;
  private final Int2ObjectMap<Radio> radios;

  CommandInterpreter(RadioContext context, Airtime airtime, Int2ObjectMap<Radio> radios) {
    this.context = context;
    this.airtime = airtime;
    this.radios = radios;
  }

  void executeCommand(Radio radio, RadioCommand command) {
    if (command instanceof RadioCommand.Send send) {
      checkFrames(radio, send.frames(), Frame.MAX_UNICAST_BYTES);
      withOpenLink(
          radio, send.linkId(), link -> link.sendFrames(send.frames(), send.reportCompletion()));
    } else if (command instanceof RadioCommand.Close close) {
      withOpenLink(radio, close.linkId(), LinkEnd::closeLink);
    } else if (command instanceof RadioCommand.Connect connect) {
      connectRadio(radio, connect.address());
    } else if (command instanceof RadioCommand.SetSchedule schedule) {
      radio.setSchedule(schedule);
    } else if (command instanceof RadioCommand.SetBeacon beacon) {
      checkSize(radio, beacon.payload().length, Frame.MAX_BEACON_BYTES);
      radio.setBeacon(beacon.payload());
    } else if (command instanceof RadioCommand.Broadcast burst) {
      checkFrames(radio, burst.frames(), Frame.MAX_BROADCAST_BYTES);
      radio.broadcasts.enqueueBurst(burst.frames());
    } else if (command instanceof RadioCommand.Reset) {
      radio.abortTraffic(false);
    } else {
      throw new IllegalStateException("the radio model has no rule for " + command.getClass());
    }
  }

  private void connectRadio(Radio radio, int address) {
    LinkEnd existing = radio.findLink(address);
    if (existing != null) {
      existing.markDialed();
    } else if (hasFreeLink(radio)) {
      LinkEnd initiator = createEnd(radio, address);
      initiator.markDialed();
      initiator.beginSetup(findResponder(radio, radios.get(address)));
    } else {
      radio.deliverEvent(
          context.getArrivalMicros() + Math.max(1, context.profile().link().setupMicros()),
          new RadioEvent.ConnectFailed(address));
    }
  }

  /**
   * Returns the end that answers {@code initiator}, which may be an attempt of the target's own.
   */
  private @Nullable LinkEnd findResponder(Radio initiator, @Nullable Radio target) {
    if (target == null || target == initiator || !isReachable(initiator, target)) {
      return null;
    }
    LinkEnd attempt = target.findLink(initiator.address);
    if (attempt != null && !attempt.hasPeer()) {
      return attempt;
    }
    return hasFreeLink(target) ? createEnd(target, initiator.address) : null;
  }

  private boolean isReachable(Radio initiator, Radio target) {
    long nowMicros = context.getNowMicros();
    return initiator.range.contains(target)
        && (initiator.beaconReceiver.isKnownAddress(target.address)
            || target.timeline.getCurrent().findListenStart(nowMicros) == nowMicros);
  }

  private boolean hasFreeLink(Radio radio) {
    return radio.getMode() != RadioMode.OFF
        && radio.links.size() < context.profile().link().maxLinks();
  }

  private LinkEnd createEnd(Radio radio, int peerAddress) {
    LinkEnd end = new LinkEnd(context, airtime, radio, peerAddress);
    radio.links.add(end);
    radio.chargeTransfer(context.profile().link().setupJoules());
    return end;
  }

  private static void withOpenLink(Radio radio, long linkId, Consumer<LinkEnd> action) {
    for (LinkEnd link : radio.links) {
      if (link.linkId == linkId && link.isOpen() && !link.isClosing()) {
        action.accept(link);
        return;
      }
    }
  }

  private static void checkFrames(Radio radio, List<Frame> frames, int maxBytes) {
    if (frames.isEmpty()) {
      throw new IllegalStateException("device " + radio.address + " queued a batch of 0 frames");
    }
    frames.forEach(frame -> checkSize(radio, frame.getAirBytes(), maxBytes));
  }

  private static void checkSize(Radio radio, int byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new IllegalStateException(
          "device %d queued a frame or beacon of %d bytes, over the limit of %d"
              .formatted(radio.address, byteCount, maxBytes));
    }
  }
}
