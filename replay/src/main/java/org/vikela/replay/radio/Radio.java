package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.WakeCycle;
import org.vikela.replay.energy.EnergyLedger;
import org.vikela.replay.energy.RadioMode;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.state.RadioState;
import org.vikela.replay.state.TimedEvent;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.time.MonotonicClock;
import org.vikela.replay.time.WakeSchedule;
import org.vikela.scenario.Micros;

/** One device's radio during a stay: its configuration, mode and energy. */
public final class Radio {
  /** The smallest step towards an empty battery, and so the precision of that instant. */
  private static final long MIN_BATTERY_CHECK_MICROS = 1_000;

  private static final long BEACON_DUTY_WINDOW_MICROS = 60 * Micros.PER_SECOND;

  final int address;
  final EnergyLedger ledger;
  final RadioTimeline timeline;
  final Range range = new Range();
  final BeaconReceiver beaconReceiver;
  final Transmitter transmitter;
  final BroadcastFlow broadcasts;
  final List<LinkEnd> links = new ArrayList<>();
  final List<BeaconSearch> searches = new ArrayList<>();

  private final RadioContext context;
  private final Consumer<List<TimedEvent>> eventSink;
  private RadioCommand.SetSchedule program;
  private long nextLinkId;
  private boolean powered;
  private boolean detached;
  private long batteryCheckMicros = EventQueue.NEVER;
  private double maxWatts;
  private double beaconDuty;
  private long beaconDutyExpiryMicros;

  Radio(
      RadioContext context,
      Airtime airtime,
      DeviceState state,
      MonotonicClock clock,
      Consumer<List<TimedEvent>> eventSink) {
    this.context = context;
    this.eventSink = eventSink;
    address = state.device();
    program = state.radio().schedule();
    maxWatts = estimateMaxWatts();
    nextLinkId = state.radio().nextLinkId();
    ledger = new EnergyLedger(state, context.settings(), context.history());
    timeline =
        new RadioTimeline(
            new RadioTimeline.Segment(
                state.timeMicros(), RadioMode.OFF, compileSchedule(clock), state.radio().beacon()));
    beaconReceiver = new BeaconReceiver(context, this, state.radio().reports());
    transmitter = new Transmitter(this);
    broadcasts = new BroadcastFlow(context, airtime, this);
  }

  /** Returns the ledger, settled up to now. */
  public EnergyLedger settleLedger() {
    ledger.settleUntil(context.getNowMicros(), getMode(), timeline.getCurrent().schedule());
    return ledger;
  }

  /** Switches the radio on or off, as faults do. Off cuts every link. */
  public void setPowered(boolean nextPowered) {
    powered = nextPowered;
    updateMode();
  }

  /** Clears the schedule and beacon at a boot; later schedules are on {@code clock}. */
  public void restartWithClock(MonotonicClock clock) {
    program = RadioState.INITIAL.schedule();
    beaconReceiver.clearReports();
    reconfigure(getMode(), compileSchedule(clock), RadioState.INITIAL.beacon());
  }

  /** Ends the stay: what is still queued or being set up fails. */
  public void detach() {
    abortTraffic(true);
    detached = true;
  }

  public RadioState exportState() {
    return new RadioState(
        program, timeline.getCurrent().payload(), nextLinkId, beaconReceiver.listRecentReports());
  }

  RadioMode getMode() {
    return timeline.getCurrent().mode();
  }

  long getRepeatFilterMicros() {
    return program.repeatFilterMicros();
  }

  long getCoalescingMicros() {
    return program.coalescingMicros();
  }

  /** Applies the device's coalescing interval. Ticks are in true time, so devices step together. */
  long roundUpToReportTick(long timeMicros) {
    return timeMicros + Math.floorMod(-timeMicros, Math.max(1, program.coalescingMicros()));
  }

