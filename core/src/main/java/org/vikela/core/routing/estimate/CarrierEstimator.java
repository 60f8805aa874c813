package org.vikela.core.routing.estimate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Learns from one device's meetings, and describes the device as a carrier. It has no clock or
 * store of its own, so that training runs this same code. Times are minutes on the habit clock, and
 * never decrease.
 */
public final class CarrierEstimator {
  static final int MAX_PEER_COUNT = 256;

  /** Among this many neighbors, whom a device dials is chance and says nothing about habits. */
  private static final int CROWD_NEIGHBOR_COUNT = 6;

  /** A peer that is met once in this many days has a familiarity of 0.63. */
  private static final double FAMILIAR_INTERVAL_DAYS = 5;

  /** The cost of a delay of 12 hours. */
  private static final int MAX_NEAR_COST = 18;

  private static final int MAX_NEAR_VILLAGE_COUNT = 8;

  /** Stores the row of one peer, or deletes it if {@code row} is null. */
  @FunctionalInterface
  public interface RowWriter {
    void writeRow(int peerIndex, @Nullable Supplier<byte[]> row);
  }

  private final RowWriter writer;
  private final Map<Integer, PeerHistory> peers = new TreeMap<>();
  private final RecentMeetings recent = new RecentMeetings();
  private Address self;
  private @Nullable DailyEstimate estimate;
  private @Nullable DailyEstimate viewedEstimate;
  private @Nullable PeerHistory uplinks;
  private int firstMeetingMinutes = Integer.MAX_VALUE;
  private boolean busy;
  private int[] facilityIndexes = {};

  public CarrierEstimator(Address self, RowWriter writer) {
    this.self = self;
    this.writer = writer;
  }

  /** Restores a {@code row} that the writer was given. */
  public void loadRow(byte[] row, int nowMinutes) {
    PeerHistory peer = PeerHistory.decode(row);
    // The clock is behind a row only if its own row was lost.
    if (peer.getLastMinutes() > nowMinutes) {
      return;
    } else if (peer.address().device() == Routes.UPLINK_INDEX) {
      uplinks = peer;
    } else {
      addPeer(peer);
    }
  }

  /** Sets this device's address after a move. Its meetings stay: they are where it really was. */
  public void setAddress(Address address) {
    self = address;
    viewedEstimate = null;
    estimate = null;
  }

  /** Sets whether this device advertises itself as a landmark, from its next daily estimate. */
  public void setBusy(boolean busy) {
    this.busy = busy;
  }

  /** Sets the facilities whose routes end at this device. Each is a landmark. */
  public void setFacilities(int[] indexes) {
    if (!Arrays.equals(indexes, facilityIndexes)) {
      facilityIndexes = indexes;
      estimate = null;
    }
  }

  /** Returns the advert for a session with {@code peerIndex}. */
  public Advert createAdvert(int nowMinutes, int peerIndex, Situation situation) {
    int neighborCount = situation.neighborCount();
    boolean inCrowd = neighborCount >= CROWD_NEIGHBOR_COUNT;
    Trip trip = situation.trip();
    DailyEstimate daily = getEstimate(nowMinutes);
    Routes routes = daily.getRoutes();
    List<RecentMeetings.Meeting> earlier = recent.listBefore(peerIndex, nowMinutes);
    byte[] signals = daily.interpolateSignals(nowMinutes);
    RecentMeetings.writeSignals(self, earlier, nowMinutes, signals);
    Signal.PEER_FAMILIARITY.writeValue(
        signals, inCrowd ? 0 : computeFamiliarity(peerIndex, nowMinutes));
    Signal.NEIGHBOR_COUNT.writeValue(signals, StrictMath.log(Math.max(1, neighborCount)) / 3);

    List<Advert.Sighting> sightings = new ArrayList<>(earlier.size());
    for (RecentMeetings.Meeting meeting : earlier) {
      int ageMinutes = nowMinutes - meeting.timeMinutes();
      sightings.add(new Advert.Sighting(meeting.peer(), ageMinutes));
    }
    return new Advert(
        self,
        // The timetable is half of an advert, and only a peer that learns from the meeting uses it.
        inCrowd ? routes.removeTimetable() : routes,
        daily.getAgeMinutes(nowMinutes),
        daily.interpolateCosts(nowMinutes),
        daily.interpolateLaterCosts(nowMinutes),
        signals,
        sightings,
        trip,
        trip == null ? Advert.NO_COSTS : averageVillageCosts(routes, trip.village()),
        situation.online() ? 0 : countOfflineMinutes(nowMinutes));
  }

  /**
   * Returns the villages that a note from this device is expected to reach soon, the nearest first.
   * The own one is among them. No such route leads through an uplink.
   */
  public List<Integer> listNearVillages(int nowMinutes) {
    RouteTable costs = getEstimate(nowMinutes).interpolateCosts(nowMinutes);
    return IntStream.range(0, costs.keys().length)
        .filter(row -> !Routes.isBusyKey(costs.keys()[row]))
        .filter(row -> costs.getCost(row, Costs.REACH) <= MAX_NEAR_COST)
        .boxed()
        .sorted(Comparator.comparingInt(row -> costs.getCost(row, Costs.REACH)))
        .limit(MAX_NEAR_VILLAGE_COUNT)
        .map(row -> costs.keys()[row])
        .collect(Collectors.toList());
  }

