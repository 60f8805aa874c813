package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.Bearer;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.ScanMode;
import org.vikela.replay.energy.EnergyLedger;
import org.vikela.replay.energy.RadioLoad;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.Gateway;
import org.vikela.replay.state.RadioState;
import org.vikela.replay.state.TimedEvent;
import org.vikela.replay.state.TransceiverState;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.uplink.Packet;
import org.vikela.scenario.Micros;

/** One device's radio during a stay: its parts, its power and its battery. */
public final class Radio {
  /** The smallest step towards an empty battery, and so the precision of that instant. */
  private static final long MIN_BATTERY_CHECK_MICROS = 1_000;

  final int address;
  final EnergyLedger ledger;
  final Range range;
  final Advertiser advertiser;
  final Scanner scanner;
  final Connector connector;
  final WifiStation station;
  final Modem modem;
  final List<Transceiver> transceivers = new ArrayList<>();
  final List<LinkEnd> links = new ArrayList<>();

  /** The demand of the senders in range, by {@link SharedChannel}, which maintains it. */
  final int[] channelLoads;

  private final RadioContext context;
  private final Airtime airtime;
  private final Consumer<List<TimedEvent>> eventSink;
  private long nextLinkId;
  private long stepCount;
  private boolean powered;
  private boolean on;
  private boolean detached;
  private long batteryCheckMicros = EventQueue.NEVER;

  Radio(
      RadioContext context,
      Airtime airtime,
      ScanQueue scanQueue,
      DeviceState state,
      Reception reception,
      Consumer<List<TimedEvent>> eventSink) {
    this.context = context;
    this.airtime = airtime;
    this.eventSink = eventSink;
    address = state.device();
    nextLinkId = state.radio().nextLinkId();
    ledger = new EnergyLedger(state, context.settings(), context.history());
    channelLoads = new int[airtime.getChannelCount()];
    range = new Range(this, context.settings().rangeMeters());
    advertiser = new Advertiser(context, address, state.radio().advert());
    scanner = new Scanner(context, scanQueue, this, state.radio().scan());
    connector = new Connector(context, this);
    station = new WifiStation(context, this);
    modem = new Modem(context, this, state.radio().modem(), reception);
  }

  /** Returns the ledger, settled up to now. */
  public EnergyLedger settleLedger() {
    ledger.settleUntil(context.getNowMicros());
    return ledger;
  }

  /** Switches the radio on or off, as faults do. Off cuts every link and ends the group. */
  public void setPowered(boolean nextPowered) {
    powered = nextPowered;
    updatePower();
  }

  /** Clears everything that the device has programmed, as a boot does. */
  public void restartRadio() {
    resetRadio();
    scanner.clearHistory();
  }

  /** Notes that a step has taken the events so far. Touches no other radio. */
  public void countStep() {
    stepCount++;
  }

  /**
   * Applies the cost of a timer that a step at {@code stepMicros} has set. Touches no other radio.
   *
   * @param delayMicros the time until {@code timerMicros} on the device's clock
   */
  public void chargeTimer(long stepMicros, long timerMicros, long delayMicros) {
    boolean held = links.isEmpty() && delayMicros < context.profile().cpu().minTimerMicros();
    if (held) {
      ledger.wakeProcessor(stepMicros, false);
    }
    ledger.holdProcessor(held ? timerMicros : 0);
  }

  /** Returns the state at the end of a stay. Within a stay it omits the connected links. */
  public RadioState exportState() {
    return new RadioState(
        advertiser.exportState(),
        scanner.exportState(),
        nextLinkId,
        links.stream().filter(link -> !link.isConnected()).map(LinkEnd::exportState).toList(),
        connector.exportState(),
        station.exportState(),
        modem.exportState(),
        transceivers.isEmpty()
            ? List.of()
            : transceivers.stream().map(Transceiver::exportState).toList());
  }

  /** Resumes what was pending at the end of the previous stay. */
  void restoreState(RadioState state, Gateway gateway) {
    scanner.scheduleDowngrade();
    state.lostLinks().forEach(link -> LinkEnd.restoreEnd(context, this, link));
    if (state.dial() != null) {
      connector.scheduleDial(state.dial());
    }
    if (state.group() != null) {
      station.restoreGroup(state.group());
    }
    modem.restoreState(state.modem());
    for (int index = 0; index < gateway.channels().size(); index++) {
      TransceiverState previous =
          state.transceivers().isEmpty()
              ? TransceiverState.INITIAL
              : state.transceivers().get(index);
      transceivers.add(
          new Transceiver(context, this, index, gateway.channels().get(index), previous));
    }
  }

  /** Handles a packet of an uplink or of a narrowband channel, which arrives now. */
  void receivePacket(Packet packet) {
    if (packet.content() instanceof Packet.ModemFrame frame) {
      for (Transceiver transceiver : transceivers) {
        if (transceiver.getChannelName().equals(frame.channel())) {
          transceiver.receiveFrame(packet.source(), frame);
        }
      }
    } else {
      modem.receivePacket(packet);
    }
  }

  /** Ends the stay, and with it every scheduled action. */
  void markDetached() {
    detached = true;
    modem.reception.endStay();
    transceivers.forEach(Transceiver::endStay);
    scanner.cancelWindow();
  }

  /** Runs {@code action} at {@code timeMicros}, unless the stay has ended. */
  void scheduleAction(long timeMicros, Runnable action) {
    context
        .queue()
        .scheduleAction(
            timeMicros,
            () -> {
              if (!detached) {
                action.run();
              }
            });
  }

  /** Returns whether the radio has power and its battery is not empty. */
  boolean isOn() {
    return on;
  }

