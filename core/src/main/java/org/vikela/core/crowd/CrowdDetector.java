package org.vikela.core.crowd;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.vikela.core.crowd.beacon.CrowdHeader;
import org.vikela.core.crowd.beacon.Term;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.RoundClock;
import org.vikela.core.crowd.presence.WakePlan;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.WakeCycle;
import org.vikela.core.session.RadioPlan;

/**
 * Notices many neighbors, and listens for a round before it founds a crowd, in case one exists. The
 * scans of devices that notice at once end at random times, so the others join the first.
 */
final class CrowdDetector {
  /** Hearing this many devices within {@link #WINDOW_MICROS} starts a crowd. */
  static final int MIN_NEIGHBORS = 12;

  /** The radio's repeat filter outside a crowd, plus one beacon interval. */
  private static final long WINDOW_MICROS = 80 * Micros.SECOND;

  private final CrowdContext context;
  private final Timers.Timer scanTimer;
  private long resetMicros;

  /** {@code founder} gets the header of a new crowd that this device coordinates. */
  CrowdDetector(CrowdContext context, Consumer<CrowdHeader> founder) {
    this.context = context;
    scanTimer =
        context.kernel().getTimers().createTimer(() -> founder.accept(createHeader(context)));
    resetMicros = context.getNowMicros();
  }

  boolean isScanning() {
    return scanTimer.isScheduled();
  }

  void onNeighborHeard() {
    long nowMicros = context.getNowMicros();
    long windowMicros = Math.min(WINDOW_MICROS, nowMicros - resetMicros);
    if (isScanning()
        || context.sessions().getNeighborhood().listHeardWithin(windowMicros).size() < MIN_NEIGHBORS
        || context.budget().isLow()) {
      return;
    }
    long endMicros =
        nowMicros
            + CrowdHeader.ROUND_MICROS
            + RoundClock.REPORT_DELAY_MICROS
            + context.kernel().getRandom().nextLong(CrowdHeader.ROUND_MICROS);
    RadioPlan radioPlan = context.sessions().getRadioPlan();
    List<WakeCycle> cycles = new ArrayList<>(radioPlan.getSchedule().cycles());
    cycles.add(WakePlan.createListening(nowMicros, endMicros));
    radioPlan.setOverride(WakePlan.createSchedule(cycles, true));
    scanTimer.scheduleAt(endMicros);
  }

  /** Ends a scan, and disregards the neighbors heard so far. */
  void reset() {
    scanTimer.cancel();
    resetMicros = context.getNowMicros();
  }

  /** The size is doubled because the estimate decays until the first members have joined. */
  private static CrowdHeader createHeader(CrowdContext context) {
    return new CrowdHeader(
        new Term(0, context.getOwnIndex()),
        context.getNowMicros() + Micros.SECOND,
        2 * MIN_NEIGHBORS);
  }
}
