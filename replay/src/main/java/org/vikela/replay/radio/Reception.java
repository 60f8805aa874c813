package org.vikela.replay.radio;

import static org.vikela.replay.time.EventQueue.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.replay.state.Gateway;
import org.vikela.replay.state.Handover;
import org.vikela.replay.state.ModemState;
import org.vikela.replay.state.Signal;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.uplink.Group;
import org.vikela.replay.uplink.Packet;
import org.vikela.replay.uplink.Promise;

/**
 * A device's signal during a stay. While it has one, it is a member of the encounter's group. A
 * narrowband gateway is a member throughout, and always waits for its packets.
 */
final class Reception {
  /** The rate at which a modem with no signal transmits to nobody. */
  private static final long NO_SIGNAL_BYTES_PER_SECOND = 10_000;

  private final EventQueue queue;
  private final Group group;
  private final int device;
  private final long stayStartMicros;
  private final List<Signal> signals;

  /** The device's {@link Gateway#onlineMicros}. */
  private final long onlineMicros;

  private final boolean gateway;

  /** The index of the current or next signal. */
  private int signalIndex;

  private long promisedMicros;
  private List<Packet> pendingPackets = List.of();
  private boolean member;
  private boolean receiving;

  Reception(EventQueue queue, Group group, Handover handover, long stayStartMicros) {
    this.queue = queue;
    this.group = group;
    device = handover.state().device();
    this.stayStartMicros = stayStartMicros;
    signals = handover.signals();
    onlineMicros = handover.gateway().onlineMicros();
    gateway = onlineMicros <= queue.getNowMicros();
  }

  /** Calls {@code onChange} now, and whenever a signal starts or ends. */
  void beginStay(Radio radio, ModemState state, Runnable onChange) {
    promisedMicros = state.promisedMicros();
    pendingPackets = state.packets();
    group.countReceivers(gateway ? 1 : 0);
    followSignal(radio, onChange);
  }

  void endStay() {
    group.countReceivers(gateway ? -1 : 0);
    leaveGroup();
  }

  long getPromisedMicros() {
    return promisedMicros;
  }

  /** Returns the packets that the device takes along to its next stay. */
  List<Packet> getPendingPackets() {
    return pendingPackets;
  }

  /** Returns the signal that the device has now. */
  @Nullable Signal findSignal() {
    Signal signal = findNextSignal();
    return signal != null && signal.startMicros() <= queue.getNowMicros() ? signal : null;
  }

  long getBytesPerSecond() {
    Signal signal = findSignal();
    return signal == null ? NO_SIGNAL_BYTES_PER_SECOND : signal.bytesPerSecond();
  }

  /** States whether a packet could have an effect, so that the encounter must wait for it. */
  void setReceiving(boolean nextReceiving) {
    if (nextReceiving != receiving) {
      receiving = nextReceiving;
      group.countReceivers(receiving ? 1 : -1);
    }
  }

  /** Requires a gateway, or a signal, which may start at this instant. */
  void sendPacket(Packet packet) {
    joinGroup();
    group.sendPacket(packet);
  }

  private @Nullable Signal findNextSignal() {
    while (signalIndex < signals.size()
        && signals.get(signalIndex).endMicros() <= queue.getNowMicros()) {
      signalIndex++;
    }
    return signalIndex < signals.size() ? signals.get(signalIndex) : null;
  }

  private void followSignal(Radio radio, Runnable onChange) {
    Signal next = findNextSignal();
    boolean covered = findSignal() != null;
    if (!covered && !gateway) {
      leaveGroup();
      pendingPackets = List.of();
    } else {
      joinGroup();
    }
    onChange.run();
    if (next != null) {
      radio.scheduleAction(
          covered ? next.endMicros() : next.startMicros(), () -> followSignal(radio, onChange));
    }
  }

  private void joinGroup() {
    if (!member) {
      member = true;
      group.addMember(device, stayStartMicros, pendingPackets);
      pendingPackets = List.of();
    }
  }

  private void leaveGroup() {
    setReceiving(false);
    Signal next = findNextSignal();
    long nowMicros = queue.getNowMicros();
    long boundMicros =
        Math.max(nowMicros, Math.min(onlineMicros, next == null ? NEVER : next.startMicros()));
    if (member || boundMicros != promisedMicros) {
      member = false;
      promisedMicros = boundMicros;
      pendingPackets = group.removeMember(new Promise(device, nowMicros, boundMicros));
    }
  }
}
