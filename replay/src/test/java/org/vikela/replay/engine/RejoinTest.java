package org.vikela.replay.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.ScanMode;
import org.vikela.replay.state.DeviceState;
import org.vikela.replay.testing.ScriptedRun;
import org.vikela.scenario.Micros;

class RejoinTest {
  /** With no attendees the devices have a contact; 30 attendees have their reports batched. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 30})
  void devicesHearEachOtherAgainAfterARestartWithinTheirStay(int attendeeCount) {
    ScriptedRun run = new ScriptedRun(600);
    if (attendeeCount == 0) {
      run.addContact(100, 500, 0, 1);
    }
    run.addAttendees(100, 500, 0, attendeeCount);
    run.addAdvert(310, 0, AdvertInterval.MILLIS_100);
    run.addScan(300, 1, ScanMode.CONTINUOUS);

    run.resumeScenario(List.of(createCheckpoint(0, 50), createCheckpoint(1, 200)), 300);

    assertThat(run.listRequests(1).get(0).timeMicros()).isEqualTo(Micros.fromSeconds(300));
    assertThat(run.listEvents(1, RadioEvent.AdvertHeard.class)).hasSize(21);
  }

  private static DeviceState createCheckpoint(int device, double seconds) {
    DeviceState initial = DeviceState.createInitial(device);
    return new DeviceState(
        device, Micros.fromSeconds(seconds), initial.process(), initial.radio(), initial.ledger());
  }
}
