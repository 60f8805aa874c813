package org.vikela.replay.radio;

import static org.vikela.replay.state.ModemState.NONE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.replay.state.ModemState;
import org.vikela.replay.state.Signal;
import org.vikela.replay.uplink.Packet;
import org.vikela.scenario.Micros;

/** A device's dials and uplinks during a stay, and their energy. */
final class Modem {
  /** The headers of a packet, which carries up to {@link #SEGMENT_BYTES}. */
  static final int HEADER_BYTES = 40;

  static final int SEGMENT_BYTES = 1_400;

  private static final long ANNOUNCEMENT_DELAY_MICROS = 5 * Micros.PER_SECOND;
  private static final long DIAL_TIMEOUT_MICROS = 15 * Micros.PER_SECOND;

  final Radio radio;
  final Reception reception;
  private final RadioContext context;
  private final RadioProfile.Uplink costs;
  private final boolean hub;
  private final List<ModemState.Dial> dials = new ArrayList<>();
  private final Map<Packet.Connection, UplinkEnd> endsByConnection = new LinkedHashMap<>();
  private final Map<Long, UplinkEnd> endsByLinkId = new LinkedHashMap<>();
  private long announcedMicros;
  private long activeUntilMicros;
  private long nextPacketOrdinal;

  Modem(RadioContext context, Radio radio, ModemState state, Reception reception) {
    this.context = context;
    this.radio = radio;
    this.reception = reception;
    costs = context.profile().uplink();
    hub = context.settings().installations().isHub(radio.address);
    announcedMicros = state.announcedMicros();
    activeUntilMicros = state.activeUntilMicros();
    nextPacketOrdinal = state.nextPacketOrdinal();
  }

  /** Resumes what was pending at the end of the previous stay. */
  void restoreState(ModemState state) {
    state.dials().forEach(this::addDial);
    state.ends().forEach(end -> addEnd(new UplinkEnd(context, this, end)));
    reception.beginStay(radio, state, this::handleSignalChange);
  }

  ModemState exportState() {
    return new ModemState(
        reception.getPromisedMicros(),
        announcedMicros,
        activeUntilMicros,
        nextPacketOrdinal,
        List.copyOf(dials),
        endsByLinkId.isEmpty()
            ? List.of()
            : endsByLinkId.values().stream().map(UplinkEnd::exportState).toList(),
        reception.getPendingPackets());
  }

  @Nullable UplinkEnd findEnd(long linkId) {
    return endsByLinkId.get(linkId);
  }

  void startDial(String endpoint) {
    Integer target = context.settings().installations().hubsByEndpoint().get(endpoint);
    if (target == null || target == radio.address || !radio.isOn()) {
      radio.deliverEvent(context.getArrivalMicros(), new RadioEvent.UplinkFailed(endpoint));
      return;
    }
    Signal signal = reception.findSignal();
    ModemState.Dial dial =
        new ModemState.Dial(
            endpoint,
            new Packet.Connection(radio.address, target, context.getNowMicros()),
            signal == null ? 0 : signal.coverageEndMicros());
    addDial(dial);
    updateReceiving();
    sendControl(dial.connection(), dial.lossMicros(), new Packet.Open());
  }

  /** Follows the radio's power. Off ends every dial and link, and their peers are not told. */
  void handlePowerChange() {
    if (!radio.isOn()) {
      dials.forEach(dial -> reportEvent(new RadioEvent.UplinkFailed(dial.endpoint())));
      dials.clear();
      List.copyOf(endsByLinkId.values()).forEach(UplinkEnd::abortEnd);
      announcedMicros = NONE;
    }
    handleSignalChange();
  }

  /** Ends every dial and link, with an event for the peer only, and reports the network again. */
  void resetModem() {
    dials.clear();
    List.copyOf(endsByLinkId.values()).forEach(UplinkEnd::resetEnd);
    announcedMicros = NONE;
    handleSignalChange();
  }

  /**
   * Handles a packet that arrives now. Only a hub answers one of an unknown connection, so a device
   * with no dial and no link need not wait for its packets.
   */
  void receivePacket(Packet packet) {
    UplinkEnd end = endsByConnection.get(packet.connection());
    if (end != null) {
      end.receivePacket(packet);
    } else if (packet.content() instanceof Packet.Accept) {
      finishDial(packet);
    } else if (hub && radio.isOn()) {
      answerPacket(packet);
    }
  }

  /** Returns whether a connection that is lost at {@code lossMicros} passes packets now. */
  boolean isConnected(long lossMicros) {
    return context.getNowMicros() < lossMicros && reception.findSignal() != null;
  }

  /** Returns the rate of a transmission that starts now. A handset divides its own among links. */
  long computeSendRate() {
    long senderCount =
        hub ? 1 : endsByLinkId.values().stream().filter(UplinkEnd::hasBatches).count();
    return Math.max(1, reception.getBytesPerSecond() / Math.max(1, senderCount));
  }

  /** Sends and charges for a packet with headers only, which waits for no data. */
  void sendControl(Packet.Connection connection, long lossMicros, Packet.Content content) {
    long nowMicros = context.getNowMicros();
    chargeUse(nowMicros, nowMicros + computeControlMicros());
    sendPacket(connection, lossMicros, content);
  }

