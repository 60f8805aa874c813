package org.vikela.replay.radio;

import static org.vikela.replay.settings.NarrowbandSettings.LATENCY_MICROS;
import static org.vikela.replay.time.EventQueue.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.ModemProfile;
import org.vikela.core.platform.RadioEvent;
import org.vikela.history.HistoryRecord;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.state.Gateway;
import org.vikela.replay.state.TransceiverState;
import org.vikela.replay.state.TransceiverState.Carrier;
import org.vikela.replay.state.TransceiverState.Outcome;
import org.vikela.replay.uplink.Packet;
import org.vikela.scenario.NarrowbandLink;

/**
 * One half-duplex narrowband modem during a stay. It senses no carrier, and has its own power
 * supply: it costs the battery nothing, and finishes a frame even if its device stops.
 *
 * <p>A frame's start reaches each linked modem as a packet, one latency later. One latency after
 * the frame's end, a receiver therefore knows of every frame that overlapped it.
 */
final class Transceiver {
  private final RadioContext context;
  private final Radio radio;
  private final int modemIndex;
  private final Gateway.Channel channel;
  private final List<Carrier> carriers;

  /** The stay's frames of each sender, by the ordinal of their {@link Outcome}. */
  private final Map<Integer, long[]> frameCountsBySender = new TreeMap<>();

  private long readyMicros;

  Transceiver(
      RadioContext context,
      Radio radio,
      int modemIndex,
      Gateway.Channel channel,
      TransceiverState state) {
    this.context = context;
    this.radio = radio;
    this.modemIndex = modemIndex;
    this.channel = channel;
    carriers = new ArrayList<>(state.carriers());
    readyMicros = state.readyMicros();
    carriers.forEach(this::scheduleEnd);
  }

  TransceiverState exportState() {
    return new TransceiverState(readyMicros, List.copyOf(carriers));
  }

  String getChannelName() {
    return channel.name();
  }

  /** Records the frames that arrived during the stay. */
  void endStay() {
    frameCountsBySender.forEach(
        (sender, counts) ->
            context
                .history()
                .accept(
                    new HistoryRecord.FramesArrived(
                        radio.address,
                        context.getNowMicros(),
                        modemIndex,
                        sender,
                        counts[Outcome.HEARD.ordinal()],
                        counts[Outcome.LOST.ordinal()],
                        counts[Outcome.COLLIDED.ordinal()])));
  }

  /** Follows the radio's power. */
  void handlePowerChange() {
    if (!radio.isOn()) {
      carriers.replaceAll(carrier -> carrier.withLoss(Outcome.LOST));
      reportProfile(null);
      readyMicros = NEVER;
    } else if (readyMicros == NEVER) {
      context
          .history()
          .accept(
              new HistoryRecord.ModemInstalled(
                  radio.address, modemIndex, channel.name(), channel.profile().bitsPerSecond()));
      readyMicros = reportProfile(channel.profile());
    }
  }

  /** Reports the modem again, if the radio is on. */
  void resetModem() {
    readyMicros = radio.isOn() ? reportProfile(channel.profile()) : NEVER;
  }

  void transmitFrame(byte[] bytes) {
    ModemProfile profile = channel.profile();
    if (bytes.length < profile.minFrameBytes() || bytes.length > profile.maxFrameBytes()) {
      throw new IllegalStateException(
          "device %d gave modem %d a frame of %d bytes, outside the limits of %s"
              .formatted(radio.address, modemIndex, bytes.length, profile));
    }
    if (context.getNowMicros() < readyMicros) {
      return;
    }
    long startMicros = findIdleMicros();
    long airMicros = profile.getAirtimeMicros(bytes.length);
    Carrier carrier =
        new Carrier(radio.address, startMicros, startMicros + airMicros, bytes, Outcome.HEARD);
    addCarrier(carrier);
    context
        .history()
        .accept(
            new HistoryRecord.FrameTransmitted(
                radio.address, startMicros, modemIndex, airMicros, bytes.length));
    radio.deliverEvent(carrier.endMicros(), new RadioEvent.FrameTransmitted(modemIndex));
    for (NarrowbandLink link : channel.links()) {
      if (link.startMicros() <= startMicros && startMicros < link.endMicros()) {
        sendPacket(link, carrier);
      }
    }
  }

  /** Handles the start of another modem's frame. */
  void receiveFrame(int sender, Packet.ModemFrame frame) {
    addCarrier(
        new Carrier(
            sender,
            frame.startMicros(),
            frame.endMicros(),
            frame.bytes(),
            frame.decodable() && radio.isOn() ? Outcome.HEARD : Outcome.LOST));
  }

  private void sendPacket(NarrowbandLink link, Carrier carrier) {
    int receiver = link.deviceA() == radio.address ? link.deviceB() : link.deviceA();
    double draw =
        context.drawUniform(
            RandomStream.FRAME_LOSS,
            radio.address,
            (long) modemIndex << Integer.SIZE | receiver,
            carrier.startMicros());
    radio.modem.reception.sendPacket(
        new Packet(
            new Packet.Connection(radio.address, receiver, carrier.startMicros()),
            radio.address,
            radio.modem.allocatePacketOrdinal(),
            carrier.startMicros() + LATENCY_MICROS,
            link.bitsPerSecond() / Byte.SIZE,
            new Packet.ModemFrame(
                channel.name(),
                carrier.startMicros(),
                carrier.endMicros(),
                carrier.bytes(),
                draw >= link.lossRate() && carrier.endMicros() <= link.endMicros())));
  }

  private void addCarrier(Carrier added) {
    boolean collided = carriers.stream().anyMatch(added::overlaps);
    carriers.replaceAll(other -> other.overlaps(added) ? other.withLoss(Outcome.COLLIDED) : other);
    carriers.add(collided ? added.withLoss(Outcome.COLLIDED) : added);
    scheduleEnd(added);
  }

  private void scheduleEnd(Carrier carrier) {
    radio.scheduleAction(carrier.endMicros() + LATENCY_MICROS, this::endCarriers);
  }

  private void endCarriers() {
    for (var iterator = carriers.iterator(); iterator.hasNext(); ) {
      Carrier carrier = iterator.next();
      if (carrier.endMicros() + LATENCY_MICROS <= context.getNowMicros()) {
        iterator.remove();
        if (carrier.sender() != radio.address) {
          reportFrame(carrier);
        }
      }
    }
  }

  private void reportFrame(Carrier carrier) {
    long[] counts =
        frameCountsBySender.computeIfAbsent(
            carrier.sender(), sender -> new long[Outcome.values().length]);
    counts[carrier.outcome().ordinal()]++;
    if (carrier.outcome() == Outcome.HEARD) {
      radio.deliverEvent(
          context.getNowMicros(), new RadioEvent.FrameHeard(modemIndex, carrier.bytes()));
    }
  }

  /** Returns the time of the report, which follows the modem's own frames. */
  private long reportProfile(@Nullable ModemProfile profile) {
    long timeMicros = Math.max(context.getArrivalMicros(), findIdleMicros());
    radio.deliverEvent(timeMicros, new RadioEvent.ModemChanged(modemIndex, profile));
    return timeMicros;
  }

  /** Returns when the modem's last frame ends, or now. */
  private long findIdleMicros() {
    long idleMicros = context.getNowMicros();
    for (Carrier carrier : carriers) {
      if (carrier.sender() == radio.address) {
        idleMicros = Math.max(idleMicros, carrier.endMicros());
      }
    }
    return idleMicros;
  }
}
