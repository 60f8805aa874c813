package org.vikela.training.rollout;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.scenario.Note;
import org.vikela.training.fit.Example;
import org.vikela.training.trace.District;

/**
 * Routes random notes with one network, and keeps the splits at which another choice changes the
 * outcome.
 */
public final class ExampleCollector {
  /**
   * Each other late note of a chain scales a note's importance by this. With 0, notes that travel
   * together would never gain from a change to only one of them.
   */
  private static final double LATE_NOTE_FACTOR = 0.4;

  /**
   * The examples of one note are strongly correlated, so most are skipped in favor of more notes.
   */
  private static final double TRIED_SPLIT_SHARE = 0.4;

  /**
   * The examples, and how many urgent notes were on time of those that flooding delivers in time.
   */
  public record Result(List<Example> examples, int onTimeCount, int feasibleCount) {}

  private final District district;
  private final ScoreNetwork network;
  private final SplittableRandom random;
  private final List<Example> examples = new ArrayList<>();
  private int onTimeCount;
  private int feasibleCount;

  public ExampleCollector(District district, ScoreNetwork network, SplittableRandom random) {
    this.district = district;
    this.network = network;
    this.random = random;
  }

  public Result runEpisodes(double episodesPerDevice) {
    double episodeCount = episodesPerDevice * district.getRoster().getMembers().size();
    for (int index = 0; index < episodeCount; index++) {
      runEpisode(Objective.sampleObjective(random));
    }
    return new Result(examples, onTimeCount, feasibleCount);
  }

  private void runEpisode(Objective objective) {
    List<Note> chain = district.listChain(objective.sampleNote(district, random));
    Note latest = chain.get(0);
    Episode episode =
        new Episode(
            district, network, chain.get(chain.size() - 1), objective.getDeadlineMicros(latest));
    if (!episode.isUseful(district.getGraph().findSlot(latest.sender(), latest.timeMicros()))) {
      return;
    }
    List<NoteFlow> flows =
        chain.stream()
            .map(note -> new NoteFlow(episode, note))
            .takeWhile(flow -> !flow.isDeliveredBefore(latest.timeMicros()))
            .toList();
    int lateCount = (int) flows.stream().filter(flow -> !flow.isDelivered()).count();
    if (objective == Objective.URGENT_IN_ONE_DAY) {
      feasibleCount++;
      onTimeCount += lateCount == 0 ? 1 : 0;
    }
    for (int index = 0; index < flows.size(); index++) {
      NoteFlow flow = flows.get(index);
      double importance =
          StrictMath.pow(LATE_NOTE_FACTOR, lateCount - (flow.isDelivered() ? 0 : 1));
      // Predecessors mostly share their carriers, so many count as little more than one.
      if (random.nextDouble() < importance / Math.sqrt(index == 0 ? 1 : flows.size() - 1)) {
        for (NoteFlow.Step step : flow.listSplits()) {
          tryOtherSplit(episode, flow, step, 0, objective);
          tryOtherSplit(episode, flow, step, 1, objective);
        }
      }
    }
  }

  /** Gives {@code taker}, side 0 or 1, a few tokens more than the router did. */
  private void tryOtherSplit(
      Episode episode, NoteFlow flow, NoteFlow.Step step, int taker, Objective objective) {
    int takerCount = taker == 0 ? step.firstResult() : step.getTotalCount() - step.firstResult();
    int giverCount = step.getTotalCount() - takerCount;
    int spareCount = giverCount - episode.getKeptCount(step.meeting(), 1 - taker);
    if (spareCount <= 0 || random.nextDouble() >= TRIED_SPLIT_SHARE) {
      return;
    }
    int maxCount = 1 + Math.min(takerCount, giverCount) * 2 / 3 + step.getTotalCount() / 12;
    int movedCount = 1 + random.nextInt(Math.min(spareCount, maxCount));
    if (flow.isDeliveredWith(step, step.firstResult() + (taker == 0 ? movedCount : -movedCount))
        != flow.isDelivered()) {
      Example.Holder moved =
          new Example.Holder(episode.describeSide(step.meeting(), taker), takerCount);
      Example.Holder kept =
          new Example.Holder(
              episode.describeSide(step.meeting(), 1 - taker), giverCount - movedCount);
      examples.add(
          flow.isDelivered()
              ? new Example(kept, moved, movedCount, objective.getWeight())
              : new Example(moved, kept, movedCount, objective.getWeight()));
    }
  }
}
