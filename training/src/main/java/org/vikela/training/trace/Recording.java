package org.vikela.training.trace;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;

/** One scenario's meetings and notes. */
public final class Recording {
  private static final long MAX_PREDECESSOR_AGE_MICROS = 3 * Micros.PER_DAY;
  private static final int MAX_CHAIN_LENGTH = 10;

  private final Roster roster;
  private final MeetingGraph graph;
  private final List<Note> notes;
  private final int[] predecessors;
  private final ScenarioHeader header;

  public Recording(Scenario scenario, SplittableRandom random) {
    header = scenario.header();
    roster = createRoster(scenario);
    notes = scenario.notes().stream().sorted(Comparator.comparingLong(Note::timeMicros)).toList();
    graph = new MeetingRecorder(roster, notes, random).recordMeetings(scenario);
    predecessors = new int[notes.size()];
    Map<List<Integer>, Integer> latestByStream = new HashMap<>();
    for (int index = 0; index < predecessors.length; index++) {
      Note note = notes.get(index);
      predecessors[index] =
          Objects.requireNonNullElse(
              latestByStream.put(List.of(note.sender(), note.destination()), index), -1);
    }
  }

  public Roster getRoster() {
    return roster;
  }

  public MeetingGraph getGraph() {
    return graph;
  }

  public ScenarioHeader getHeader() {
    return header;
  }

  /** Returns the notes in time order. */
  public List<Note> getNotes() {
    return notes;
  }

  /** Returns note {@code noteIndex} and the predecessors that may delay it, the latest first. */
  public List<Note> listChain(int noteIndex) {
    long earliestMicros = notes.get(noteIndex).timeMicros() - MAX_PREDECESSOR_AGE_MICROS;
    return IntStream.iterate(noteIndex, index -> index >= 0, index -> predecessors[index])
        .mapToObj(notes::get)
        .takeWhile(note -> note.timeMicros() > earliestMicros)
        .limit(MAX_CHAIN_LENGTH)
        .toList();
  }

  /** No session runs in a recording, so all devices share one key. */
  private static Roster createRoster(Scenario scenario) {
    PrivateKeys keys = new PrivateKeys(new byte[PrivateKeys.SEED_BYTES]);
    ProgramAuthority authority = new ProgramAuthority(keys);
    for (DeviceSpec device : scenario.devices()) {
      authority.enroll(
          new Enrolment(device.id(), device.id(), device.village(), false), keys.getPublicKeys());
    }
    return authority.getRoster();
  }
}
