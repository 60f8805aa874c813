package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.kernel.Policies;
import org.vikela.core.kernel.Timers;
import org.vikela.core.platform.AdvertInterval;
import org.vikela.core.platform.ScanMode;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/** Finds the devices in range, makes this one findable, and divides the energy budget. */
public final class Discovery {
  private static final String ALWAYS_ON = "always-on";

  public static final List<String> POLICY_NAMES = List.of(Policies.OWN, ALWAYS_ON);
  public static final List<Parameter> PARAMETERS = List.of(PredictivePolicy.EFFORT);

  private static final ListeningMode ALWAYS_ON_MODE =
      ListeningMode.createScanning(AdvertInterval.MILLIS_250, ScanMode.CONTINUOUS);

  /** A step that runs for another reason replaces a plan of this age, which costs no wake. */
  private static final long MIN_PLAN_MICROS = 2 * Micros.MINUTE;

  /** Longer than any probe period, so that a probing device needs no wake for planning. */
  private static final long MAX_PLAN_MICROS = ListeningMode.MAX_PROBE_PERIOD_MICROS + Micros.MINUTE;

  /** How long a new urgent note counts as stranded, unless a contact starts. */
  private static final long STRANDED_MICROS = 3 * Micros.HOUR;

  /** How long a device that has just learned an alert expects others to lack it. */
  private static final long ALERT_MICROS = Micros.DAY;

  /** With no spare energy, expiries wait up to this long. A hub has several a minute. */
  private static final long LOW_ENERGY_TIMER_MICROS = 5 * Micros.MINUTE;

  private final Kernel kernel;
  private final Membership membership;
  private final ListeningPolicy policy;
  private final ModeModel model;
  private final EnergyGovernor governor;
  private final ContactKnowledge knowledge;
  private final Advertiser advertiser;
  private final Scanner scanner;
  private final Neighborhood neighborhood;
  private final Timers.Timer planTimer;

  /** Recorded at the end of the step, when the number of devices in range is known. */
  private final List<Member> newContacts = new ArrayList<>();

  private ListeningMode mode = ListeningMode.MINIMUM;
  private double captureRatio;
  private long replanMicros;
  private long strandedUntilMicros = Long.MIN_VALUE;
  private long alertUntilMicros = Long.MIN_VALUE;

  public Discovery(Kernel kernel, Membership membership, ListeningPolicy policy) {
    this.kernel = kernel;
    this.membership = membership;
    this.policy = policy;
    model = new ModeModel(kernel.getSettings().radio());
    governor = new EnergyGovernor(kernel.getClock(), kernel.getSettings().radio());
    knowledge = new ContactKnowledge(kernel, membership);
    AdvertCodec codec = new AdvertCodec(membership, kernel.getEntropy());
    advertiser = new Advertiser(kernel, membership, codec);
    scanner = new Scanner(kernel);
    neighborhood = new Neighborhood(kernel.getClock(), membership, codec, scanner);
    neighborhood.addContactListener(neighbor -> newContacts.add(neighbor.getMember()));
    planTimer = kernel.getTimers().createRadioTimer(this::updatePlan);
    updatePlan();
  }

  /** Returns the policy of {@link #POLICY_NAMES} that the {@code listening} setting names. */
  public static ListeningPolicy createPolicy(Kernel kernel) {
    String name = kernel.getPolicies().listening();
    return switch (name) {
      case Policies.OWN -> new PredictivePolicy(kernel.getSettings());
      case ALWAYS_ON -> (conditions, energyPrice) -> ALWAYS_ON_MODE;
      default ->
          throw new IllegalArgumentException(
              "listening must be one of " + POLICY_NAMES + ", got '" + name + "'");
    };
  }

  public Neighborhood getNeighborhood() {
    return neighborhood;
  }

  public Advertiser getAdvertiser() {
    return advertiser;
  }

  public Scanner getScanner() {
    return scanner;
  }

  /**
   * Returns the joules, at least 0, that {@code use} may spend now without starving a more valuable
   * use. Takes constant time.
   */
  public double getSpareJoules(EnergyUse use) {
    return governor.getSpareJoules(use);
  }

  public boolean hasSpareEnergy(EnergyUse use) {
    return getSpareJoules(use) > 0;
  }

  /** Returns how long the energy for sessions that can wait would keep a link busy. */
  public double getSpareLinkMicros() {
    return governor.getSpareLinkMicros();
  }

  /**
   * Adds a link that could not wait, and that spent {@code durationMicros} on the base bearer to
   * the energy forecast.
   */
  public void recordLink(long durationMicros) {
    governor.recordLink(durationMicros);
  }

