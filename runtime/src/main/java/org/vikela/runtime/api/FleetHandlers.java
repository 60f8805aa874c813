package org.vikela.runtime.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.file.model.AssignedItem;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.FileInfo;
import org.vikela.core.fleet.DeviceReport;
import org.vikela.core.fleet.VillageStatus;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.kernel.Micros;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.api.common.SpreadsheetWriter;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/**
 * The fleet as JSON and CSV. Reports are read a page at a time, so that the device keeps running.
 */
final class FleetHandlers {
  static final String CSV_PATH = "/v1/fleet/csv";

  private static final int PAGE_ENTRY_COUNT = 500;
  private static final long HEAP_BYTES_PER_DEVICE = 600;
  private static final List<String> CSV_COLUMNS =
      List.of(
          "device_id",
          "name",
          "village",
          "state",
          "heard_age_s",
          "heard_age_uncertain",
          "report_delay_s",
          "battery_percent",
          "pending_count",
          "urgent_pending_count",
          "oldest_pending_s",
          "relayed_count",
          "receipt_delay_s",
          "version",
          "roster_version",
          "received",
          "opened",
          "urgent_failed_count",
          "outage_s",
          "urgent_unseen_count");

  private final DeviceAccess device;
  private final String headquartersId;
  private final JsonNode rosterConflicts;
  private final long thresholdMicros;
  private final List<VillageStatus> villages;
  private final List<AssignedItem> assignments;
  private final @Nullable AssignedItem selected;

  private FleetHandlers(Request request) throws IOException {
    Fields query = request.parseQuery();
    device = request.getDevice();
    thresholdMicros =
        query.findMicros("threshold_s").orElse(VillageStatus.DEFAULT_THRESHOLD_MICROS);
    headquartersId =
        device.query(services -> services.fleet().getHeadquarters().enrolment().deviceId());
    rosterConflicts =
        device.query(services -> RosterJson.encodeConflicts(services.membership().getRoster()));
    List<VillageStatus> all = VillageStatus.assessVillages(readReports(request), thresholdMicros);
    villages = query.findText("village").map(name -> List.of(selectVillage(all, name))).orElse(all);
    assignments = new ArrayList<>(device.query(services -> services.files().listAssignedItems()));
    assignments.sort(Comparator.comparing(item -> item.fileId() == null ? "" : item.label()));
    selected = query.findText("assignment").map(name -> selectAssignment(name)).orElse(null);
  }

  static Response getFleet(Request request) throws IOException {
    FleetHandlers fleet = new FleetHandlers(request);
    return Response.streamJsonObject(json -> fleet.writeJson(json, request.appendKey(CSV_PATH)));
  }

  static boolean mayReadCsv(Request request) {
    return request.mayReadPath(CSV_PATH);
  }

  static Response exportCsv(Request request) throws IOException {
    return new Response(Status.OK, Response.UNKNOWN_LENGTH, new FleetHandlers(request)::writeCsv)
        .setHeader("Content-Type", "text/csv; charset=utf-8")
        .setHeader("Content-Disposition", "attachment; filename=\"vikela-fleet.csv\"");
  }

  private static List<DeviceReport> readReports(Request request) throws IOException {
    DeviceAccess device = request.getDevice();
    int memberCount = device.query(services -> services.membership().listMembers().size());
    request.exchange().heap().reserveBytes(memberCount * HEAP_BYTES_PER_DEVICE);
    List<DeviceReport> reports = new ArrayList<>();
    for (int start = 0; start < memberCount; start += PAGE_ENTRY_COUNT) {
      int offset = start;
      reports.addAll(
          device.query(services -> services.fleet().listReports(offset, PAGE_ENTRY_COUNT)));
    }
    return reports;
  }

  private static VillageStatus selectVillage(List<VillageStatus> villages, String name) {
    return villages.stream()
        .filter(
            village ->
                Names.getComparisonKey(village.getName()).equals(Names.getComparisonKey(name)))
        .findFirst()
        .orElseThrow(
            () ->
                new HttpException(
                    Status.NOT_FOUND, "village '" + name + "' has no device in the roster"));
  }

