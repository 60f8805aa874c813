package org.vikela.core.discovery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.schedule.FixedSchedule;
import org.vikela.core.discovery.schedule.RadioCosts;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.WakeCycle;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Conversation;
import org.vikela.core.session.Neighbor;
import org.vikela.core.session.Neighborhood;
import org.vikela.core.session.RadioPlan;
import org.vikela.core.session.Session;
import org.vikela.core.session.Sessions;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.MalformedDataException;

/** Sets the radio's schedule, and divides the energy budget. */
public final class Discovery {
  private static final String PERIODIC = "periodic";
  private static final String LINEAR = "linear";
  private static final String ALWAYS_ON = "always-on";

  public static final List<String> POLICY_NAMES =
      List.of(Policies.OWN, PERIODIC, LINEAR, ALWAYS_ON);
  public static final List<Parameter> PARAMETERS = ListeningParameters.ALL;

  /** Clock offsets drift, so an older beacon is not used for synchronization. */
  private static final long MAX_BEACON_AGE_MICROS = 2 * Micros.MINUTE;

  private static final long GROUP_WINDOW_MICROS = 40 * Micros.SECOND;

  private final Kernel kernel;
  private final Neighborhood neighborhood;
  private final RadioPlan radioPlan;
  private final EnergyController energy;
  private final ListeningPolicy policy;
  private final ContactDetector contacts = new ContactDetector();
  private final Timers.Timer planTimer;

  public Discovery(Kernel kernel, Membership membership, Sessions sessions) {
    this.kernel = kernel;
    radioPlan = sessions.getRadioPlan();
    RadioCosts costs = new RadioCosts(kernel.getSettings().radio());
    energy = new EnergyController(kernel.getClock(), costs);
    policy =
        switch (kernel.getPolicies().listening()) {
          case PERIODIC -> new PeriodicPolicy(kernel, costs, energy);
          case LINEAR -> new LinearPolicy(kernel, costs, energy);
          case ALWAYS_ON -> createAlwaysOnPolicy(kernel, costs);
          default -> new RendezvousPolicy(kernel, membership, energy);
        };
    planTimer = kernel.getTimers().createTimer(this::updatePlan);
    neighborhood = sessions.getNeighborhood();
    neighborhood.addListener(neighbor -> recordSighting(neighbor.member()));
    sessions.register(Channel.DISCOVERY, this::openConversation);
    updatePlan();
  }

  /**
   * Returns the joules, at least 0, that {@code use} may spend now without starving a more valuable
   * use. Takes constant time.
   */
  public double getSpareJoules(EnergyUse use) {
    return energy.getSpareJoules(use);
  }

  /** Tells the listening policy whether the device holds an urgent note; the next plan uses it. */
  public void setCarryingUrgent(boolean carrying) {
    policy.setCarryingUrgent(carrying);
  }

  /** Returns the predicted contacts and the state of the slot clock. Changes no state. */
  public ListeningStatus getStatus() {
    return policy.getStatus(kernel.getPolicies().listening(), energy.getPlannedWatts());
  }

  /** This baseline bounds capture from above. It ignores the budget, which a run must raise. */
  private static ListeningPolicy createAlwaysOnPolicy(Kernel kernel, RadioCosts costs) {
    long startMicros =
        kernel.getClock().getMonotonicMicros() - kernel.getRandom().nextLong(Micros.SECOND);
    FixedSchedule schedule = FixedSchedule.createContinuous(costs, startMicros);
    return () -> new ListeningPolicy.Plan(schedule.cycles(), schedule.watts(), Micros.HOUR, 0, 0);
  }

  private void updatePlan() {
    ListeningPolicy.Plan plan = policy.createPlan();
    setSchedule(plan.cycles());
    planTimer.scheduleAt(energy.reservePlan(plan));
  }

  private void setSchedule(List<WakeCycle> cycles) {
    // In a crowd this schedule takes effect only after the device has left.
    int neighborCount =
        radioPlan.isOverridden() ? 0 : neighborhood.countHeardWithin(GROUP_WINDOW_MICROS);
    radioPlan.setSchedule(RadioCosts.createSchedule(cycles, neighborCount));
  }

  private void recordSighting(Member peer) {
    // A crowd's hundreds of contacts say nothing about the hours in which this policy listens.
    if (!radioPlan.isOverridden()
        && contacts.recordSighting(peer.index(), kernel.getClock().getMonotonicMicros())) {
      policy.recordContact();
      setSchedule(radioPlan.getSchedule().cycles());
    }
  }

  private Conversation openConversation(Session session) {
    Member peer = session.getPeer();
    recordSighting(peer);
    ByteWriter report = new ByteWriter();
    policy.writeReport(report, peer, findRecentBeacon(peer));
    if (report.size() > 0) {
      session.send(Channel.DISCOVERY, report);
    }
    return new Conversation() {
      private boolean reportReceived;

      @Override
      public void onMessage(ByteReader message) {
        if (reportReceived) {
          throw new MalformedDataException("a session carries at most one discovery report");
        }
        reportReceived = true;
        policy.setInCrowd(radioPlan.isOverridden());
        policy.mergeReport(message, peer, findRecentBeacon(peer));
      }

      @Override
      public void onClosed(boolean acknowledged) {
        updatePlan();
      }
    };
  }

  private RadioEvent.@Nullable BeaconHeard findRecentBeacon(Member peer) {
    Neighbor neighbor = neighborhood.findNeighbor(peer.index());
    return neighbor != null
            && kernel.getClock().getMonotonicMicros() - neighbor.beacon().receiverMicros()
                <= MAX_BEACON_AGE_MICROS
        ? neighbor.beacon()
        : null;
  }
}
