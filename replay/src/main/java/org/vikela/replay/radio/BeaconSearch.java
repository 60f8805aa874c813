package org.vikela.replay.radio;

import java.util.List;
import org.vikela.replay.time.EventQueue;
import org.vikela.scenario.Micros;

/**
 * Finds the next beacon of one radio that another reports, and schedules only that. It alternates
 * between the sender's next beacon and the receiver's next window, so a search costs the smaller of
 * their counts.
 */
final class BeaconSearch {
  /** Bounds the work that a change of schedule can waste. */
  private static final long HORIZON_MICROS = 600 * Micros.PER_SECOND;

  private final RadioContext context;
  private final Radio sender;
  private final Radio receiver;
  private final long beaconMicros;

  /** A beacon that starts at or after this time does not end within range. */
  private final long endMicros;

  private long scheduledMicros = EventQueue.NEVER;

  private BeaconSearch(RadioContext context, Radio sender, Radio receiver, long rangeEndMicros) {
    this.context = context;
    this.sender = sender;
    this.receiver = receiver;
    beaconMicros = context.profile().channel().beaconMicros();
    endMicros = rangeEndMicros - beaconMicros + 1;
  }

  /** Searches in both directions from now until {@code rangeEndMicros}. */
  static void startPair(RadioContext context, Radio first, Radio second, long rangeEndMicros) {
    for (BeaconSearch search :
        List.of(
            new BeaconSearch(context, first, second, rangeEndMicros),
            new BeaconSearch(context, second, first, rangeEndMicros))) {
      first.searches.add(search);
      second.searches.add(search);
      search.restartSearch();
    }
  }

  boolean hasEnded() {
    return context.getNowMicros() >= endMicros;
  }

  /** Replaces the scheduled event, after a change to either radio. */
  void restartSearch() {
    long dueMicros = findNextEventMicros();
    if (dueMicros != scheduledMicros) {
      scheduledMicros = dueMicros;
      if (dueMicros < endMicros) {
        context.queue().scheduleAction(dueMicros, this::handleEvent);
      }
    }
  }

  private void handleEvent() {
    long nowMicros = context.getNowMicros();
    if (nowMicros == scheduledMicros) {
      if (findNextEventMicros() == nowMicros) {
        Beacon beacon = sender.timeline.getCurrent().createBeacon(sender.address, nowMicros);
        receiver.deliverEvents(List.of(receiver.beaconReceiver.receiveBeacon(beacon)));
      }
      restartSearch();
    }
  }

  /** Returns the start of the next reported beacon, or a later time from which to search again. */
  private long findNextEventMicros() {
    long timeMicros = context.getNowMicros();
    long filterEndMicros = receiver.beaconReceiver.getFilterEndMicros(sender.address);
    if (filterEndMicros > timeMicros) {
      return filterEndMicros;
    }
    long limitMicros = Math.min(endMicros, timeMicros + HORIZON_MICROS);
    RadioTimeline.Segment listener = receiver.timeline.getCurrent();
    while (timeMicros < limitMicros) {
      long startMicros = sender.timeline.getCurrent().findNextBeacon(timeMicros);
      if (startMicros >= limitMicros) {
        return startMicros;
      }
      long listenMicros = listener.findListenStart(startMicros);
      long beaconEndMicros = startMicros + beaconMicros;
      if (listenMicros == startMicros
          && listener.findListenEnd(startMicros, beaconEndMicros) == beaconEndMicros
          && !receiver.beaconReceiver.isLost(sender.address, startMicros)) {
        return startMicros;
      }
      timeMicros = Math.max(startMicros + 1, listenMicros);
    }
    return timeMicros;
  }
}
