package org.vikela.core.discovery;

import java.util.Collections;
import java.util.List;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioProfile;
import org.vikela.core.platform.WakeCycle;
import org.vikela.core.session.RadioPlan;
import org.vikela.core.session.Sessions;

/** Sets the radio's schedule, and divides the energy budget. */
public final class Discovery {
  public static final List<String> POLICY_NAMES = List.of(Policies.OWN, "periodic");
  private static final Parameter POWER = new Parameter("listening.periodic_mw", 18, 0.1, 1_000);
  public static final List<Parameter> PARAMETERS = List.of(POWER);

  private static final double RESERVED_WATTS = 0.014;

  private final Kernel kernel;
  private final RadioPlan radioPlan;
  private final EnergyController energy;
  private final Timers.Timer timer;
  private double listeningWatts;

  public Discovery(Kernel kernel, Membership membership, Sessions sessions) {
    this.kernel = kernel;
    radioPlan = sessions.getRadioPlan();
    energy = new EnergyController(kernel.getClock(), kernel.getSettings().radio());
    timer = kernel.getTimers().createTimer(this::updateSchedule);
    timer.scheduleAfter(0);
  }

  /** Returns the joules that {@code use} may spend now without starving a more valuable use. */
  public double getSpareJoules(EnergyUse use) {
    return energy.getSpareJoules(use, RESERVED_WATTS);
  }

  /** Tells the listening policy whether the device holds an urgent note. */
  public void setCarryingUrgent(boolean carrying) {}

  /** Returns the predicted contacts and the state of the slot clock. Changes no state. */
  public ListeningStatus getStatus() {
    return new ListeningStatus(
        kernel.getPolicies().listening(),
        ListeningStatus.Synchronization.UNSYNCHRONIZED,
        0,
        listeningWatts,
        Collections.nCopies(24, 0.0),
        List.of());
  }

  private void updateSchedule() {
    timer.scheduleAfter(Micros.HOUR);
    double affordableMilliwatts = Math.max(1, Math.floor(energy.getAffordableWatts() * 1e3));
    double watts = Math.min(kernel.getPolicies().getValue(POWER), affordableMilliwatts) / 1e3;
    if (watts == listeningWatts) {
      return;
    }
    listeningWatts = watts;
    RadioProfile.Power power = kernel.getSettings().radio().power();
    long beaconMicros = kernel.getSettings().radio().channel().beaconMicros();
    double wakeJoules = power.wakeJoules() + 3 * beaconMicros * power.transmitWatts() / 1e6;
    long wakesPerWindow = Math.max(1, Math.round(power.listenWatts() / watts));
    long intervalMicros =
        (long) (1e6 * wakeJoules / (watts - power.listenWatts() / (2 * wakesPerWindow)));
    long start =
        kernel.getClock().getMonotonicMicros() + kernel.getRandom().nextLong(intervalMicros);
    WakeCycle.BeaconTrain train = new WakeCycle.BeaconTrain(3, 0, beaconMicros);
    radioPlan.setSchedule(
        new RadioCommand.SetSchedule(
            List.of(
                new WakeCycle(start, Long.MAX_VALUE, (double) intervalMicros, 0, train),
                new WakeCycle(
                    start,
                    Long.MAX_VALUE,
                    (double) (intervalMicros * wakesPerWindow),
                    intervalMicros / 2 + 4 * beaconMicros,
                    WakeCycle.BeaconTrain.NONE)),
            Micros.MINUTE));
  }
}
