package org.vikela.plan.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.vikela.plan.evaluate.Evaluator;
import org.vikela.plan.evaluate.GainTable;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.search.TimetableAnnealer.Timetable;

/** Finds the best single change of each kind to a network. Thread-safe. */
record ChangeFinder(Programme programme, Evaluator evaluator, SearchOptions options) {
  private static final int ADDED_COURIER_START_COUNT = 48;
  private static final int PRESENT_COURIER_START_COUNT = 12;
  private static final int STARTS_PER_FINALIST = 6;
  private static final int SCREENING_STEP_COUNT = 10_000;
  private static final int FINAL_STEP_COUNT = 60_000;

  /** A shift is easier to adopt, so it is preferred if it has this share of a reroute's gain. */
  private static final double SHIFT_PREFERENCE = 0.9;

  /** Returns the best relay, uplink and gateway, of the allowed kinds. */
  List<Proposal> proposeEquipment(Network network) {
    BitSet deviceSites = programme.findFixedDeviceSites(network);
    BitSet anchorSites = network.findGatewaySites();
    anchorSites.or(programme.findFacilities());
    List<Change> candidates = new ArrayList<>();
    for (int site = 0; site < programme.sites().size(); site++) {
      for (int other = site; other < programme.sites().size(); other++) {
        Equipment equipment = new Equipment(site, other);
        // A relay needs a site without a device. An uplink extends one that has a device.
        if (equipment.isUplink() == (deviceSites.get(site) || deviceSites.get(other))
            && programme.isFeasible(equipment)) {
          candidates.add(Change.of(equipment));
        }
        // A radio link carries only notes whose destination it leads to.
        Equipment radio = new Equipment(site, other, true);
        if (radio.isLink()
            && (anchorSites.get(site) || anchorSites.get(other))
            && programme.isFeasible(radio)) {
          candidates.add(Change.of(radio));
        }
      }
    }
    candidates.removeIf(change -> !options.kinds().contains(change.kind()));
    if (candidates.isEmpty()) {
      return List.of();
    }
    GainTable table = evaluator.buildEquipmentTable(network);
    List<Proposal> proposals =
        candidates.parallelStream()
            .map(change -> new Proposal(change, table.computeGain((Equipment) change.carrier())))
            .toList();
    return Stream.of(Change.Kind.RELAY, Change.Kind.UPLINK, Change.Kind.GATEWAY)
        .flatMap(
            kind ->
                proposals.stream()
                    .filter(proposal -> proposal.change().kind() == kind)
                    .max(Comparator.comparingInt(Proposal::gain))
                    .stream())
        .toList();
  }

  /** Returns the best added courier. The timetables of {@code hints} are among the starts. */
  Optional<Proposal> proposeCourier(Network network, List<Courier> hints, long seed) {
    if (!options.kinds().contains(Change.Kind.COURIER)) {
      return Optional.empty();
    }
    int id = network.findUnusedCourierId();
    CourierLimits limits = CourierLimits.forAddedCourier(programme);
    GainTable table = evaluator.buildCourierTable(network, id, limits.firstSlot, limits.lastSlot);
    List<Run> runs = new ArrayList<>();
    for (int index = 0;
        index < hints.size() + options.scaleCount(ADDED_COURIER_START_COUNT);
        index++) {
      TimetableAnnealer annealer =
          new TimetableAnnealer(programme, limits, table, Change.Kind.COURIER, seed + index);
      Optional<Timetable> start =
          index < hints.size()
              ? Optional.of(evaluateCourier(annealer, hints.get(index)))
              : annealer.sampleTimetable();
      start.ifPresent(timetable -> runs.add(new Run(annealer, timetable)));
    }
    return findBestTimetable(runs)
        .map(
            best ->
                new Proposal(
                    new Change(
                        Change.Kind.COURIER,
                        Courier.createAdded(id, Route.collectRounds(best.week()))),
                    best.sumGains()));
  }

  /** Returns the best free change of {@code courier}, with its gain over the present timetable. */
  Optional<Proposal> proposeFreeChange(Network network, Courier courier, long seed) {
    CourierLimits limits = CourierLimits.forPresentCourier(programme, courier);
    GainTable table =
        evaluator.buildCourierTable(
            network.withoutCourier(courier.id()), courier.id(), limits.firstSlot, limits.lastSlot);
    Timetable present =
        evaluateCourier(
            new TimetableAnnealer(programme, limits, table, Change.Kind.SHIFT, seed), courier);
    Timetable start = present;
    Proposal best = null;
    for (Change.Kind kind : List.of(Change.Kind.SHIFT, Change.Kind.REROUTE)) {
      if (options.kinds().contains(kind)) {
        List<Run> runs = new ArrayList<>();
        int startCount =
            kind == Change.Kind.SHIFT ? 1 : options.scaleCount(PRESENT_COURIER_START_COUNT);
        for (int index = 0; index < startCount; index++) {
          runs.add(
              new Run(new TimetableAnnealer(programme, limits, table, kind, seed + index), start));
        }
        start =
            kind == Change.Kind.SHIFT
                ? continueRuns(runs, SCREENING_STEP_COUNT).get(0).best
                : findBestTimetable(runs).orElseThrow();
        int gain = start.sumGains() - present.sumGains();
        if (best == null || SHIFT_PREFERENCE * gain > best.gain()) {
          best =
              new Proposal(
                  new Change(kind, courier.withRounds(Route.collectRounds(start.week()))), gain);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private record Run(TimetableAnnealer annealer, Timetable best) {}

  private Timetable evaluateCourier(TimetableAnnealer annealer, Courier courier) {
    return annealer.evaluateTimetable(Route.expandRounds(courier.rounds(), programme.distances()));
  }

  /** Anneals all of {@code runs} briefly, and then the best of them for longer. */
  private Optional<Timetable> findBestTimetable(List<Run> runs) {
    int finalistCount = (runs.size() + STARTS_PER_FINALIST - 1) / STARTS_PER_FINALIST;
    List<Run> finalists = continueRuns(runs, SCREENING_STEP_COUNT).subList(0, finalistCount);
    return continueRuns(finalists, FINAL_STEP_COUNT).stream().findFirst().map(Run::best);
  }

  /** Returns the continued runs, the best first. */
  private List<Run> continueRuns(List<Run> runs, int stepCount) {
    return runs.parallelStream()
        .map(
            run ->
                new Run(
                    run.annealer,
                    run.annealer.improveTimetable(run.best, options.scaleCount(stepCount))))
        .sorted(Comparator.comparingDouble(run -> -run.best.objective()))
        .toList();
  }
}
