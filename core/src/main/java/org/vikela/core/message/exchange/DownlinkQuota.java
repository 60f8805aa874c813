package org.vikela.core.message.exchange;

import java.util.LinkedHashMap;
import java.util.Map;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.cursor.RecencyMaps;
import org.vikela.core.routing.Routing;
import org.vikela.core.session.Session;
import org.vikela.core.uplink.Reach;
import org.vikela.core.uplink.UplinkRoutes;

/**
 * Bounds the mobile data of a note whose destination is not connected. Tokens alone do not:
 * carriers refill a hub, which could hand them out without end (journal/routing-over-hubs.md). So a
 * hub sends a note to a few carriers, and they have one period to deliver it. Soft state.
 */
final class DownlinkQuota {
  /** A carrier counts as near a village if it expects to reach it in about this time. */
  private static final long PERIOD_MICROS = 12 * Micros.HOUR;

  private static final int MAX_URGENT_BODY_COUNT = 8;
  private static final int MAX_ROUTINE_BODY_COUNT = 1;
  private static final int MAX_NOTE_COUNT = 1 << 17;
  private static final int MAX_KEPT_COUNT = 1 << 12;

  /** A body whose token has not followed within this time went to a link that had died. */
  private static final long PENDING_MICROS = Micros.MINUTE;

  private static final class Period {
    final long startMicros;
    int carrierCount;
    int pendingCount;
    long lastBodyMicros;

    Period(long startMicros) {
      this.startMicros = startMicros;
    }
  }

  private final DeviceClock clock;
  private final UplinkRoutes routes;
  private final Routing routing;

  /** At a hub: the bodies that carriers got in each note's latest period. */
  private final Map<Long, Period> periodsById = new LinkedHashMap<>();

  /** At a carrier: when each note that it got as a hub's last copy was first kept from a hub. */
  private final Map<Long, Long> startMicrosByKeptId = new LinkedHashMap<>();

  DownlinkQuota(DeviceClock clock, UplinkRoutes routes, Routing routing) {
    this.clock = clock;
    this.routes = routes;
    this.routing = routing;
  }

  /**
   * Returns whether the body of {@code copy} must not cross {@code session}. A hub's last copy goes
   * only to a period's first carrier, since the next upload would replace it.
   */
  boolean isExhausted(Session session, Copy copy) {
    if (findReach(session, copy) != Reach.VILLAGE) {
      return false;
    }
    Period period = findPeriod(copy);
    int bodyCount = period.carrierCount + period.pendingCount;
    return bodyCount >= (copy.isUrgent() ? MAX_URGENT_BODY_COUNT : MAX_ROUTINE_BODY_COUNT)
        || (bodyCount > 0 && copy.getTokenCount() == 1);
  }

  /** Counts a body that is about to cross {@code session}, and returns false if it must not. */
  boolean reserveBody(Session session, Copy copy) {
    if (isExhausted(session, copy)) {
      return false;
    } else if (findReach(session, copy) == Reach.VILLAGE) {
      Period period = findPeriod(copy);
      period.pendingCount++;
      period.lastBodyMicros = clock.getMonotonicMicros();
      RecencyMaps.putNewest(periodsById, copy.getMessageId(), period, MAX_NOTE_COUNT);
    }
    return true;
  }

  /** Records that the peer of {@code session} gets its first token of {@code copy}. */
  void recordCarrier(Session session, Copy copy) {
    if (findReach(session, copy) == Reach.VILLAGE) {
      Period period = findPeriod(copy);
      period.carrierCount++;
      period.pendingCount = Math.max(0, period.pendingCount - 1);
    }
  }

  /** Returns whether {@code copy} is a carrier's only token, which came from a hub this period. */
  boolean isKeptFromHub(Session session, Copy copy) {
    int sourceIndex = copy.getSourceIndex();
    if (copy.getTokenCount() > 1
        || !(sourceIndex == session.getPeer().index() || routes.isHub(sourceIndex))
        || findReach(session, copy) != Reach.UPSTREAM
        || !routing.isNear(copy.getDestination())) {
      return false;
    }
    long nowMicros = clock.getMonotonicMicros();
    long startMicros = startMicrosByKeptId.getOrDefault(copy.getMessageId(), nowMicros);
    RecencyMaps.putNewest(startMicrosByKeptId, copy.getMessageId(), startMicros, MAX_KEPT_COUNT);
    return nowMicros - startMicros < PERIOD_MICROS;
  }

  private Period findPeriod(Copy copy) {
    Period period = periodsById.get(copy.getMessageId());
    long nowMicros = clock.getMonotonicMicros();
    if (period == null || nowMicros - period.startMicros >= PERIOD_MICROS) {
      return new Period(nowMicros);
    } else if (nowMicros - period.lastBodyMicros > PENDING_MICROS) {
      period.pendingCount = 0;
    }
    return period;
  }

  private Reach findReach(Session session, Copy copy) {
    return session.getPlan().isMetered()
        ? routes.findReach(session, copy.getDestination())
        : Reach.NONE;
  }
}