  private AssignedItem selectAssignment(String name) {
    List<AssignedItem> matches = new ArrayList<>();
    for (AssignedItem item : assignments) {
      if (Names.getComparisonKey(name).equals(Names.getComparisonKey(item.label()))
          || name.equalsIgnoreCase(FleetJson.formatId(item))
          || (item.fileId() != null && name.equalsIgnoreCase(item.fileId().toHex()))) {
        matches.add(item);
      }
    }
    if (matches.isEmpty()) {
      List<FileInfo> files = device.query(services -> services.files().listFiles());
      String key = Names.getComparisonKey(name);
      Set<FileId> exactIds = findTitleIds(files, key::equals);
      Set<FileId> ids =
          exactIds.isEmpty()
              ? findTitleIds(files, nameKey -> nameKey.endsWith("/" + key))
              : exactIds;
      assignments.stream().filter(item -> ids.contains(item.fileId())).forEach(matches::add);
    }
    if (matches.isEmpty()) {
      throw new HttpException(
          Status.NOT_FOUND,
          "assignment '" + name + "' is neither an assigned title nor an active alert");
    } else if (matches.size() > 1) {
      throw HttpException.createBadRequest(
          "assignment '"
              + name
              + "' is ambiguous; give one id of "
              + matches.stream().map(FleetJson::formatId).collect(Collectors.joining(", ")));
    }
    return matches.get(0);
  }

  /** Returns the titles with a live name whose comparison key {@code filter} accepts. */
  private static Set<FileId> findTitleIds(List<FileInfo> files, Predicate<String> filter) {
    return files.stream()
        .filter(
            file ->
                file.state().isLive()
                    && file.listing() != null
                    && filter.test(Names.getComparisonKey(file.listing().name())))
        .map(FileInfo::id)
        .collect(Collectors.toSet());
  }

  private void writeJson(JsonGenerator json, String csvPath) throws IOException {
    json.writeStringField("headquarters", headquartersId);
    json.writeNumberField("threshold_s", thresholdMicros / Micros.SECOND);
    json.writeStringField("csv_path", csvPath);
    json.writeFieldName("roster_conflicts");
    json.writeTree(rosterConflicts);
    writeArray(json, "villages", villages.stream().map(FleetJson::encodeVillage));
    writeArray(
        json,
        "assignments",
        assignments.stream()
            .map(
                item ->
                    FleetJson.encodeAssignment(item, villages)
                        .put("selected", item.equals(selected))));
    json.writeArrayFieldStart("devices");
    for (VillageStatus village : villages) {
      for (DeviceReport report : village.getDevices()) {
        ObjectNode row = FleetJson.encodeDevice(report, village, selected);
        DeviceReport.Observation latest = report.latest();
        if (latest != null && !latest.health().gateways().isEmpty()) {
          GatewayJson.putReports(
              row.putArray("modems"), latest.health().gateways(), this::findDeviceId);
        }
        json.writeTree(row);
      }
    }
    json.writeEndArray();
  }

  /** Returns the id of a roster index, or the index if this device's roster lacks it. */
  private String findDeviceId(int index) {
    return device.query(
        services -> {
          Member member = services.membership().findMember(index);
          return member == null ? "#" + index : member.enrolment().deviceId();
        });
  }

  private static void writeArray(JsonGenerator json, String name, Stream<ObjectNode> elements)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (Iterator<ObjectNode> iterator = elements.iterator(); iterator.hasNext(); ) {
      json.writeTree(iterator.next());
    }
    json.writeEndArray();
  }

  private void writeCsv(OutputStream output) throws IOException {
    try (SpreadsheetWriter csv = new SpreadsheetWriter(CloseShieldOutputStream.wrap(output))) {
      csv.writeRow(CSV_COLUMNS.stream());
      for (VillageStatus village : villages) {
        for (DeviceReport report : village.getDevices()) {
          JsonNode row = FleetJson.encodeDevice(report, village, selected);
          csv.writeRow(CSV_COLUMNS.stream().map(column -> row.path(column).asText("")));
        }
      }
    }
  }
}
