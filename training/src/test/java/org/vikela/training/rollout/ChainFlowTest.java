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
import org.vikela.training.trace.Recording;

/** The sender meets two carriers, of which only the second goes on to the destination. */
class ChainFlowTest {
  private static final Note NOTE = new Note(1, 1, 0, 3, 1_000, true, Micros.PER_DAY);
  private static final Note PREDECESSOR = new Note(0, 0, 0, 3, 1_000, false, Micros.PER_DAY);

  private final ChainFlow flow = createFlow();

  @Test
  void chainIsInfeasibleIfTheDeadlinePrecedesTheLastHop() {
    assertThat(flow.routeChain(List.of(NOTE), 2 * Micros.PER_HOUR)).isFalse();
  }

  @Test
  void outcomeDependsOnTheTokensLeftForTheSecondCarrier() {
    flow.routeChain(List.of(PREDECESSOR), Micros.PER_DAY);
    flow.routeChain(List.of(NOTE, PREDECESSOR), Micros.PER_DAY);

    assertThat(flow.countLateNotes(flow.getDeliveries())).isZero();
    assertThat(flow.listSplits()).containsExactly(0, 1);
    assertThat(flow.getResult(0, 0)).isEqualTo(Counts.packCount(0, 16) + Counts.packCount(1, 8));
    assertThat(countLateNotes(Counts.packCount(1, 6))).isZero();
    assertThat(countLateNotes(Counts.packCount(1, 7))).isEqualTo(1);
    assertThat(countLateNotes(Counts.packCount(0, 15) + Counts.packCount(1, 7))).isEqualTo(2);
  }

  /** Returns the late notes if the first carrier takes {@code moved} more tokens. */
  private int countLateNotes(long moved) {
    return flow.countLateNotes(flow.computeDeliveries(0, 1, moved));
  }

  private static ChainFlow createFlow() {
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
    ScoreNetwork sprayAndWait = new NetworkFitter(random).copyNetwork();
    Recording recording = new Recording(scenario, random);
    return new ChainFlow(recording.getGraph(), new RouteSplits(recording, sprayAndWait));
  }

  private static Contact createContact(int hour, int first, int second) {
    return new Contact(
        hour * Micros.PER_HOUR, hour * Micros.PER_HOUR + Micros.PER_SECOND, first, second);
  }
}
