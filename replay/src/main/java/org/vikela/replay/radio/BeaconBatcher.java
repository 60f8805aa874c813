package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.vikela.replay.state.TimedEvent;

/**
 * Resolves the beacons of a large gathering periodically. It sorts the period's beacons once, and
 * each radio reads only those in its own windows: O(attendees + beacons + receptions) a period, and
 * all reports arrive together, so their steps run in parallel.
 */
final class BeaconBatcher {
  private static final long PERIOD_PER_ATTENDEE_MICROS = 10_000;
  private static final long MIN_PERIOD_MICROS = 250_000;
  private static final long MAX_PERIOD_MICROS = 4_000_000;
  private static final int SENDER_WORK_MICROS = 2;
  private static final int RECEIVER_WORK_MICROS = 5;

  private final RadioContext context;
  private final Airtime airtime;
  private final List<Range.Presence> presences;
  private final long endMicros;
  private final long beaconMicros;
  private long previousMicros;
  private double beaconDuty;

  private BeaconBatcher(
      RadioContext context, Airtime airtime, List<Range.Presence> presences, long endMicros) {
    this.context = context;
    this.airtime = airtime;
    this.presences = presences;
    this.endMicros = endMicros;
    beaconMicros = context.profile().channel().beaconMicros();
  }

  /** Starts batches for the live list {@code presences}, until {@code endMicros}. */
  static BeaconBatcher start(
      RadioContext context, Airtime airtime, List<Range.Presence> presences, long endMicros) {
    BeaconBatcher batcher = new BeaconBatcher(context, airtime, presences, endMicros);
    batcher.scheduleBatch();
    return batcher;
  }

  /** Returns the share of the last period that beacons took; frames repay it in the current one. */
  double getBeaconDuty() {
    return beaconDuty;
  }

  private void scheduleBatch() {
    previousMicros = context.getNowMicros();
    long periodMicros = Math.max(MIN_PERIOD_MICROS, presences.size() * PERIOD_PER_ATTENDEE_MICROS);
    long dueMicros = previousMicros + Math.min(MAX_PERIOD_MICROS, periodMicros);
    if (dueMicros < endMicros) {
      context.queue().scheduleAction(dueMicros, this::resolveBatch);
    }
  }

  /** Resolves the beacons that ended since the previous batch. */
  private void resolveBatch() {
    long nowMicros = context.getNowMicros();
    List<Beacon> beacons = new ArrayList<>();
    List<Range.Presence> senders = new ArrayList<>();
    for (Range.Presence presence : presences) {
      if (presence
          .radio()
          .timeline
          .mayHaveBeacons(getStartMicros(presence), nowMicros - beaconMicros)) {
        senders.add(presence);
      }
    }
    context
        .loop()
        .mapItems(senders, senders.size() * SENDER_WORK_MICROS, this::listSentBeacons)
        .forEach(beacons::addAll);
    if (!beacons.isEmpty()) {
      beacons.sort(Comparator.comparingLong(Beacon::timeMicros));
      context
          .loop()
          .runIterations(
              presences.size(),
              presences.size() * RECEIVER_WORK_MICROS,
              index -> receiveBeacons(presences.get(index), beacons));
    }
    beaconDuty = (double) beacons.size() * beaconMicros / (nowMicros - previousMicros);
    airtime.invalidateShares();
    scheduleBatch();
  }

  private long getStartMicros(Range.Presence presence) {
    return Math.max(presence.startMicros(), previousMicros - beaconMicros);
  }

  private List<Beacon> listSentBeacons(Range.Presence presence) {
    Radio radio = presence.radio();
    return radio.timeline.listBeacons(
        radio.address, getStartMicros(presence), context.getNowMicros() - beaconMicros);
  }

  private void receiveBeacons(Range.Presence presence, List<Beacon> beacons) {
    List<TimedEvent> reports = new ArrayList<>();
    Radio radio = presence.radio();
    LongList bounds =
        radio.timeline.listListeningIntervals(
            Math.max(presence.startMicros(), beacons.get(0).timeMicros()),
            beacons.get(beacons.size() - 1).timeMicros() + beaconMicros);
    for (int bound = 0; bound < bounds.size(); bound += 2) {
      int endIndex = countBefore(beacons, bounds.getLong(bound + 1) - beaconMicros + 1);
      for (int index = countBefore(beacons, bounds.getLong(bound)); index < endIndex; index++) {
        Beacon beacon = beacons.get(index);
        if (beacon.address() != radio.address
            && beacon.timeMicros() >= radio.beaconReceiver.getFilterEndMicros(beacon.address())
            && !radio.beaconReceiver.isLost(beacon.address(), beacon.timeMicros())) {
          reports.add(radio.beaconReceiver.receiveBeacon(beacon));
        }
      }
    }
    radio.deliverEvents(reports);
  }

  private static int countBefore(List<Beacon> beacons, long timeMicros) {
    int low = 0;
    int high = beacons.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (beacons.get(middle).timeMicros() < timeMicros) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
