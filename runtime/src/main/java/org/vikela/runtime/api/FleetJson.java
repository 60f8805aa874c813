package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.fleet.DeviceHealth;
import org.vikela.core.fleet.DeviceReport;
import org.vikela.core.fleet.VillageStatus;
import org.vikela.core.identity.Enrolment;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.OutboxSummary;
import org.vikela.runtime.http.Json;

/** The objects of {@code GET /v1/fleet}. A value that is not known is omitted. */
final class FleetJson {
  private FleetJson() {}

  static String formatId(AssignedItem item) {
    return MessageIds.format(item.key());
  }

  static ObjectNode encodeVillage(VillageStatus village) {
    ObjectNode json =
        Json.createObject()
            .put("village", village.getName())
            .put("state", Json.formatEnum(village.getState()))
            .put("device_count", village.getDevices().size());
    ObjectNode counts = json.putObject("state_counts");
    for (VillageStatus.DeviceState state : VillageStatus.DeviceState.values()) {
      counts.put(Json.formatEnum(state), village.countDevices(state));
    }
    putSeconds(json, "heard_age_s", village.getAgeMicros());
    if (village.getAgeMicros() != null) {
      json.put("heard_age_uncertain", village.isAgeUncertain());
    }
    putSeconds(json, "report_delay_s", village.getTransitMicros());
    putOutbox(json, village.summarizeOutboxes());
    return json;
  }

  /** Also states whether the device has {@code selected}, if that is assigned to its village. */
  static ObjectNode encodeDevice(
      DeviceReport report, VillageStatus village, @Nullable AssignedItem selected) {
    Enrolment enrolment = report.member().enrolment();
    ObjectNode json =
        Json.createObject()
            .put("device_id", enrolment.deviceId())
            .put("name", enrolment.name())
            .put("village", village.getName())
            .put("state", Json.formatEnum(village.getDeviceState(report)));
    DeviceReport.Observation latest = report.latest();
    if (latest != null) {
      DeviceHealth health = latest.health();
      putSeconds(json, "heard_age_s", latest.age().minimumMicros());
      json.put("heard_age_uncertain", latest.age().isUncertain());
      putSeconds(json, "report_delay_s", latest.transitMicros());
      if (health.batteryPercent() != null) {
        json.put("battery_percent", health.batteryPercent());
      }
      putSeconds(json, "outage_s", health.outageMicros() == 0 ? null : health.outageMicros());
      putOutbox(json, latest.getOutbox());
      json.put("relayed_count", health.relayedCount())
          .put("version", health.release())
          .put("roster_version", health.rosterVersion());
    }
    if (selected != null && isAssigned(selected, village)) {
      json.put("received", report.holdings().hasReceived(selected));
      if (selected.fileId() == null) {
        json.put("opened", report.holdings().hasOpened(selected));
      }
    }
    return json;
  }

  /** Lists the villages of the item's audience, those with the lowest share of holders first. */
  static ObjectNode encodeAssignment(AssignedItem item, List<VillageStatus> villages) {
    ObjectNode json =
        Json.createObject()
            .put("id", formatId(item))
            .put("kind", item.fileId() == null ? "alert" : "title")
            .put("label", item.label());
    if (item.fileId() != null) {
      json.put("sha256", item.fileId().toHex());
    }
    List<ObjectNode> rows = new ArrayList<>();
    List<DeviceReport> audience = new ArrayList<>();
    for (VillageStatus village : villages) {
      if (isAssigned(item, village)) {
        rows.add(
            putCounts(
                Json.createObject().put("village", village.getName()), item, village.getDevices()));
        audience.addAll(village.getDevices());
      }
    }
    String field = item.fileId() == null ? "opened_count" : "received_count";
    rows.sort(
        Comparator.comparingDouble(
            row -> row.path(field).asDouble() / row.path("device_count").asDouble()));
    putCounts(json, item, audience).putArray("villages").addAll(rows);
    return json;
  }

  private static boolean isAssigned(AssignedItem item, VillageStatus village) {
    return item.assignedTo().everyone() || item.assignedTo().villages().contains(village.getName());
  }

  private static ObjectNode putCounts(
      ObjectNode json, AssignedItem item, List<DeviceReport> devices) {
    json.put("device_count", devices.size())
        .put(
            "received_count",
            devices.stream().filter(device -> device.holdings().hasReceived(item)).count());
    return item.fileId() != null
        ? json
        : json.put(
            "opened_count",
            devices.stream().filter(device -> device.holdings().hasOpened(item)).count());
  }

  private static void putOutbox(ObjectNode json, OutboxSummary outbox) {
    json.put("pending_count", outbox.pendingCount())
        .put("urgent_pending_count", outbox.urgentCount())
        .put("urgent_failed_count", outbox.failedUrgentCount())
        .put("urgent_unseen_count", outbox.unseenCount());
    putSeconds(json, "oldest_pending_s", outbox.pendingCount() == 0 ? null : outbox.oldestMicros());
    putSeconds(json, "receipt_delay_s", outbox.receiptDelayMicros());
  }

  private static void putSeconds(ObjectNode json, String name, @Nullable Long micros) {
    if (micros != null) {
      json.put(name, micros / Micros.SECOND);
    }
  }
}
