package org.vikela.analysis.report;

import static j2html.TagCreator.div;
import static j2html.TagCreator.each;
import static j2html.TagCreator.h3;
import static j2html.TagCreator.li;
import static j2html.TagCreator.p;
import static j2html.TagCreator.strong;
import static j2html.TagCreator.table;
import static j2html.TagCreator.tbody;
import static j2html.TagCreator.td;
import static j2html.TagCreator.text;
import static j2html.TagCreator.th;
import static j2html.TagCreator.thead;
import static j2html.TagCreator.tr;
import static j2html.TagCreator.ul;

import com.fasterxml.jackson.databind.JsonNode;
import j2html.tags.DomContent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.analysis.figure.LateCause;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.output.Digest;
import org.vikela.analysis.output.FigureTemplate;

/** The tables of a report. */
record ReportTables(List<ReportedRun> runs) {
  DomContent renderVerdicts() {
    List<DomContent> rows =
        Arrays.stream(Rule.values())
            .map(
                rule -> renderRow(rule.getDescription(), run -> renderVerdict(run.summary(), rule)))
            .collect(Collectors.toCollection(ArrayList::new));
    rows.add(renderRow(Digest.EXHAUSTION_RULE, run -> renderExhaustion(run.summary())));
    return div(
        renderTable(rows),
        each(
            runs,
            run ->
                ul(
                    each(
                        listFindings(run.summary()),
                        finding -> li(strong(run.label() + ": "), text(finding))))));
  }

  /** Returns a table with one row per field and one column per run. */
  DomContent renderComparison(List<Field> fields) {
    return renderTable(
        fields.stream()
            .map(
                field ->
                    renderRow(
                        field.label(),
                        run -> td(FigureTemplate.fillTemplate(field.template(), run.summary()))))
            .toList());
  }

  DomContent renderLateCauses() {
    List<DomContent> rows =
        Arrays.stream(LateCause.values())
            .filter(cause -> runs.stream().anyMatch(run -> countLateNotes(run, cause) > 0))
            .sorted(Comparator.comparingLong(cause -> -countLateNotes(runs.get(0), cause)))
            .map(
                cause ->
                    renderRow(
                        "Late because " + cause.getDescription(),
                        run -> td(Long.toString(countLateNotes(run, cause)))))
            .toList();
    return renderTable(rows);
  }

  /** Returns a table of the settings on which the runs differ. */
  DomContent renderDifferingSettings() {
    List<DomContent> rows =
        runs.stream()
            .flatMap(run -> run.summary().path("settings").properties().stream())
            .map(Map.Entry::getKey)
            .distinct()
            .filter(key -> runs.stream().map(run -> getSetting(run, key)).distinct().count() > 1)
            .map(key -> renderRow(key, run -> td(getSetting(run, key))))
            .toList();
    return renderTable(rows);
  }

  /** Returns one table per run, with a row for each element of the array {@code detailsKey}. */
  DomContent renderLists(String detailsKey, List<Field> columns) {
    return each(
        runs,
        run ->
            div()
                .condWith(runs.size() > 1, h3(run.label()))
                .with(renderList(run.details().path(detailsKey), columns)));
  }

  private static DomContent renderList(JsonNode rows, List<Field> columns) {
    if (rows.isEmpty()) {
      return p("None in this run.").withClass("note");
    }
    return table(
        thead(tr(each(columns, column -> th(column.label())))),
        tbody(
            each(
                rows.valueStream().toList(),
                row ->
                    tr(
                        each(
                            columns,
                            column -> td(FigureTemplate.fillTemplate(column.template(), row)))))));
  }

  private DomContent renderTable(List<DomContent> rows) {
    return rows.isEmpty()
        ? text("")
        : table(thead(tr(th(), each(runs, run -> th(run.label())))), tbody().with(rows));
  }

  private DomContent renderRow(String label, Function<ReportedRun, DomContent> cell) {
    return tr(td(label), each(runs, cell));
  }

  private static DomContent renderExhaustion(JsonNode summary) {
    long exhaustedCount = summary.path("exhausted_radio_count").asLong();
    return exhaustedCount > 0
        ? td(exhaustedCount + " exhausted").withClass("failed")
        : renderVerdict(summary, Rule.ENERGY);
  }

  private static DomContent renderVerdict(JsonNode summary, Rule rule) {
    long violationCount =
        summary.path("verdicts").path(rule.ordinal()).path("violation_count").asLong();
    if (violationCount > 0) {
      return td(violationCount + " violations").withClass("failed");
    }
    boolean checked =
        summary.path("history_complete").asBoolean()
            && (rule != Rule.COPIES || summary.path("copy_limit_checked").asBoolean());
    return checked ? td("kept").withClass("passed") : td("partly checked").withClass("incomplete");
  }

  private static List<String> listFindings(JsonNode summary) {
    return Stream.concat(
            summary
                .path("verdicts")
                .valueStream()
                .flatMap(verdict -> verdict.path("examples").valueStream())
                .map(JsonNode::asText),
            Digest.listCaveats(summary).stream())
        .toList();
  }

  private static long countLateNotes(ReportedRun run, LateCause cause) {
    return run.summary().path("late_cause_counts").path(cause.getKey()).asLong();
  }

  private static String getSetting(ReportedRun run, String key) {
    return run.summary().path("settings").path(key).asText();
  }
}
