package org.vikela.core.crowd.notes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.vikela.core.crowd.beacon.Attendee;
import org.vikela.core.crowd.presence.CrowdContext;
import org.vikela.core.crowd.presence.Directory;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Parameter;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.routing.Routing;

/**
 * Dials the few attendees whose sessions are worth the most. The router, not this class, decides
 * which notes and tokens then move.
 */
public final class PartnerSelector {
  public static final List<Parameter> PARAMETERS = PartnerUtilities.PARAMETERS;

  private static final int MAX_PARTNERS_PER_ROUND = 3;

  /** The first sessions move whole buffers, so one for each device fills the channel. */
  private static final int ROUNDS_PER_ADDED_PARTNER = 3;

  private static final int MAX_CATALOG_DIALS_PER_ROUND = 300;

  /** A larger crowd dials no more than this one, or it would lose the channel to contention. */
  private static final double MAX_DIALING_DEVICES = 320;

  /** After this long without a session any partner will do, to spread rosters and clocks. */
  private static final long MAX_IDLE_MICROS = 20 * Micros.MINUTE;

  /** Ranking reads every beacon, and the best carriers change slowly. */
  private static final long MAX_RANKING_AGE_MICROS = 12 * Micros.MINUTE;

  private final CrowdContext context;
  private final Directory directory;
  private final CopyBuffer buffer;
  private final Routing routing;
  private final SplittableRandom random;
  private final MeetingLog meetings;
  private @Nullable CarrierRanking ranking;
  private @Nullable Attendee catalogSource;
  private long rankingMicros;
  private int partnerRoundCount;
  private boolean evaluationNeeded = true;

  public PartnerSelector(
      CrowdContext context, Directory directory, CopyBuffer buffer, Routing routing) {
    this.context = context;
    this.directory = directory;
    this.buffer = buffer;
    this.routing = routing;
    random = context.kernel().getRandom();
    meetings = new MeetingLog(buffer.getOfferLog());
  }

  public void onCopyAvailable() {
    evaluationNeeded = true;
  }

  public void onSessionCompleted(Member peer) {
    meetings.recordMeeting(peer, context.getNowMicros());
  }

  /** Makes the next selection value the attendees again, and sets the catalog source. */
  public void refreshCandidates(@Nullable Attendee nextCatalogSource) {
    catalogSource = nextCatalogSource;
    if (context.getNowMicros() - rankingMicros > MAX_RANKING_AGE_MICROS) {
      ranking = null;
    }
    evaluationNeeded = true;
  }

  public void dialPartners() {
    int partnerCount =
        Math.min(MAX_PARTNERS_PER_ROUND, 1 + partnerRoundCount++ / ROUNDS_PER_ADDED_PARTNER);
    double dialShare = Math.min(1, MAX_DIALING_DEVICES / directory.getListedSize());
    int dialCount = (int) (partnerCount * dialShare + random.nextDouble());
    if (dialCount == 0 || context.budget().isLow()) {
      return;
    }
    List<Attendee> partners = evaluationNeeded ? rankPartners() : Collections.emptyList();
    partners.stream().limit(dialCount).forEach(this::dialAttendee);
    if (partners.isEmpty()
        && context.getNowMicros() - meetings.getLastContactMicros() > MAX_IDLE_MICROS) {
      dialAttendee(selectRandomPartner());
    }
  }

  /** Dials the attendee with a larger catalog, if any, in whatever round. */
  public void dialCatalogSource() {
    if (catalogSource != null
        && !context.budget().isLow()
        && random.nextDouble() * directory.getListedSize() < MAX_CATALOG_DIALS_PER_ROUND) {
      dialAttendee(catalogSource);
      catalogSource = null;
    }
  }

  private void dialAttendee(@Nullable Attendee partner) {
    if (partner != null && context.sessions().connect(partner.neighbor().beacon().address())) {
      buffer.getOfferLog().addPartner(partner.getIndex());
      meetings.recordDial(partner.getIndex(), context.getNowMicros());
    }
  }

  /** Lists the attendees worth a session. A random factor spreads the holders over the carriers. */
  private List<Attendee> rankPartners() {
    Map<Double, Attendee> partnersByScore = new TreeMap<>(Comparator.reverseOrder());
    evaluationNeeded = false;
    for (Map.Entry<Integer, Double> entry : computeUtilities().entrySet()) {
      Attendee candidate = entry.getValue() > 1 ? directory.findAttendee(entry.getKey()) : null;
      if (candidate == null || candidate.status().lowEnergy()) {
        continue;
      }
      evaluationNeeded = true;
      double utility =
          entry.getValue() * meetings.computeRecovery(entry.getKey(), context.getNowMicros());
      if (utility > 1) {
        partnersByScore.put(utility * random.nextDouble(), candidate);
      }
    }
    return new ArrayList<>(partnersByScore.values());
  }

  private @Nullable Attendee selectRandomPartner() {
    List<Attendee> candidates = new ArrayList<>(directory.getAttendees());
    candidates.removeIf(candidate -> candidate.status().lowEnergy());
    return candidates.isEmpty() ? null : candidates.get(random.nextInt(candidates.size()));
  }

  /** Visits every copy. */
  private Map<Integer, Double> computeUtilities() {
    PartnerUtilities utilities =
        new PartnerUtilities(meetings, context.kernel(), context.getOwnIndex());
    IntUnaryOperator ownCosts = routing.getReachCosts();
    for (List<Copy> copies : buffer.groupByDestination()) {
      int index = copies.get(0).getDestination();
      Attendee destination = directory.findAttendee(index);
      if (destination != null) {
        utilities.addDestination(destination, copies);
      } else {
        addRelays(utilities, index, ownCosts, copies);
      }
    }
    return utilities.getUtilities();
  }

  private void addRelays(
      PartnerUtilities utilities,
      int destinationIndex,
      IntUnaryOperator ownCosts,
      List<Copy> copies) {
    List<CarrierRanking.Carrier> carriers = getRanking().getCarriers(destinationIndex);
    Member destination = context.membership().findMember(destinationIndex);
    if (!carriers.isEmpty()) {
      int ownCost =
          NoteAdvertiser.decodeCost(
              NoteAdvertiser.encodeCost(ownCosts.applyAsInt(destinationIndex)));
      utilities.addCarriers(carriers, ownCost, copies);
    }
    if (destination != null
        && destination.villageIndex() != context.membership().getSelf().villageIndex()
        && carriers.stream()
            .noneMatch(carrier -> carrier.village() == destination.villageIndex())) {
      Integer resident = getRanking().findResident(destination.villageIndex());
      if (resident != null) {
        utilities.addResident(resident, destination.villageIndex(), copies);
      }
    }
  }

  private CarrierRanking getRanking() {
    if (ranking == null) {

      rankingMicros = context.getNowMicros();
      ranking = new CarrierRanking(directory.listRotated(random));
    }
    return ranking;
  }
}
