package org.vikela.scenario.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.scenario.Attendance;
import org.vikela.scenario.Contact;
import org.vikela.scenario.Coverage;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Gathering;
import org.vikela.scenario.Installation;
import org.vikela.scenario.NarrowbandLink;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;

class OracleTest {
  private static final int DEVICE_COUNT = 12;
  private static final int DURATION = 120;

  @Test
  void crossesAChainOfOpenContactsButNotAClosedContact() {
    Oracle oracle =
        Oracle.of(
            createScenario(
                List.of(new Contact(0, 50, 1, 2), new Contact(10, 20, 0, 1)), List.of()));
    List<Note> notes =
        List.of(
            new Note(0, 5, 0, 2, 1, true, 100),
            new Note(1, 20, 0, 2, 1, true, 100),
            new Note(2, 5, 0, 2, 1, true, 4));
    assertThat(oracle.computeArrivals(notes)).containsExactly(10, Oracle.NEVER, Oracle.NEVER);
    assertThat(oracle.findPath(notes.get(0), notes.get(0).expiryMicros()))
        .containsExactly(new Hop(0, 1, 10, 10, 20, false), new Hop(1, 2, 10, 0, 50, false));
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,0", "4,0", "5,0", "6,0", "1,1", "2,1", "3,2", "4,3"})
  void matchesBruteForceFlooding(int seed, int hubCount) {
    Random random = new Random(seed);
    Scenario scenario = addHubs(createRandomScenario(random, 15 * seed), hubCount, random);
    int[][] neighbors = computeNeighborMasks(scenario);
    List<Note> notes =
        IntStream.range(0, 9_000)
            .mapToObj(
                index ->
                    new Note(
                        index,
                        random.nextInt(DURATION + 5),
                        random.nextInt(DEVICE_COUNT),
                        random.nextInt(DEVICE_COUNT),
                        1,
                        true,
                        1 + random.nextInt(60)))
            .filter(note -> note.sender() != note.destination())
            .toList();
    Oracle oracle = Oracle.of(scenario);
    long[] arrivals = oracle.computeArrivals(notes);
    long[] receipts = oracle.computeReceipts(notes, arrivals);
    assertThat(Arrays.stream(arrivals).distinct()).hasSizeGreaterThan(10).contains(Oracle.NEVER);
    for (int index = 0; index < notes.size(); index++) {
      Note note = notes.get(index);
      long expected =
          floodStepwise(
              neighbors, note.sender(), note.destination(), note.timeMicros(), note.expiryMicros());
      assertThat(arrivals[index]).as("%s", note).isEqualTo(expected);
      assertThat(receipts[index])
          .isEqualTo(
              floodStepwise(neighbors, note.destination(), note.sender(), expected, DURATION));
      assertThat(followPath(neighbors, note, oracle.findPath(note, note.expiryMicros())))
          .isEqualTo(expected);
      if (expected != Oracle.NEVER) {
        assertThat(followPath(neighbors, note, oracle.findPath(note, expected)))
            .isEqualTo(expected);
      }
    }
  }

  /** Checks that every hop is possible and returns the arrival time. */
  private static long followPath(int[][] neighbors, Note note, List<Hop> path) {
    int holder = note.sender();
    long time = note.timeMicros();
    for (Hop hop : path) {
      assertThat(hop.from()).isEqualTo(holder);
      assertThat(hop.timeMicros())
          .isGreaterThanOrEqualTo(time)
          .isBetween(hop.contactStartMicros(), hop.contactEndMicros() - 1);
      assertThat(neighbors[(int) hop.timeMicros()][holder] & (1 << hop.to())).isNotZero();
      holder = hop.to();
      time = hop.timeMicros();
    }
    return holder == note.destination() ? time : Oracle.NEVER;
  }

  private static long floodStepwise(
      int[][] neighbors, int source, int target, long start, long deadline) {
    int holders = 1 << source;
    for (long time = start; time <= Math.min(deadline, DURATION); time++) {
      for (int previous = 0; previous != holders; ) {
        previous = holders;
        for (int device = 0; device < DEVICE_COUNT; device++) {
          holders |= (holders & (1 << device)) == 0 ? 0 : neighbors[(int) time][device];
        }
      }
      if ((holders & (1 << target)) != 0) {
        return time;
      }
    }
    return Oracle.NEVER;
  }

  private static int[][] computeNeighborMasks(Scenario scenario) {
    List<Contact> pairs = new ArrayList<>(scenario.contacts());
    for (Gathering gathering : scenario.gatherings()) {
      for (Attendance first : gathering.attendances()) {
        for (Attendance second : gathering.attendances()) {
          pairs.add(
              new Contact(
                  Math.max(first.startMicros(), second.startMicros()),
                  Math.min(first.endMicros(), second.endMicros()),
                  first.device(),
                  second.device()));
        }
      }
    }
    for (int hub = 0; hub < DEVICE_COUNT; hub++) {
      if (scenario.devices().get(hub).hub()) {
        for (Coverage row : scenario.coverage()) {
          pairs.add(new Contact(row.startMicros(), row.endMicros(), row.device(), hub));
        }
        for (int laterHub = hub + 1; laterHub < DEVICE_COUNT; laterHub++) {
          pairs.add(new Contact(0, DURATION + 1, hub, laterHub));
        }
      }
    }
    for (NarrowbandLink link : scenario.links()) {
      if (link.lossRate() < 1) {
        pairs.add(
            new Contact(link.startMicros(), link.endMicros(), link.deviceA(), link.deviceB()));
      }
    }
    int[][] neighbors = new int[2 * DURATION][DEVICE_COUNT];
    for (Contact pair : pairs) {
      for (int time = (int) pair.startMicros(); time < pair.endMicros(); time++) {
        neighbors[time][pair.deviceA()] |= 1 << pair.deviceB();
        neighbors[time][pair.deviceB()] |= 1 << pair.deviceA();
      }
    }
    return neighbors;
  }

  /**
   * Adds coverage and links, and makes hubs of the last {@code hubCount} devices. Coverage gives
   * nothing without one.
   */
  private static Scenario addHubs(Scenario scenario, int hubCount, Random random) {
    List<DeviceSpec> devices = new ArrayList<>(scenario.devices());
    for (int hub = DEVICE_COUNT - hubCount; hub < DEVICE_COUNT; hub++) {
      devices.set(hub, devices.get(hub).withInstallation(Installation.HUB));
    }
    List<Coverage> coverage = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      int start = random.nextInt(DURATION);
      coverage.add(
          new Coverage(start, start + random.nextInt(20), random.nextInt(DEVICE_COUNT), 1));
    }
    List<NarrowbandLink> links = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      int start = random.nextInt(DURATION);
      int device = random.nextInt(DEVICE_COUNT - 1);
      links.add(
          new NarrowbandLink(
              start, start + random.nextInt(20), device, device + 1, "c", 1, index % 3 / 2.0));
    }
    return new Scenario(
        new ScenarioHeader(DURATION, 0, devices),
        scenario.contacts(),
        scenario.gatherings(),
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        Coverage.sortAndMerge(coverage),
        NarrowbandLink.sortAndTrim(links));
  }

  private static Scenario createRandomScenario(Random random, int contactCount) {
    List<Contact> contacts = new ArrayList<>();
    for (int index = 0; index < contactCount; index++) {
      int start = random.nextInt(DURATION + 5);
      int device = random.nextInt(DEVICE_COUNT);
      contacts.add(
          new Contact(
              start,
              start + 1 + random.nextInt(12),
              device,
              (device + random.nextInt(1, DEVICE_COUNT)) % DEVICE_COUNT));
    }
    Contact.sortAndMerge(contacts);
    List<Attendance> attendances =
        IntStream.range(0, 6)
            .mapToObj(
                device ->
                    new Attendance(
                        40 + 3 * device, 43 + 3 * device + random.nextInt(6), device, "market"))
            .toList();
    return createScenario(contacts, List.of(new Gathering("market", 40, 64, attendances)));
  }

  @Test
  void facilityNoteArrivesAtItsFirstMemberAndOnlyAReachedMemberIssuesTheReceipt() {
    Oracle oracle =
        Oracle.of(
            createScenario(
                List.of(
                    new Contact(1, 2, 0, 1),
                    new Contact(5, 6, 1, 3),
                    new Contact(7, 8, 2, 4),
                    new Contact(9, 10, 0, 4),
                    new Contact(20, 21, 0, 2)),
                List.of()));
    List<Note> notes = List.of(new Note(0, 0, 0, DEVICE_COUNT, 1, true, 50));

    assertThat(oracle.computeArrivals(notes)).containsExactly(5);
    assertThat(oracle.findPath(notes.get(0), 50)).map(Hop::to).containsExactly(1, 3);
    assertThat(oracle.computeReceipts(notes, new long[] {5})).containsExactly(20);
  }

  /** Devices 2 and 3 are the members of a facility. */
  private static Scenario createScenario(List<Contact> contacts, List<Gathering> gatherings) {
    List<DeviceSpec> devices =
        IntStream.range(0, DEVICE_COUNT)
            .mapToObj(
                index ->
                    new DeviceSpec("d" + index, "v", "worker", 0, 0, OptionalLong.empty())
                        .withFacility(index / 2 == 1 ? "clinic" : ""))
            .toList();
    return new Scenario(
        new ScenarioHeader(DURATION, 0, devices),
        contacts,
        gatherings,
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        List.of());
  }
}
