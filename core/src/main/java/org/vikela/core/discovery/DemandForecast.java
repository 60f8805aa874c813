package org.vikela.core.discovery;

import org.vikela.core.discovery.clock.Synchronizer;
import org.vikela.core.discovery.predict.ContactPredictor;
import org.vikela.core.discovery.predict.VillageIsolation;
import org.vikela.core.discovery.schedule.Demand;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;

/** Turns what a device has learned into the value of listening at a coming time. */
final class DemandForecast {
  /** Contacts are burstier than Poisson: silence follows a negative binomial of this shape. */
  private static final double SILENCE_SHAPE = 4;

  /** The unaligned share is expected to fall by a factor of e with this many contacts. */
  private static final double CONVERGENCE_CONTACTS = 8;

  /** A fully isolated device values its outside link like this many contacts an hour. */
  private static final double OUTSIDE_LINK_PER_HOUR = 0.5;

  /** No predictor foresees rare contacts, so no hour counts as emptier than this. */
  private static final double MIN_PER_HOUR = 0.04;

  /** A device that rarely meets anyone loses more with each missed contact. */
  private static final double RARITY_EXPONENT = 0.3;

  /** The share of verified clocks that, once lost, have drifted just outside their windows. */
  private static final double DRIFTED_SHARE = 0.9;

  /** The value of the contacts that a drifted group misses, relative to those that it catches. */
  private static final double PARTITION_REMOTE_SHARE = 0.1;

  private final double remoteShare;
  private final VillageIsolation isolation;
  private final Synchronizer synchronizer;
  private final ContactPredictor predictor;
  private final double wattsPerHourlyContact;
  private final double lossProbability;
  private final double outsideWatts;
  private final double linkedShare;

  /**
   * Creates a forecast that is valid for the current step.
   *
   * @param contactJoules the value of a contact to a device with an average contact rate
   * @param missedContacts the contacts expected since the last one that probes would have missed
   */
  DemandForecast(
      ContactKnowledge knowledge, Policies policies, double contactJoules, double missedContacts) {
    isolation = knowledge.getIsolation();
    linkedShare = isolation.getLinkedShare();
    synchronizer = knowledge.getSynchronizer();
    predictor = knowledge.getPredictor();
    double watts = contactJoules * Micros.SECOND / Micros.HOUR;

    wattsPerHourlyContact =
        watts
            * StrictMath.pow(
                ContactPredictor.PRIOR_PER_HOUR / predictor.getMeanPerHour(), RARITY_EXPONENT);
    double outsideShare = Math.min(1, isolation.getOutsidePerHour() / predictor.getMeanPerHour());
    double partitionProbability =
        policies.isEnabled(ListeningParameters.SILENCE_SEARCH)
            ? synchronizer.estimatePartitionProbability()
            : 0;
    // Squaring widens the windows of couriers and hospitals, not those of occasional travellers.
    remoteShare = outsideShare * outsideShare + PARTITION_REMOTE_SHARE * partitionProbability;
    double prior = synchronizer.getLossPrior();
    double silenceLikelihood =
        policies.isEnabled(ListeningParameters.SILENCE_SEARCH)
            ? StrictMath.pow(1 + missedContacts / SILENCE_SHAPE, -SILENCE_SHAPE)
            : 1;
    lossProbability = prior / (prior + (1 - prior) * silenceLikelihood);
    outsideWatts =
        policies.isEnabled(ListeningParameters.ISOLATION_SEARCH)
            ? watts * OUTSIDE_LINK_PER_HOUR * isolation.getIsolation()
            : 0;
  }

  /** Returns the demand in the interval that starts {@code aheadMicros} from now. */
  Demand predictDemand(long aheadMicros, long durationMicros) {
    return createDemand(aheadMicros, durationMicros, aheadMicros, 1);
  }

  /** Like {@link #predictDemand}, but assumes that contacts keep improving the clock meanwhile. */
  Demand predictConvergingDemand(long aheadMicros, long durationMicros, double captureRatio) {
    double contacts = captureRatio * predictor.getMeanPerHour() * aheadMicros / Micros.HOUR;
    return createDemand(
        aheadMicros, durationMicros, 0, StrictMath.exp(-contacts / CONVERGENCE_CONTACTS));
  }

  private Demand createDemand(
      long aheadMicros, long durationMicros, long uncorrectedMicros, double unresolvedShare) {
    double watts =
        wattsPerHourlyContact
            * Math.max(
                MIN_PER_HOUR,
                predictor.predictPerHour(predictor.getNowMicros() + aheadMicros, durationMicros));
    double unalignedShare = synchronizer.getUnalignedShare() * unresolvedShare;
    double unalignedWatts = watts * unalignedShare;
    double visitWatts =
        outsideWatts * isolation.predictVisitFactor(aheadMicros + durationMicros / 2);
    double unlinkedWatts = visitWatts * (1 - linkedShare);
    double lostWatts = (watts - unalignedWatts) * lossProbability * unresolvedShare;
    double formerWatts =
        (watts - unalignedWatts - lostWatts) * synchronizer.getFormerShare(aheadMicros);
    double driftedWatts = synchronizer.isVerified() ? DRIFTED_SHARE * lostWatts : 0;
    return new Demand(
        watts - unalignedWatts - lostWatts - formerWatts,
        synchronizer.predictErrorMicros(uncorrectedMicros) / Micros.SECOND,
        visitWatts * linkedShare + driftedWatts + remoteShare * watts,
        formerWatts,
        unalignedWatts + unlinkedWatts * unalignedShare,
        lostWatts - driftedWatts + unlinkedWatts * (1 - unalignedShare));
  }
}
