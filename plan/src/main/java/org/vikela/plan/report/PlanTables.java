package org.vikela.plan.report;

import static j2html.TagCreator.each;
import static j2html.TagCreator.li;
import static j2html.TagCreator.p;
import static j2html.TagCreator.small;
import static j2html.TagCreator.strong;
import static j2html.TagCreator.text;
import static j2html.TagCreator.ul;
import static org.vikela.analysis.report.HtmlPage.renderSection;
import static org.vikela.analysis.report.HtmlPage.renderTable;

import j2html.tags.DomContent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.vikela.plan.evaluate.Waits;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Assumptions;
import org.vikela.plan.programme.Costs;
import org.vikela.plan.programme.Site;
import org.vikela.plan.search.Change;
import org.vikela.plan.search.CourierBudget;
import org.vikela.plan.search.Plan;

/** The sections of the report that are tables. */
record PlanTables(Plan plan, Wording wording) {
  /** A smaller fall of a village's share is within the sampling error. */
  private static final double MIN_REPORTED_LOSS = 0.03;

  DomContent renderVillages() {
    List<Waits> today = plan.present().outcome().bySite();
    List<List<DomContent>> rows =
        IntStream.range(0, today.size())
            .boxed()
            .sorted(Comparator.comparingDouble(site -> today.get(site).onTimeShare()))
            .map(this::renderVillage)
            .toList();
    return renderSection(
        "Villages",
        "The share of each village's referrals that can arrive in time, and below it their median wait. The worst served today is first."
            + " A fall of less than "
            + Math.round(100 * MIN_REPORTED_LOSS)
            + " points is within the sampling error, and is not named as a loss.",
        each(plan.listVariants(), this::renderLosses),
        renderTable(
            Stream.concat(
                    Stream.of("Village"), plan.listVariants().stream().map(wording::nameVariant))
                .toList(),
            rows));
  }

  private DomContent renderLosses(Plan.Variant variant) {
    List<Waits> before = plan.present().outcome().bySite();
    List<Waits> after = variant.outcome().bySite();
    List<Integer> sites =
        IntStream.range(0, before.size())
            .filter(
                site ->
                    before.get(site).onTimeShare() - after.get(site).onTimeShare()
                        >= MIN_REPORTED_LOSS)
            .boxed()
            .toList();
    return sites.isEmpty()
        ? text("")
        : p(wording.nameVariant(variant)
                + ": fewer referrals than today are in time from "
                + wording.joinSiteNames(sites)
                + ".")
            .withClass("incomplete");
  }

  private List<DomContent> renderVillage(int index) {
    Site site = plan.programme().sites().get(index);
    List<DomContent> cells = new ArrayList<>();
    cells.add(
        each(
            text(site.name() + " (" + (index + 1) + ") "),
            small(Wording.formatCount(site.workerCount(), "worker"))));
    plan.listVariants()
        .forEach(variant -> cells.add(renderWaits(variant.outcome().bySite().get(index))));
    return cells;
  }

  private static DomContent renderWaits(Waits waits) {
    if (Double.isNaN(waits.onTimeShare())) {
      return small("No referrals");
    }
    return each(
        text(Math.round(100 * waits.onTimeShare()) + "%"),
        small(
            Double.isFinite(waits.medianHours())
                ? Math.round(waits.medianHours()) + " h"
                : "Over 7 days"));
  }

  DomContent renderSimulations(Simulations simulations) {
    if (simulations.isEmpty()) {
      return text("");
    }
    List<List<DomContent>> rows = new ArrayList<>();
    for (Plan.Variant variant : plan.listVariants()) {
      List<Simulations.Run> runs = simulations.listRuns(variant);
      rows.add(
          renderCells(
              wording.nameVariant(variant),
              Wording.formatShares(runs, Simulations.Run::onTimeShare),
              variant.steps().isEmpty()
                  ? "None"
                  : wording.formatSimulatedGains(variant, simulations),
              Wording.formatShares(runs, Simulations.Run::oracleShare)));
    }
    return renderSection(
        "Simulations",
        "The handsets' own software ran on modelled radios and batteries, in "
            + Wording.formatCount(simulations.listRuns(plan.present()).size(), "random week")
            + " that the search did not see. Ranges run from the worst week to the best.",
        renderTable(List.of("Plan", "In time", "Points gained", "Best possible"), rows));
  }

