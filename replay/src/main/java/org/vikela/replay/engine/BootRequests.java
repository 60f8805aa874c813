package org.vikela.replay.engine;

import java.util.List;
import org.vikela.core.platform.Reading;
import org.vikela.replay.energy.ChargePeriod;
import org.vikela.replay.handset.HandsetRequest;
import org.vikela.replay.state.Condition;
import org.vikela.replay.state.DeviceState;

/** Supplies the clocks and battery gauge of a device that boots outside any encounter. */
public final class BootRequests {
  private BootRequests() {}

  /** Returns a reboot with no operations or events, at the resume time of {@code state}. */
  public static HandsetRequest createRequest(
      RunContext run, DeviceState state, Condition condition) {
    long timeMicros = state.getResumeMicros();
    Sensors sensors = new Sensors(run, state.device(), state.process().clockOriginMicros());
    sensors.restartClock(timeMicros);
    ChargePeriod period = ChargePeriod.findPeriod(run.settings(), state.device(), timeMicros);
    double spentJoules =
        state.timeMicros() >= period.startMicros() ? state.ledger().spentJoules() : 0;
    Reading reading =
        sensors.takeReading(
            timeMicros,
            condition.wallStepMicros(),
            Math.max(0, period.budgetJoules() - spentJoules),
            period.endMicros());
    return new HandsetRequest(
        state.device(), timeMicros, reading, true, condition.diskFull(), List.of(), List.of());
  }
}
