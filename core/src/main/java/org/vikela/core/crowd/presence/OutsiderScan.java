package org.vikela.core.crowd.presence;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.platform.WakeCycle;
import org.vikela.core.session.Neighbor;

/**
 * Brings devices into the crowd during one round. The scanner repeats its beacon in the listening
 * policy's windows, where a synchronized device hears it and joins without a session. A device that
 * is still outside after that is dialed, and the session carries the invitation.
 */
public final class OutsiderScan {
  private static final int MAX_OUTSIDERS = 256;

  /** The longest time from a beacon that makes a device join until it may send its own. */
  private static final long JOIN_MICROS =
      RoundClock.REPORT_DELAY_MICROS + WakePlan.REPEAT_FILTER_MICROS;

  private final CrowdContext context;
  private final RoundClock clock;
  private final WakePlan wakePlan;
  private final DialQueue dialQueue;
  private final Map<Integer, Neighbor> outsiders = new LinkedHashMap<>();
  private long endMicros = Long.MIN_VALUE;

  public OutsiderScan(
      CrowdContext context, RoundClock clock, WakePlan wakePlan, DialQueue dialQueue) {
    this.context = context;
    this.clock = clock;
    this.wakePlan = wakePlan;
    this.dialQueue = dialQueue;
  }

  /** Listens until {@code scanEndMicros}, unless energy is low. */
  public void start(long scanEndMicros, boolean repeatsBeacon) {
    if (context.budget().isLow()) {
      return;
    }
    endMicros = scanEndMicros;
    wakePlan.addWake(WakePlan.createListening(context.getNowMicros(), endMicros));
    if (repeatsBeacon) {
      for (WakeCycle cycle : context.sessions().getRadioPlan().getSchedule().cycles()) {
        wakePlan.addWake(
            new WakeCycle(
                cycle.startMicros(),
                Math.min(cycle.endMicros(), endMicros),
                cycle.intervalMicros(),
                0,
                cycle.beacons()));
      }
    }
  }

  public void onOutsiderHeard(Neighbor outsider) {
    if (outsider.beacon().receiverMicros() < endMicros && outsiders.size() < MAX_OUTSIDERS) {
      outsiders.putIfAbsent(outsider.member().index(), outsider);
    }
  }

  /** Dials the outsiders that have had time to appear in {@code directory}, and have not. */
  public void dialOutsiders(Directory directory) {
    Iterator<Neighbor> remaining = outsiders.values().iterator();
    while (remaining.hasNext()) {
      Neighbor outsider = remaining.next();
      long heardMicros = outsider.beacon().receiverMicros();
      if (clock.findWindowAfter(heardMicros + JOIN_MICROS) < context.getNowMicros()) {
        remaining.remove();
        Attendee attendee = directory.findAttendee(outsider.member().index());
        if (attendee == null || attendee.getHeardMicros() < heardMicros) {
          dialQueue.addPeer(outsider, CrowdHeader.ROUND_MICROS / 2);
        }
      }
    }
  }
}
