package org.vikela.core.routing.reach;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;

/** Follows a device's latest meetings. It is soft state: a reboot starts as after a quiet night. */
final class ActivityTracker {

  private static final long NEVER = -30 * Micros.DAY;
  private static final double RECENT_HOURS = 3;
  private static final int BUSY_SIGNAL = 0;
  private static final int RATE_SIGNAL = 1;
  private static final int TRIP_SIGNAL = 2;
  private static final double TRIP_SCALE = 30;

  /** The rate signal of a hub, at about 14 contacts a day. */
  private static final float MIN_HUB_SIGNAL = 1.5f;

  /** The times of the last meeting with anyone, another village, a busy destination and a hub. */
  private record Recency(
      long anyMicros,
      long foreignMicros,
      long busyMicros,
      long hubMicros,
      double recentCount,
      @Nullable Member peer) {
    double countRecent(long nowMicros) {
      return recentCount * computeDecay(nowMicros - anyMicros, RECENT_HOURS);
    }
  }

  private Recency latest = new Recency(NEVER, NEVER, NEVER, NEVER, 0, null);
  private Recency previous = latest;

  static float getTripsPerDay(Activity activity) {
    return (float) (StrictMath.expm1(Math.max(0, activity.getSignal(TRIP_SIGNAL))) / TRIP_SCALE);
  }

  void recordMeeting(Member self, CarrierProfile peer, long nowMicros) {
    previous = getRecencyBefore(peer.member(), nowMicros);
    latest =
        new Recency(
            nowMicros,
            peer.member().villageIndex() == self.villageIndex()
                ? previous.foreignMicros()
                : nowMicros,
            peer.activity().getSignal(BUSY_SIGNAL) > 0 ? nowMicros : previous.busyMicros(),
            peer.activity().getSignal(RATE_SIGNAL) > MIN_HUB_SIGNAL
                ? nowMicros
                : previous.hubMicros(),
            previous.countRecent(nowMicros) + 1,
            peer.member());
  }

  /**
   * Describes the time before the present meeting with {@code peer}. A change needs new weights.
   */
  Activity describeActivity(
      LocalDevice device, @Nullable Member peer, ContactRate rate, MeetingHistory history) {
    long nowMicros = device.nowMicros();
    float hour = PeerHabit.toHourOfDay(nowMicros);
    Recency recency = getRecencyBefore(peer, nowMicros);
    double idleHours = Math.min(48, (double) (nowMicros - recency.anyMicros()) / Micros.HOUR);
    double tie = peer == null ? 0 : history.getMeetingsPerDay(peer.index(), nowMicros);
    double[] signals = {
      device.busyDestination() ? 1 : 0,
      1.5 * StrictMath.log(rate.perDay() / 5),
      StrictMath.log1p(TRIP_SCALE * rate.peers().tripsPerDay()),
      StrictMath.log((1 + history.getHabits().size()) / 25.0),
      0.7 * StrictMath.log1p(30 * rate.peers().busyPerDay()),
      0.7 * StrictMath.log1p(10 * tie),
      StrictMath.log1p(8 * rate.habitual().countUpcoming(hour)),
      0.7 * StrictMath.log1p(rate.onward().countUpcoming(hour)),
      StrictMath.log1p(150 * rate.withTravellers().countUpcoming(hour)),
      2 * StrictMath.log(0.3 + 4 * rate.all().countUpcoming(hour) / rate.perDay()),
      1 + StrictMath.log(0.1 + rate.all().countInNextHour(hour)),
      0.7 * StrictMath.log(10 * rate.foreignPerDay()),
      0.7 * StrictMath.log(0.5 + idleHours),
      StrictMath.log(1 + recency.countRecent(nowMicros)),
      2 * computeDecay(nowMicros - recency.anyMicros(), 0.2),
      2 * computeDecay(nowMicros - recency.foreignMicros(), 1),
      2 * computeDecay(nowMicros - recency.busyMicros(), 4),
      2 * computeDecay(nowMicros, 72),
      2 * computeDecay(nowMicros - recency.hubMicros(), 2)
    };
    Member lastPeer = recency.peer();
    return Activity.fromSignals(
        signals, (lastPeer == null ? device.self() : lastPeer).villageIndex(), rate.isMixing());
  }

  private Recency getRecencyBefore(@Nullable Member peer, long nowMicros) {
    boolean sameMeeting =
        nowMicros - latest.anyMicros() < PeerHabit.SAME_MEETING_MICROS
            && Objects.equals(peer, latest.peer());
    return sameMeeting ? previous : latest;
  }

  private static double computeDecay(long elapsedMicros, double hours) {
    return StrictMath.exp(-elapsedMicros / (hours * Micros.HOUR));
  }
}
