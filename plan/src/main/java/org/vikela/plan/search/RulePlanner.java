package org.vikela.plan.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.plan.evaluate.Evaluator;
import org.vikela.plan.mobility.Referral;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Network;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Slots;

/**
 * Applies a {@link Rule}. It gets as many changes as the search, of the same kinds and with the
 * same budget for a new route, and it counts the late referrals again after each change.
 */
final class RulePlanner {
  /** Among equally served weekdays, this order spreads the rounds over the week. */
  private static final List<Integer> WEEKDAY_ORDER = List.of(0, 2, 4, 1, 3, 5, 6);

  private static final int DEFAULT_START_SLOT = 8 * Slots.PER_HOUR;

  private final Programme programme;
  private final Evaluator evaluator;
  private final SearchOptions options;
  private final CourierLimits limits;
  private final int startSlot;
  private final int dayCount;

  /** Creates a planner whose new routes start at {@code startSlot} on {@code dayCount} days. */
  RulePlanner(
      Programme programme,
      Evaluator evaluator,
      SearchOptions options,
      int startSlot,
      int dayCount) {
    this.programme = programme;
    this.evaluator = evaluator;
    this.options = options;
    this.startSlot = startSlot;
    this.dayCount = dayCount;
    limits = CourierLimits.forAddedCourier(programme);
  }

  /** Returns a planner whose new routes have the present median start and number of days. */
  static RulePlanner withUsualHours(
      Programme programme, Evaluator evaluator, SearchOptions options) {
    int[] slots =
        programme.network().couriers().stream()
            .flatMap(courier -> courier.rounds().stream())
            .mapToInt(round -> round.getFirstStop().slot())
            .sorted()
            .toArray();
    return new RulePlanner(
        programme,
        evaluator,
        options,
        slots.length == 0 ? DEFAULT_START_SLOT : slots[slots.length / 2],
        CourierBudget.computeForAddedCourier(programme).dayCount());
  }

  List<Change> applyRule(Rule rule) {
    List<Change> changes = new ArrayList<>();
    for (int count = 0; count < options.changeCount() && count == changes.size(); count++) {
      Network network = Change.applyChanges(programme.network(), changes);
      chooseChange(rule, network, evaluator.listLateReferrals(network)).ifPresent(changes::add);
    }
    return changes;
  }

  private Optional<Change> chooseChange(Rule rule, Network network, List<Referral> late) {
    int[] lateByVillage = new int[programme.sites().size()];
    int[] lateByClinic = new int[lateByVillage.length];
    for (Referral referral : late) {
      lateByVillage[referral.village()]++;
      lateByClinic[getClinic(referral.village())]++;
    }
    List<Integer> villages =
        IntStream.range(0, lateByVillage.length)
            .filter(site -> lateByVillage[site] > 0)
            .boxed()
            .sorted(Comparator.comparingInt(site -> -lateByVillage[site]))
            .toList();
    List<Integer> byClinic =
        villages.stream()
            .sorted(Comparator.comparingInt(site -> -lateByClinic[getClinic(site)]))
            .toList();
    BitSet deviceSites = programme.findFixedDeviceSites(network);
    Stream<Change> candidates =
        switch (rule) {
          case MORE_COURIERS -> repeatCourier(network, lateByVillage).stream();
          case WORST_VILLAGES ->
              villages.stream()
                  .flatMap(site -> buildCourier(network, getClinic(site), villages).stream());
          case WORST_CLINICS ->
              byClinic.stream()
                  .flatMap(
                      site ->
                          buildCourier(network, getClinic(site), listCatchment(site, villages))
                              .stream());
          case VILLAGE_RELAYS ->
              villages.stream()
                  .filter(site -> !deviceSites.get(site))
                  .map(site -> Change.of(new Equipment(site, site)));
          case VILLAGE_UPLINKS ->
              selectNewLinks(
                  network, villages.stream().map(site -> new Equipment(site, getClinic(site))));
          case HOSPITAL_UPLINKS ->
              selectNewLinks(
                  network,
                  byClinic.stream().map(site -> new Equipment(getClinic(site), getHospital(site))));
          case VILLAGE_GATEWAYS ->
              selectNewLinks(
                  network,
                  villages.stream().map(site -> new Equipment(site, getClinic(site), true)));
          case BEST_OF_RULES ->
              EnumSet.complementOf(EnumSet.of(rule)).stream()
                  .flatMap(other -> chooseChange(other, network, late).stream())
                  .map(
                      change ->
                          new Proposal(
                              change,
                              late.size()
                                  - evaluator.countLateReferrals(
                                      network.withCarrier(change.carrier()))))
                  .max(Comparator.comparingInt(Proposal::gain))
                  .map(Proposal::change)
                  .stream();
        };
    return candidates.findFirst().filter(change -> options.kinds().contains(change.kind()));
  }

