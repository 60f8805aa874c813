package org.vikela.plan.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.vikela.analysis.output.Json;
import org.vikela.plan.evaluate.Waits;
import org.vikela.plan.programme.Assumption;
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

/** Writes {@code plan.json}. An undefined or infinite figure is null. */
public record PlanJson(Plan plan, Simulations simulations) {
  public void writeFile(Path outputDirectory) {
    Programme programme = plan.programme();
    ObjectNode root =
        Json.createObject()
            .put("programme", programme.name())
            .put("seed", plan.options().seed())
            .put("effort", plan.options().effort());
    ObjectNode assumptions = root.putObject("assumptions");
    for (Assumption assumption : Assumption.values()) {
      Json.putNumber(
          assumptions, assumption.getKey(), programme.assumptions().getValue(assumption));
    }
    putBudget(
        CourierBudget.computeForAddedCourier(programme), root.putObject("new_courier_budget"));
    plan.listVariants().forEach(variant -> putVariant(variant, root.putObject(variant.key())));
    ObjectNode rollouts = root.putObject("rollouts");
    plan.rollouts()
        .forEach(
            result -> putVariant(result.variant(), rollouts.putObject(result.variant().key())));
    putSteps(plan.additions(), root.putArray("next_additions"));
    ArrayNode rules = root.putArray("rules");
    for (Plan.RuleResult result : plan.rules()) {
      ObjectNode rule =
          rules.addObject().put("rule", result.rule().name().toLowerCase(Locale.ROOT));
      rule.put("resources", new Wording(plan).describeResources(result.changes()));
      Json.putNumber(rule, "gain", result.gain());
    }
    Json.putNumber(root, "best_rule_ratio", plan.computeRuleRatio());
    Json.writeFile(outputDirectory.resolve("plan.json"), root);
  }

  private void putVariant(Plan.Variant variant, ObjectNode node) {
    putWaits(variant.outcome().total(), node);
    Json.putNumber(node, "gain", plan.computeGain(variant));
    Json.putNumber(node, "removed_late_share", plan.computeRemovedShare(variant));
    Json.putNumber(
        node,
        "added_monthly_cost",
        new Costs(plan.programme()).computeAddedCost(variant.network()));
    ArrayNode runs = node.putArray("simulations");
    for (Simulations.Run run : simulations.listRuns(variant)) {
      runs.addObject()
          .put("on_time_share", run.onTimeShare())
          .put("oracle_share", run.oracleShare())
          .put("violation_count", run.violationCount())
          .put("exhausted_radio_count", run.exhaustedRadioCount());
    }
    putSteps(variant.steps(), node.putArray("changes"));
    ArrayNode villages = node.putArray("villages");
    for (int site = 0; site < plan.programme().sites().size(); site++) {
      putWaits(
          variant.outcome().bySite().get(site),
          villages.addObject().put("village", plan.programme().getSiteName(site)));
    }
  }

  private void putSteps(List<Plan.Step> steps, ArrayNode array) {
    Programme programme = plan.programme();
    for (Plan.Step step : steps) {
      Change change = step.change();
      ObjectNode node =
          array
              .addObject()
              .put("kind", change.kind().toString())
              .put("description", new Wording(plan).nameChange(change));
      Json.putNumber(node, "gain", step.gain());
      if (change.carrier() instanceof Courier courier) {
        putBudget(
            CourierBudget.measureCourier(courier, programme), node.put("courier", courier.name()));
        ArrayNode rounds = node.putArray("rounds");
        courier.rounds().forEach(round -> putRound(round, rounds.addObject()));
      } else if (change.carrier() instanceof Equipment equipment) {
        IntStream.of(equipment.site(), equipment.otherSite())
            .distinct()
            .mapToObj(programme::getSiteName)
            .forEach(node.putArray("villages")::add);
      }
    }
  }

  private void putRound(Round round, ObjectNode node) {
    round.weekdays().listNames().forEach(node.putArray("days")::add);
    ArrayNode stops = node.putArray("stops");
    for (Stop stop : round.stops()) {
      stops
          .addObject()
          .put("village", plan.programme().getSiteName(stop.site()))
          .put("time", Slots.formatTime(stop.slot()));
    }
  }

  private static void putBudget(CourierBudget budget, ObjectNode node) {
    node.put("weekly_days", budget.dayCount());
    Json.putNumber(node, "weekly_hours", Slots.toHours(budget.slotCount()));
    Json.putNumber(node, "weekly_km", budget.km());
    Json.putNumber(node, "speed_kmh", budget.speedKmh());
  }

  private static void putWaits(Waits waits, ObjectNode node) {
    Json.putNumber(node, "on_time_share", waits.onTimeShare());
    Json.putNumber(node, "wait_p50_h", waits.medianHours());
    Json.putNumber(node, "wait_p90_h", waits.p90Hours());
  }
}
