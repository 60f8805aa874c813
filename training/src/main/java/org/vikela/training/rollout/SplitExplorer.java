package org.vikela.training.rollout;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.routing.split.AgePolicy;
import org.vikela.core.routing.split.Candidate;
import org.vikela.core.routing.split.Origin;
import org.vikela.training.fit.Example;

/** Tries other splits on a routed chain, and keeps those that change its outcome. */
final class SplitExplorer {
  /** Each late note of a chain scales its worth by this, so that partial progress counts too. */
  private static final double LATE_NOTE_FACTOR = 0.25;

  private final ChainFlow flow;
  private final RouteSplits splits;
  private final SplittableRandom random;
  private final List<Example> examples = new ArrayList<>();

  SplitExplorer(ChainFlow flow, RouteSplits splits, SplittableRandom random) {
    this.flow = flow;
    this.splits = splits;
    this.random = random;
  }

  List<Example> getExamples() {
    return examples;
  }

  void exploreChain(float weight) {
    for (int meeting : flow.listSplits()) {
      for (int taker = 0; taker < 2; taker++) {
        long untriedNotes = flow.getResult(meeting, 1 - taker);
        while (untriedNotes != 0) {
          int note = Counts.findFirstNote(untriedNotes);
          long group = findEqualNotes(meeting, untriedNotes);
          tryOtherSplit(meeting, taker, group, weight);
          untriedNotes -= group * Counts.getCount(untriedNotes, note);
        }
      }
    }
  }

  /**
   * Returns a count of 1 for each of {@code notes} that the router cannot tell from the first.
   * Other weights would move all of them or none, so they are tried together.
   */
  private long findEqualNotes(int meeting, long notes) {
    int first = Counts.findFirstNote(notes);
    long group = 0;
    for (long rest = notes; rest != 0; rest = Counts.clearFirstNote(rest)) {
      int note = Counts.findFirstNote(rest);
      if (haveEqualCounts(flow.getResult(meeting, 0), first, note)
          && haveEqualCounts(flow.getResult(meeting, 1), first, note)) {
        group += Counts.packCount(note, 1);
      }
    }
    return group;
  }

  /** Gives side {@code taker} a few more tokens of each note of {@code group}. */
  private void tryOtherSplit(int meeting, int taker, long group, float weight) {
    int note = Counts.findFirstNote(group);
    int takerCount = Counts.getCount(flow.getResult(meeting, taker), note);
    int giverCount = Counts.getCount(flow.getResult(meeting, 1 - taker), note);
    int spareCount =
        giverCount - (getCandidate(meeting, 1 - taker).origin() == Origin.SENDER ? 1 : 0);
    int maxCount = 1 + Math.min(takerCount, giverCount) * 2 / 3 + (takerCount + giverCount) / 12;
    if (spareCount <= 0) {
      return;
    }
    int movedCount = 1 + random.nextInt(Math.min(spareCount, maxCount));
    long moved = 0;
    for (long rest = group; rest != 0; rest = Counts.clearFirstNote(rest)) {
      int index = Counts.findFirstNote(rest);
      // A token that is taken away ends about one delivery at most.
      if (Counts.getCount(flow.getDeliveries(), index)
          < Math.min(movedCount + 1, ChainFlow.SAFE_DELIVERY_COUNT)) {
        moved += Counts.packCount(index, movedCount);
      }
    }
    int lateCount = flow.countLateNotes(flow.getDeliveries());
    int otherLateCount = flow.countLateNotes(flow.computeDeliveries(meeting, taker, moved));
    if (otherLateCount == lateCount) {
      return;
    }
    double gain =
        StrictMath.pow(LATE_NOTE_FACTOR, otherLateCount)
            - StrictMath.pow(LATE_NOTE_FACTOR, lateCount);
    if (random.nextDouble() < Math.abs(gain)) {
      Example.Holder taking = describeHolder(meeting, taker, note, takerCount);
      Example.Holder giving = describeHolder(meeting, 1 - taker, note, giverCount - movedCount);
      examples.add(
          gain > 0
              ? new Example(taking, giving, movedCount, weight)
              : new Example(giving, taking, movedCount, weight));
    }
  }

  private Example.Holder describeHolder(int meeting, int side, int note, int otherTokenCount) {
    return new Example.Holder(
        splits.describeSide(meeting, side),
        otherTokenCount,
        getCandidate(meeting, side).canReserve()
            && AgePolicy.isReserving(flow.getAge(note, meeting)));
  }

  private Candidate getCandidate(int meeting, int side) {
    return splits.getDecision(meeting).getCandidate(side);
  }

  private static boolean haveEqualCounts(long counts, int firstNote, int secondNote) {
    return Counts.getCount(counts, firstNote) == Counts.getCount(counts, secondNote);
  }
}