  long allocateLinkId() {
    return nextLinkId++;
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

  void setSchedule(RadioCommand.SetSchedule next) {
    program = next;
    maxWatts = estimateMaxWatts();
    RadioTimeline.Segment current = timeline.getCurrent();
    reconfigure(current.mode(), compileSchedule(current.schedule().getClock()), current.payload());
  }

  void setBeacon(byte[] payload) {
    timeline.appendSegment(
        new RadioTimeline.Segment(
            context.getNowMicros(), getMode(), timeline.getCurrent().schedule(), payload));
  }

  /** Charges for {@code durationMicros} of transmitting or receiving at {@code watts}. */
  void chargeAirtime(double watts, double durationMicros) {
    chargeTransfer(ledger.computeExtraJoules(watts, durationMicros, getMode()));
  }

  void chargeTransfer(double joules) {
    ledger.chargeTransfer(joules);
    scheduleBatteryCheck();
  }

  /** Returns the share of the channel that this radio's beacons take, averaged over a minute. */
  double getBeaconDuty() {
    long nowMicros = context.getNowMicros();
    if (nowMicros >= beaconDutyExpiryMicros) {
      beaconDutyExpiryMicros = nowMicros + BEACON_DUTY_WINDOW_MICROS;
      long count = timeline.getCurrent().schedule().countBeacons(nowMicros, beaconDutyExpiryMicros);
      beaconDuty =
          (double) count * context.profile().channel().beaconMicros() / BEACON_DUTY_WINDOW_MICROS;
    }
    return getMode() == RadioMode.OFF ? 0 : beaconDuty;
  }

  /** Returns the link to {@code peerAddress} that this end has not closed, open or in set-up. */
  @Nullable LinkEnd findLink(int peerAddress) {
    for (LinkEnd link : links) {
      if (link.peerAddress == peerAddress && !link.isClosing()) {
        return link;
      }
    }
    return null;
  }

  /** Drops every link and burst; {@code reported} says whether this device gets events for them. */
  void abortTraffic(boolean reported) {
    broadcasts.abortBursts(reported);
    while (!links.isEmpty()) {
      links.get(0).abortLink(reported);
    }
  }

  /** Derives the mode from the power, the battery, the links and the broadcast queue. */
  void updateMode() {
    RadioMode mode = selectMode();
    RadioTimeline.Segment current = timeline.getCurrent();
    if (mode != current.mode()) {
      reconfigure(mode, current.schedule(), current.payload());
      if (mode == RadioMode.OFF) {
        abortTraffic(true);
      }
    }
    scheduleBatteryCheck();
  }

  private RadioMode selectMode() {
    if (!powered || ledger.isEmpty()) {
      return RadioMode.OFF;
    }
    for (LinkEnd link : links) {
      if (link.isOpen()) {
        return RadioMode.LINKED;
      }
    }
    return links.isEmpty() && broadcasts.isIdle() ? RadioMode.SCHEDULED : RadioMode.LISTENING;
  }

  private void reconfigure(RadioMode mode, WakeSchedule schedule, byte[] payload) {
    settleLedger();
    long nowMicros = context.getNowMicros();
    timeline.appendSegment(new RadioTimeline.Segment(nowMicros, mode, schedule, payload));
    beaconDutyExpiryMicros = nowMicros;
    searches.removeIf(BeaconSearch::hasEnded);
    searches.forEach(BeaconSearch::restartSearch);
    scheduleBatteryCheck();
  }

  private WakeSchedule compileSchedule(MonotonicClock clock) {
    return new WakeSchedule(program.cycles(), clock, context.profile().channel().beaconMicros());
  }

  /**
   * Ensures a check at the next charge, or at the earliest time that the battery could be empty. A
   * full battery therefore costs one event in several hours.
   */
  void scheduleBatteryCheck() {
    if (needsEarlierBatteryCheck()) {
      long checkMicros = computeBatteryCheckMicros();
      batteryCheckMicros = checkMicros;
      context.queue().scheduleAction(checkMicros, () -> checkBattery(checkMicros));
    }
  }

  boolean needsEarlierBatteryCheck() {
    return computeBatteryCheckMicros() < batteryCheckMicros;
  }

  private long computeBatteryCheckMicros() {
    long dueMicros = ledger.getNextChargeMicros();
    if (getMode() != RadioMode.OFF || !ledger.isEmpty()) {
      double safeMicros = ledger.getRemainingJoules() / maxWatts * Micros.PER_SECOND;
      if (safeMicros < dueMicros - ledger.getTimeMicros() - MIN_BATTERY_CHECK_MICROS) {
        long stepMicros = Math.max(MIN_BATTERY_CHECK_MICROS, (long) safeMicros);
        dueMicros = ledger.getTimeMicros() + (ledger.isEmpty() ? 0 : stepMicros);
      }
    }
    return dueMicros;
  }

  private void checkBattery(long checkMicros) {
    if (checkMicros == batteryCheckMicros && !detached) {
      batteryCheckMicros = EventQueue.NEVER;
      settleLedger();
      updateMode();
    }
  }

  /** Bounds the power that the ledger integrates; frames are charged separately, as they end. */
  private double estimateMaxWatts() {
    RadioProfile.Power power = context.profile().power();
    double beaconJoules =
        power.transmitWatts() * Micros.toSeconds(context.profile().channel().beaconMicros());
    double watts =
        power.sleepWatts() + Math.max(power.listenWatts(), context.profile().link().idleWatts());
    for (WakeCycle cycle : program.cycles()) {
      double windowJoules = power.wakeJoules() + cycle.beacons().count() * beaconJoules;
      watts +=
          windowJoules
              * Micros.PER_SECOND
              / Math.max(cycle.intervalMicros(), MIN_BATTERY_CHECK_MICROS);
    }
    return watts;
  }
}
