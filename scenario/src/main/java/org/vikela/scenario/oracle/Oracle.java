package org.vikela.scenario.oracle;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.vikela.scenario.ContactGraph;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioSource;

/**
 * The upper bound for any router: data crosses every open contact, gathering and chain of them
 * instantly. Faults are ignored. Immutable and thread-safe.
 */
public final class Oracle {
  /** The arrival time of data that does not arrive by its deadline. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Queries per flood; journal/oracle.md compares sizes. */
  private static final int BATCH_SIZE = 4096;

  private final EdgeIndex edgeIndex;
  private final long durationMicros;

  private Oracle(ContactGraph graph, long durationMicros) {
    this.edgeIndex = new EdgeIndex(graph, durationMicros);
    this.durationMicros = durationMicros;
  }

  /** Returns the oracle of a whole scenario. A slice lacks the paths through other machines. */
  public static Oracle of(Scenario scenario) {
    return new Oracle(
        new ContactGraph(scenario.devices().size(), scenario.contacts(), scenario.gatherings()),
        scenario.durationMicros());
  }

  /** Loads all contacts of {@code source}, but no traffic, and returns their oracle. */
  public static Oracle of(ScenarioSource source) {
    return new Oracle(source.loadContactGraph(), source.getHeader().durationMicros());
  }

  /**
   * Returns the earliest arrival in microseconds of each element of {@code notes}, or {@link
   * #NEVER} if that is after the note's expiry or the scenario's end. Runs on the common fork-join
   * pool.
   */
  public long[] computeArrivals(List<Note> notes) {
    return answerQueries(notes.size(), index -> Query.fromNote(notes.get(index)));
  }

  /**
   * Returns when a receipt flooded from each note's arrival first reaches its sender, or {@link
   * #NEVER}. A receipt may return after the note's expiry.
   *
   * @param arrivalMicros when each of {@code notes} reached its destination, or {@link #NEVER}
   */
  public long[] computeReceipts(List<Note> notes, long[] arrivalMicros) {
    return answerQueries(
        notes.size(),
        index -> {
          Note note = notes.get(index);
          return new Query(note.destination(), note.sender(), arrivalMicros[index], durationMicros);
        });
  }

  /** Returns an earliest path of {@code note}; empty if none ends by {@code deadlineMicros}. */
  public List<Hop> findPath(Note note, long deadlineMicros) {
    if (note.timeMicros() > durationMicros) {
      return List.of();
    }
    return new PathSearch(
            edgeIndex,
            new Query(note.sender(), note.destination(), note.timeMicros(), deadlineMicros))
        .findPath();
  }

  private long[] answerQueries(int queryCount, IntFunction<Query> queries) {
    long[] startMicros = new long[queryCount];
    Arrays.setAll(startMicros, index -> queries.apply(index).startMicros());
    int[] order =
        IntStream.range(0, queryCount)
            .filter(index -> startMicros[index] <= durationMicros)
            .toArray();
    IntArrays.quickSort(
        order, (left, right) -> Long.compare(startMicros[left], startMicros[right]));
    long[] answers = new long[queryCount];
    Arrays.fill(answers, NEVER);
    int batchCount = (order.length + BATCH_SIZE - 1) / BATCH_SIZE;
    IntStream.range(0, batchCount)
        .parallel()
        .map(batch -> batch * BATCH_SIZE)
        .mapToObj(
            offset ->
                Arrays.copyOfRange(order, offset, Math.min(order.length, offset + BATCH_SIZE)))
        .forEach(indexes -> answerBatch(indexes, queries, answers));
    return answers;
  }

  private void answerBatch(int[] indexes, IntFunction<Query> queries, long[] answers) {
    long[] arrivals =
        new BatchFlood(edgeIndex, Arrays.stream(indexes).mapToObj(queries).toList())
            .computeArrivals();
    for (int index = 0; index < indexes.length; index++) {
      answers[indexes[index]] = arrivals[index];
    }
  }
}