  /** Returns the history at {@code nowMinutes}. No later advert depends on this call. */
  public HistoryView viewHistory(int nowMinutes) {
    List<PeerHistory> remembered = new ArrayList<>(peers.values());
    remembered.removeIf(peer -> peer.countMeetings(nowMinutes) == 0);
    PeerHistory rememberedUplinks =
        uplinks == null || uplinks.countMeetings(nowMinutes) == 0 ? null : uplinks;
    if (viewedEstimate == null || !viewedEstimate.isValidAt(nowMinutes)) {
      viewedEstimate =
          new DailyEstimate(self, busy, facilityIndexes, remembered, rememberedUplinks, nowMinutes);
    }
    return new HistoryView(self, viewedEstimate, remembered, rememberedUplinks, nowMinutes);
  }

  /** Learns that this device has an uplink at {@code nowMinutes}. */
  public void recordUplink(int nowMinutes) {
    if (uplinks == null
        || nowMinutes - uplinks.getLastMinutes() >= PeerHistory.SAME_MEETING_MINUTES) {
      uplinks = PeerHistory.addUplink(uplinks, nowMinutes);
      viewedEstimate = null;
      writer.writeRow(Routes.UPLINK_INDEX, uplinks::encode);
    }
  }

  private int countOfflineMinutes(int nowMinutes) {
    return uplinks == null
        ? Advert.MAX_AGE_MINUTES
        : Math.min(Advert.MAX_AGE_MINUTES, 1 + nowMinutes - uplinks.getLastMinutes());
  }

  /** Learns from a session in which this device sent {@code own} and received {@code peer}. */
  public void recordMeeting(int nowMinutes, Advert own, Advert peer) {
    int peerIndex = peer.address().device();
    boolean inCrowd = own.isInCrowd() || peer.isInCrowd();
    float familiarity = own.getSignal(Signal.PEER_FAMILIARITY);
    recent.addMeeting(new RecentMeetings.Meeting(peer.address(), nowMinutes, familiarity, inCrowd));
    if (inCrowd) {
      return;
    }
    if (peers.size() >= MAX_PEER_COUNT && !peers.containsKey(peerIndex)) {
      removePeer(
          Collections.min(
              peers.values(),
              Comparator.comparingInt((PeerHistory known) -> known.countMeetings(nowMinutes))
                  .thenComparingInt(PeerHistory::getLastMinutes)));
    }
    PeerHistory history = PeerHistory.addMeeting(peers.get(peerIndex), peer, nowMinutes);
    addPeer(history);
    writer.writeRow(peerIndex, history::encode);
  }

  private DailyEstimate getEstimate(int nowMinutes) {
    if (estimate == null || !estimate.isValidAt(nowMinutes)) {
      for (PeerHistory peer : new ArrayList<>(peers.values())) {
        if (peer.countMeetings(nowMinutes) == 0) {
          removePeer(peer);
        }
      }
      if (uplinks != null && uplinks.countMeetings(nowMinutes) == 0) {
        uplinks = null;
        writer.writeRow(Routes.UPLINK_INDEX, null);
      }
      estimate =
          new DailyEstimate(self, busy, facilityIndexes, peers.values(), uplinks, nowMinutes);
    }
    return estimate;
  }

  private float computeFamiliarity(int peerIndex, int nowMinutes) {
    PeerHistory peer = peers.get(peerIndex);
    if (peer == null) {
      return 0;
    }
    boolean counted = nowMinutes - peer.getLastMinutes() < PeerHistory.SAME_MEETING_MINUTES;
    int earlierCount = peer.countMeetings(nowMinutes) - (counted ? 1 : 0);
    double observedMinutes =
        Math.min(PeerHistory.MEMORY_MINUTES, Math.max(0, nowMinutes - firstMeetingMinutes));
    double dayCount = 1 + observedMinutes / (Timetable.DAY_HOURS * Timetable.HOUR_MINUTES);
    return (float) (1 - StrictMath.exp(-FAMILIAR_INTERVAL_DAYS * earlierCount / dayCount));
  }

  /** Returns the mean of the village costs that {@code village}'s residents advertised. */
  private byte[] averageVillageCosts(Routes own, int village) {
    CostAverage average = new CostAverage(own);
    for (PeerHistory peer : peers.values()) {
      if (peer.address().village() == village) {
        average.addVillage(peer.routes(), 1);
      }
    }
    return average.computeCosts();
  }

  private void addPeer(PeerHistory peer) {
    viewedEstimate = null;
    peers.put(peer.address().device(), peer);
    firstMeetingMinutes = Math.min(firstMeetingMinutes, peer.meetingMinutes()[0]);
  }

  private void removePeer(PeerHistory peer) {
    peers.remove(peer.address().device());
    writer.writeRow(peer.address().device(), null);
  }
}
