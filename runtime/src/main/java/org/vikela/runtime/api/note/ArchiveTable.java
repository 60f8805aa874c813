package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.runtime.api.common.SpreadsheetWriter;
import org.vikela.runtime.http.Json;

/** Writes notes as CSV that a spreadsheet opens as text in the right encoding. */
final class ArchiveTable implements Closeable {
  /** A cell of Excel holds 32,767 characters. */
  private static final int MAX_CELL_LENGTH = 32_000;

  private final List<String> fields;
  private final NoteTexts texts;
  private final SpreadsheetWriter csv;

  /**
   * Writes the header: {@code fields} of each note's JSON, then its text, attachments and status.
   */
  ArchiveTable(OutputStream output, List<String> fields, NoteTexts texts) throws IOException {
    this.fields = fields;
    this.texts = texts;
    csv = new SpreadsheetWriter(output);
    writeRow(
        formatRow(
            fields.stream().map(field -> field.replace('/', '_')),
            "text",
            "attachments",
            "status",
            "instructions",
            "follow_up_date"));
  }

  List<String> formatNote(ArchivedNote note) {
    return formatRow(
        fields.stream().map(field -> note.json().at("/" + field).asText("")),
        note.content() == null ? "" : texts.describeContent(note.content()),
        note.attachments().items().stream()
            .map(
                item -> ArchivedNote.getFileName(item) + " (" + Json.formatEnum(item.state()) + ")")
            .collect(Collectors.joining("\n")),
        note.json().at("/status/state").asText(),
        joinStatements(note, "instructions"),
        joinStatements(note, "follow_up_date"));
  }

  /** Returns {@code field} of each valid statement that has it. */
  private static String joinStatements(ArchivedNote note, String field) {
    List<String> values = new ArrayList<>();
    for (JsonNode statement : note.json().at("/status/statements")) {
      if (statement.has(field) && !statement.has("replaced_by")) {
        values.add(statement.path(field).asText());
      }
    }
    return String.join("\n", values);
  }

  void writeRow(List<String> cells) throws IOException {
    csv.writeRow(cells.stream());
  }

  @Override
  public void close() throws IOException {
    csv.close();
  }

  private static List<String> formatRow(Stream<String> values, String... lastCells) {
    return Stream.concat(values, Stream.of(lastCells))
        .map(ArchiveTable::truncateCell)
        .collect(Collectors.toList());
  }

  private static String truncateCell(String text) {
    return text.length() <= MAX_CELL_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(MAX_CELL_LENGTH, -1))
            + " [see the body's file]";
  }
}
