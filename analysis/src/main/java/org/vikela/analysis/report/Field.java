package org.vikela.analysis.report;

import static j2html.TagCreator.div;
import static j2html.TagCreator.each;
import static j2html.TagCreator.small;
import static j2html.TagCreator.span;
import static j2html.TagCreator.text;

import com.fasterxml.jackson.databind.JsonNode;
import j2html.tags.DomContent;
import java.util.List;
import java.util.function.Function;
import org.vikela.analysis.output.FigureTemplate;

/** A table row or column: its label, and the content of its cell for a JSON object. */
record Field(String label, Function<JsonNode, DomContent> renderer) {
  static final List<Field> HEADLINES =
      List.of(
          compareShare("Urgent notes shown within 24 h", "urgent_24h"),
          of(
              "Late urgent notes",
              "{late_urgent_note_count:count}",
              "of {urgent_note_count:count}; {no_route_urgent_note_count:count} had no route in time"),
          of(
              "Worst village, within 24 h",
              "{worst_village_24h_share:share}",
              "{worst_village:text}"),
          of(
              "File requests failed",
              "{failed_request_count:count}",
              "of {total_request_count:count}; {lost_title_count:count} file(s) lost"));

  static final List<Field> DELIVERY =
      List.of(
          compareShare("Urgent notes shown within 2 h", "urgent_2h"),
          compareShare("Urgent notes shown within 6 h", "urgent_6h"),
          compareShare("Urgent notes shown within 24 h", "urgent_24h"),
          compareShare("Urgent notes shown within 72 h", "urgent_72h"),
          compareShare("Urgent within 24 h, first three days", "first_3d_urgent_24h"),
          compareShare("Urgent notes shown before expiry", "urgent_before_expiry"),
          compareShare("Routine notes shown before expiry", "routine_before_expiry"),
          compareWait("Half of the urgent notes are shown after", "urgent_wait_p50"),
          compareWait("Nine in ten are shown after", "urgent_wait_p90"),
          compareWait("Half of their receipts are back after", "urgent_receipt_p50"),
          of(
              "Urgent notes scored",
              "{urgent_note_count:count}",
              "{unscored_urgent_note_count:count} not scored"),
          of(
              "Routine notes scored",
              "{routine_note_count:count}",
              "{unscored_routine_note_count:count} not scored"));

  static final List<Field> RADIO =
      List.of(
          of("Radios that ran flat", "{flat_radio_count:count} of {device_count:count}"),
          of(
              "Radios that were dead or silent",
              "{exhausted_radio_count:count} of {device_count:count}"),
          of("Contacts captured", "{contact_capture_ratio:share}"),
          of("Contacts under 30 s captured", "{short_contact_capture_ratio:share}"),
          of("Night contacts captured", "{night_contact_capture_ratio:share}"),
          of("Mean discovery power", "{discovery_mw_mean:number} mW"),
          of("Mean transfer power", "{transfer_mw_mean:number} mW"),
          of("Control bytes in a median session", "{session_control_bytes_p50:count}"));

  static final List<Field> COPIES =
      List.of(
          of("Peak copies of a note, mean", "{peak_copies_mean:number}"),
          of("Peak copies of a note, highest", "{peak_copies_max:count}"));

  static final List<Field> FILES =
      List.of(
          of("Files lost", "{lost_title_count:count} of {title_count:count}"),
          of(
              "Files on at least 3 devices in 2 villages",
              "{replicated_title_share:share}",
              "after {replication_checkpoint_s:days}"),
          of("Scored requests that failed", "{unmet_request_count:count} of {request_count:count}"),
          of(
              "The same, for the less popular half of files",
              "{unpopular_unmet_request_count:count} of {unpopular_request_count:count}"),
          of(
              "Unscored requests that failed",
              "{unscored_failed_request_count:count} of {unscored_request_count:count}",
              "{open_request_count:count} still open at the end"));

