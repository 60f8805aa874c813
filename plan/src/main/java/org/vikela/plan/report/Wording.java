package org.vikela.plan.report;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.vikela.plan.programme.Carrier;
import org.vikela.plan.programme.Costs;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Equipment;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Round;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.programme.Stop;
import org.vikela.plan.search.Change;
import org.vikela.plan.search.CourierBudget;
import org.vikela.plan.search.Plan;

/** Describes a plan in plain English. */
public record Wording(Plan plan) {
  /** Returns the text for the terminal. */
  public String formatDigest(Simulations simulations) {
    List<String> lines = new ArrayList<>(List.of("Referrals that can arrive within 24 hours:"));
    for (Plan.Variant variant : plan.listVariants()) {
      lines.add(
          "  %-14s %6s".formatted(nameVariant(variant), formatPercent(variant.getOnTimeShare()))
              + (simulations.isEmpty()
                  ? ""
                  : "; simulated: "
                      + formatShares(simulations.listRuns(variant), Simulations.Run::onTimeShare)));
    }
    List<Plan.Step> steps = plan.full().steps();
    for (int index = 0; index < steps.size(); index++) {
      Plan.Step step = steps.get(index);
      lines.add(
          "%2d. %s: %s points"
              .formatted(index + 1, nameChange(step.change()), formatPoints(step.gain())));
    }
    if (!plan.rollouts().isEmpty()) {
      lines.add("Instead, in every village:");
    }
    for (Plan.RolloutResult result : plan.rollouts()) {
      Plan.Variant variant = result.variant();
      double cost = new Costs(plan.programme()).computeAddedCost(variant.network());
      lines.add(
          "    %s: %s points"
                  .formatted(
                      result.rollout().getDescription(), formatPoints(plan.computeGain(variant)))
              + (cost > 0 ? " for " + formatCost(cost) + " a month" : "")
              + (simulations.listRuns(variant).isEmpty()
                  ? ""
                  : "; simulated: " + formatSimulatedGains(variant, simulations)));
    }
    lines.addAll(listWarnings(simulations));
    return String.join("\n", lines);
  }

  List<String> listWarnings(Simulations simulations) {
    if (simulations.isEmpty()) {
      return List.of("This plan was not confirmed by simulation.");
    }
    List<String> warnings = new ArrayList<>();
    if (simulations.countViolations() > 0) {
      warnings.add(
          "The simulations have "
              + simulations.countViolations()
              + " promise violations; see their reports in the runs directory.");
    }
    if (simulations.findMaxExhaustedRadioCount() > 0) {
      warnings.add(
          "Up to "
              + simulations.findMaxExhaustedRadioCount()
              + " radios ran out of energy in a simulation.");
    }
    for (Plan.Variant variant : plan.listVariants()) {
      if (!variant.steps().isEmpty() && simulations.summarizeGains(plan, variant).getMin() <= 0) {
        warnings.add(nameVariant(variant) + ": at least one simulation shows no gain.");
      }
    }
    return warnings;
  }

  String nameVariant(Plan.Variant variant) {
    return switch (variant.key()) {
      case "present" -> "Today";
      case "free" -> "No budget";
      case "best" -> "First " + variant.steps().size();
      default -> "All changes";
    };
  }

  String nameChange(Change change) {
    Programme programme = plan.programme();
    if (change.carrier() instanceof Equipment equipment) {
      String site = programme.getSiteName(equipment.site());
      return equipment.isLink()
          ? "Link "
              + site
              + " and "
              + programme.getSiteName(equipment.otherSite())
              + (equipment.narrowband() ? " by radio gateways" : " by an uplink")
          : "Place a relay in " + site;
    }
    Courier courier = (Courier) change.carrier();
    return switch (change.kind()) {
      case SHIFT -> "Change the times of " + courier.name();
      case REROUTE -> "Change the route and times of " + courier.name();
      default -> "Add a courier based in " + programme.getSiteName(courier.getHome());
    };
  }