  private int getClinic(int site) {
    return programme.sites().get(site).clinic();
  }

  private int getHospital(int site) {
    return programme.sites().get(site).hospital();
  }

  /** Returns those of {@code villages} that share the clinic of {@code site}, then its hospital. */
  private List<Integer> listCatchment(int site, List<Integer> villages) {
    return Stream.concat(
            villages.stream().filter(other -> getClinic(other) == getClinic(site)),
            Stream.of(getHospital(site)))
        .toList();
  }

  private Stream<Change> selectNewLinks(Network network, Stream<Equipment> links) {
    return links
        .filter(
            link ->
                link.isLink() && programme.isFeasible(link) && !network.equipment().contains(link))
        .map(Change::of);
  }

  /** Builds a round from {@code home} through each of {@code sites} that still fits the budget. */
  private Optional<Change> buildCourier(Network network, int home, List<Integer> sites) {
    Route best = Route.NONE;
    for (int site : sites) {
      IntList path = new IntArrayList(best == Route.NONE ? new int[] {home, home} : best.sites);
      if (!path.contains(site)) {
        limits.insertSite(path, site);
        // A village of another clinic is only served if that clinic follows it.
        if (path.lastIndexOf(getClinic(site)) < path.indexOf(site)) {
          limits.insertSite(path.subList(path.indexOf(site), path.size()), getClinic(site));
        }
        Route route = limits.scheduleRoute(path, startSlot);
        if (route != null && limits.measureViolation(assignDays(network, route)) == 0) {
          best = route;
        }
      }
    }
    return best == Route.NONE
        ? Optional.empty()
        : Optional.of(createChange(network, assignDays(network, best)));
  }

  private Route[] assignDays(Network network, Route route) {
    Route[] week = Route.expandRounds(List.of(), programme.distances());
    rankWeekdays(network, route)
        .limit(dayCount)
        .forEach(day -> week[day] = avoidOverlap(network, route, day));
    // Equal rounds must share an instance to count as one.
    return Route.expandRounds(Route.collectRounds(week), programme.distances());
  }

  /** Copies all rounds of the present courier whose stops have the most late referrals. */
  private Optional<Change> repeatCourier(Network network, int[] lateByVillage) {
    return programme.network().couriers().stream()
        .filter(courier -> !courier.fixed())
        .max(
            Comparator.comparingInt(
                courier ->
                    courier.listSites().stream().mapToInt(site -> lateByVillage[site]).sum()))
        .map(
            courier -> {
              Route[] week = Route.expandRounds(List.of(), programme.distances());
              for (Route route : Route.expandRounds(courier.rounds(), programme.distances())) {
                rankWeekdays(network, route)
                    .filter(day -> route != Route.NONE && week[day] == Route.NONE)
                    .findFirst()
                    .ifPresent(day -> week[day] = avoidOverlap(network, route, day));
              }
              return createChange(network, week);
            });
  }

  /** Moves {@code route} to the end of daylight if most of its stops are served on {@code day}. */
  private Route avoidOverlap(Network network, Route route, int day) {
    return 2 * countVisits(network, route, day) > route.sites.length - 2
        ? limits.shiftRoute(route, Slots.PER_DAY)
        : route;
  }

  /** Returns the allowed weekdays, those with the fewest visits to the route's stops first. */
  private Stream<Integer> rankWeekdays(Network network, Route route) {
    return WEEKDAY_ORDER.stream()
        .filter(limits.weekdays::containsDay)
        .sorted(Comparator.comparingLong(day -> countVisits(network, route, day)));
  }

  private static long countVisits(Network network, Route route, int day) {
    IntList sites = IntList.of(route.sites);
    return network.couriers().stream()
        .flatMap(courier -> courier.rounds().stream())
        .filter(round -> round.weekdays().containsDay(day))
        .flatMap(round -> round.stops().stream())
        .filter(stop -> sites.indexOf(stop.site()) > 0)
        .count();
  }

  private static Change createChange(Network network, Route[] week) {
    return new Change(
        Change.Kind.COURIER,
        Courier.createAdded(network.findUnusedCourierId(), Route.collectRounds(week)));
  }
}