  static final List<Field> FILE_PROBLEMS =
      List.of(
          of("File", "{file_id:text}"),
          of("Problem", "{problem:text}"),
          of("Last copies", "{location:text}"));

  static final List<Field> FAILED_REQUESTS =
      List.of(
          of("File", "{file_id:text}"),
          of(
              "Failed requests",
              "{failed_count:count} of {request_count:count}",
              "{states:text}; {scored_failed_count:count} scored"),
          of("Where", "{villages:text}", "{devices:text}"));

  static final List<Field> ASSIGNMENTS =
      List.of(
          new Field(
              "File",
              row ->
                  text(
                      row.path("file_id").asText()
                          + (row.path("alert").asBoolean() ? " (alert)" : ""))),
          of("Addressees", "{addressee_count:count}"),
          compareShare("Within 24 h", "24h").withBar("24h_share"),
          compareShare("Within 72 h", "72h").withBar("72h_share"),
          of("Nine in ten after", "{wait_p90_s:wait}", "best possible {wait_p90_oracle_s:wait}"));

  static final List<Field> VILLAGES =
      List.of(
          new Field("Village", Field::renderVillage),
          compareShare("Within 24 h", "24h").withBar("24h_share"),
          compareShare("Within 72 h", "72h").withBar("72h_share"),
          of(
              "Late urgent notes",
              "{late_count:count} of {note_count:count}",
              "{no_route_count:count} with no route"),
          of("Main avoidable cause", "", "{main_cause:text}"));

  static final List<Field> GATHERINGS =
      List.of(
          of("Place", "{place:text}, day {day:count}"),
          of("Devices", "{device_count:count}"),
          of("Control's share of bytes", "{control_byte_share:share}"),
          of("Requested data received", "{requested_bytes:megabytes}"),
          of("Requested files completed", "{completed_bytes:megabytes}"));

  static final List<Field> LINKS =
      List.of(
          of("Link", "{sender:text} → {receiver:text}"),
          of("Channel", "{channel:text}", "{bits_per_s:count} bit/s"),
          of(
              "Sender on the air",
              "{air_share:percent}",
              "{max_hour_share:percent} in its busiest hour"),
          of("Frames", "{frame_count:count}"),
          of("Heard", "{heard_share:share}", "{collided_share:share} collided")
              .withBar("heard_share"));

  /** Returns a field whose cell is a {@link FigureTemplate}. */
  static Field of(String label, String template) {
    return new Field(label, object -> text(FigureTemplate.fillTemplate(template, object)));
  }

  /** Returns a field whose cell ends with {@code detailTemplate} in small print. */
  static Field of(String label, String template, String detailTemplate) {
    return new Field(
        label,
        object ->
            each(
                text(FigureTemplate.fillTemplate(template, object) + " "),
                small(FigureTemplate.fillTemplate(detailTemplate, object))));
  }

  DomContent renderCell(JsonNode object) {
    return renderer.apply(object);
  }

  Field withBar(String shareKey) {
    return new Field(
        label,
        object ->
            each(
                renderCell(object),
                div(div()
                        .withStyle(
                            FigureTemplate.fillTemplate("width:{" + shareKey + ":share}", object)))
                    .withClass("share-bar")));
  }

  private static DomContent renderVillage(JsonNode village) {
    return span(village.path("village").asText() + " ")
        .condWith(village.path("cut_off").asBoolean(), span("cut off").withClass("failed"));
  }

  private static Field compareShare(String label, String key) {
    return of(label, "{" + key + "_share:share}", "best possible {" + key + "_oracle_share:share}");
  }

  private static Field compareWait(String label, String key) {
    Field wait = of(label, "{" + key + "_s:wait}", "best possible {" + key + "_oracle_s:wait}");
    return new Field(
        label,
        summary ->
            summary.path("urgent_note_count").asLong() > 0 ? wait.renderCell(summary) : text("-"));
  }
}
