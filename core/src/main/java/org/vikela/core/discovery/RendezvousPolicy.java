package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.discovery.clock.Synchronizer;
import org.vikela.core.discovery.schedule.Candidate;
import org.vikela.core.discovery.schedule.Demand;
import org.vikela.core.discovery.schedule.EnergyPrice;
import org.vikela.core.discovery.schedule.PatternSelector;
import org.vikela.core.discovery.schedule.RadioCosts;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.WakeCycle;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The project's own policy. For each hour it selects the shared window and the probes whose
 * expected contacts are worth the most, less the price of their energy.
 */
final class RendezvousPolicy implements ListeningPolicy {
  private static final long MIN_PLAN_MICROS = 20 * Micros.MINUTE;
  private static final long MAX_PLAN_MICROS = 6 * Micros.HOUR;
  private static final long PRICE_VALID_MICROS = 6 * Micros.HOUR;
  private static final int PRICE_SAMPLE_COUNT = 16;

  /** The reserve exceeds the forecast by this factor, so that windows can widen if needed. */
  private static final double FORECAST_MARGIN = 1.25;

  private static final double MAX_SYNCHRONIZED_UNALIGNED_SHARE = 0.05;

  private final Kernel kernel;
  private final RadioCosts costs;
  private final EnergyController energy;
  private final ContactKnowledge knowledge;
  private final Synchronizer synchronizer;
  private final PatternSelector selector;
  private final double probeStagger;
  private final BootScan bootScan;
  private EnergyPrice price = new EnergyPrice(1, 0);
  private long priceExpiryMicros = Long.MIN_VALUE;
  private boolean carryingUrgent;
  private double captureRatio = 1;
  private double missedPerHour;
  private double missedContacts;
  private long updatedMicros;

  RendezvousPolicy(Kernel kernel, Membership membership, EnergyController energy) {
    this.kernel = kernel;
    this.energy = energy;
    costs = new RadioCosts(kernel.getSettings().radio());
    knowledge = new ContactKnowledge(kernel, membership);
    synchronizer = knowledge.getSynchronizer();
    selector =
        PatternSelector.getInstance(
            costs,
            kernel.getPolicies().getValue(ListeningParameters.FLOOR_POWER) / 1_000,
            energy.getSustainableWatts());
    probeStagger = kernel.getRandom().nextDouble();
    updatedMicros = kernel.getClock().getMonotonicMicros();
    bootScan = new BootScan(kernel, costs, energy);
  }

  @Override
  public Plan createPlan() {
    advanceTime();
    DemandForecast forecast =
        new DemandForecast(
            knowledge,
            kernel.getPolicies(),
            computeContactJoules(),
            costs.getWakeCostFactor(),
            missedContacts);
    updatePrice(forecast);
    long habitMicros = kernel.getClock().getHabitMicros();
    long validMicros = MIN_PLAN_MICROS + Math.floorMod(-habitMicros - MIN_PLAN_MICROS, Micros.HOUR);
    double limitWatts = energy.getPeakWatts(validMicros);
    Demand demand = forecast.predictDemand(0, validMicros);
    Candidate selected = selector.selectPattern(demand, price.price(), limitWatts);
    captureRatio = selected.estimateCapture(demand);
    missedPerHour =
        knowledge.getPredictor().predictPerHour(habitMicros, validMicros)
            * (selected.aligned() - selected.oneSided());
    while (validMicros < MAX_PLAN_MICROS
        && selected.equals(
            selector.selectPattern(
                forecast.predictDemand(validMicros, Micros.HOUR),
                price.price(),
                energy.getPeakWatts(validMicros + Micros.HOUR)))) {
      validMicros += Micros.HOUR;
    }
    return assemblePlan(selected, validMicros);
  }

  @Override
  public void recordContact() {
    advanceTime();
    knowledge.getPredictor().recordContact();
  }

