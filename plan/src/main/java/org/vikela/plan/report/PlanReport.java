package org.vikela.plan.report;

import static j2html.TagCreator.article;
import static j2html.TagCreator.caption;
import static j2html.TagCreator.div;
import static j2html.TagCreator.each;
import static j2html.TagCreator.h3;
import static j2html.TagCreator.li;
import static j2html.TagCreator.ol;
import static j2html.TagCreator.p;
import static j2html.TagCreator.strong;
import static j2html.TagCreator.styleWithInlineFile;
import static j2html.TagCreator.table;
import static j2html.TagCreator.tbody;
import static j2html.TagCreator.td;
import static j2html.TagCreator.text;
import static j2html.TagCreator.th;
import static j2html.TagCreator.tr;
import static j2html.TagCreator.ul;
import static org.vikela.analysis.report.HtmlPage.renderColumns;
import static org.vikela.analysis.report.HtmlPage.renderNote;
import static org.vikela.analysis.report.HtmlPage.renderSection;
import static org.vikela.analysis.report.HtmlPage.renderTile;
import static org.vikela.analysis.report.HtmlPage.renderTiles;

import j2html.tags.DomContent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.vikela.analysis.report.HtmlPage;
import org.vikela.plan.programme.Assumption;
import org.vikela.plan.programme.Courier;
import org.vikela.plan.programme.Programme;
import org.vikela.plan.programme.Round;
import org.vikela.plan.programme.Slots;
import org.vikela.plan.search.Change;
import org.vikela.plan.search.Plan;

/** Writes {@code report.html}, which has no script and loads nothing. */
public final class PlanReport {
  private final Plan plan;
  private final Programme programme;
  private final Simulations simulations;
  private final Wording wording;
  private final SiteMap map;

  public PlanReport(Plan plan, Simulations simulations) {
    this.plan = plan;
    this.simulations = simulations;
    programme = plan.programme();
    wording = new Wording(plan);
    map = new SiteMap(programme);
  }

  /** Returns the written file. */
  public Path writeFile(Path outputDirectory) {
    PlanTables tables = new PlanTables(plan, wording);
    return HtmlPage.writePage(
        outputDirectory.resolve("report.html"),
        "Plan for " + programme.name(),
        styleWithInlineFile("/org/vikela/plan/report/plan.css"),
        renderSummary(),
        renderChanges(),
        renderSection(
            "Without a budget",
            "If nothing can be added, make these changes instead. No courier works more hours or kilometres a week.",
            renderSteps(plan.free().steps(), 0)),
        tables.renderRollouts(simulations),
        renderSection(
            "Map",
            map.describeSymbols(),
            renderColumns(renderMap(plan.present()), renderMap(plan.full())),
            SiteMap.renderLegend()),
        tables.renderVillages(),
        tables.renderSimulations(simulations),
        tables.renderRules(),
        tables.renderAssumptions(),
        renderTimetables("Timetables", plan.full()),
        renderTimetables("Timetables without a budget", plan.free()));
  }

  private DomContent renderSummary() {
    return renderSection(
        "Referrals in time",
        "The share of referrals that can reach their clinic or hospital within 24 hours, if every contact is used."
            + " Real handsets deliver fewer, as the simulations show. All figures come from a model of people's"
            + " movements, with the assumptions below.",
        renderTiles(
            plan.listVariants().stream().map(this::renderVariantTile).toArray(DomContent[]::new)),
        p(
            "Together the changes remove "
                + Math.round(100 * plan.computeRemovedShare(plan.full()))
                + "% of today's late referrals. Free changes alone, with no budget, remove "
                + Math.round(100 * plan.computeRemovedShare(plan.free()))
                + "%."),
        each(wording.listWarnings(simulations), warning -> p(warning).withClass("incomplete")));
  }

  private DomContent renderVariantTile(Plan.Variant variant) {
    return renderTile(
        Math.round(100 * variant.getOnTimeShare()) + "%",
        wording.nameVariant(variant)
            + (simulations.isEmpty()
                ? ""
                : "\nSimulated: "
                    + Wording.formatShares(
                        simulations.listRuns(variant), Simulations.Run::onTimeShare)));
  }

  private DomContent renderChanges() {
    int bestCount = plan.best().steps().size();
    List<DomContent> content = new ArrayList<>(List.of(renderSteps(plan.best().steps(), 0)));
    if (plan.full().steps().size() > bestCount) {
      content.add(h3("Then, at no further cost"));
      content.add(renderSteps(plan.full().steps(), bestCount));
    }
    if (!plan.additions().isEmpty()) {
      content.add(h3("The best next addition of each kind"));
      content.add(ul(each(plan.additions(), this::renderStep)).withClass("changes"));
    }
    return renderSection(
        "Changes",
        "A point is one more of every 100 referrals in time. Each gain assumes the changes above it.",
        content.toArray(DomContent[]::new));
  }

  private DomContent renderSteps(List<Plan.Step> steps, int firstIndex) {
    if (steps.isEmpty()) {
      return p("The search found no such change that helps.");
    }
    return ol(each(steps.subList(firstIndex, steps.size()), this::renderStep))
        .withClass("changes")
        .attr("start", firstIndex + 1);
  }

  private DomContent renderStep(Plan.Step step) {
    return li(
        p(strong(wording.nameChange(step.change()) + ": "), text(wording.describeGain(step))),
        each(wording.describeChange(step.change()), HtmlPage::renderNote));
  }

  private DomContent renderMap(Plan.Variant variant) {
    return map.renderVariant(variant, wording.nameVariant(variant));
  }

  private DomContent renderTimetables(String heading, Plan.Variant variant) {
    List<DomContent> timetables = new ArrayList<>();
    for (int index = 0; index < variant.steps().size(); index++) {
      Change change = variant.steps().get(index).change();
      if (change.carrier() instanceof Courier courier) {
        timetables.add(
            article(
                    h3(
                        (index + 1)
                            + ". "
                            + courier.name()
                            + ", from "
                            + programme.getSiteName(courier.getHome())),
                    renderNote(wording.describeWorkload(courier)),
                    renderColumns(
                        div(each(courier.rounds(), this::renderRound)).withClass("rounds"),
                        map.renderCourier(courier)))
                .withClass("timetable"));
      }
    }
    if (timetables.isEmpty()) {
      return text("");
    }
    return renderSection(
        heading,
        "Be at each stop at the time shown, and stay "
            + programme.assumptions().getInteger(Assumption.COURIER_STOP_MINUTES)
            + " minutes beside the lead worker, and any clinic or relay.",
        timetables.toArray(DomContent[]::new));
  }

  private DomContent renderRound(Round round) {
    return table(
        caption(String.join(", ", round.weekdays().listNames())),
        tbody(
            each(
                round.stops(),
                stop ->
                    tr(
                        th(Slots.formatTime(stop.slot())).withScope("row"),
                        td(programme.getSiteName(stop.site()) + " (" + (stop.site() + 1) + ")")))));
  }
}
