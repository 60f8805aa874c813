package org.vikela.core.crowd.notes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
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
 * Dials at most one attendee in a round: the one whose session is worth the most. The router, not
 * this class, decides which notes and tokens then move.
 */
public final class PartnerSelector {
  public static final List<Parameter> PARAMETERS = PartnerUtilities.PARAMETERS;

  /** Spreads the holders over rounds, because a carrier has few links. */
  private static final double MAX_DIAL_PROBABILITY = 0.9;

  /** More simultaneous sessions than this lose most of the channel to contention. */
  private static final double MAX_DIALS_PER_ROUND = 300;

  /** After this long without a session any partner will do, to spread rosters and clocks. */
  private static final long MAX_IDLE_MICROS = 20 * Micros.MINUTE;

  /** Ranking reads every beacon, and the best carriers change slowly. */
  private static final long MAX_RANKING_AGE_MICROS = 12 * Micros.MINUTE;

  private final CrowdContext context;
  private final Directory directory;
  private final CopyBuffer buffer;
  private final Routing routing;
  private final SplittableRandom random;
  private final MeetingLog meetings = new MeetingLog();
  private @Nullable CarrierRanking ranking;
  private @Nullable Attendee catalogSource;
  private long rankingMicros;
  private boolean evaluationNeeded = true;

  public PartnerSelector(
      CrowdContext context, Directory directory, CopyBuffer buffer, Routing routing) {
    this.context = context;
    this.directory = directory;
    this.buffer = buffer;
    this.routing = routing;
    random = context.kernel().getRandom();
  }

  public void onCopyAvailable(Copy copy) {
    meetings.recordChange(copy, context.getNowMicros());
    evaluationNeeded = true;
  }

  public void onSessionCompleted(Member peer) {
    meetings.recordMeeting(peer, context.getNowMicros());
  }

  /** Makes the next selection value the attendees again, and prefer {@code nextCatalogSource}. */
  public void refreshCandidates(@Nullable Attendee nextCatalogSource) {
    catalogSource = nextCatalogSource;
    if (context.getNowMicros() - rankingMicros > MAX_RANKING_AGE_MICROS) {
      ranking = null;
    }
    evaluationNeeded = true;
    meetings.dropDeletedCopies(buffer);
  }

  public boolean hasCatalogSource() {
    return catalogSource != null;
  }

  public void dialPartner() {
    double probability =
        Math.min(MAX_DIAL_PROBABILITY, MAX_DIALS_PER_ROUND / directory.getListedSize());
    if (random.nextDouble() >= probability || context.budget().isLow()) {
      return;
    }
    Attendee partner =
        catalogSource == null && evaluationNeeded ? selectBestPartner() : catalogSource;
    catalogSource = null;
    if (partner == null
        && context.getNowMicros() - meetings.getLastContactMicros() > MAX_IDLE_MICROS) {
      partner = selectRandomPartner();
    }
    if (partner != null && context.sessions().connect(partner.neighbor().beacon().address())) {
      meetings.recordDial(partner.getIndex(), context.getNowMicros());
    }
  }

  private @Nullable Attendee selectBestPartner() {

    Attendee best = null;
    double bestScore = 0;
    evaluationNeeded = false;
    for (Map.Entry<Integer, Double> entry : computeUtilities().entrySet()) {
      Attendee candidate = directory.findAttendee(entry.getKey());
      if (entry.getValue() <= 1 || candidate == null || candidate.status().lowEnergy()) {
        continue;
      }
      evaluationNeeded = true;
      double utility =
          entry.getValue() * meetings.computeRecovery(entry.getKey(), context.getNowMicros());
      double score = utility * random.nextDouble();
      if (utility > 1 && score >= bestScore) {
        best = candidate;
        bestScore = score;
      }
    }
    return best;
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