  /** Sends a packet whose transmission ends now, unless the connection is lost. */
  void sendPacket(Packet.Connection connection, long lossMicros, Packet.Content content) {
    if (isConnected(lossMicros)) {
      radio.ledger.addUplinkBytes(getWireBytes(content));
      reception.sendPacket(
          new Packet(
              connection,
              radio.address,
              allocatePacketOrdinal(),
              context.getNowMicros() + context.settings().getUplinkLatencyMicros(),
              reception.getBytesPerSecond(),
              content));
    }
  }

  long allocatePacketOrdinal() {
    return nextPacketOrdinal++;
  }

  void chargeReception(Packet packet) {
    long airMicros =
        packet.content() instanceof Packet.Data data ? data.airMicros() : computeControlMicros();
    chargeUse(context.getNowMicros() - airMicros, context.getNowMicros());
    radio.ledger.addUplinkBytes(getWireBytes(packet.content()));
  }

  /** Charges for the part of the interval that follows earlier use, and for a wake before it. */
  void chargeUse(long startMicros, long endMicros) {
    boolean asleep =
        activeUntilMicros == NONE || startMicros - activeUntilMicros >= costs.tailMicros();
    long activeMicros = Math.max(0, endMicros - Math.max(startMicros, activeUntilMicros));
    activeUntilMicros = Math.max(activeUntilMicros, endMicros);
    radio.chargeTransfer(
        (asleep ? costs.wakeJoules() : 0) + costs.activeWatts() * Micros.toSeconds(activeMicros));
  }

  void reportEvent(RadioEvent event) {
    radio.deliverEvent(context.getNowMicros(), event);
  }

  void removeEnd(UplinkEnd end) {
    endsByLinkId.remove(end.linkId);
    endsByConnection.remove(end.connection);
    updateReceiving();
  }

  private static long getWireBytes(Packet.Content content) {
    return content instanceof Packet.Data data ? data.wireBytes() : HEADER_BYTES;
  }

  private long computeControlMicros() {
    return HEADER_BYTES * Micros.PER_SECOND / reception.getBytesPerSecond();
  }

  private void addDial(ModemState.Dial dial) {
    dials.add(dial);
    radio.scheduleAction(
        dial.connection().dialMicros() + DIAL_TIMEOUT_MICROS,
        () -> {
          if (dials.remove(dial)) {
            reportEvent(new RadioEvent.UplinkFailed(dial.endpoint()));
            updateReceiving();
          }
        });
  }

  private void finishDial(Packet accept) {
    for (ModemState.Dial dial : dials) {
      if (dial.connection().equals(accept.connection()) && isConnected(dial.lossMicros())) {
        dials.remove(dial);
        chargeReception(accept);
        openEnd(accept, dial.lossMicros(), dial.endpoint());
        return;
      }
    }
  }

  /** A hub keeps nothing of a connection until its first data. */
  private void answerPacket(Packet packet) {
    Packet.Connection connection = packet.connection();
    if (packet.content() instanceof Packet.Data data
        && data.index() == 0
        && connection.hub() == radio.address) {
      openEnd(packet, Long.MAX_VALUE, null).receivePacket(packet);
      return;
    }
    chargeReception(packet);
    if (packet.content() instanceof Packet.Open) {
      sendControl(connection, Long.MAX_VALUE, new Packet.Accept());
    } else if (packet.content() instanceof Packet.Data) {
      sendControl(connection, Long.MAX_VALUE, new Packet.Close());
    }
  }

  private UplinkEnd openEnd(Packet first, long lossMicros, @Nullable String endpoint) {
    UplinkEnd end =
        new UplinkEnd(
            context,
            this,
            ModemState.End.create(
                radio.allocateLinkId(), first.connection(), lossMicros, first.bytesPerSecond()));
    addEnd(end);
    reportEvent(new RadioEvent.UplinkOpened(end.linkId, endpoint));
    return end;
  }

  private void addEnd(UplinkEnd end) {
    endsByLinkId.put(end.linkId, end);
    endsByConnection.put(end.connection, end);
  }

  private void handleSignalChange() {
    updateReceiving();
    announceNetwork();
  }

  private void updateReceiving() {
    reception.setReceiving(
        reception.findSignal() != null
            && (hub
                || dials.stream().anyMatch(dial -> isConnected(dial.lossMicros()))
                || endsByLinkId.values().stream().anyMatch(UplinkEnd::isConnected)));
  }

  private void announceNetwork() {
    Signal signal = reception.findSignal();
    if (signal == null || !radio.isOn() || announcedMicros == signal.coverageStartMicros()) {
      return;
    }
    long dueMicros = signal.coverageStartMicros() + ANNOUNCEMENT_DELAY_MICROS;
    if (context.getNowMicros() < dueMicros) {
      radio.scheduleAction(dueMicros, this::announceNetwork);
    } else {
      announcedMicros = signal.coverageStartMicros();
      // A later report follows the latency, so that a loop of resets advances the time.
      radio.deliverEvent(
          context.getNowMicros() == dueMicros ? dueMicros : context.getArrivalMicros(),
          new RadioEvent.NetworkChanged(
              true, !context.settings().installations().hasMains(radio.address)));
    }
  }
}
