package org.vikela.analysis.report;

import java.util.List;

/** A table row or column: its label, and the {@code FigureTemplate} of its cells. */
record Field(String label, String template) {
  static final List<Field> DELIVERY =
      List.of(
          compareShare("Urgent notes shown within 24 h", "urgent_24h"),
          compareShare("Urgent notes shown within 72 h", "urgent_72h"),
          compareShare("Urgent within 24 h, first three days", "first_3d_urgent_24h"),
          compareShare("Routine notes shown before expiry", "routine_before_expiry"),
          compareWait("Urgent wait, median", "urgent_wait_p50"),
          compareWait("Urgent wait, 90th percentile", "urgent_wait_p90"),
          compareWait("Sender sees the receipt, median", "urgent_receipt_p50"));

  static final List<Field> RADIO =
      List.of(
          new Field("Contacts captured", "{contact_capture_ratio:percent}"),
          new Field("Contacts under 30 s captured", "{short_contact_capture_ratio:percent}"),
          new Field("Night contacts captured", "{night_contact_capture_ratio:percent}"),
          new Field("Mean discovery power", "{discovery_mw_mean:number} mW"),
          new Field("Mean transfer power", "{transfer_mw_mean:number} mW"),
          new Field("Radios out of energy", "{exhausted_radio_count:count}"),
          new Field("Control bytes in a median session", "{session_control_bytes_p50:count}"));

  static final List<Field> STORAGE =
      List.of(
          new Field("Peak copies of a note, mean", "{peak_copies_mean:number}"),
          new Field("Titles lost", "{lost_title_count:count} of {title_count:count}"),
          new Field(
              "Titles on 3 devices in 2 villages",
              "{replicated_title_share:percent} after {replication_checkpoint_s:days}"),
          new Field("Requests unmet", "{unmet_request_count:count} of {request_count:count}"),
          new Field(
              "Requests unmet, less popular half of titles",
              "{unpopular_unmet_request_count:count} of {unpopular_request_count:count}"));

  static final List<Field> VILLAGES =
      List.of(
          new Field("Village", "{village:text}"),
          new Field("Urgent notes", "{note_count:count}"),
          compareShare("Within 24 h", "24h"),
          compareShare("Within 72 h", "72h"),
          new Field("Most frequent avoidable delay", "{main_cause:text}"));

  static final List<Field> GATHERINGS =
      List.of(
          new Field("Place", "{place:text}"),
          new Field("Day", "{day:count}"),
          new Field("Devices", "{device_count:count}"),
          new Field("Control's share of bytes", "{control_byte_share:percent}"),
          new Field("Requested data received", "{requested_bytes:gigabytes}"),
          new Field("Requested files completed", "{completed_bytes:gigabytes}"));

  private static Field compareShare(String label, String key) {
    return new Field(
        label, "{" + key + "_share:percent} (oracle {" + key + "_oracle_share:percent})");
  }

  private static Field compareWait(String label, String key) {
    return new Field(label, "{" + key + "_s:hours} (oracle {" + key + "_oracle_s:hours})");
  }
}
