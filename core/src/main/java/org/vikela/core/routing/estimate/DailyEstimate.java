package org.vikela.core.routing.estimate;

import static org.vikela.core.routing.estimate.Timetable.DAY_HOURS;
import static org.vikela.core.routing.estimate.Timetable.HOUR_MINUTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that a device derives from its history of meetings. Computing it takes about 1 ms. */
final class DailyEstimate {
  private static final int MAX_DEVICE_COUNT = 96;
  private static final int MAX_LANDMARK_COUNT = 56;

  /** A device that is further than a few relays is found through its village. */
  private static final float MIN_DEVICE_PROXIMITY = 0.004f;

  /** A short history changes quickly: an estimate lasts for this share of it, and a day at most. */
  private static final int HISTORY_PER_LIFETIME = 12;

  private static final float SOON_DISCOUNT = 0.75f;
  private static final float ONWARD_DISCOUNT = 0.85f;
  private static final float LATER_DISCOUNT = 0.93f;

  private final int startMinutes;
  private final int endMinutes;
  private final Routes routes;
  private final byte[][] costsByHour = new byte[DAY_HOURS + 1][];
  private final byte[][] laterCostsByHour = new byte[DAY_HOURS + 1][];
  private final byte[][] signalsByHour = new byte[DAY_HOURS + 1][];

  DailyEstimate(
      Address self,
      boolean busy,
      int[] facilityIndexes,
      Collection<PeerHistory> peers,
      @Nullable PeerHistory uplinks,
      int nowMinutes) {
    int nowHour = nowMinutes / HOUR_MINUTES;
    int firstMinutes =
        peers.stream().mapToInt(peer -> peer.meetingMinutes()[0]).reduce(nowMinutes, Math::min);
    int observedHours =
        Math.min(nowMinutes - firstMinutes, PeerHistory.MEMORY_MINUTES) / HOUR_MINUTES;
    startMinutes = nowHour * HOUR_MINUTES;
    endMinutes =
        startMinutes + Math.min(DAY_HOURS, 1 + observedHours / HISTORY_PER_LIFETIME) * HOUR_MINUTES;
    WeeklyActivity activity = new WeeklyActivity(peers, nowMinutes, observedHours);
    List<MeetingRate> rates = new ArrayList<>();
    peers.forEach(
        peer -> rates.add(MeetingRate.predictMeetings(peer, activity, nowMinutes, observedHours)));

    // Uplinks are a route, but say nothing about when and whom the device meets.
    List<MeetingRate> relays = new ArrayList<>(rates);
    if (uplinks != null) {
      relays.add(MeetingRate.predictMeetings(uplinks, activity, nowMinutes, observedHours));
    }
    int[] ownAddresses =
        IntStream.concat(IntStream.of(self.device()), IntStream.of(facilityIndexes))
            .sorted()
            .toArray();
    int[] ownLandmarks =
        IntStream.concat(
                IntStream.of(self.village()),
                IntStream.of(busy ? ownAddresses : facilityIndexes).map(Routes::getBusyKey))
            .toArray();
    RouteTable nearest =
        new MeanRouteSolver(relays, Routes::landmarks, ownLandmarks)
            .selectNearest(MAX_LANDMARK_COUNT, 0);
    float[][] week = WeeklyRouteSolver.solveWeek(relays, nearest, nowHour);
    RouteTable landmarks = new RouteTable(nearest.keys(), encodeCosts(averageHours(week)));
    Arrays.setAll(costsByHour, hour -> encodeCosts(week[hour]));
    Arrays.setAll(laterCostsByHour, hour -> encodeLaterReach(week, hour));
    byte[] villageCosts = averageVillage(self, landmarks, peers);
    routes =
        new Routes(
            new MeanRouteSolver(rates, Routes::devices, ownAddresses)
                .selectNearest(MAX_DEVICE_COUNT, MIN_DEVICE_PROXIMITY),
            landmarks,
            villageCosts,
            collectDownlinkCosts(landmarks, villageCosts, peers),
            createTimetable(landmarks, week, activity, observedHours));
    computeSignals(
        self,
        facilityIndexes.length > 0 || routes.isBusy(self.device()),
        rates,
        activity,
        observedHours);
  }

  boolean isValidAt(int nowMinutes) {
    return nowMinutes >= startMinutes && nowMinutes < endMinutes;
  }

  Routes getRoutes() {
    return routes;
  }

  int getAgeMinutes(int nowMinutes) {
    return nowMinutes - startMinutes;
  }

