package org.vikela.replay.radio;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.vikela.core.platform.RadioEvent;
import org.vikela.replay.settings.RandomStream;
import org.vikela.replay.state.RadioState;
import org.vikela.replay.state.TimedEvent;
import org.vikela.replay.time.EventQueue;
import org.vikela.replay.time.MonotonicClock;
import org.vikela.scenario.Micros;

/**
 * Applies loss and the repeat filter to the beacons that a radio listens to, and reports the rest.
 */
final class BeaconReceiver {
  /** A reception timestamp has a uniform error of up to this much either way. */
  private static final long TIMESTAMP_ERROR_MICROS = 1_000;

  /** After a stay, a heard address is remembered for this long or for the repeat filter. */
  private static final long RETENTION_MICROS = 600 * Micros.PER_SECOND;

  private static final long NOT_REPORTED = Long.MIN_VALUE;

  private final RadioContext context;
  private final Radio radio;
  private final Int2LongMap reportMicrosByAddress = new Int2LongOpenHashMap(2);
  private final IntSet otherKnownAddresses = new IntOpenHashSet(2);
  private long clearedMicros;

  BeaconReceiver(RadioContext context, Radio radio, List<RadioState.BeaconReport> reports) {
    this.context = context;
    this.radio = radio;
    reportMicrosByAddress.defaultReturnValue(NOT_REPORTED);
    reports.forEach(report -> reportMicrosByAddress.put(report.address(), report.timeMicros()));
  }

  /** Returns the earliest start of a beacon from {@code address} that would be reported. */
  long getFilterEndMicros(int address) {
    long reportMicros = reportMicrosByAddress.get(address);
    if (reportMicros == NOT_REPORTED) {
      return clearedMicros;
    }
    long filterMicros = Math.min(radio.getRepeatFilterMicros(), EventQueue.NEVER - reportMicros);
    return reportMicros + Math.max(1, filterMicros);
  }

  boolean isLost(int address, long timeMicros) {
    long seed = context.settings().seed();
    return RandomStream.BEACON_LOSS.drawUniform(seed, radio.address, address, timeMicros)
        < context.profile().channel().broadcastLoss();
  }

  /** Accounts for {@code beacon}, and returns its report. Touches no other radio. */
  TimedEvent receiveBeacon(Beacon beacon) {
    long beaconMicros = context.profile().channel().beaconMicros();
    long heardMicros = Math.max(context.getNowMicros(), beacon.timeMicros() + beaconMicros);
    long arrivalMicros = heardMicros + context.profile().channel().latencyMicros();
    reportMicrosByAddress.put(beacon.address(), beacon.timeMicros());
    radio.ledger.chargeDiscovery(
        radio.ledger.computeExtraJoules(
            context.profile().power().receiveWatts(), (double) beaconMicros, radio.getMode()));
    radio.range.contacts.forEach(
        (peer, contact) -> {
          if (peer.address == beacon.address()) {
            contact.heardMicros = Math.min(contact.heardMicros, heardMicros);
          }
        });
    return new TimedEvent(
        arrivalMicros,
        new RadioEvent.BeaconHeard(
            beacon.address(),
            beacon.payload(),
            beacon.senderMicros(),
            readTimestamp(beacon, arrivalMicros)));
  }

  /** Remembers an address that was learned from a broadcast or a link. */
  void addKnownAddress(int address) {
    otherKnownAddresses.add(address);
  }

  boolean isKnownAddress(int address) {
    return reportMicrosByAddress.containsKey(address) || otherKnownAddresses.contains(address);
  }

  void clearReports() {
    reportMicrosByAddress.clear();
    otherKnownAddresses.clear();
    clearedMicros = context.getNowMicros();
  }

  List<RadioState.BeaconReport> listRecentReports() {
    long retentionMicros = Math.max(RETENTION_MICROS, radio.getRepeatFilterMicros());
    List<RadioState.BeaconReport> reports = new ArrayList<>();
    for (Int2LongMap.Entry entry : reportMicrosByAddress.int2LongEntrySet()) {
      if (context.getNowMicros() - entry.getLongValue() < retentionMicros) {
        reports.add(new RadioState.BeaconReport(entry.getIntKey(), entry.getLongValue()));
      }
    }
    return reports;
  }

  private long readTimestamp(Beacon beacon, long arrivalMicros) {
    double uniform =
        RandomStream.BEACON_TIMESTAMP.drawUniform(
            context.settings().seed(), radio.address, beacon.address(), beacon.timeMicros());
    long stampMicros = beacon.timeMicros() + (long) ((2 * uniform - 1) * TIMESTAMP_ERROR_MICROS);
    MonotonicClock clock = radio.timeline.getCurrent().schedule().getClock();
    return clock.toMonotonicMicros(Math.min(stampMicros, arrivalMicros));
  }
}
