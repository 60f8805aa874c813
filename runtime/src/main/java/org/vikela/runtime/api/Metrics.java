package org.vikela.runtime.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Route;
import org.vikela.runtime.http.Status;

/** The numbers of the status call in Prometheus's text format. */
public final class Metrics {
  private record StatusMetric(String name, String statusPointer, String help) {}

  private static final List<StatusMetric> METRICS =
      List.of(
          new StatusMetric(
              "energy_remaining_joules",
              "/battery/remaining_j",
              "Radio energy left until the next charge"),
          new StatusMetric(
              "energy_budget_joules", "/battery/budget_j", "Radio energy for one charge"),
          new StatusMetric(
              "listening_watts", "/radio/listening_w", "Mean power of the wake cycles"),
          new StatusMetric("links", "/radio/link_count", "Links open or being set up"),
          new StatusMetric(
              "uplink_sessions", "/uplink/session_count", "Open uplinks, dialled or accepted"),
          new StatusMetric(
              "data_used_bytes", "/uplink/used_bytes", "Billed bytes in the last 30 days"),
          new StatusMetric("data_budget_bytes", "/uplink/budget_bytes", "Limit on those bytes"),
          new StatusMetric("storage_free_bytes", "/storage/free_bytes", "Free flash"),
          new StatusMetric("commits_total", "/storage/commit_count", "Durable commits"),
          new StatusMetric(
              "damaged_items_total", "/damage/entry_count", "Items hit by flash damage"),
          new StatusMetric(
              "lost_items_total", "/damage/lost_item_count", "Items lost to flash damage"),
          new StatusMetric(
              "lost_rows_total", "/damage/lost_row_count", "Damaged rows that were dropped"),
          new StatusMetric(
              "cache_capacity_bytes", "/storage/cache_bytes", "Size of the file store"),
          new StatusMetric(
              "cache_used_bytes", "/storage/cache_used_bytes", "Whole and partial files"),
          new StatusMetric("catalog_titles", "/storage/title_count", "Titles in the catalog"),
          new StatusMetric("files_complete", "/storage/complete_count", "Whole files"),
          new StatusMetric(
              "files_in_custody", "/storage/custody_count", "Files that may not be evicted"),
          new StatusMetric(
              "file_requests_open", "/storage/open_request_count", "Open file requests"),
          new StatusMetric(
              "notes_sent_total", "/queues/outbox_count", "Notes saved by this device"),
          new StatusMetric("inbox_entries_total", "/queues/inbox_count", "Inbox messages and gaps"),
          new StatusMetric(
              "notes_pending", "/queues/pending_count", "Own notes with no outcome yet"),
          new StatusMetric(
              "notes_held_back", "/queues/held_back_count", "Notes behind a missing one"),
          new StatusMetric(
              "notes_relayed", "/queues/relayed_count", "Copies held for other senders"),
          new StatusMetric("notes_urgent", "/queues/urgent_count", "Urgent copies held"),
          new StatusMetric("notes_stored_bytes", "/queues/stored_bytes", "Size of the copies held"),
          new StatusMetric("roster_version", "/roster_version", "Roster entries known"));

  private Metrics() {}

  /** Returns the route, which also serves the {@code hostMetrics}. */
  public static Route createRoute(Supplier<List<Metric>> hostMetrics) {
    return new Route("GET", "/metrics", request -> getMetrics(request, hostMetrics.get()));
  }

  private static Response getMetrics(Request request, List<Metric> hostMetrics) {
    JsonNode status = request.getDevice().query(DeviceHandlers::encodeStatus);
    StringBuilder text = new StringBuilder();
    for (StatusMetric metric : METRICS) {
      appendMetric(
          text, metric.name(), status.requiredAt(metric.statusPointer()).asText(), metric.help());
    }
    hostMetrics.forEach(
        metric -> appendMetric(text, metric.name(), metric.value().toString(), metric.help()));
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

  private static void appendMetric(StringBuilder text, String suffix, String value, String help) {
    String name = "vikela_" + suffix;
    text.append("# HELP " + name + " " + help + "\n");
    text.append("# TYPE " + name + (name.endsWith("_total") ? " counter\n" : " gauge\n"));
    text.append(name + " " + value + "\n");
  }
}
