package org.vikela.core.discovery;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.discovery.clock.Synchronizer;
import org.vikela.core.discovery.predict.ContactPredictor;
import org.vikela.core.discovery.predict.RareLinkSearch;
import org.vikela.core.discovery.schedule.Demand;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Policies;

/** Turns what a device has learned into the value of listening at a coming time. */
final class DemandForecast {
  /** Contacts are burstier than Poisson: silence follows a negative binomial of this shape. */
  private static final double SILENCE_SHAPE = 10;

  /** The unaligned share is expected to fall by a factor of e with this many contacts. */
  private static final double CONVERGENCE_CONTACTS = 20;

  /** What either end of a rare link would pay to catch every visit; a search costs far less. */
  private static final double RARE_LINK_WATTS = 0.3;

  /**
   * Where no clocks agree yet, every hour counts as this busy, so that all devices search alike.
   */
  private static final double START_PER_HOUR = 0.5;

  /** That rate falls with this power of the unaligned share. */
  private static final double START_EXPONENT = 6;

  /** The share of contacts across a rare link, for a fully isolated device. */
  private static final double ISOLATED_REMOTE_SHARE = 0.2;

  /** No predictor foresees rare contacts, so no hour counts as emptier than this. */
  private static final double MIN_PER_HOUR = 0.02;

  /** A device that rarely meets anyone loses more with each missed contact. */
  private static final double RARITY_EXPONENT = 0.5;

  /** The share of verified clocks that, once lost, have drifted just outside their windows. */
  private static final double DRIFTED_SHARE = 0.7;

  /** One contact repairs a lost clock, and so is worth this many. */
  private static final double REPAIR_FACTOR = 3;

  /** The value of the contacts that a drifted group misses, relative to those that it catches. */
  private static final double PARTITION_REMOTE_SHARE = 0.1;

  /** A courier's contact with a hospital carries the notes of whole villages. */
  private static final double BRIDGE_FACTOR = 6;

  /**
   * Once such a pair has missed each other, nothing else joins their clocks. So a device whose
   * share of contacts with other villages is above this also searches at a random phase.
   */
  private static final double MIN_BRIDGE_OUTSIDE_SHARE = 0.4;

  private final Synchronizer synchronizer;
  private final ContactPredictor predictor;
  private final RareLinkSearch rareLinks;
  private final double wattsPerHourlyContact;
  private final double remoteShare;
  private final double bridgeShare;
  private final double lossProbability;
  private final double startPerHour;
  private final double rareLinkWatts;

  /** How much more a contact is worth if it aligns a clock, which saves later wakes. */
  private final double alignmentFactor;

  /**
   * Creates a forecast that is valid for the current step.
   *
   * @param contactJoules the value of a contact to a device with an average contact rate
   * @param wakeCostFactor multiplies that value on a radio that is costly to wake
   * @param missedContacts the contacts expected since the last one that probes would have missed
   */
  DemandForecast(
      ContactKnowledge knowledge,
      Policies policies,
      double contactJoules,
      double wakeCostFactor,
      double missedContacts) {
    synchronizer = knowledge.getSynchronizer();
    predictor = knowledge.getPredictor();
    rareLinks = knowledge.getRareLinks();
    wattsPerHourlyContact =
        contactJoules
            * wakeCostFactor
            * Micros.SECOND
            / Micros.HOUR
            * StrictMath.pow(
                ContactPredictor.PRIOR_PER_HOUR / predictor.getMeanPerHour(), RARITY_EXPONENT);
    bridgeShare = Math.max(0, estimateOutsideShare(knowledge) - MIN_BRIDGE_OUTSIDE_SHARE);
    alignmentFactor = Math.sqrt(wakeCostFactor);
    startPerHour =
        START_PER_HOUR * StrictMath.pow(synchronizer.getUnalignedShare(), START_EXPONENT);
    boolean silenceSearch = policies.isEnabled(ListeningParameters.SILENCE_SEARCH);
    boolean isolationSearch = policies.isEnabled(ListeningParameters.ISOLATION_SEARCH);
    remoteShare =
        estimateHabitualRemoteShare(knowledge)
            + (isolationSearch
                ? ISOLATED_REMOTE_SHARE * knowledge.getIsolation().getIsolation()
                : 0)
            + (silenceSearch
                ? PARTITION_REMOTE_SHARE * synchronizer.estimatePartitionProbability()
                : 0);
    // A radio that can afford fewer wakes misses more corrections.
    double prior = Math.min(1, wakeCostFactor * synchronizer.getLossPrior());
    double silenceLikelihood =
        silenceSearch ? StrictMath.pow(1 + missedContacts / SILENCE_SHAPE, -SILENCE_SHAPE) : 1;
    lossProbability = prior / (prior + (1 - prior) * silenceLikelihood);
    rareLinkWatts = isolationSearch ? RARE_LINK_WATTS : 0;
  }

