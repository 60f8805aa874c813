package org.vikela.training.rollout;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Roster;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.split.Candidate;
import org.vikela.core.routing.split.CarrierFeatures;
import org.vikela.core.routing.split.MeetingScorer;
import org.vikela.core.routing.split.Origin;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.core.routing.split.TokenSplit;
import org.vikela.scenario.Note;
import org.vikela.training.trace.District;
import org.vikela.training.trace.Meeting;
import org.vikela.training.trace.MeetingGraph;

/**
 * The meetings that can still deliver one stream's notes by a deadline, and the router's split at
 * each.
 */
final class Episode {
  private record Decision(TokenSplit split, Candidate first, Candidate second) {}

  private final District district;
  private final ScoreNetwork network;
  private final Note oldest;
  private final int start;
  private final BitSet usefulMeetings;
  private final @Nullable Decision[] decisions;

  /** Covers the stream of {@code oldest} from that note's time on. */
  Episode(District district, ScoreNetwork network, Note oldest, long deadlineMicros) {
    this.district = district;
    this.network = network;
    this.oldest = oldest;
    start = district.getGraph().countMeetingsUntil(oldest.timeMicros());
    int end = district.getGraph().countMeetingsUntil(deadlineMicros);
    usefulMeetings = district.getGraph().findUsefulMeetings(oldest.destination(), start, end);
    decisions = new Decision[end - start];
  }

  MeetingGraph getGraph() {
    return district.getGraph();
  }

  /** Returns whether a token that arrives at {@code slot} can matter. */
  boolean isUseful(int slot) {
    return usefulMeetings.get(slot / 2);
  }

  boolean isDelivery(int meeting) {
    return getGraph().isDelivery(meeting, oldest.destination());
  }

  /** Returns the tokens that {@code side} of {@code meeting} must keep: one if it is the sender. */
  int getKeptCount(int meeting, int side) {
    Decision decision = getDecision(meeting);
    return (side == 0 ? decision.first() : decision.second()).origin() == Origin.SENDER ? 1 : 0;
  }

  /** Returns the first side's tokens after {@code meeting}. */
  int splitTokens(int meeting, int firstCount, int secondCount) {
    TokenSplit split = getDecision(meeting).split();
    return firstCount
        - split.countTokensToGive(
            firstCount, secondCount, getKeptCount(meeting, 0), TokenSplit.TRANSFER_COST)
        + split
            .swapSides()
            .countTokensToGive(
                secondCount, firstCount, getKeptCount(meeting, 1), TokenSplit.TRANSFER_COST);
  }

  /** Returns the network's inputs for {@code side} of {@code meeting}. */
  float[] describeSide(int meeting, int side) {
    Meeting session = getGraph().getMeeting(meeting);
    Decision decision = getDecision(meeting);
    List<CarrierProfile> profiles = List.of(session.first(), session.second());
    List<Candidate> candidates = List.of(decision.first(), decision.second());
    float[] inputs =
        Arrays.copyOf(
            CarrierFeatures.describeMeeting(
                profiles.get(side), profiles.get(1 - side), session.crowd() != null),
            ScoreNetwork.SIZES.get(0));
    System.arraycopy(
        CarrierFeatures.describeNote(candidates.get(side), candidates.get(1 - side)),
        0,
        inputs,
        CarrierFeatures.MEETING_COUNT,
        CarrierFeatures.NOTE_COUNT);
    return inputs;
  }

  private Decision getDecision(int meeting) {
    Decision decision = decisions[meeting - start];
    if (decision == null) {
      Meeting session = getGraph().getMeeting(meeting);
      Candidate first = createCandidate(session.first());
      Candidate second = createCandidate(session.second());
      MeetingScorer scorer =
          new MeetingScorer(network, session.first(), session.second(), session.crowd() != null);
      decision = new Decision(scorer.createSplit(first, second), first, second);
      decisions[meeting - start] = decision;
    }
    return decision;
  }

  private Candidate createCandidate(CarrierProfile profile) {
    Roster roster = district.getRoster();
    return Candidate.of(
        profile,
        roster.findMember(oldest.destination()),
        Origin.of(profile.member(), roster.findMember(oldest.sender())));
  }
}
