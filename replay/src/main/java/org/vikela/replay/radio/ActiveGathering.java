package org.vikela.replay.radio;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.platform.Frame;
import org.vikela.history.HistoryRecord;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Gathering;

/** A gathering in progress: who is present and where, and what they have transmitted. */
final class ActiveGathering {
  /** A legacy advert of 47 bytes at 1 Mbit/s. */
  private static final long ADVERT_AIR_MICROS = 376;

  private final RadioContext context;
  private final Gathering gathering;

  /** The attendees, and at the same index each one's current row. */
  private final List<Radio> radios = new ArrayList<>();

  private final List<Attendance> attendances = new ArrayList<>();
  private double controlAirMicros;
  private double payloadAirMicros;
  private long controlBytes;
  private long payloadBytes;
  private double advertCount;

  ActiveGathering(RadioContext context, Gathering gathering) {
    this.context = context;
    this.gathering = gathering;
  }

  /** Returns the attendees in range of {@code attendance}, its own radio included. */
  List<Radio> listRadiosNear(Attendance attendance) {
    if (attendance.position() == null) {
      return new ArrayList<>(radios);
    }
    List<Radio> near = new ArrayList<>(radios.size());
    for (int index = 0; index < radios.size(); index++) {
      if (attendance.isInRange(attendances.get(index), context.settings().rangeMeters())) {
        near.add(radios.get(index));
      }
    }
    return near;
  }

  /** Adds {@code radio}, or moves it to the position of {@code attendance} if it is present. */
  void putAttendee(Radio radio, Attendance attendance) {
    Range.Presence previous = radio.range.findPresence(this);
    if (previous != null) {
      removeAttendee(radio);
    }
    radios.add(radio);
    attendances.add(attendance);
    radio.range.addPresence(
        new Range.Presence(
            this,
            attendance,
            previous == null ? attendance.startMicros() : previous.startMicros()));
    advertCount -= radio.settleLedger().getAdvertCount();
  }

  void removeAttendee(Radio radio) {
    int index = radios.indexOf(radio);
    radios.remove(index);
    attendances.remove(index);
    radio.range.presences.removeIf(presence -> presence.gathering() == this);
    advertCount += radio.settleLedger().getAdvertCount();
  }

  void addAirtime(double controlMicros, double payloadMicros) {
    controlAirMicros += controlMicros;
    payloadAirMicros += payloadMicros;
  }

  void addFrame(Frame frame) {
    payloadBytes += frame.payloadBytes();
    controlBytes += frame.getAirBytes() - frame.payloadBytes();
  }

  void recordTotals() {
    context
        .history()
        .accept(
            new HistoryRecord.GatheringEnded(
                gathering.place(),
                gathering.startMicros(),
                gathering.endMicros(),
                (int)
                    gathering.attendances().stream()
                        .mapToInt(Attendance::device)
                        .distinct()
                        .count(),
                Math.round(controlAirMicros + advertCount * ADVERT_AIR_MICROS),
                Math.round(payloadAirMicros),
                controlBytes + Math.round(advertCount * Frame.MAX_ADVERT_BYTES),
                payloadBytes));
  }
}
