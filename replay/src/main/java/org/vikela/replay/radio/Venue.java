package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.history.HistoryRecord;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Gathering;

/** A gathering in progress: who is present, and how its channel time was used. */
final class Venue {
  /** Up to this many attendees are searched pair by pair, and their beacons are not batched. */
  private static final int MAX_PAIRWISE_DEVICES = 16;

  /** The senders whose range is exactly this gathering. */
  final ShareGroup senders = new ShareGroup();

  private final RadioContext context;
  private final Gathering gathering;
  private final int deviceCount;
  private final List<Range.Presence> presences = new ArrayList<>();
  private final List<Radio> radios = new ArrayList<>();
  private final @Nullable BeaconBatcher batcher;
  private double controlAirMicros;
  private double payloadAirMicros;
  private long beaconCount;

  Venue(RadioContext context, Airtime airtime, Gathering gathering) {
    this.context = context;
    this.gathering = gathering;
    deviceCount =
        (int) gathering.attendances().stream().mapToInt(Attendance::device).distinct().count();
    batcher =
        deviceCount > MAX_PAIRWISE_DEVICES
            ? BeaconBatcher.start(context, airtime, presences, gathering.endMicros())
            : null;
  }

  List<Radio> getRadios() {
    return radios;
  }

  List<Range.Presence> getPresences() {
    return presences;
  }

  void addAttendee(Radio radio, Attendance attendance) {
    if (batcher == null) {
      for (Range.Presence other : presences) {
        long endMicros = Math.min(attendance.endMicros(), other.endMicros());
        BeaconSearch.startPair(context, radio, other.radio(), endMicros);
      }
    }
    Range.Presence presence =
        new Range.Presence(this, radio, attendance.startMicros(), attendance.endMicros());
    presences.add(presence);
    radios.add(radio);
    radio.range.presences.add(presence);
    beaconCount -= radio.settleLedger().getBeaconCount();
  }

  void removeAttendee(Radio radio) {
    int index = radios.indexOf(radio);
    radios.remove(index);
    radio.range.presences.remove(presences.remove(index));
    beaconCount += radio.settleLedger().getBeaconCount();
  }

  /** Returns the share of the channel that the attendees' beacons take. */
  double getBeaconDuty() {
    return batcher != null
        ? batcher.getBeaconDuty()
        : radios.stream().mapToDouble(Radio::getBeaconDuty).sum();
  }

  void addAirtime(double controlMicros, double payloadMicros) {
    controlAirMicros += controlMicros;
    payloadAirMicros += payloadMicros;
  }

  void recordTotals() {
    long beaconAirMicros = beaconCount * context.profile().channel().beaconMicros();
    context
        .history()
        .accept(
            new HistoryRecord.GatheringEnded(
                gathering.place(),
                gathering.startMicros(),
                gathering.endMicros(),
                deviceCount,
                Math.round(controlAirMicros) + beaconAirMicros,
                Math.round(payloadAirMicros)));
  }
}
