package org.vikela.analysis.report;

import static j2html.TagCreator.each;
import static j2html.TagCreator.h3;
import static j2html.TagCreator.text;
import static org.vikela.analysis.report.HtmlPage.renderColumns;
import static org.vikela.analysis.report.HtmlPage.renderNote;
import static org.vikela.analysis.report.HtmlPage.renderSection;

import j2html.tags.DomContent;
import java.nio.file.Path;
import java.util.List;
import org.vikela.analysis.figure.NoteFigures;

/** Writes {@code report.html}, which has no script and loads nothing. */
public final class HtmlReport {
  public static final String FILE_NAME = "report.html";

  private final ReportTables tables;
  private final ReportCharts charts;

  private HtmlReport(List<ReportedRun> runs) {
    tables = new ReportTables(runs);
    charts = new ReportCharts(runs);
  }

  /** Writes {@code runs}, which are not empty, side by side, and returns the file. */
  public static Path writeReport(List<ReportedRun> runs, Path outputDirectory) {
    HtmlReport report = new HtmlReport(runs);
    return HtmlPage.writePage(
        outputDirectory.resolve(FILE_NAME),
        "Vikela report: "
            + (runs.size() == 1 ? runs.get(0).label() : runs.size() + " runs compared"),
        renderSection(
            "Summary",
            "",
            new ReportOverview(runs).renderOverview(),
            renderNote(
                "“Best possible” is the oracle: what people's movements allow with unlimited"
                    + " copies and radios that never sleep. Radio and battery figures come from a"
                    + " model, not from handsets.")),
        report.renderNoteSections(),
        report.renderLinkSection(),
        report.renderAssignmentSection(),
        report.renderFileSection(),
        renderSection(
            "Promises",
            "Checked against everything that each device wrote to its flash. A crash must lose"
                + " nothing, but no promise can cover data whose only disk is wiped.",
            report.tables.renderVerdicts()),
        report.renderCostSections());
  }

  private DomContent renderNoteSections() {
    return each(
        renderSection(
            "How long notes wait",
            "Only scored notes count: those sent after the warm-up that expire before the run"
                + " ends. A refused or undelivered note counts as never shown.",
            renderColumns(
                charts.renderWaits("Urgent notes", NoteFigures.URGENT),
                charts.renderWaits("Routine notes", NoteFigures.ROUTINE)),
            tables.renderComparison(Field.DELIVERY)),
        renderSection(
            "Worst-served villages",
            "Every village that sent a scored urgent note is ranked: first those that are cut off"
                + " (most of their urgent notes have no route before they expire), then by the"
                + " share shown within 24 h.",
            tables.renderLists("worst_villages", "ranked_village_count", Field.VILLAGES)),
        renderSection(
            "Why urgent notes were late",
            "Late means not shown within 24 h. A note with no route in time needs more contacts,"
                + " such as a courier's visit; no setting can help it. An avoidable one had a"
                + " route that the handsets missed.",
            tables.renderLateCauses()));
  }

  private DomContent renderLinkSection() {
    if (tables.runs().stream().noneMatch(run -> run.summary().has("modem_count"))) {
      return text("");
    }
    return renderSection(
        "Narrowband links",
        "Each direction that carried a frame, the busiest sender first. Where a sender's busiest"
            + " hour is near the duty cycle, notes waited for airtime. link_results.csv has every row.",
        tables.renderLists("busiest_links", "narrowband_link_count", Field.LINKS));
  }

  private DomContent renderAssignmentSection() {
    if (tables.runs().stream().noneMatch(run -> run.summary().has("assignments"))) {
      return text("");
    }
    return renderSection(
        "Alerts and assigned files",
        "The share of each file's addressees who had it whole after its publication: alerts first, then the lowest share.",
        tables.renderLists("worst_assignments", "assignment_count", Field.ASSIGNMENTS));
  }

  private DomContent renderFileSection() {
    return renderSection(
        "Files",
        "A request is scored if it was made after the warm-up and expires before the run ends."
            + " The lists include unscored requests; file_problems.csv and failed_requests.csv"
            + " have every row.",
        tables.renderComparison(Field.FILES),
        h3("Files lost or at risk"),
        tables.renderLists("file_problems", "problem_title_count", Field.FILE_PROBLEMS),
        h3("Failed requests"),
        tables.renderLists("failed_requests", "failed_request_title_count", Field.FAILED_REQUESTS));
  }

  private DomContent renderCostSections() {
    return each(
        renderSection(
            "Battery",
            "A radio that runs flat has had to cut back its listening or transfers, so it can miss"
                + " contacts although it stays within its budget.",
            charts.renderEnergy(),
            tables.renderComparison(Field.RADIO)),
        renderSection(
            "Copies",
            "Each copy costs flash and energy on somebody's handset.",
            renderColumns(charts.renderCopies(), charts.renderReplicas()),
            tables.renderComparison(Field.COPIES)),
        renderSection(
            "Market airtime",
            "The largest gatherings. Devices in range of each other share the airtime.",
            tables.renderLists("largest_gatherings", "gathering_count", Field.GATHERINGS)));
  }
}
