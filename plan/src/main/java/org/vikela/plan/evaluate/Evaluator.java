package org.vikela.plan.evaluate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.plan.mobility.MovementSampler;
import org.vikela.plan.mobility.Movements;
import org.vikela.plan.mobility.Referral;
import org.vikela.plan.mobility.ReferralSampler;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Weekdays;
import org.vikela.scenario.generate.Sampler;

/** Evaluates networks on a fixed sample of independent weeks. Immutable and thread-safe. */
public final class Evaluator {
  private static final int DAILY_REFERRAL_COUNT = 4 * Long.SIZE;

  /** A week of referrals, and a second week in which the last of them can arrive. */
  private static final int DAY_COUNT = 2 * Weekdays.COUNT;

  record Week(Movements movements, List<List<Referral>> referralsByDay) {}

  /** The waits of all referrals, and of each site's. */
  public record Outcome(Waits total, List<Waits> bySite) {}

  private record Arrival(Referral referral, int waitSlots) {}

  private final Programme programme;
  private final List<Week> weeks;

  /** Samples {@code weekCount} weeks. Those of another {@code streamName} are independent. */
  public Evaluator(Programme programme, long seed, String streamName, int weekCount) {
    this.programme = programme;
    weeks =
        IntStream.range(0, weekCount)
            .parallel()
            .mapToObj(index -> sampleWeek(new Sampler(seed, streamName + " " + index), index))
            .toList();
  }

  public int countReferrals() {
    return weeks.size() * Weekdays.COUNT * DAILY_REFERRAL_COUNT;
  }

  /** Returns the referrals that do not arrive within 24 hours. */
  public List<Referral> listLateReferrals(Network network) {
    return weeks.parallelStream()
        .flatMap(week -> selectLate(floodWeek(week, network, Slots.PER_DAY)).stream())
        .toList();
  }

  public int countLateReferrals(Network network) {
    return listLateReferrals(network).size();
  }

  public Outcome computeOutcome(Network network) {
    List<Arrival> arrivals =
        weeks.parallelStream()
            .flatMap(week -> floodWeek(week, network, Waits.HORIZON_SLOTS).stream())
            .toList();
    List<IntList> waitsBySite =
        Stream.<IntList>generate(IntArrayList::new).limit(programme.sites().size()).toList();
    arrivals.forEach(arrival -> waitsBySite.get(arrival.referral.village()).add(arrival.waitSlots));
    return new Outcome(
        Waits.of(arrivals.stream().mapToInt(Arrival::waitSlots)),
        waitsBySite.stream().map(waits -> Waits.of(waits.intStream())).toList());
  }

  /** Returns the table for adding a relay or a link to {@code network}. */
  public GainTable buildEquipmentTable(Network network) {
    return buildTable(network, GainTable.Visitor.EQUIPMENT);
  }

  /**
   * Returns the table for adding a courier to {@code network}, which has none with {@code
   * courierId}. Its stops may be from {@code firstSlot} to {@code lastSlot} of a day.
   */
  public GainTable buildCourierTable(Network network, int courierId, int firstSlot, int lastSlot) {
    return buildTable(network, new GainTable.Visitor(courierId, firstSlot, lastSlot));
  }

  List<Week> getWeeks() {
    return weeks;
  }

  private Week sampleWeek(Sampler sampler, int index) {
    Movements movements = MovementSampler.sampleMovements(programme, sampler, DAY_COUNT, index);
    ReferralSampler referrals = new ReferralSampler(programme, movements, sampler);
    return new Week(
        movements,
        IntStream.range(0, Weekdays.COUNT)
            .mapToObj(day -> referrals.sampleDay(day, DAILY_REFERRAL_COUNT))
            .toList());
  }

  private GainTable buildTable(Network network, GainTable.Visitor visitor) {
    List<Topology> topologies =
        weeks.parallelStream()
            .map(week -> Topology.of(programme, network, week.movements))
            .toList();
    return new GainTable(
        programme.sites().size(),
        visitor,
        IntStream.range(0, Weekdays.COUNT)
            .parallel()
            .mapToObj(day -> listLateBatches(topologies, day))
            .toList());
  }

  private List<GainTable.Batch> listLateBatches(List<Topology> topologies, int day) {
    List<GainTable.Batch> batches = new ArrayList<>();
    for (int index = 0; index < weeks.size(); index++) {
      Topology topology = topologies.get(index);
      List<Referral> late =
          selectLate(floodDay(topology, weeks.get(index).referralsByDay.get(day), Slots.PER_DAY));
      Flood.splitBatches(late).forEach(batch -> batches.add(new GainTable.Batch(topology, batch)));
    }
    return batches;
  }

  private List<Arrival> floodWeek(Week week, Network network, int horizonSlots) {
    Topology topology = Topology.of(programme, network, week.movements);
    return week.referralsByDay.stream()
        .flatMap(referrals -> floodDay(topology, referrals, horizonSlots).stream())
        .toList();
  }

  private static List<Arrival> floodDay(
      Topology topology, List<Referral> referrals, int horizonSlots) {
    List<Arrival> arrivals = new ArrayList<>(referrals.size());
    for (List<Referral> batch : Flood.splitBatches(referrals)) {
      int[] waits = new Flood(topology, batch).computeWaits(horizonSlots);
      for (int index = 0; index < waits.length; index++) {
        arrivals.add(new Arrival(batch.get(index), waits[index]));
      }
    }
    return arrivals;
  }

  private static List<Referral> selectLate(List<Arrival> arrivals) {
    return arrivals.stream()
        .filter(arrival -> arrival.waitSlots >= Slots.PER_DAY)
        .map(Arrival::referral)
        .toList();
  }
}
