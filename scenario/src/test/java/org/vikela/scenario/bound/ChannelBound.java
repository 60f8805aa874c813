package org.vikela.scenario.bound;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.vikela.scenario.Micros;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.io.ScenarioReader;
import org.vikela.scenario.oracle.Hop;
import org.vikela.scenario.oracle.Oracle;

/**
 * Prints the oracle's 24 h share of urgent notes, less those for which the modems have no airtime.
 * Usage: {@code ChannelBound SCENARIO DUTY_CYCLE...}
 *
 * <p>A note that is in time only with {@code links.csv} takes the oracle's earliest path. It costs
 * its bytes, those of the predecessors that nothing else brings in time, their preambles and the
 * link's loss. Each modem pools its airtime over all scored days, and sends the cheapest notes
 * first. Headers, acknowledgements, collisions and outages are free.
 */
public final class ChannelBound {
  /** The air bytes of each byte of a note, with the default frame and preamble. */
  private static final double PREAMBLE_FACTOR = (254.0 + 20) / 254;

  private record Modem(int device, String channel) {}

  private record Transmission(Modem modem, double airSeconds) {}

  private final Scenario scenario;
  private final Oracle oracle;
  private final Map<List<Integer>, List<NarrowbandLink>> linksByPair = new HashMap<>();

  /** For each scored note that needs a link, its transmissions in order. */
  private final List<List<Transmission>> paths = new ArrayList<>();

  private int scoredCount;
  private int timelyCount;
  private long lastDeadlineMicros;

  private ChannelBound(Scenario scenario) {
    this.scenario = scenario;
    oracle = Oracle.of(scenario);
    for (NarrowbandLink link : scenario.links()) {
      linksByPair
          .computeIfAbsent(List.of(link.deviceA(), link.deviceB()), pair -> new ArrayList<>())
          .add(link);
    }
    collectPaths();
  }

  public static void main(String[] arguments) {
    ChannelBound bound = new ChannelBound(ScenarioReader.open(Path.of(arguments[0])).load());
    System.out.printf(Locale.ROOT, "oracle,%.4f%n", (double) bound.timelyCount / bound.scoredCount);
    for (String text : List.of(arguments).subList(1, arguments.length)) {
      double dutyCycle = Double.parseDouble(text);
      int lostCount =
          Math.max(
              bound.countLostNotes(dutyCycle, path -> path.get(0)),
              bound.countLostNotes(dutyCycle, path -> path.get(path.size() - 1)));
      System.out.printf(
          Locale.ROOT,
          "%s,%.4f%n",
          text,
          (double) (bound.timelyCount - lostCount) / bound.scoredCount);
    }
  }

  private void collectPaths() {
    List<Note> notes =
        scenario.notes().stream().sorted(Comparator.comparingLong(Note::timeMicros)).toList();
    long[] arrivalMicros = oracle.computeArrivals(notes);
    long[] unlinkedMicros = Oracle.of(removeLinks(scenario)).computeArrivals(notes);
    Map<List<Integer>, List<Integer>> unchargedByStream = new HashMap<>();
    for (int index = 0; index < notes.size(); index++) {
      Note note = notes.get(index);
      List<Integer> uncharged =
          unchargedByStream.computeIfAbsent(
              List.of(note.sender(), note.destination()), stream -> new ArrayList<>());
      uncharged.add(index);
      long deadlineMicros = note.timeMicros() + Micros.PER_DAY;
      boolean scored =
          note.urgent()
              && scenario
                  .header()
                  .isScored(note.timeMicros(), note.timeMicros() + note.ttlMicros());
      boolean timely = note.urgent() && arrivalMicros[index] <= deadlineMicros;
      if (scored) {
        scoredCount++;
        timelyCount += timely ? 1 : 0;
        lastDeadlineMicros = deadlineMicros;
      }
      if (timely && unlinkedMicros[index] > deadlineMicros) {
        long byteCount =
            uncharged.stream()
                .filter(other -> unlinkedMicros[other] > deadlineMicros)
                .map(notes::get)
                .filter(other -> other.timeMicros() + other.ttlMicros() > deadlineMicros)
                .mapToLong(Note::sizeBytes)
                .sum();
        uncharged.clear();
        if (scored) {
          paths.add(listTransmissions(oracle.findPath(note, deadlineMicros), byteCount));
        }
      }
    }
  }

  private List<Transmission> listTransmissions(List<Hop> hops, long byteCount) {
    List<Transmission> transmissions = new ArrayList<>();
    for (Hop hop : hops) {
      List<Integer> pair = List.of(Math.min(hop.from(), hop.to()), Math.max(hop.from(), hop.to()));
      for (NarrowbandLink link : linksByPair.getOrDefault(pair, List.of())) {
        if (link.startMicros() <= hop.timeMicros() && hop.timeMicros() <= link.endMicros()) {
          double bitCount =
              Byte.SIZE * PREAMBLE_FACTOR * (double) byteCount / (1 - link.lossRate());
          transmissions.add(
              new Transmission(
                  new Modem(hop.from(), link.channel()), bitCount / (double) link.bitsPerSecond()));
        }
      }
    }
    return transmissions;
  }

  /** Counts the notes that do not fit if each is charged to only one of its transmissions. */
  private int countLostNotes(
      double dutyCycle, Function<List<Transmission>, Transmission> selector) {
    double limitSeconds =
        dutyCycle * Micros.toSeconds(lastDeadlineMicros - scenario.header().warmupMicros());
    Map<Modem, Double> usedSeconds = new HashMap<>();
    int lostCount = 0;
    for (Transmission next :
        paths.stream()
            .filter(path -> !path.isEmpty())
            .map(selector)
            .sorted(Comparator.comparingDouble(Transmission::airSeconds))
            .toList()) {
      lostCount +=
          usedSeconds.merge(next.modem(), next.airSeconds(), Double::sum) > limitSeconds ? 1 : 0;
    }
    return lostCount;
  }

  private static Scenario removeLinks(Scenario scenario) {
    return new Scenario(
        scenario.header(),
        scenario.contacts(),
        scenario.gatherings(),
        scenario.notes(),
        List.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        scenario.coverage(),
        List.of());
  }
}
