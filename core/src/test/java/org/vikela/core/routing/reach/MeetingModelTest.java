package org.vikela.core.routing.reach;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class MeetingModelTest {
  private static final long NOW_MICROS = 10 * Micros.DAY;

  @Test
  void singleMeetingWithAnOrdinaryPeerPredictsLessThanOneWithAHub() {
    PeerHabit ordinary = createHabit(0.5f, 8);
    PeerHabit hub = createHabit(25, 8);
    MeetingModel model = new MeetingModel(List.of(ordinary, hub), NOW_MICROS);

    assertThat(model.predictMeetings(hub, NOW_MICROS)[9])
        .isGreaterThan(4 * model.predictMeetings(ordinary, NOW_MICROS)[9]);
  }

  @Test
  void chanceMeetingIsSpreadOverTheDayAndARepeatedOneIsNot() {
    PeerHabit once = createHabit(0.6f, 8);
    PeerHabit twice = createHabit(0.6f, 7, 8);
    MeetingModel model = new MeetingModel(List.of(once, twice), NOW_MICROS);

    assertThat(model.predictMeetings(once, NOW_MICROS)[12]).isPositive();
    assertThat(model.predictMeetings(twice, NOW_MICROS)[12]).isZero();
  }

  @Test
  void repeatedMeetingsOnTheFirstDayPredictMoreThanOne() {
    PeerHabit once = createHabit(4, 0);
    PeerHabit often = createHabit(4, 0);
    for (int minute = 580; minute <= 610; minute += 10) {
      often.recordMeeting(often.getAdvert(), minute * Micros.MINUTE);
    }
    long noonMicros = 12 * Micros.HOUR;
    MeetingModel model = new MeetingModel(List.of(once, often), noonMicros);

    assertThat(sumMeetings(model.predictMeetings(often, noonMicros)))
        .isGreaterThan(2 * sumMeetings(model.predictMeetings(once, noonMicros)));
  }

  private static double sumMeetings(float[] byHour) {
    return IntStream.range(0, byHour.length).mapToDouble(hour -> byHour[hour]).sum();
  }

  private static PeerHabit createHabit(float peerContactsPerDay, int... days) {
    Advert advert = new Advert(peerContactsPerDay, new int[] {1}, new byte[1], List.of());
    PeerHabit habit = new PeerHabit(1, advert, 0);
    for (int day : days) {
      habit.recordMeeting(advert, day * Micros.DAY + 570 * Micros.MINUTE);
    }
    return habit;
  }
}
