package org.vikela.training.rollout;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.split.Candidate;
import org.vikela.core.routing.split.CarrierFeatures;
import org.vikela.core.routing.split.MeetingScorer;
import org.vikela.core.routing.split.Origin;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.core.routing.split.TokenSplit;
import org.vikela.scenario.Note;
import org.vikela.training.trace.Meeting;
import org.vikela.training.trace.MeetingGraph;
import org.vikela.training.trace.Recording;

/**
 * The network's split at each meeting, for one stream at a time. The streams from one village to
 * one destination share their splits, except where their senders take part.
 */
final class RouteSplits {
  /** A meeting has one split without the sender, and one for each side that the sender can be. */
  private static final int VARIANT_COUNT = 3;

  /** The split with side 0 as the giver, and the sides as carriers. */
  record Decision(TokenSplit split, Candidate first, Candidate second, boolean inCrowd) {
    Candidate getCandidate(int side) {
      return side == 0 ? first : second;
    }
  }

  private final MeetingGraph graph;
  private final ScoreNetwork network;
  private final List<Member> members;
  private final @Nullable Decision[] decisions;
  private final IntList decisionIndexes = new IntArrayList();
  private int[] deliveryMeetings = {};
  private int sender;
  private int destination = -1;

  RouteSplits(Recording recording, ScoreNetwork network) {
    this.network = network;
    graph = recording.getGraph();
    members = List.copyOf(recording.getRoster().getMembers());
    decisions = new Decision[VARIANT_COUNT * graph.getMeetingCount()];
  }

  /** Costs a pass over all meetings if the destination changes. */
  void selectStream(Note note) {
    if (note.destination() != destination
        || members.get(note.sender()).villageIndex() != members.get(sender).villageIndex()) {
      decisionIndexes.forEach(index -> decisions[index] = null);
      decisionIndexes.clear();
    }
    if (note.destination() != destination) {
      deliveryMeetings = graph.findDeliveryMeetings(note.destination());
    }
    sender = note.sender();
    destination = note.destination();
  }

  /** Returns the first meeting at which flooding from {@code meeting} delivers. */
  int getDeliveryMeeting(int meeting) {
    return deliveryMeetings[meeting];
  }

  Decision getDecision(int meeting) {
    int index =
        VARIANT_COUNT * meeting
            + (graph.getDevice(2 * meeting) == sender ? 1 : 0)
            + (graph.getDevice(2 * meeting + 1) == sender ? 2 : 0);
    Decision decision = decisions[index];
    if (decision == null) {
      Meeting session = graph.getMeeting(meeting);
      Candidate first = createCandidate(session.first());
      Candidate second = createCandidate(session.second());
      boolean inCrowd = session.crowd() != null;
      MeetingScorer scorer = new MeetingScorer(network, session.first(), session.second(), inCrowd);
      decision = new Decision(scorer.createSplit(first, second), first, second, inCrowd);
      decisions[index] = decision;
      decisionIndexes.add(index);
    }
    return decision;
  }

  /** Returns the network's inputs for {@code side} of {@code meeting}. */
  float[] describeSide(int meeting, int side) {
    Meeting session = graph.getMeeting(meeting);
    Decision decision = getDecision(meeting);
    List<CarrierProfile> profiles = List.of(session.first(), session.second());
    float[] inputs =
        Arrays.copyOf(
            CarrierFeatures.describeMeeting(
                profiles.get(side), profiles.get(1 - side), session.crowd() != null),
            ScoreNetwork.SIZES.get(0));
    System.arraycopy(
        CarrierFeatures.describeNote(decision.getCandidate(side), decision.getCandidate(1 - side)),
        0,
        inputs,
        CarrierFeatures.MEETING_COUNT,
        CarrierFeatures.NOTE_COUNT);
    return inputs;
  }

  private Candidate createCandidate(CarrierProfile profile) {
    return Candidate.of(
        profile, members.get(destination), Origin.of(profile.member(), members.get(sender)));
  }
}
