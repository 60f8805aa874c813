package org.vikela.scenario.oracle;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.vikela.scenario.ContactGraph;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.Destinations;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.scenario.ScenarioSource;

/**
 * The upper bound for any router: data crosses every open contact, gathering, uplink, narrowband
 * link and chain of them instantly. A note to a facility arrives at its first member. Faults are
 * ignored. Immutable and thread-safe.
 */
public final class Oracle {
  /** The arrival time of data that does not arrive by its deadline. */
  public static final long NEVER = Long.MAX_VALUE;

  /** Queries per flood; journal/oracle.md compares sizes. */
  private static final int BATCH_SIZE = 4096;

  private final EdgeIndex edgeIndex;
  private final Destinations destinations;
  private final long durationMicros;

  private Oracle(
      ContactGraph graph,
      List<Coverage> coverage,
      List<NarrowbandLink> links,
      ScenarioHeader header) {
    durationMicros = header.durationMicros();
    edgeIndex = new EdgeIndex(graph.addUplinks(coverage, header).addLinks(links), durationMicros);
    destinations = new Destinations(header.devices());
  }

  /** Returns the oracle of a whole scenario. A slice lacks the paths through other machines. */
  public static Oracle of(Scenario scenario) {
    return new Oracle(
        new ContactGraph(scenario.devices().size(), scenario.contacts(), scenario.gatherings()),
        scenario.coverage(),
        scenario.links(),
        scenario.header());
  }

  /**
   * Loads all contacts, coverage and links of {@code source}, but no traffic, and returns their
   * oracle.
   */
  public static Oracle of(ScenarioSource source) {
    return new Oracle(
        source.loadContactGraph(), source.loadCoverage(), source.loadLinks(), source.getHeader());
  }

  /**
   * Returns the earliest arrival in microseconds of each element of {@code notes}, or {@link
   * #NEVER} if that is after the note's expiry or the scenario's end. Runs on the common fork-join
   * pool.
   */
  public long[] computeArrivals(List<Note> notes) {
    RecipientPairs pairs = new RecipientPairs(notes, destinations);
    return pairs.selectEarliest(answerQueries(pairs.getCount(), pairs::createQuery));
  }

  /**
   * Returns when a receipt flooded from each note's arrival first reaches its sender, or {@link
   * #NEVER}. A receipt may return after the note's expiry.
   *
   * @param arrivalMicros when each of {@code notes} reached its destination, or {@link #NEVER}
   */
  public long[] computeReceipts(List<Note> notes, long[] arrivalMicros) {
    RecipientPairs pairs = new RecipientPairs(notes, destinations);
    long[] startMicros = new long[pairs.getCount()];
    Arrays.setAll(startMicros, pair -> arrivalMicros[pairs.getNoteIndex(pair)]);
    // Each member of a facility can issue a receipt only once the note has reached it.
    int[] memberPairs =
        IntStream.range(0, pairs.getCount())
            .filter(
                pair -> destinations.isFacility(notes.get(pairs.getNoteIndex(pair)).destination()))
            .toArray();
    long[] memberMicros =
        answerQueries(memberPairs.length, index -> pairs.createQuery(memberPairs[index]));
    for (int index = 0; index < memberPairs.length; index++) {
      int pair = memberPairs[index];
      startMicros[pair] = Math.max(startMicros[pair], memberMicros[index]);
    }
    return pairs.selectEarliest(
        answerQueries(
            pairs.getCount(),
            pair -> {
              Query outbound = pairs.createQuery(pair);
              return new Query(
                  /* source= */ outbound.target(),
                  /* target= */ outbound.source(),
                  startMicros[pair],
                  durationMicros);
            }));
  }

  /** Returns an earliest path of {@code note}; empty if none ends by {@code deadlineMicros}. */
  public List<Hop> findPath(Note note, long deadlineMicros) {
    if (note.timeMicros() > durationMicros) {
      return List.of();
    }
    return destinations.listRecipients(note.destination()).stream()
        .map(recipient -> new Query(note.sender(), recipient, note.timeMicros(), deadlineMicros))
        .map(query -> new PathSearch(edgeIndex, query).findPath())
        .filter(path -> !path.isEmpty())
        .min(Comparator.comparingLong(path -> path.get(path.size() - 1).timeMicros()))
        .orElse(List.of());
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
