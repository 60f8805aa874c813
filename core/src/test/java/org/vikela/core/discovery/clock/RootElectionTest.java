package org.vikela.core.discovery.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.kernel.Micros;

class RootElectionTest {
  /** Each device's index is also its activity. */
  private final List<RootElection> devices =
      IntStream.range(0, 4).mapToObj(index -> new RootElection()).toList();

  private long nowMicros;

  @Test
  void rootRoleMovesToTheBusiestDevice() {
    runMeeting(0, 1);
    runMeeting(1, 2);
    runMeeting(2, 0);
    assertThat(listRoots()).as("before the old root hears of the new term").containsExactly(1, 2);

    runMeeting(0, 1);

    assertThat(listRoots()).containsExactly(2);
  }

  @Test
  void lostRootIsSuspectedThenReplaced() {
    runMeeting(2, 3);
    runMeetings(1, 2, 4 * 24);

    assertThat(devices.get(1).estimatePartitionProbability()).isEqualTo(1);
    assertThat(listRoots()).containsExactly(3);

    runMeetings(1, 2, 2 * 24);

    assertThat(devices.get(1).estimatePartitionProbability()).isZero();
    assertThat(listRoots()).containsExactly(2, 3);
  }

  @Test
  void laterTermYieldsToAnEarlierLiveOne() {
    runMeeting(0, 1);
    runMeeting(2, 3);

    runMeeting(0, 3);

    assertThat(listRoots()).containsExactly(1);
  }

  @Test
  void rootsFromATiedElectionResolveWithoutMeetingAgain() {
    RootElection.View view = devices.get(2).getView(0);
    devices.get(2).mergeView(view, view, false, 0, 2);
    devices.get(3).mergeView(view, view, false, 0, 3);
    assertThat(listRoots()).containsExactly(2, 3);

    runMeeting(0, 3);
    runMeeting(0, 2);

    assertThat(listRoots()).containsExactly(3);
  }

  private void runMeetings(int first, int second, int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      runMeeting(first, second);
    }
  }

  private void runMeeting(int first, int second) {
    nowMicros += Micros.HOUR;
    devices.forEach(device -> device.advanceTime(Micros.HOUR));
    RootElection.View firstView = devices.get(first).getView(first);
    RootElection.View secondView = devices.get(second).getView(second);
    int order = firstView.compareProximity(secondView);
    devices.get(first).mergeView(firstView, secondView, order < 0, nowMicros, first);
    devices.get(second).mergeView(secondView, firstView, order > 0, nowMicros, second);
  }

  private List<Integer> listRoots() {
    return IntStream.range(0, devices.size())
        .filter(index -> devices.get(index).getView(index).root())
        .boxed()
        .toList();
  }
}