  List<String> describeChange(Change change) {
    if (change.carrier() instanceof Courier courier) {
      return courier.rounds().stream().map(this::describeRound).toList();
    }
    if (change.carrier() instanceof Equipment link && link.narrowband()) {
      return List.of(
          String.format(
              Locale.ROOT,
              "A device with a narrowband modem at each centre, %.1f km apart. Try the range there before buying.",
              plan.programme().measureAirKm(link.site(), link.otherSite())));
    }
    return List.of(
        change.kind() == Change.Kind.RELAY
            ? "A device that stays switched on at the centre, where workers pass and couriers stop."
            : "Two devices that stay switched on, one at each centre, connected over the internet.");
  }

  String describeGain(Plan.Step step) {
    return formatPoints(step.gain())
        + " points"
        + (step.helpedVillages().isEmpty()
            ? "."
            : ", most for " + joinSiteNames(step.helpedVillages()) + ".");
  }

  /** Describes the weekly work of {@code courier}, beside today's if it is a present one. */
  String describeWorkload(Courier courier) {
    List<Courier> present = plan.programme().network().couriers();
    return formatWorkload(courier)
        + (courier.id() < present.size()
            ? "; today " + formatWorkload(present.get(courier.id()))
            : "")
        + ".";
  }

  private String formatWorkload(Courier courier) {
    CourierBudget budget = CourierBudget.measureCourier(courier, plan.programme());
    return formatBudget(budget) + " on " + formatCount(budget.dayCount(), "day") + " a week";
  }

  /** Describes the couriers and equipment that {@code changes} add. */
  String describeResources(List<Change> changes) {
    List<String> parts = new ArrayList<>();
    for (Change.Kind kind : Change.Kind.values()) {
      List<Carrier> carriers =
          changes.stream().filter(change -> change.kind() == kind).map(Change::carrier).toList();
      if (carriers.isEmpty()) {
        continue;
      }
      parts.add(formatCount(carriers.size(), kind.toString()));
      if (kind == Change.Kind.COURIER) {
        List<Courier> couriers = carriers.stream().map(Courier.class::cast).toList();
        parts.add(
            Math.round(Slots.toHours(couriers.stream().mapToInt(Courier::countWeeklySlots).sum()))
                + " h");
        parts.add(
            Math.round(
                    couriers.stream()
                        .mapToDouble(
                            courier -> courier.measureWeeklyKm(plan.programme().distances()))
                        .sum())
                + " km");
      }
    }
    return String.join(", ", parts);
  }

  String joinSiteNames(List<Integer> sites) {
    return sites.stream().map(plan.programme()::getSiteName).collect(Collectors.joining(", "));
  }

  private String describeRound(Round round) {
    return "%s, %s to %s, through %s."
        .formatted(
            String.join(", ", round.weekdays().listNames()),
            Slots.formatTime(round.getFirstStop().slot()),
            Slots.formatTime(round.getLastStop().slot()),
            joinSiteNames(
                round.stops().subList(1, round.stops().size() - 1).stream()
                    .map(Stop::site)
                    .toList()));
  }

  String formatSimulatedGains(Plan.Variant variant, Simulations simulations) {
    DoubleSummaryStatistics gains = simulations.summarizeGains(plan, variant);
    return formatPoints(gains.getMin()) + " to " + formatPoints(gains.getMax());
  }

  static String formatCost(double cost) {
    return String.format(Locale.ROOT, cost > 0 && cost < 10 ? "%.2f" : "%,.0f", cost);
  }

  static String formatBudget(CourierBudget budget) {
    return String.format(
        Locale.ROOT, "%.1f h and %.0f km", Slots.toHours(budget.slotCount()), budget.km());
  }

  static String formatCount(int count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  static String formatPercent(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }

  static String formatPoints(double share) {
    return String.format(Locale.ROOT, "%+.1f", 100 * share);
  }

  static String formatShares(List<Simulations.Run> runs, ToDoubleFunction<Simulations.Run> share) {
    DoubleSummaryStatistics shares = runs.stream().mapToDouble(share).summaryStatistics();
    return formatPercent(shares.getMin())
        + (runs.size() > 1 ? " to " + formatPercent(shares.getMax()) : "");
  }
}