  /** Returns the demand in the interval that starts {@code aheadMicros} from now. */
  Demand predictDemand(long aheadMicros, long durationMicros) {
    return createDemand(
        aheadMicros,
        durationMicros,
        synchronizer.predictErrorMicros(aheadMicros + durationMicros / 2),
        1);
  }

  /**
   * Returns the demand in {@code sampleCount} hours spread over {@code horizonMicros}, if contacts
   * keep improving the clock meanwhile.
   */
  List<Demand> predictConvergingDemands(long horizonMicros, int sampleCount, double captureRatio) {
    double errorMicros = synchronizer.predictErrorMicros(0);
    List<Demand> demands = new ArrayList<>();
    for (int index = 0; index < sampleCount; index++) {
      long aheadMicros = horizonMicros / sampleCount * index;
      double contacts = captureRatio * predictor.getMeanPerHour() * aheadMicros / Micros.HOUR;
      demands.add(
          createDemand(
              aheadMicros,
              Micros.HOUR,
              errorMicros,
              StrictMath.exp(-contacts / CONVERGENCE_CONTACTS)));
    }
    return demands;
  }

  /**
   * Returns the share of contacts with clocks that may be far off. It is high for couriers and
   * hospitals, and in a small group whose members mostly confirm each other's errors. The powers
   * leave out occasional travellers and repeat meetings.
   */
  private static double estimateHabitualRemoteShare(ContactKnowledge knowledge) {
    double outsideShare = estimateOutsideShare(knowledge);
    double repeatShare = knowledge.getSynchronizer().getRepeatShare();
    return BRIDGE_FACTOR * outsideShare * outsideShare * outsideShare
        + repeatShare * repeatShare * repeatShare;
  }

  private static double estimateOutsideShare(ContactKnowledge knowledge) {
    return Math.min(
        1,
        knowledge.getIsolation().getOutsidePerHour() / knowledge.getPredictor().getMeanPerHour());
  }

  private Demand createDemand(
      long aheadMicros, long durationMicros, double errorMicros, double unresolvedShare) {
    double perHour =
        Math.max(
            MIN_PER_HOUR,
            predictor.predictPerHour(predictor.getNowMicros() + aheadMicros, durationMicros));
    double watts = wattsPerHourlyContact * perHour;
    double unalignedShare = synchronizer.getUnalignedShare() * unresolvedShare;
    double lostShare = (1 - unalignedShare) * lossProbability * unresolvedShare;
    double driftedShare = synchronizer.isVerified() ? DRIFTED_SHARE * lostShare : 0;
    double followingWatts = watts * (1 - unalignedShare - lostShare);
    double formerWatts = followingWatts * synchronizer.getFormerShare(aheadMicros);
    // A device that has found nobody would otherwise learn that nobody comes, and stop searching.
    double lostPerHour =
        perHour
            + (synchronizer.isVerified() ? 0 : ContactPredictor.PRIOR_PER_HOUR * lossProbability);
    double aligningWatts = alignmentFactor * wattsPerHourlyContact;
    long middleMicros = aheadMicros + durationMicros / 2;
    return new Demand(
        followingWatts - formerWatts,
        errorMicros / Micros.SECOND,
        watts * (REPAIR_FACTOR * driftedShare + remoteShare),
        alignmentFactor * formerWatts,
        aligningWatts * Math.max(startPerHour, perHour) * unalignedShare + watts * bridgeShare,
        REPAIR_FACTOR * aligningWatts * lostPerHour * (lostShare - driftedShare),
        rareLinkWatts * rareLinks.predictListeningWeight(middleMicros),
        rareLinks.isBeaconingNeeded(middleMicros) ? rareLinkWatts : 0);
  }
}