  @Override
  public void setCarryingUrgent(boolean carrying) {
    carryingUrgent = carrying;
  }

  @Override
  public void setInCrowd(boolean inCrowd) {
    synchronizer.setInCrowd(inCrowd);
  }

  @Override
  public void writeReport(ByteWriter report, Member peer, RadioEvent.@Nullable BeaconHeard beacon) {
    advanceTime();
    knowledge.writeReport(report, peer, beacon);
  }

  @Override
  public void mergeReport(ByteReader report, Member peer, RadioEvent.@Nullable BeaconHeard beacon) {
    knowledge.mergeReport(report, peer, beacon);
    missedContacts = 0;
  }

  @Override
  public ListeningStatus getStatus(String policyName, double listeningWatts) {
    List<Double> hourlyContacts = new ArrayList<>();
    for (int hour = 0; hour < ListeningStatus.FORECAST_HOURS; hour++) {
      long startMicros = kernel.getClock().getHabitMicros() + hour * Micros.HOUR;
      hourlyContacts.add(knowledge.getPredictor().predictPerHour(startMicros, Micros.HOUR));
    }
    return new ListeningStatus(
        policyName,
        getSynchronization(),
        Math.round(synchronizer.predictErrorMicros(0)),
        listeningWatts,
        hourlyContacts,
        knowledge.listLikelyContacts());
  }

  private ListeningStatus.Synchronization getSynchronization() {
    if (!synchronizer.isVerified()) {
      return ListeningStatus.Synchronization.UNSYNCHRONIZED;
    }
    return synchronizer.getUnalignedShare() > MAX_SYNCHRONIZED_UNALIGNED_SHARE
        ? ListeningStatus.Synchronization.CONVERGING
        : ListeningStatus.Synchronization.SYNCHRONIZED;
  }

  private double computeContactJoules() {
    Policies policies = kernel.getPolicies();
    return policies.getValue(ListeningParameters.CONTACT_VALUE)
        * (carryingUrgent ? policies.getValue(ListeningParameters.URGENT_FACTOR) : 1);
  }

  private void advanceTime() {
    long nowMicros = kernel.getClock().getMonotonicMicros();
    missedContacts += Math.max(0, missedPerHour) * (nowMicros - updatedMicros) / Micros.HOUR;
    updatedMicros = nowMicros;
    knowledge.advanceTime(captureRatio);
  }

  private void updatePrice(DemandForecast forecast) {
    // While most peers are unaligned, capture is too sensitive to power to leave a margin.
    double affordableWatts =
        energy.getPlannableWatts(Math.max(0, 1 - 2 * synchronizer.getUnalignedShare()));
    if (updatedMicros < priceExpiryMicros && price.meanWatts() <= affordableWatts) {
      return;
    }
    long horizonMicros = kernel.getClock().getReading().microsUntilCharge();
    List<Demand> demands =
        forecast.predictConvergingDemands(horizonMicros, PRICE_SAMPLE_COUNT, captureRatio);
    price = price.adjustPrice(selector, demands, affordableWatts);
    priceExpiryMicros =
        updatedMicros
            + Math.min(horizonMicros, price.price() > 1 ? Micros.HOUR : PRICE_VALID_MICROS);
  }

  private Plan assemblePlan(Candidate selected, long validMicros) {
    List<WakeCycle> cycles =
        selected
            .pattern()
            .createCycles(
                costs,
                synchronizer.getPhase(validMicros),
                synchronizer.getFormerPhase(),
                probeStagger);
    double forecastWatts = FORECAST_MARGIN * price.meanWatts();
    Plan plan =
        new Plan(
            cycles,
            selected.watts(),
            validMicros,
            forecastWatts,
            Math.min(forecastWatts, energy.getProtectedWatts()));
    return getSynchronization() == ListeningStatus.Synchronization.SYNCHRONIZED
        ? plan
        : bootScan.extendPlan(plan);
  }
}