  /** Adds a use of the modem that cost {@code joules} to the energy forecast. */
  public void recordUplink(double joules) {
    governor.recordSession(joules);
  }

  /** Notes that the app has sent an urgent note, whose writer may now go looking for help. */
  public void recordUrgentNote() {
    strandedUntilMicros = kernel.getClock().getMonotonicMicros() + STRANDED_MICROS;
    replanMicros = Long.MIN_VALUE;
  }

  /** Notes that this device carries a new alert, which any peer may lack. */
  public void recordAlert() {
    alertUntilMicros = kernel.getClock().getMonotonicMicros() + ALERT_MICROS;
    replanMicros = Long.MIN_VALUE;
  }

  /** Returns what a session tells {@code peer} about this device's contacts. */
  public FieldWriter createReport(Member peer) {
    knowledge.advanceTime(captureRatio);
    return knowledge.createReport(peer);
  }

  /** Reads what the {@link #createReport} of {@code peer} wrote. */
  public void mergeReport(Member peer, FieldReader report) {
    knowledge.mergeReport(peer, report);
  }

  /** Returns the mode and the predicted contacts. Changes no state. */
  public ListeningStatus getStatus() {
    List<Double> hourlyContacts = new ArrayList<>();
    predictHours().forEach(hour -> hourlyContacts.add(hour.contactsPerHour()));
    return new ListeningStatus(
        kernel.getPolicies().listening(),
        mode,
        governor.getPlannedWatts(),
        hourlyContacts,
        knowledge.listLikelyContacts());
  }

  /** Submits this step's changes of the advert and the scan. Call it last in each step. */
  public void flush() {
    if (!newContacts.isEmpty()) {
      knowledge.advanceTime(captureRatio);
      int neighborCount = Math.max(newContacts.size(), neighborhood.getCount());
      newContacts.forEach(peer -> knowledge.recordContact(peer, neighborCount));
      newContacts.clear();
      policy.recordContact();
      strandedUntilMicros = Long.MIN_VALUE;
    }
    if (kernel.getClock().getMonotonicMicros() >= replanMicros) {
      updatePlan();
    }
    // Other features may raise the mode only with energy that the floor does not need.
    boolean hasSpareEnergy = hasSpareEnergy(EnergyUse.ROUTINE_NOTES);
    boolean withdrawn = membership.isWithdrawn();
    boolean raisable = hasSpareEnergy && !withdrawn;
    advertiser.setInterval(withdrawn ? getWithdrawnInterval() : mode.advert(), raisable);
    advertiser.flush();
    kernel.getTimers().setAgeGranularity(hasSpareEnergy ? 1 : LOW_ENERGY_TIMER_MICROS);
    scanner.setMode(mode, raisable);
    if (withdrawn) {
      scanner.stopScan();
    } else {
      scanner.flush();
    }
  }

  /**
   * A retired or replaced handset must still hear of a revocation, which locks its notes. One that
   * a team's laptop has stopped must hear if headquarters keeps it.
   */
  private AdvertInterval getWithdrawnInterval() {
    return membership.isFinallyRevoked() ? AdvertInterval.OFF : AdvertInterval.MILLIS_1000;
  }

  private void updatePlan() {
    knowledge.advanceTime(captureRatio);
    mode =
        governor.planListening(
            policy, predictConditions(0, MAX_PLAN_MICROS), MAX_PLAN_MICROS, predictHours());
    captureRatio = model.estimateCaptureRatio(mode, neighborhood.getPermanentCount() > 0);

    replanMicros = kernel.getClock().getMonotonicMicros() + MIN_PLAN_MICROS;
    planTimer.scheduleAfter(MAX_PLAN_MICROS);
  }

  private List<ListeningPolicy.Conditions> predictHours() {
    List<ListeningPolicy.Conditions> hours = new ArrayList<>();
    for (int hour = 0; hour < ListeningStatus.FORECAST_HOURS; hour++) {
      hours.add(predictConditions(hour * Micros.HOUR, Micros.HOUR));
    }
    return hours;
  }

  private ListeningPolicy.Conditions predictConditions(long aheadMicros, long durationMicros) {
    ContactPredictor predictor = knowledge.getPredictor();
    return new ListeningPolicy.Conditions(
        aheadMicros,
        predictor.predictPerHour(kernel.getClock().getHabitMicros() + aheadMicros, durationMicros),
        predictor.getMeanPerHour(),
        knowledge.getOutsideContactsPerDay(),
        kernel.getClock().getMonotonicMicros() + aheadMicros
            < Math.max(strandedUntilMicros, alertUntilMicros),
        neighborhood.getPermanentCount());
  }
}
