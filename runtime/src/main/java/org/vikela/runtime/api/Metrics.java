package org.vikela.runtime.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The numbers of the status call in Prometheus's text format. */
final class Metrics {
  private record Metric(String name, String statusPointer, String help) {}

  private static final List<Metric> METRICS =
      List.of(
          new Metric(
              "energy_remaining_joules",
              "/battery/remaining_j",
              "Radio energy left until the next charge"),
          new Metric("energy_budget_joules", "/battery/budget_j", "Radio energy for one charge"),
          new Metric("listening_watts", "/radio/listening_w", "Mean power of the wake cycles"),
          new Metric("links", "/radio/link_count", "Links open or being set up"),
          new Metric("storage_free_bytes", "/storage/free_bytes", "Free flash"),
          new Metric("commits_total", "/storage/commit_count", "Durable commits"),
          new Metric("damaged_items_total", "/damage/entry_count", "Items hit by flash damage"),
          new Metric("lost_items_total", "/damage/lost_item_count", "Items lost to flash damage"),
          new Metric("lost_rows_total", "/damage/lost_row_count", "Damaged rows that were dropped"),
          new Metric("cache_capacity_bytes", "/storage/cache_bytes", "Size of the file store"),
          new Metric("cache_used_bytes", "/storage/cache_used_bytes", "Whole and partial files"),
          new Metric("catalog_titles", "/storage/title_count", "Titles in the catalog"),
          new Metric("files_complete", "/storage/complete_count", "Whole files"),
          new Metric("files_in_custody", "/storage/custody_count", "Files that may not be evicted"),
          new Metric("file_requests_open", "/storage/open_request_count", "Open file requests"),
          new Metric("notes_sent_total", "/queues/outbox_count", "Notes saved by this device"),
          new Metric("inbox_entries_total", "/queues/inbox_count", "Inbox messages and gaps"),
          new Metric("notes_pending", "/queues/pending_count", "Own notes with no outcome yet"),
          new Metric("notes_held_back", "/queues/held_back_count", "Notes behind a missing one"),
          new Metric("notes_relayed", "/queues/relayed_count", "Copies held for other senders"),
          new Metric("notes_urgent", "/queues/urgent_count", "Urgent copies held"),
          new Metric("notes_stored_bytes", "/queues/stored_bytes", "Size of the copies held"),
          new Metric("roster_version", "/roster_version", "Roster entries known"));

  private Metrics() {}

  static Response getMetrics(Request request) {
    JsonNode status = request.getDevice().query(DeviceHandlers::encodeStatus);
    StringBuilder text = new StringBuilder();
    for (Metric metric : METRICS) {
      String name = "vikela_" + metric.name();
      text.append("# HELP " + name + " " + metric.help() + "\n");
      text.append("# TYPE " + name + (name.endsWith("_total") ? " counter\n" : " gauge\n"));
      text.append(name + " " + status.requiredAt(metric.statusPointer()).asText() + "\n");
    }
    text.append("# HELP vikela_protocol_errors_total Links closed for an error\n");
    text.append("# TYPE vikela_protocol_errors_total counter\n");
    for (Map.Entry<String, JsonNode> count : status.required("protocol_errors").properties()) {
      text.append(
          "vikela_protocol_errors_total{cause=\""
              + count.getKey()
              + "\"} "
              + count.getValue()
              + "\n");
    }
    return Response.fromBytes(
        Status.OK, "text/plain; version=0.0.4; charset=utf-8", text.toString().getBytes(UTF_8));
  }
}