  DomContent renderRollouts(Simulations simulations) {
    List<List<DomContent>> rows = new ArrayList<>();
    rows.add(
        renderCosts(
            "This plan: " + wording.nameVariant(plan.best()).toLowerCase(Locale.ROOT),
            plan.best(),
            simulations));
    for (Plan.RolloutResult result : plan.rollouts()) {
      rows.add(renderCosts(result.rollout().getDescription(), result.variant(), simulations));
    }
    return renderSection(
        "Signal and relays",
        "What each row gains as the only change to today's programme. Enter the monthly costs, and the share of"
            + " senders who would walk, as assumptions.",
        renderTable(List.of("Change", "Points gained", "Cost a month"), rows));
  }

  private List<DomContent> renderCosts(
      String description, Plan.Variant variant, Simulations simulations) {
    double gain = plan.computeGain(variant);
    double cost = new Costs(plan.programme()).computeAddedCost(variant.network());
    return List.of(
        text(description),
        each(
            text(Wording.formatPoints(gain)),
            simulations.listRuns(variant).isEmpty()
                ? text("")
                : small("Simulated: " + wording.formatSimulatedGains(variant, simulations))),
        Double.isNaN(cost)
            ? small("Not entered")
            : each(
                text(Wording.formatCost(cost)),
                cost > 0 && gain > 0
                    ? small(Wording.formatCost(cost / (100 * gain)) + " a point")
                    : text("")));
  }

  DomContent renderRules() {
    List<List<DomContent>> rows = new ArrayList<>();
    rows.add(
        renderRule(
            "This plan: " + wording.nameVariant(plan.best()).toLowerCase(Locale.ROOT),
            plan.computeGain(plan.best()),
            plan.best().steps().stream().map(Plan.Step::change).toList()));
    plan.rules().stream()
        .sorted(Comparator.comparingDouble(result -> -result.gain()))
        .forEach(
            result ->
                rows.add(
                    renderRule(result.rule().getDescription(), result.gain(), result.changes())));
    return renderSection(
        "Simple rules",
        "What the same number of changes gains if a rule chooses them.",
        renderTable(List.of("Method", "Points gained", "Uses each week"), rows));
  }

  private List<DomContent> renderRule(String description, double gain, List<Change> changes) {
    return renderCells(description, Wording.formatPoints(gain), wording.describeResources(changes));
  }

  DomContent renderAssumptions() {
    Assumptions assumptions = plan.programme().assumptions();
    List<List<DomContent>> rows = new ArrayList<>();
    for (Assumption assumption : Assumption.values()) {
      String value = Assumption.formatValue(assumptions.getValue(assumption));
      String defaultValue = Assumption.formatValue(assumption.getDefaultValue());
      rows.add(
          List.of(
              each(text(assumption.getDescription() + " "), small(assumption.getKey())),
              value.equals(defaultValue)
                  ? text(value)
                  : each(strong(value), small("Default: " + defaultValue))));
    }
    CourierBudget budget = CourierBudget.computeForAddedCourier(plan.programme());
    return renderSection(
        "Assumptions",
        "The defaults are guesses, not field measurements. Change one with --set KEY=VALUE, or in a sheet named assumptions.",
        ul(
            li(
                "An added courier works at most "
                    + Wording.formatBudget(budget)
                    + " a week, at "
                    + Math.round(budget.speedKmh())
                    + " km/h. A present courier keeps the speed of today's timetable. Each returns home every day."),
            li(
                "Referrals are written on all seven days, mostly in daytime, in proportion to the referrals column or else to the workers."),
            li(
                "A village's market, meetings, courier stop, clinic and relay are at one spot, its centre, where all devices are in range."),
            li(
                "With a hub, every phone has mobile data, but only at the centre of a village with a signal."),
            li(
                "Devices stay switched on, roads stay open, and an uplink's outages are too short to delay a referral."),
            li(
                "Radio gateways work at any distance within the range, whatever the terrain. Only the simulations count their airtime.")),
        renderTable(List.of("Assumption", "Value"), rows));
  }

  private static List<DomContent> renderCells(String... values) {
    return Stream.of(values).<DomContent>map(value -> text(value)).toList();
  }
}
