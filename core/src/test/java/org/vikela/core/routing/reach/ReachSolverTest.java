package org.vikela.core.routing.reach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;
import org.vikela.core.wire.ByteReader;

class ReachSolverTest {
  private static final int TARGET = 7;
  private static final int DAY_COUNT = 14;

  @Test
  void reachPeaksJustBeforeTheHabitualMeeting() {
    PeerHabit destination = createDailyHabit(9, createAdvert(0, List.of()));

    ReachTable table = solve(true, destination);

    assertThat(getCost(table, 8)).isLessThan(20);
    assertThat(getCost(table, 12)).isGreaterThan(40);
  }

  @Test
  void reachIsFlatWithoutTimeOfDay() {
    ReachTable table = solve(false, createDailyHabit(9, createAdvert(0, List.of())));

    assertThat(getCost(table, 8)).isCloseTo(getCost(table, 12), within(1));
  }

  @Test
  void carrierIsValuedByItsForecastAtTheHourOfTheMeeting() {
    byte[] leavingNow = new byte[Reach.HOURS_PER_DAY];
    Arrays.fill(leavingNow, 2, leavingNow.length - 1, (byte) 64);
    Advert forecasting = createAdvert(56, List.of(new Advert.Forecast(TARGET, leavingNow)));

    int withForecast = getCost(solve(true, createDailyHabit(9, forecasting)), 8);
    int withMeanOnly = getCost(solve(true, createDailyHabit(9, createAdvert(56, List.of()))), 8);

    assertThat(withMeanOnly - withForecast).isCloseTo(56, within(2));
  }

  @Test
  void storedHabitGivesTheSameTable() {
    PeerHabit habit = createDailyHabit(23, createAdvert(10, List.of()));

    PeerHabit loaded = PeerHabit.read(new ByteReader(habit.encode()));

    assertThat(solve(true, loaded).createForecast(TARGET, 0).hourlyCosts())
        .isEqualTo(solve(true, habit).createForecast(TARGET, 0).hourlyCosts());
  }

  private static Advert createAdvert(int cost, List<Advert.Forecast> forecasts) {
    return new Advert(5, new int[] {TARGET}, new byte[] {(byte) cost}, forecasts);
  }

  private static PeerHabit createDailyHabit(int hour, Advert advert) {
    PeerHabit habit = new PeerHabit(1, advert, 0);
    for (int day = 0; day < DAY_COUNT; day++) {
      habit.recordMeeting(advert, day * Micros.DAY + hour * Micros.HOUR + 30 * Micros.MINUTE);
    }
    return habit;
  }

  private static ReachTable solve(boolean timeOfDay, PeerHabit habit) {
    return new ReachSolver(List.of(habit), DAY_COUNT * Micros.DAY, timeOfDay).solve(16);
  }

  private static int getCost(ReachTable table, int hour) {
    return table.createForecast(TARGET, hour).hourlyCosts()[0] & 0xff;
  }
}