  long getStepCount() {
    return stepCount;
  }

  long allocateLinkId() {
    return nextLinkId++;
  }

  SharedChannel getChannel(Bearer bearer) {
    return bearer == Bearer.WIFI
        ? airtime.getWifiChannel(station.getChannel())
        : airtime.getBaseChannel();
  }

  void deliverEvent(long timeMicros, RadioEvent event) {
    deliverEvents(List.of(new TimedEvent(timeMicros, event)));
  }

  /** Delivers events that have one arrival time. Touches no other radio. */
  void deliverEvents(List<TimedEvent> events) {
    if (!events.isEmpty()) {
      eventSink.accept(events);
    }
  }

  /** Charges what {@code durationMicros} at {@code watts} add to the group's idle power. */
  void chargeWifi(double watts, double durationMicros) {
    chargeTransfer((watts - context.getWifi().idleWatts()) * durationMicros / Micros.PER_SECOND);
  }

  void chargeTransfer(double joules) {
    settleLedger().chargeTransfer(joules);
    scheduleBatteryCheck();
  }

  /** Returns the link to {@code peerAddress} that this end has not closed. */
  @Nullable LinkEnd findLinkTo(int peerAddress) {
    for (LinkEnd link : links) {
      if (link.peerAddress == peerAddress && !link.isClosing()) {
        return link;
      }
    }
    return null;
  }

  boolean hasFreeLink() {
    return countFreeLinks() > 0;
  }

  int countFreeLinks() {
    return context.profile().link().maxLinks() - sumOverLinks(Bearer.BASE, link -> 1);
  }

  int countBaseFlows() {
    return sumOverLinks(Bearer.BASE, LinkEnd::countFlows);
  }

  int countWifiSends() {
    return sumOverLinks(Bearer.WIFI, link -> link.isSending() ? 1 : 0);
  }

  /** Applies a change of this radio's range to its scan, its dial and its links. */
  void checkRange() {
    scanner.resumeWindows();
    connector.checkRange();
    if (!links.isEmpty()) {
      List.copyOf(links).forEach(LinkEnd::checkRange);
    }
  }

  void resetRadio() {
    advertiser.setAdvert(RadioCommand.SetAdvert.OFF);
    scanner.cancelWindow();
    scanner.setMode(ScanMode.OFF);
    connector.cancelDial();
    List.copyOf(links).forEach(LinkEnd::resetLink);
    station.leaveGroup();
    modem.resetModem();
    transceivers.forEach(Transceiver::resetModem);
    updateLoad();
  }

  /** Settles the ledger, and gives it the power that the radio draws from now on. */
  void updateLoad() {
    settleLedger().setLoad(on ? computeLoad() : powered ? RadioLoad.IDLE : RadioLoad.UNPOWERED);
    scheduleBatteryCheck();
  }

  private int sumOverLinks(Bearer bearer, ToIntFunction<LinkEnd> term) {
    int sum = 0;
    for (LinkEnd link : links) {
      sum += link.getBearer() == bearer ? term.applyAsInt(link) : 0;
    }
    return sum;
  }

  private RadioLoad computeLoad() {
    RadioProfile.Link costs = context.profile().link();
    double baseWatts = 0;
    boolean busy = false;
    for (LinkEnd link : links) {
      busy |= link.isBusy();
      if (link.getBearer() == Bearer.BASE) {
        baseWatts = Math.max(baseWatts, link.isBusy() ? costs.busyWatts() : costs.idleWatts());
      }
    }
    return new RadioLoad(
        true,
        advertiser.getAdvertsPerSecond(),
        scanner.getDutyCycle(),
        baseWatts + station.getIdleWatts(),
        busy);
  }

  private void updatePower() {
    boolean nextOn = powered && !settleLedger().isEmpty();
    if (nextOn != on) {
      on = nextOn;
      advertiser.setEnabled(on);
      if (on) {
        scanner.resumeWindows();
      } else {
        scanner.cancelWindow();
        List.copyOf(links).forEach(LinkEnd::abortEnd);
        station.leaveGroup();
      }
      modem.handlePowerChange();
      transceivers.forEach(Transceiver::handlePowerChange);
    }
    updateLoad();
  }

  /**
   * Ensures a check at the next charge, or at the earliest time that the battery could be empty. A
   * full battery therefore costs one event in several hours.
   */
  private void scheduleBatteryCheck() {
    long checkMicros = computeBatteryCheckMicros();
    if (checkMicros < batteryCheckMicros) {
      batteryCheckMicros = checkMicros;
      scheduleAction(checkMicros, () -> checkBattery(checkMicros));
    }
  }

  private long computeBatteryCheckMicros() {
    if (ledger.isEmpty()) {
      return on ? ledger.getTimeMicros() : ledger.getNextChargeMicros();
    }
    double safeMicros = ledger.getRemainingJoules() / ledger.getMaxWatts() * Micros.PER_SECOND;
    long chargeMicros = ledger.getNextChargeMicros();
    if (safeMicros >= Math.min(chargeMicros, batteryCheckMicros) - ledger.getTimeMicros()) {
      return chargeMicros;
    }
    // Half of the safe time, so that the next charges for frames need no earlier check.
    return Math.min(
        chargeMicros,
        ledger.getTimeMicros() + Math.max(MIN_BATTERY_CHECK_MICROS, (long) (safeMicros / 2)));
  }

  private void checkBattery(long checkMicros) {
    if (checkMicros == batteryCheckMicros) {
      batteryCheckMicros = EventQueue.NEVER;
      updatePower();
    }
  }
}
