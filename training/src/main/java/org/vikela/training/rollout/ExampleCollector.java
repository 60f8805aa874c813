package org.vikela.training.rollout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.identity.Member;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.scenario.Note;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.training.fit.Example;
import org.vikela.training.trace.Recording;

/** Routes a sample of one scenario's notes with one network, and collects examples from them. */
public final class ExampleCollector {
  /** Notes of the warm-up are sampled less, but enough to teach routing with little history. */
  private static final double WARMUP_SHARE = 0.25;

  /** Whether a note after the warm-up met an objective that flooding meets. */
  public record Outcome(String objective, boolean onTime) {}

  public record Result(List<Example> examples, List<Outcome> outcomes) {}

  private record Episode(Objective objective, List<Note> chain, long deadlineMicros) {
    Note getNote() {
      return chain.get(0);
    }
  }

  private ExampleCollector() {}

  public static Result collectExamples(
      Recording recording,
      List<Objective> objectives,
      ScoreNetwork network,
      SplittableRandom random) {
    RouteSplits splits = new RouteSplits(recording, network);
    ChainFlow flow = new ChainFlow(recording.getGraph(), splits);
    SplitExplorer explorer = new SplitExplorer(flow, splits, random);
    List<Outcome> outcomes = new ArrayList<>();
    for (Episode episode : sampleEpisodes(recording, objectives, random)) {
      if (flow.routeChain(episode.chain(), episode.deadlineMicros())) {
        explorer.exploreChain(episode.objective().weight());
        if (episode.getNote().timeMicros() >= recording.getHeader().warmupMicros()) {
          outcomes.add(
              new Outcome(
                  episode.objective().name(), flow.countLateNotes(flow.getDeliveries()) == 0));
        }
      }
    }
    return new Result(explorer.getExamples(), outcomes);
  }

  /** Returns the episodes in the order in which {@link RouteSplits} shares the most. */
  private static List<Episode> sampleEpisodes(
      Recording recording, List<Objective> objectives, SplittableRandom random) {
    List<Episode> episodes = new ArrayList<>();
    List<Member> members = List.copyOf(recording.getRoster().getMembers());
    ScenarioHeader header = recording.getHeader();
    for (int index = 0; index < recording.getNotes().size(); index++) {
      Note note = recording.getNotes().get(index);
      double share = note.timeMicros() < header.warmupMicros() ? WARMUP_SHARE : 1;
      String senderVillage = header.devices().get(note.sender()).village();
      String destinationVillage = header.devices().get(note.destination()).village();
      for (Objective objective : objectives) {
        long deadlineMicros = objective.sampleDeadlineMicros(note, random);
        if (objective.appliesTo(note, senderVillage, destinationVillage)
            && deadlineMicros <= header.durationMicros()
            && random.nextDouble() < share * objective.noteShare()) {
          episodes.add(new Episode(objective, recording.listChain(index), deadlineMicros));
        }
      }
    }

    episodes.sort(
        Comparator.comparingInt((Episode episode) -> episode.getNote().destination())
            .thenComparingInt(episode -> members.get(episode.getNote().sender()).villageIndex()));
    return episodes;
  }
}
