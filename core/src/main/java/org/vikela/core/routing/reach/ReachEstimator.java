package org.vikela.core.routing.reach;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;

/** Learns from one device's meetings, and describes the device as a carrier. */
public final class ReachEstimator {
  /**
   * The table is solved again after an hour for each day of the device's life, and at least this
   * often.
   */
  private static final long MAX_TABLE_AGE_MICROS = Micros.DAY;

  private static final int TABLE_AGE_DIVISOR = 24;

  /**
   * How reach is defined.
   *
   * @param discountHours a delay of this many hours lowers reach by a factor of e
   * @param timeOfDay whether reach depends on the hour
   */
  public record Settings(double discountHours, boolean timeOfDay) {
    public static final Settings DEFAULT = new Settings(16, true);
  }

  private record Solution(ReachTable table, Advert summary, long expiryMicros) {}

  private final Settings settings;
  private final MeetingHistory history;
  private final TargetDemand demand = new TargetDemand();
  private final ActivityTracker activity = new ActivityTracker();
  private @Nullable Solution solution;

  public ReachEstimator(Settings settings, MeetingHistory history) {
    this.settings = settings;
    this.history = history;
  }

  /** Describes {@code device} for a session with {@code peer}, or for nobody in particular. */
  public CarrierProfile createProfile(LocalDevice device, @Nullable Member peer) {
    Solution current = getSolution(device);
    List<Integer> demandedKeys = settings.timeOfDay() ? demand.listKeys() : Collections.emptyList();
    return new CarrierProfile(
        device.self(),
        device.roster(),
        AdvertBuilder.addForecasts(
            current.summary(),
            current.table(),
            demandedKeys,
            PeerHabit.toHourOfDay(device.nowMicros())),
        activity.describeActivity(device, peer, current.table().getContactRate(), history));
  }

  /** Learns from a meeting outside a crowd. */
  public void recordMeeting(LocalDevice device, CarrierProfile peer) {
    boolean foreign = peer.member().villageIndex() != device.self().villageIndex();
    Advert advert = foreign ? AdvertBuilder.removeLocalKeys(peer.advert()) : peer.advert();
    history.recordMeeting(
        peer.member().index(),
        advert,
        ActivityTracker.getTripsPerDay(peer.activity()),
        device.nowMicros());
    activity.recordMeeting(device.self(), peer, device.nowMicros());
  }

  /** Counts a note that takes {@code route}. The most used routes get forecasts. */
  public void recordDemand(Route route) {
    demand.recordDemand(route.key());
  }

  private Solution getSolution(LocalDevice device) {
    long nowMicros = device.nowMicros();
    if (solution == null || nowMicros >= solution.expiryMicros()) {
      ReachTable table =
          new ReachSolver(history.getHabits(), nowMicros, settings.timeOfDay())
              .solve(settings.discountHours());
      long ageMicros = Math.min(MAX_TABLE_AGE_MICROS, nowMicros / TABLE_AGE_DIVISOR);
      solution =
          new Solution(
              table,
              new AdvertBuilder(device.self(), device.roster())
                  .summarize(table, device.busyDestination()),
              nowMicros + ageMicros);
    }
    return solution;
  }
}