  RouteTable interpolateCosts(int nowMinutes) {
    return new RouteTable(
        routes.landmarks().keys(), interpolateRows(costsByHour, nowMinutes, 0xff));
  }

  byte[] interpolateLaterCosts(int nowMinutes) {
    return interpolateRows(laterCostsByHour, nowMinutes, 0xff);
  }

  /** Returns a new array of signals, in which those that follow from habits are set. */
  byte[] interpolateSignals(int nowMinutes) {
    return interpolateRows(signalsByHour, nowMinutes, -1);
  }

  /** Interpolates between two hours; {@code mask} is 0xff for unsigned bytes and -1 for signed. */
  private byte[] interpolateRows(byte[][] rowsByHour, int nowMinutes, int mask) {
    int hour = getAgeMinutes(nowMinutes) / HOUR_MINUTES;
    float fraction = (float) (getAgeMinutes(nowMinutes) % HOUR_MINUTES) / HOUR_MINUTES;
    byte[] row = new byte[rowsByHour[hour].length];
    for (int column = 0; column < row.length; column++) {
      int before = rowsByHour[hour][column] & mask;
      row[column] =
          (byte) (before + Math.round(fraction * ((rowsByHour[hour + 1][column] & mask) - before)));
    }
    return row;
  }

  private void computeSignals(
      Address self,
      boolean busy,
      List<MeetingRate> rates,
      WeeklyActivity activity,
      int observedHours) {
    float[] all = new float[3 * DAY_HOURS];
    float[] foreign = new float[all.length];
    float[] relayed = new float[all.length];
    float dailyCount = 0;
    float dailyForeignCount = 0;
    for (MeetingRate rate : rates) {
      float foreignWeight = rate.peer().address().village() == self.village() ? 0 : 1;
      Timetable timetable = rate.peer().routes().timetable();
      float peerDailyCount = timetable == null ? 0 : timetable.computeDailyCount();
      dailyCount += DAY_HOURS * rate.perHour();
      dailyForeignCount += DAY_HOURS * rate.perHour() * foreignWeight;
      for (int hour = 0; hour < all.length; hour++) {
        all[hour] += rate.byHour()[hour];
        relayed[hour] += rate.byHour()[hour] * peerDailyCount;
        foreign[hour] += rate.byHour()[hour] * foreignWeight;
      }
    }
    byte[] signals = new byte[Signal.COUNT];
    Signal.BUSY.writeValue(signals, busy ? 1 : 0);
    Signal.DAILY_MEETINGS.writeValue(signals, StrictMath.log(0.1 + dailyCount / 4));
    Signal.DAILY_FOREIGN_MEETINGS.writeValue(
        signals, 0.7 * StrictMath.log(0.1 + 2 * dailyForeignCount));
    Signal.SHORT_HISTORY.writeValue(signals, StrictMath.exp(-observedHours / (4.0 * DAY_HOURS)));
    float soon = 0;
    float later = 0;
    float onward = 0;
    float foreignLater = 0;
    float ambient = 0;
    for (int hour = all.length - 1; hour >= 0; hour--) {
      onward = relayed[hour] + ONWARD_DISCOUNT * onward;
      soon = all[hour] + SOON_DISCOUNT * soon;
      later = all[hour] + LATER_DISCOUNT * later;
      foreignLater = foreign[hour] + LATER_DISCOUNT * foreignLater;
      float level =
          DAY_HOURS
              * activity.getHourShare(hour % DAY_HOURS)
              * activity.getWeekdayFactor(activity.getDay(hour));
      ambient += (1 - SOON_DISCOUNT) * (level - ambient);
      if (hour < signalsByHour.length) {
        Signal.MEETINGS_SOON.writeValue(signals, StrictMath.log(0.1 + soon));
        Signal.MEETINGS_LATER.writeValue(signals, StrictMath.log(0.1 + later / 2));
        Signal.FOREIGN_MEETINGS_LATER.writeValue(
            signals, 0.7 * StrictMath.log(0.1 + 4 * foreignLater));
        Signal.ONWARD_MEETINGS.writeValue(signals, 0.7 * StrictMath.log((1 + onward) / 5));
        Signal.AMBIENT_ACTIVITY.writeValue(signals, ambient - 1);
        signalsByHour[hour] = signals.clone();
      }
    }
  }

