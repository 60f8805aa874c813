package org.vikela.core.routing.estimate;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A device's learned history at one instant, for its user's advice. Reading it changes nothing. */
public final class HistoryView {
  /**
   * The expected delays of one copy that always moves to a better carrier. Each is infinite if no
   * route is known.
   *
   * @param carrierHours to the destination, by meetings alone
   * @param uplinkHours to a device that has an uplink
   */
  public record Delays(double carrierHours, double uplinkHours) {}

  private final Address self;
  private final DailyEstimate estimate;
  private final RouteTable currentCosts;
  private final List<PeerHistory> peers;
  private final @Nullable PeerHistory uplinks;
  private final int nowMinutes;

  HistoryView(
      Address self,
      DailyEstimate estimate,
      List<PeerHistory> peers,
      @Nullable PeerHistory uplinks,
      int nowMinutes) {
    this.self = self;
    this.estimate = estimate;
    this.peers = peers;
    this.uplinks = uplinks;
    this.nowMinutes = nowMinutes;
    currentCosts = estimate.interpolateCosts(nowMinutes);
  }

  /** Returns the remembered peers, in order of their indexes. */
  public List<Peer> listPeers() {
    return peers.stream().map(Peer::new).collect(Collectors.toList());
  }

  /** Returns the minutes since this device's last recorded uplink, or null if it remembers none. */
  public @Nullable Integer findUplinkAgeMinutes() {
    return uplinks == null ? null : nowMinutes - uplinks.getLastMinutes();
  }

  /** Returns the delays of a copy that stays on this device for now. */
  public Delays computeOwnDelays(Address destination) {
    int key = selectLandmarkKey(destination);
    return new Delays(
        toHours(
            key < 0
                ? findReach(estimate.getRoutes().devices(), destination.device())
                : findReach(currentCosts, key)),
        toHours(findReach(currentCosts, Routes.UPLINK_KEY)));
  }

  /**
   * Returns the delay from a hub to {@code destination}. As for the router, it is 0 for a
   * destination that is too far to be a landmark.
   */
  public double computeDownlinkHours(Address destination) {
    Routes routes = estimate.getRoutes();
    int key = selectLandmarkKey(destination);
    int row = routes.landmarks().findRow(key < 0 ? destination.village() : key);
    return row < 0 ? 0 : toHours(routes.getDownlinkCost(row));
  }

  /** See {@link Peer#sumProximities}. */
  public double sumOwnProximities(IntPredicate deviceFilter) {
    return sumProximities(self, estimate.getRoutes(), deviceFilter);
  }

  /**
   * Returns the landmark by which all carriers are compared, or -1 for a destination of the own
   * village that is no landmark.
   */
  private int selectLandmarkKey(Address destination) {
    if (estimate.getRoutes().isBusy(destination.device())) {
      return Routes.getBusyKey(destination.device());
    }
    return destination.village() == self.village() ? -1 : destination.village();
  }

  private static double sumProximities(Address owner, Routes routes, IntPredicate deviceFilter) {
    RouteTable devices = routes.devices();
    double sum = 0;
    for (int row = 0; row < devices.keys().length; row++) {
      if (devices.keys()[row] != owner.device() && deviceFilter.test(devices.keys()[row])) {
        sum += Costs.decodeCost((byte) devices.getCost(row, Costs.PROXIMITY));
      }
    }
    return sum;
  }

  private static int findReach(RouteTable table, int key) {
    return table.getCost(table.findRow(key), Costs.REACH);
  }

  private static double toHours(double cost) {
    return cost >= Costs.MAX_COST
        ? Double.POSITIVE_INFINITY
        : cost / Costs.COST_PER_LOG_UNIT * Costs.getDiscountHours(Costs.REACH);
  }

  /** A peer, as of the routes that it advertised at the last meeting. */
  public final class Peer {
    private final PeerHistory history;

    private Peer(PeerHistory history) {
      this.history = history;
    }

    public int getIndex() {
      return history.address().device();
    }

    public int countMeetings() {
      return history.countMeetings(nowMinutes);
    }

    /** Returns the minutes between {@code ageMinutes} ago and the nearest meeting's start. */
    public int computeMeetingGapMinutes(int ageMinutes) {
      return IntStream.of(history.meetingMinutes())
          .map(minutes -> Math.abs(nowMinutes - ageMinutes - minutes))
          .min()
          .orElse(Integer.MAX_VALUE);
    }

    /** Returns the delays of a copy that the peer gets now. */
    public Delays computeDelays(Address destination) {
      int key = selectLandmarkKey(destination);
      return new Delays(
          toHours(
              key < 0
                  ? findReach(history.routes().devices(), destination.device())
                  : computeCurrentReach(key)),
          toHours(computeCurrentReach(Routes.UPLINK_KEY)));
    }

    /**
     * Returns the sum of the peer's proximities to the other devices that {@code deviceFilter}
     * accepts. One that it meets daily adds about 0.5.
     */
    public double sumProximities(IntPredicate deviceFilter) {
      return HistoryView.sumProximities(history.address(), history.routes(), deviceFilter);
    }

    private double computeCurrentReach(int key) {
      int row = history.routes().landmarks().findRow(key);
      Timetable timetable = history.routes().timetable();
      for (int index = 0; timetable != null && index < timetable.rows().length; index++) {
        if ((timetable.rows()[index] & 0xff) == row) {
          // A copy that is handed over after a walk waits from the next hour on.
          float value =
              timetable.interpolateValue(
                  index * Costs.MEASURE_COUNT + Costs.REACH,
                  history.toTimetableHour(nowMinutes / Timetable.HOUR_MINUTES) + 1);
          return Costs.encodeCost(value) & 0xff;
        }
      }
      // A weekly mean omits the night or rest day that this device expects to wait through.
      int idleCost =
          findReach(currentCosts, key) - findReach(estimate.getRoutes().landmarks(), key);
      return history.routes().landmarks().getCost(row, Costs.REACH) + Math.max(0, idleCost);
    }
  }
}
