package org.vikela.plan.evaluate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.plan.benchmark.ProgrammeGenerator;
import org.vikela.plan.mobility.ProgrammeScenario;
import org.vikela.plan.mobility.Referral;
import org.vikela.plan.programme.Carrier;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Round;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Stop;
import org.vikela.plan.programme.Weekdays;
import org.vikela.scenario.Micros;
import org.vikela.scenario.Scenario;
import org.vikela.scenario.oracle.Oracle;

class EvaluatorTest {
  private static Programme programme;
  private static Evaluator evaluator;
  private static Network equipped;

  @BeforeAll
  static void createEvaluator(@TempDir Path directory) throws IOException {
    programme = ProgrammeGenerator.writeProgramme(ProgrammeGenerator.Family.SMALL, 1, directory);
    evaluator = new Evaluator(programme, 1, "test", 4);
    equipped =
        programme
            .network()
            .withCarrier(new Equipment(4, 4))
            .withCarrier(new Equipment(5, 6))
            .withCarrier(new Equipment(2, 3, true))
            .withCarrier(new Equipment(0, 5));
  }

  @Test
  void lateReferralsAreExactlyThoseOfTheOracle() {
    for (Network network : List.of(programme.network(), equipped, equipped.withHub())) {
      List<Referral> expected = new ArrayList<>();
      for (Evaluator.Week week : evaluator.getWeeks()) {
        List<Referral> referrals = week.referralsByDay().stream().flatMap(List::stream).toList();
        ProgrammeScenario source = new ProgrammeScenario(programme, network, week.movements(), 0);
        source.addNotes(referrals, true);
        Scenario scenario = source.load();
        long[] arrivalMicros = Oracle.of(scenario).computeArrivals(scenario.notes());
        scenario.notes().stream()
            .filter(note -> arrivalMicros[note.rowIndex()] > note.timeMicros() + Micros.PER_DAY)
            .forEach(note -> expected.add(referrals.get(note.rowIndex())));
      }

      assertThat(expected.size()).isBetween(100, evaluator.countReferrals() - 100);
      assertThat(evaluator.listLateReferrals(network)).isEqualTo(expected);
      assertThat(evaluator.computeOutcome(network).total().onTimeShare())
          .isCloseTo(1 - (double) expected.size() / evaluator.countReferrals(), within(1e-9));
    }
  }

  /** Each referral has a scenario of its own, because the evaluator's visits carry no other. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void visitsHelpExactlyTheReferralsThatTheOracleFinds(boolean hasHub) {
    Network network = createNetwork(hasHub, 0.5);
    Set<Referral> late = Set.copyOf(evaluator.listLateReferrals(network));
    Set<Referral> lateWithoutVisits =
        Set.copyOf(evaluator.listLateReferrals(createNetwork(hasHub, 0)));
    Evaluator.Week week = evaluator.getWeeks().get(0);
    List<Referral> sample =
        week.referralsByDay().get(1).stream()
            .filter(lateWithoutVisits::contains)
            .limit(60)
            .toList();

    assertThat(sample).anyMatch(late::contains).anyMatch(referral -> !late.contains(referral));
    for (Referral referral : sample) {
      ProgrammeScenario source = new ProgrammeScenario(programme, network, week.movements(), 0);
      source.addNotes(List.of(referral), true);
      Scenario scenario = source.load();
      long arrivalMicros = Oracle.of(scenario).computeArrivals(scenario.notes())[0];
      assertThat(arrivalMicros > scenario.notes().get(0).timeMicros() + Micros.PER_DAY)
          .as("%s", referral)
          .isEqualTo(late.contains(referral));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 0.5", "true, 0.5"})
  void tableGivesTheExactGainOfEveryRelayAndUplink(boolean hasHub, double visitShare) {
    Network network = createNetwork(hasHub, visitShare);
    GainTable table = evaluator.buildEquipmentTable(network);

    for (int site = 0; site < programme.sites().size(); site++) {
      for (int other = 0; other <= site; other++) {
        Equipment equipment = new Equipment(site, other);
        assertThat(table.computeGain(equipment))
            .as("%s", equipment)
            .isEqualTo(measureGain(network, equipment));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0.5"})
  void tableGivesTheExactGainOfRandomCouriers(boolean hasHub, double visitShare) {
    Network network = createNetwork(hasHub, visitShare);
    int id = network.findUnusedCourierId();
    GainTable.Accumulator accumulator =
        evaluator.buildCourierTable(network, id, 72, 216).createAccumulator();
    Random random = new Random(1);

    for (int trial = 0; trial < 30; trial++) {
      Weekdays weekdays = new Weekdays(1 + random.nextInt(127));
      List<Stop> stops =
          random
              .ints(12, 72, 217)
              .distinct()
              .sorted()
              .mapToObj(slot -> new Stop(random.nextInt(programme.sites().size()), slot))
              .toList();
      int gain = 0;
      for (int day = 0; day < Weekdays.COUNT; day++) {
        accumulator.startWeekday(day);
        for (int offset : new int[] {0, 1}) {
          if (weekdays.containsDay(day + offset)) {
            stops.forEach(
                stop -> accumulator.visitSite(stop.site(), offset * Slots.PER_DAY + stop.slot()));
          }
        }
        gain += accumulator.countDelivered();
      }
      assertThat(gain)
          .isPositive()
          .isEqualTo(
              measureGain(network, Courier.createAdded(id, List.of(new Round(weekdays, stops)))));
    }
  }

  private static Network createNetwork(boolean hasHub, double visitShare) {
    return (hasHub ? equipped.withHub() : equipped).withVisits(visitShare);
  }

  private static int measureGain(Network network, Carrier carrier) {
    return evaluator.countLateReferrals(network)
        - evaluator.countLateReferrals(network.withCarrier(carrier));
  }
}
