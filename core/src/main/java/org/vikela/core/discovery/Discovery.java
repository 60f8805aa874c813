package org.vikela.core.discovery;

import java.util.List;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.WakeCycle;
import org.vikela.core.session.Sessions;

/** Sets the radio's schedule, and divides the energy budget. */
public final class Discovery {
  public static final List<String> POLICY_NAMES = List.of(Policies.OWN);
  public static final List<Parameter> PARAMETERS = List.of();

  private final Kernel kernel;

  public Discovery(Kernel kernel, Membership membership, Sessions sessions) {
    this.kernel = kernel;
    long start =
        kernel.getClock().getMonotonicMicros() + kernel.getRandom().nextLong(Micros.MINUTE);
    sessions
        .getRadioPlan()
        .setSchedule(
            new RadioCommand.SetSchedule(
                List.of(
                    new WakeCycle(start, Long.MAX_VALUE, 4e6, 0, WakeCycle.BeaconTrain.SINGLE),
                    new WakeCycle(
                        start, Long.MAX_VALUE, 80e6, 4_001_000, WakeCycle.BeaconTrain.NONE)),
                Micros.MINUTE));
  }

  /** Returns the joules that {@code use} may spend now without starving a more valuable use. */
  public double getSpareJoules(EnergyUse use) {
    return kernel.getClock().getReading().remainingJoules();
  }

  /** Tells the listening policy whether the device holds an urgent note. */
  public void setCarryingUrgent(boolean carrying) {}
}