  /** Only the nearest busy destinations get a timetable, because most notes are for them. */
  private static Timetable createTimetable(
      RouteTable landmarks, float[][] week, WeeklyActivity activity, int observedHours) {
    int[] selected =
        IntStream.range(0, landmarks.keys().length)
            .filter(row -> Routes.isBusyKey(landmarks.keys()[row]))
            .filter(row -> landmarks.getCost(row, Costs.REACH) > 0)
            .boxed()
            .sorted(Comparator.comparingInt(row -> landmarks.getCost(row, Costs.REACH)))
            .limit(Timetable.MAX_ROW_COUNT)
            .mapToInt(Integer::intValue)
            .toArray();
    byte[] rows = new byte[selected.length];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = (byte) selected[index];
    }
    byte[] costs = new byte[rows.length * Costs.MEASURE_COUNT * Timetable.STEP_COUNT];
    for (int index = 0; index < costs.length; index++) {
      float[] values = week[index % Timetable.STEP_COUNT * Timetable.STEP_HOURS];
      costs[index] =
          Costs.encodeCost(values[RouteTable.mapColumn(selected, index / Timetable.STEP_COUNT)]);
    }
    return new Timetable(observedHours, activity.getOwnCounts(), rows, costs);
  }

  private static byte[] averageVillage(
      Address self, RouteTable own, Collection<PeerHistory> peers) {
    List<RouteTable> tables = new ArrayList<>();
    tables.add(own);
    for (PeerHistory peer : peers) {
      if (peer.address().village() == self.village()) {
        tables.add(peer.routes().landmarks());
      }
    }
    float[] means = new float[own.keys().length];
    for (RouteTable table : tables) {
      int[] indexes = table.locateRows(own.keys());
      for (int row = 0; row < indexes.length; row++) {
        if (indexes[row] >= 0) {
          means[indexes[row]] +=
              Costs.decodeCost((byte) table.getCost(row, Costs.PROXIMITY)) / tables.size();
        }
      }
    }
    return encodeCosts(means);
  }

  /** Copies each landmark's cost from the peer that is nearest to it, and so has it first. */
  private static byte[] collectDownlinkCosts(
      RouteTable own, byte[] villageCosts, Collection<PeerHistory> peers) {
    int uplinkRow = own.findRow(Routes.UPLINK_KEY);
    if (uplinkRow < 0) {
      return Advert.NO_COSTS;
    }
    byte[] costs = new byte[own.keys().length];
    int[] sourceCosts = new int[costs.length];
    for (int row = 0; row < costs.length; row++) {
      boolean ownLandmark = own.getCost(row, Costs.PROXIMITY) == 0;
      int ownCost =
          Routes.isBusyKey(own.keys()[row])
              ? own.getCost(uplinkRow, Costs.PROXIMITY)
              : villageCosts[uplinkRow];
      costs[row] = (byte) (ownLandmark ? ownCost : Costs.MAX_COST);
      sourceCosts[row] = ownLandmark ? 0 : Costs.MAX_COST;
    }
    for (PeerHistory peer : peers) {
      Routes routes = peer.routes();
      int[] rows = routes.landmarks().locateRows(own.keys());
      for (int peerRow = 0; peerRow < routes.downlinkCosts().length; peerRow++) {
        int peerCost = routes.landmarks().getCost(peerRow, Costs.PROXIMITY);
        if (rows[peerRow] >= 0 && peerCost < sourceCosts[rows[peerRow]]) {
          sourceCosts[rows[peerRow]] = peerCost;
          costs[rows[peerRow]] = routes.downlinkCosts()[peerRow];
        }
      }
    }
    return costs;
  }

  private static float[] averageHours(float[][] valuesByHour) {
    float[] means = new float[valuesByHour[0].length];
    for (float[] values : valuesByHour) {
      for (int column = 0; column < means.length; column++) {
        means[column] += values[column] / valuesByHour.length;
      }
    }
    return means;
  }

  private static byte[] encodeLaterReach(float[][] week, int hour) {
    int timeCount = Advert.LATER_HOURS.size();
    byte[] costs = new byte[week[hour].length / Costs.MEASURE_COUNT * timeCount];
    for (int index = 0; index < costs.length; index++) {
      float[] values = week[hour + Advert.LATER_HOURS.get(index % timeCount)];
      costs[index] =
          Costs.encodeCost(values[index / timeCount * Costs.MEASURE_COUNT + Costs.REACH]);
    }
    return costs;
  }

  private static byte[] encodeCosts(float[] values) {
    byte[] costs = new byte[values.length];
    for (int column = 0; column < costs.length; column++) {
      costs[column] = Costs.encodeCost(values[column]);
    }
    return costs;
  }
}
