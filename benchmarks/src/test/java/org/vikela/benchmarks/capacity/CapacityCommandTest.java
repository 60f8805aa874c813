package org.vikela.benchmarks.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityCommandTest {
  private static final Offset<Double> TOLERANCE = Offset.offset(0.02);
  private static final String EXACT_SIZES = "--note-overhead-bytes=0 --iterations=400 ";

  /** Carries 2,000 bytes after the default setup of 3 s. */
  private static final String ONE_CONTACT = "1000,1005,d0,d1,1000";

  private final StringWriter output = new StringWriter();

  @TempDir Path directory;

  @BeforeEach
  void writeDevices() throws IOException {
    Files.writeString(directory.resolve("scenario.toml"), "duration_s = 1000000\nwarmup_s = 0\n");
    writeTable("devices", "device_id,village,role,facility", "d0,v,a, d1,v,b, d2,v,c,f d3,v,c,f");
  }

  @ParameterizedTest
  @CsvSource({"--setup-s=3,0.5", "--setup-s=4,0.25", "--setup-s=5,0", "--control-bytes=1000,0.25"})
  void bothDirectionsShareTheBytesAfterSetupAndControl(String option, double expectedShare)
      throws IOException {
    writeContacts(ONE_CONTACT);
    writeNotes("1,d0,d1,1000,urgent,9000 ".repeat(2) + "1,d1,d0,1000,urgent,9000 ".repeat(2));

    assertShare("--metric=urgent_24h " + option, expectedShare);
    assertThat(readFigure("oracle_share")).isEqualTo(1);
  }

  /** With a live predecessor, the relaxation sends 2/3 of the stream's three notes. */
  @ParameterizedTest
  @CsvSource({"100000,0.667,0.5", "2000,1,1"})
  void urgentNoteWaitsForItsPredecessorUntilThatExpires(
      int ttlSeconds, double expectedBound, double expectedShare) throws IOException {
    writeContacts(ONE_CONTACT);
    writeNotes(
        "1,d0,d1,1000,routine," + ttlSeconds + " " + "2,d0,d1,1000,urgent,200000 ".repeat(2));

    assertThat(execute(EXACT_SIZES + "--metric=urgent_24h")).isZero();
    assertThat(readFigure("upper_share")).isCloseTo(expectedBound, TOLERANCE);
    assertThat(readFigure("schedule_share")).isEqualTo(expectedShare);
  }

  @Test
  void streamsShareAMiddleHopAndAnyMemberReceives() throws IOException {
    writeContacts(ONE_CONTACT + " 2000,2100,d1,d3,1000");
    writeNotes("1,d0,f,1000,routine,9000 ".repeat(2) + "1,d0,d1,2000,routine,9000 ".repeat(2));

    assertShare("--metric=routine_before_expiry", 0.5);
  }

  @ParameterizedTest
  @CsvSource({"1000,--setup-s=3,0.5", "1001,--setup-s=3,0.75", "1000,--parallel-links,1"})
  void overlappingContactsShareTheirDevicesRate(
      int startSeconds, String option, double expectedShare) throws IOException {
    writeContacts(
        "1000,1005,d0,d2,1000 %d,%d,d0,d3,1000".formatted(startSeconds, startSeconds + 5));
    writeNotes("1,d0,f,1000,routine,9000 ".repeat(4));

    assertShare("--metric=routine_before_expiry " + option, expectedShare);
  }

  @Test
  void requiredRoutineShareTakesBytesFromUrgentNotes() throws IOException {
    writeContacts(ONE_CONTACT);
    writeNotes("1,d0,d1,1000,urgent,9000 ".repeat(2) + "1,d1,d0,1000,routine,9000 ".repeat(2));

    assertThat(execute(EXACT_SIZES + "--metric=urgent_24h --routine-share=0.5")).isZero();
    assertThat(readFigure("upper_share")).isCloseTo(0.5, TOLERANCE).isGreaterThanOrEqualTo(0.5);
  }

  @Test
  void outageRemovesItsPartOfAContact() throws IOException {
    writeContacts("1000,1007,d0,d1,1000");
    writeTable("faults", "time_s,device_id,kind,duration_s", "1004,d1,radio_off,50");
    writeNotes("1,d0,d1,1000,urgent,9000 ".repeat(4));

    assertShare("--metric=urgent_24h --details", 0.25);
    assertThat(output.toString()).contains("a-b");
  }

  @Test
  void invalidInputIsAUsageError() {
    assertThat(execute("--routine-share=2")).isEqualTo(2);
    assertThat(execute("--setup-s=0")).isEqualTo(2);
    assertThat(output.toString()).contains("--routine-share must be", "contacts.csv");
  }

  @Test
  void exhaustiveOptimumLiesBetweenTheBounds() throws IOException {
    int congestedCount = 0;
    for (int seed = 0; seed < 400; seed++) {
      RandomCase model = new RandomCase(new Random(seed));
      writeContacts(model.formatContacts());
      writeNotes(model.formatNotes());
      double optimum = model.findOptimalShare();

      assertThat(
              execute(
                  "--parallel-links --note-overhead-bytes=0 --setup-s=0 --metric=urgent_before_expiry"))
          .isZero();

      // Shares are printed with three decimals.
      assertThat(readFigure("upper_share")).as("seed " + seed).isGreaterThan(optimum - 0.001);
      assertThat(readFigure("schedule_share")).as("seed " + seed).isLessThan(optimum + 0.001);
      congestedCount += readFigure("upper_ratio") < 0.95 ? 1 : 0;
    }
    assertThat(congestedCount).isGreaterThan(30);
  }

  private void assertShare(String options, double expectedShare) {
    assertThat(execute(EXACT_SIZES + options)).isZero();
    assertThat(readFigure("upper_share"))
        .isCloseTo(expectedShare, TOLERANCE)
        .isGreaterThanOrEqualTo(expectedShare);
    assertThat(readFigure("schedule_share")).isEqualTo(expectedShare);
  }

  private int execute(String options) {
    List<String> arguments = new ArrayList<>(List.of(options.split(" ")));
    arguments.add(directory.toString());
    return CapacityCommand.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(output, true))
        .execute(arguments.toArray(String[]::new));
  }

  /** Returns the last printed value of {@code name}, or NaN if it is undefined. */
  private double readFigure(String name) {
    Matcher matcher = Pattern.compile(" " + name + "=(\\S+)").matcher(output.toString());
    String value = matcher.results().reduce((first, second) -> second).orElseThrow().group(1);
    return value.equals("-") ? Double.NaN : Double.parseDouble(value);
  }

  private void writeContacts(String rows) throws IOException {
    writeTable("contacts", "start_s,end_s,device_a,device_b,bytes_per_s", rows);
  }

  private void writeNotes(String rows) throws IOException {
    writeTable("notes", "time_s,sender,destination,size_bytes,priority,ttl_s", rows);
  }

  private void writeTable(String name, String header, String spaceSeparatedRows)
      throws IOException {
    Files.writeString(
        directory.resolve(name + ".csv"),
        header + "\n" + spaceSeparatedRows.strip().replace(' ', '\n') + "\n");
  }

  /** Four devices with overlapping contacts, and a search over every path of every note. */
  private static final class RandomCase {
    private static final int NEVER = Integer.MAX_VALUE;

    private record Edge(int start, int end, int first, int second) {}

    private record Row(int time, int sender, int destination, int size, boolean urgent, int ttl) {}

    private final List<Edge> edges = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private final int[] residualBytes;
    private final int[] arrivals;

    RandomCase(Random random) {
      for (int first = 0; first < 4; first++) {
        for (int second = first + 1; second < 4; second++) {
          for (int half = 0; half < 2; half++) {
            int start = 600 * half + 100 * random.nextInt(4);
            int end = start + 100 * (1 + random.nextInt(2));
            if (random.nextInt(3) > 0) {
              edges.add(new Edge(start, end, first, second));
            }
          }
        }
      }
      for (int index = 0; index < 5; index++) {
        rows.add(
            new Row(
                100 * index,
                random.nextInt(4) / 3,
                2 + random.nextInt(4) / 3,
                60 + random.nextInt(100),
                index == 4 || random.nextBoolean(),
                100 * (3 + random.nextInt(8))));
      }
      residualBytes = edges.stream().mapToInt(edge -> edge.end - edge.start).toArray();
      arrivals = new int[rows.size()];
    }

    String formatContacts() {
      return edges.stream()
          .map(e -> "%d,%d,d%d,d%d,1".formatted(e.start, e.end, e.first, e.second))
          .collect(Collectors.joining(" "));
    }

    String formatNotes() {
      return rows.stream()
          .map(
              row ->
                  "%d,d%d,d%d,%d,%s,%d"
                      .formatted(
                          row.time,
                          row.sender,
                          row.destination,
                          row.size,
                          row.urgent ? "urgent" : "routine",
                          row.ttl))
          .collect(Collectors.joining(" "));
    }

    double findOptimalShare() {
      return (double) searchRow(0) / rows.stream().filter(Row::urgent).count();
    }

    private long searchRow(int index) {
      if (index == rows.size()) {
        return IntStream.range(0, index).filter(this::isShownUrgent).count();
      }
      Row row = rows.get(index);
      arrivals[index] = NEVER;
      return Math.max(searchRow(index + 1), searchPath(index, row.sender, row.time, 0));
    }

    private long searchPath(int index, int device, int time, int visitedMask) {
      Row row = rows.get(index);
      if (device == row.destination) {
        arrivals[index] = time;
        return searchRow(index + 1);
      }
      long best = 0;
      for (int edgeIndex = 0; edgeIndex < edges.size(); edgeIndex++) {
        Edge edge = edges.get(edgeIndex);
        int peer = edge.first + edge.second - device;
        if ((edge.first == device || edge.second == device)
            && (visitedMask & 1 << peer) == 0
            && time < edge.end
            && residualBytes[edgeIndex] >= row.size) {
          residualBytes[edgeIndex] -= row.size;
          int nextTime = Math.max(time, edge.start);
          best = Math.max(best, searchPath(index, peer, nextTime, visitedMask | 1 << device));
          residualBytes[edgeIndex] += row.size;
        }
      }
      return best;
    }

    private boolean isShownUrgent(int index) {
      Row row = rows.get(index);
      int deadline = row.time + row.ttl;
      for (int other = 0; other < index; other++) {
        Row earlier = rows.get(other);
        if (earlier.sender == row.sender
            && earlier.destination == row.destination
            && earlier.time + earlier.ttl > deadline
            && arrivals[other] > deadline) {
          return false;
        }
      }
      return row.urgent && arrivals[index] <= deadline;
    }
  }
}
