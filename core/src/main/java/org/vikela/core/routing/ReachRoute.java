package org.vikela.core.routing;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.routing.reach.CarrierProfile;
import org.vikela.core.routing.reach.ReachEstimator;
import org.vikela.core.routing.split.AgePolicy;
import org.vikela.core.routing.split.Candidate;
import org.vikela.core.routing.split.MeetingScorer;
import org.vikela.core.routing.split.NoteAge;
import org.vikela.core.routing.split.Origin;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.core.routing.split.TokenSplit;

/** Compares two devices by the profiles that they exchanged, so that both ends judge alike. */
final class ReachRoute implements PeerRoute {
  private static final int ORIGIN_COUNT = Origin.values().length;

  /** One note in this many is counted towards the demand for its route. */
  private static final int DEMAND_SAMPLE_INTERVAL = 8;

  /** What the routes of one device share. */
  record Context(
      Membership membership,
      ReachEstimator estimator,
      DeviceClock clock,
      AgePolicy agePolicy,
      boolean rebalance) {}

  /** Both ends for one destination, and their split for each pair of origins once it is needed. */
  private record Comparison(
      int destination, Candidate own, Candidate peer, @Nullable Judgement[] judgements) {}

  private record Judgement(Candidate own, TokenSplit split) {}

  private final Context context;
  private final CarrierProfile own;
  private final CarrierProfile peer;
  private final MeetingScorer scorer;
  private final boolean inCrowd;
  private final Map<Integer, Comparison> comparisons = new HashMap<>();
  private @Nullable Comparison latest;
  private int judgedNoteCount;

  ReachRoute(Context context, CarrierProfile own, CarrierProfile peer, boolean inCrowd) {
    this.context = context;
    this.own = own;
    this.peer = peer;
    this.inCrowd = inCrowd;
    scorer = new MeetingScorer(ScoreNetwork.getDefault(), own, peer, inCrowd);
  }

  @Override
  public boolean shouldOffer(RoutedNote note) {
    if (judgedNoteCount++ % DEMAND_SAMPLE_INTERVAL == 0) {
      context.estimator().recordDemand(getComparison(note.getDestination()).own().route());
    }
    // The more tokens the peer holds, the fewer it gets, so its least possible count decides.
    return chooseTokenCount(note, note.getSender() == peer.member().index() ? 1 : 0) > 0;
  }

  @Override
  public int chooseTokenCount(RoutedNote note, int peerTokenCount) {
    if (peerTokenCount > 0 && !context.rebalance()) {
      return 0;
    }
    long startMicros = note.getPriorityStartMicros();
    NoteAge age =
        new NoteAge(
            context.clock().getAgeMicros() - startMicros,
            note.getExpiryMicros() - startMicros,
            note.isUrgent());
    Judgement judgement = getJudgement(note);
    return context
        .agePolicy()
        .countTokensToGive(
            judgement.split(), judgement.own(), age, inCrowd, note.getTokenCount(), peerTokenCount);
  }

  @Override
  public boolean isCloserTo(int destination) {
    Comparison comparison = getComparison(destination);
    return comparison.peer().route().cost() < comparison.own().route().cost();
  }

  private Judgement getJudgement(RoutedNote note) {
    Comparison comparison = getComparison(note.getDestination());
    Member sender = context.membership().findMember(note.getSender());
    Origin ownOrigin = Origin.of(own.member(), sender);
    Origin peerOrigin = Origin.of(peer.member(), sender);
    int index = ownOrigin.ordinal() * ORIGIN_COUNT + peerOrigin.ordinal();
    Judgement judgement = comparison.judgements()[index];
    if (judgement == null) {
      Candidate giver = comparison.own().withOrigin(ownOrigin);
      judgement =
          new Judgement(giver, scorer.createSplit(giver, comparison.peer().withOrigin(peerOrigin)));
      comparison.judgements()[index] = judgement;
    }
    return judgement;
  }

  private Comparison getComparison(int destination) {
    if (latest == null || latest.destination() != destination) {
      latest = comparisons.computeIfAbsent(destination, this::compareEnds);
    }
    return latest;
  }

  private Comparison compareEnds(int index) {
    Member destination = context.membership().findMember(index);
    return new Comparison(
        index,
        Candidate.of(own, destination, Origin.OTHER_VILLAGE),
        Candidate.of(peer, destination, Origin.OTHER_VILLAGE),
        new Judgement[ORIGIN_COUNT * ORIGIN_COUNT]);
  }
}
