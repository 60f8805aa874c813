package org.vikela.core.routing.estimate;

import static org.vikela.core.routing.estimate.Timetable.WEEK_HOURS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the measures of the landmarks for each hour of the coming week, by backward induction:
 * in each hour the device meets each peer with its predicted probability, and hands the copy over
 * if that peer's value is then higher.
 */
final class WeeklyRouteSolver {
  /** The induction starts this long after the week, so that its boundary values do not matter. */
  private static final int EXTRA_HOURS = 36;

  /** Lower rates accumulate over hours, so the work depends on meetings a week, not on peers. */
  private static final float MIN_APPLIED_RATE = 0.02f;

  private WeeklyRouteSolver() {}

  /** Returns the values by hour from {@code nowHour}, then by column of {@code landmarks}. */
  static float[][] solveWeek(List<MeetingRate> rates, RouteTable landmarks, int nowHour) {
    byte[] meanCosts = landmarks.costs();
    float[] values = new float[meanCosts.length];
    float[] discounts = new float[meanCosts.length];
    for (int column = 0; column < values.length; column++) {
      values[column] = Costs.decodeCost(meanCosts[column]);
      // A cost of 0 marks the device's own village and the device itself.
      discounts[column] = meanCosts[column] == 0 ? 1 : 1 - 1 / Costs.getDiscountHours(column);
    }
    List<Relay> relays = new ArrayList<>();
    for (MeetingRate rate : rates) {
      // Different phases spread the rarely met peers over the hours.
      float phase = (float) relays.size() / rates.size();
      relays.add(new Relay(rate, landmarks.keys(), nowHour, phase * MIN_APPLIED_RATE));
    }
    float[][] valuesByHour = new float[WEEK_HOURS][];
    for (int hour = WEEK_HOURS + EXTRA_HOURS - 1; hour >= 0; hour--) {
      for (Relay relay : relays) {
        relay.applyMeeting(values, hour % WEEK_HOURS);
      }
      for (int column = 0; column < values.length; column++) {
        values[column] *= discounts[column];
      }
      valuesByHour[hour % WEEK_HOURS] = values.clone();
    }
    return valuesByHour;
  }

  /** A peer's advertised values, aligned with the solver's columns. */
  private static final class Relay {
    private final float[] ratesByHour;
    private final float[] peerValues;
    private final int[] ownRows;
    private final @Nullable Timetable timetable;
    private final int timetableHour;
    private float pendingRate;

    Relay(MeetingRate rate, int[] keys, int nowHour, float initialRate) {
      Routes routes = rate.peer().routes();
      ratesByHour = rate.byHour();
      timetable = routes.timetable();
      timetableHour = rate.peer().toTimetableHour(nowHour);
      pendingRate = initialRate;
      ownRows = routes.landmarks().locateRows(keys);
      peerValues = new float[keys.length * Costs.MEASURE_COUNT];
      byte[] costs = routes.landmarks().costs();
      for (int peerColumn = 0; peerColumn < costs.length; peerColumn++) {
        int column = RouteTable.mapColumn(ownRows, peerColumn);
        if (column >= 0) {
          peerValues[column] = Costs.decodeRelayedCost(costs[peerColumn], peerColumn);
        }
      }
    }

    void applyMeeting(float[] values, int hour) {
      pendingRate += ratesByHour[hour];
      if (pendingRate < MIN_APPLIED_RATE) {
        return;
      }
      // A rational approximation of 1 - exp(-rate).
      float probability = 1 - 1 / (1 + pendingRate + pendingRate * pendingRate / 2);
      pendingRate = 0;
      if (timetable != null) {
        readTimetable(timetable, timetableHour + hour + 1);
      }
      for (int column = 0; column < values.length; column++) {
        // (x + |x|) / 2 is max(x, 0) in a form that the compiler vectorizes.
        float gain = peerValues[column] - values[column];
        values[column] += probability / 2 * (gain + Math.abs(gain));
      }
    }

    private void readTimetable(Timetable source, int hour) {
      for (int series = 0; series < source.rows().length * Costs.MEASURE_COUNT; series++) {
        int row = ownRows[source.rows()[series / Costs.MEASURE_COUNT] & 0xff];
        if (row >= 0) {
          peerValues[row * Costs.MEASURE_COUNT + series % Costs.MEASURE_COUNT] =
              source.interpolateValue(series, hour);
        }
      }
    }
  }
}
