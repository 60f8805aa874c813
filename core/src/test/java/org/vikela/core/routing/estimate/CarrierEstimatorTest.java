package org.vikela.core.routing.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.MalformedDataException;

class CarrierEstimatorTest {
  private static final int NO_PEER = -1;
  private static final int HOUR = 60;
  private static final int DAY = 24 * HOUR;
  private static final Address WORKER = new Address(0, 0);
  private static final Address POST = new Address(1, 0);
  private static final Address RIDER = new Address(2, 1);
  private static final Address CLINIC = new Address(3, 1);

  private final Map<Address, CarrierEstimator> estimators = new HashMap<>();
  private final Map<Integer, byte[]> workerRows = new TreeMap<>();

  /** Devices' clocks differ by this many minutes for each step in their index. */
  private int clockStepMinutes;

  @ParameterizedTest
  @ValueSource(ints = {0, 17 * HOUR + 23})
  void learnsWeeklyRiderTwoHopsAwayWithoutCommonClock(int stepMinutes) {
    clockStepMinutes = stepMinutes;
    getEstimator(CLINIC).setBusy(true);
    int[] morningCosts = new int[7];
    for (int day = 0; day < 35; day++) {
      morningCosts[day % 7] = createAdvert(WORKER, day * DAY + 7 * HOUR).getRouteCost(CLINIC);
      runMeeting(WORKER, POST, day * DAY + 9 * HOUR, 1);
      if (day % 7 == 3) {
        runMeeting(POST, RIDER, day * DAY + 14 * HOUR, 1);
      }
      runMeeting(RIDER, CLINIC, day * DAY + 18 * HOUR, 1);
    }

    assertThat(morningCosts[3]).isLessThan(morningCosts[2]).isLessThan(morningCosts[4] - 12);
    assertThat(morningCosts[2]).isLessThan(morningCosts[0]);
  }

  @Test
  void visitorIsAwayUntilItsMeetingsAge() {
    runMeeting(WORKER, RIDER, 10 * HOUR, 1);
    runMeeting(WORKER, CLINIC, 10 * HOUR + 5, 1);

    Advert visiting = createAdvert(WORKER, 10 * HOUR + 10);
    Advert nextDay = createAdvert(WORKER, DAY + 8 * HOUR);

    assertThat(visiting.getSignal(Signal.AWAY)).isGreaterThan(1.5f);
    assertThat(visiting.computeVillageShare(CLINIC.village())).isGreaterThan(0.8f);
    assertThat(nextDay.getSignal(Signal.AWAY)).isZero();
  }

  @Test
  void crowdMeetingsAddNoHabit() {
    runMeeting(WORKER, CLINIC, 10 * HOUR, 30);

    assertThat(workerRows).isEmpty();
    assertThat(createAdvert(WORKER, 11 * HOUR).getSignal(Signal.RECENT_CROWD)).isPositive();
  }

  @Test
  void storedRowsGiveTheSameRoutesAndAreDeletedWhenForgotten() {
    for (int day = 0; day < 5; day++) {
      runMeeting(WORKER, RIDER, day * DAY + 9 * HOUR, 1);
      runMeeting(RIDER, CLINIC, day * DAY + 12 * HOUR, 1);
    }
    CarrierEstimator restarted = new CarrierEstimator(WORKER, (peer, row) -> {});
    workerRows.values().forEach(row -> restarted.loadRow(row, 7 * DAY));

    assertThat(restarted.createAdvert(7 * DAY, NO_PEER, new Situation(0, null, false)))
        .usingRecursiveComparison()
        .isEqualTo(createAdvert(WORKER, 7 * DAY));
    assertThat(createAdvert(WORKER, 7 * DAY).getRouteCost(CLINIC)).isLessThan(Costs.MAX_COST);
    assertThat(createAdvert(WORKER, 60 * DAY).findLandmark(CLINIC)).isNegative();
    assertThat(workerRows).isEmpty();
  }

  @Test
  void advertAndStateOfHubStayBoundedInLargeNetwork() {
    for (int index = 1; index <= 2_000; index++) {
      Address visitor = new Address(37 * index, index % 400);
      getEstimator(visitor).setBusy(index % 10 == 0);
      runMeeting(WORKER, visitor, 10 * index, 1);
    }

    assertThat(workerRows).hasSize(CarrierEstimator.MAX_PEER_COUNT);
    assertThat(createAdvert(WORKER, 20_010).toFields().size()).isLessThan(1_600);
  }

  @Test
  void damagedAdvertIsRejectedOrHarmless() {
    getEstimator(CLINIC).setBusy(true);
    runMeeting(RIDER, CLINIC, HOUR, 1);
    byte[] valid =
        getEstimator(RIDER)
            .createAdvert(9 * HOUR, 0, new Situation(1, new Trip(0, -20), false))
            .toFields()
            .toByteArray();
    SplittableRandom random = new SplittableRandom(1);
    int acceptedCount = 0;
    for (int day = 0; day < 3_000; day++) {
      byte[] damaged = valid.clone();
      random.ints(3, 0, damaged.length).forEach(index -> damaged[index] = (byte) random.nextInt());
      Advert own = createAdvert(WORKER, day * DAY);
      try {
        getEstimator(WORKER)
            .recordMeeting(day * DAY, own, Advert.read(RIDER, new FieldReader(damaged)));
        acceptedCount++;
      } catch (MalformedDataException e) {
        // The session would be closed.
      }
    }

    assertThat(Advert.read(RIDER, new FieldReader(valid)).trip()).isEqualTo(new Trip(0, -20));
    assertThat(acceptedCount).isBetween(100, 2_900);
  }

  private void runMeeting(Address first, Address second, int minutes, int neighborCount) {
    Address[] ends = {first, second};
    Advert[] adverts = new Advert[2];
    for (int side = 0; side < 2; side++) {
      adverts[side] =
          getEstimator(ends[side])
              .createAdvert(
                  readClock(ends[side], minutes),
                  ends[1 - side].device(),
                  new Situation(neighborCount, null, false));
    }
    for (int side = 0; side < 2; side++) {
      FieldReader received = new FieldReader(adverts[1 - side].toFields().toByteArray());
      getEstimator(ends[side])
          .recordMeeting(
              readClock(ends[side], minutes), adverts[side], Advert.read(ends[1 - side], received));
    }
  }

  private Advert createAdvert(Address device, int minutes) {
    return getEstimator(device)
        .createAdvert(readClock(device, minutes), NO_PEER, new Situation(0, null, false));
  }

  private int readClock(Address device, int minutes) {
    return minutes + device.device() * clockStepMinutes;
  }

  private CarrierEstimator getEstimator(Address device) {
    Map<Integer, byte[]> rows = device.equals(WORKER) ? workerRows : new HashMap<>();
    return estimators.computeIfAbsent(
        device,
        key ->
            new CarrierEstimator(
                key,
                (peer, row) -> rows.compute(peer, (index, old) -> row == null ? null : row.get())));
  }
}
