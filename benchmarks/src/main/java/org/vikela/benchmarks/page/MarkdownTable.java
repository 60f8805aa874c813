package org.vikela.benchmarks.page;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** A Markdown table under construction. */
final class MarkdownTable {
  private final List<String> lines = new ArrayList<>();

  MarkdownTable(List<String> headings) {
    addRow(headings);
    addRow(Collections.nCopies(headings.size(), "---"));
  }

  void addRow(List<String> cells) {
    lines.add("| " + String.join(" | ", cells) + " |");
  }

  void addRow(String label, Stream<String> cells) {
    addRow(Stream.concat(Stream.of(label), cells).toList());
  }

  @Override
  public String toString() {
    return String.join("\n", lines);
  }
}
