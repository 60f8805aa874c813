package org.vikela.training.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.vikela.core.routing.split.ScoreNetwork;
import org.vikela.scenario.Contact;
import org.vikela.scenario.DeviceSpec;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Note;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.ScenarioHeader;
import org.vikela.training.fit.NetworkFitter;
import org.vikela.training.trace.District;

/** The sender meets two carriers, of which only the second goes on to the destination. */
class NoteFlowTest {
  private static final Note NOTE = new Note(0, 0, 0, 3, 1_000, false, Micros.PER_DAY);

  @Test
  void noteIsLateIfTheDeadlinePrecedesTheLastHop() {
    assertThat(createFlow(150).isDelivered()).isFalse();
  }

  @Test
  void outcomeDependsOnTheTokensLeftForTheSecondCarrier() {
    NoteFlow flow = createFlow(240);
    NoteFlow.Step first = flow.listSplits().get(0);

    assertThat(flow.isDelivered()).isTrue();
    assertThat(flow.listSplits()).extracting(NoteFlow.Step::firstResult).containsExactly(8, 4);
    assertThat(flow.isDeliveredWith(first, 2)).isTrue();
    assertThat(flow.isDeliveredWith(first, 1)).isFalse();
  }

  private static NoteFlow createFlow(int deadlineMinutes) {
    List<DeviceSpec> devices =
        IntStream.range(0, 4)
            .mapToObj(
                index -> new DeviceSpec("d" + index, "home", "worker", 0, 0, OptionalLong.empty()))
            .toList();
    List<Contact> contacts =
        List.of(createContact(1, 0, 1), createContact(2, 0, 2), createContact(3, 2, 3));
    Scenario scenario =
        new Scenario(
            new ScenarioHeader(Micros.PER_DAY, 0, devices),
            contacts,
            List.of(),
            List.of(NOTE),
            List.of(),
            Map.of(),
            List.of(),
            List.of());
    SplittableRandom random = new SplittableRandom(1);
    ScoreNetwork sprayAndWait = new NetworkFitter(random).getNetwork();
    long deadlineMicros = deadlineMinutes * 60L * Micros.PER_SECOND;
    return new NoteFlow(
        new Episode(new District(scenario, random), sprayAndWait, NOTE, deadlineMicros), NOTE);
  }

  private static Contact createContact(int hour, int first, int second) {
    return new Contact(
        hour * Micros.PER_HOUR, hour * Micros.PER_HOUR + Micros.PER_SECOND, first, second);
  }
}
