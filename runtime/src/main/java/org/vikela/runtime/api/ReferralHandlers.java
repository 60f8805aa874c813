package org.vikela.runtime.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.time.YearMonth;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.vikela.core.fleet.MonthlyFigure;
import org.vikela.core.fleet.ReferralHistory;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Names;
import org.vikela.core.message.api.Months;
import org.vikela.core.message.api.ReferralCounts;
import org.vikela.runtime.api.common.SpreadsheetWriter;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The monthly figure of referrals as JSON and CSV. It reads the devices a page at a time. */
final class ReferralHandlers {
  static final String CSV_PATH = "/v1/fleet/referrals/csv";

  private static final int PAGE_ENTRY_COUNT = 500;
  private static final int MONTHS_PER_YEAR = 12;

  private static final List<String> CSV_COLUMNS =
      Stream.of(
              Stream.of("month", "village"),
              Stream.of(ReferralCounts.Counter.values()).map(Json::formatEnum),
              Stream.of("device_count", "missing_count", "missing_devices"))
          .flatMap(columns -> columns)
          .collect(Collectors.toList());

  private final MonthlyFigure figure;
  private final List<Integer> months;
  private final Optional<String> villageKey;

  private ReferralHandlers(Request request) {
    Fields query = request.parseQuery();
    Optional<Integer> month = query.findText("month").map(ReferralHandlers::parseMonth);
    DeviceAccess device = request.getDevice();
    MonthlyFigure sums =
        new MonthlyFigure(
            Months.getMonth(device.query(services -> services.status().getReading().wallMillis())));
    int memberCount = device.query(services -> services.membership().listMembers().size());
    for (int start = 0; start < memberCount; start += PAGE_ENTRY_COUNT) {
      int offset = start;
      device
          .query(services -> services.fleet().listReferrals(offset, PAGE_ENTRY_COUNT))
          .forEach(sums::addDevice);
    }
    figure = sums;
    months = month.map(List::of).orElseGet(sums::listMonths);
    villageKey = query.findText("village").map(Names::getComparisonKey);
    if (month.isPresent() && sums.getVillages(month.get()).isEmpty()) {
      throw HttpException.createBadRequest(
          "month must be one of the last "
              + ReferralHistory.MONTH_COUNT
              + ", got "
              + formatMonth(month.get()));
    } else if (streamVillages(months.get(0)).noneMatch(row -> true)) {
      throw new HttpException(
          Status.NOT_FOUND,
          "village '" + query.findText("village").orElse("") + "' has no device in the roster");
    }
  }

  static Response getReferrals(Request request) {
    ReferralHandlers handlers = new ReferralHandlers(request);
    return Response.streamJsonObject(json -> handlers.writeJson(json, request.appendKey(CSV_PATH)));
  }

  static boolean mayReadCsv(Request request) {
    return request.mayReadPath(CSV_PATH);
  }

  static Response exportCsv(Request request) {
    return new Response(Status.OK, Response.UNKNOWN_LENGTH, new ReferralHandlers(request)::writeCsv)
        .setHeader("Content-Type", "text/csv; charset=utf-8")
        .setHeader("Content-Disposition", "attachment; filename=\"vikela-referrals.csv\"");
  }

  private void writeJson(JsonGenerator json, String csvPath) throws IOException {
    json.writeStringField("csv_path", csvPath);
    json.writeArrayFieldStart("months");
    for (int month : months) {
      ObjectNode fields = Json.createObject().put("month", formatMonth(month));
      if (!villageKey.isPresent()) {
        fields.set("total", putRow(Json.createObject(), figure.getTotal(month)));
      }
      streamVillages(month).forEach(fields.putArray("villages")::add);
      json.writeTree(fields);
    }
    json.writeEndArray();
  }

  private void writeCsv(OutputStream output) throws IOException {
    try (SpreadsheetWriter csv = new SpreadsheetWriter(CloseShieldOutputStream.wrap(output))) {
      csv.writeRow(CSV_COLUMNS.stream());
      for (int month : months) {
        for (ObjectNode row : streamVillages(month).collect(Collectors.toList())) {
          String missingIds =
              String.join(" ", row.path("missing_devices").findValuesAsText("device_id"));
          row.put("month", formatMonth(month)).put("missing_devices", missingIds);
          csv.writeRow(CSV_COLUMNS.stream().map(column -> row.path(column).asText()));
        }
      }
    }
  }

  private Stream<ObjectNode> streamVillages(int month) {
    return figure.getVillages(month).entrySet().stream()
        .filter(
            village ->
                villageKey.map(Names.getComparisonKey(village.getKey())::equals).orElse(true))
        .map(
            village ->
                putRow(Json.createObject().put("village", village.getKey()), village.getValue()));
  }

  private static ObjectNode putRow(ObjectNode json, MonthlyFigure.Row row) {
    for (ReferralCounts.Counter counter : ReferralCounts.Counter.values()) {
      json.put(Json.formatEnum(counter), row.getCounts().getCount(counter));
    }
    ArrayNode missing =
        json.put("device_count", row.getDeviceCount())
            .put("missing_count", row.getMissingCount())
            .putArray("missing_devices");
    for (Member device : row.getMissingDevices()) {
      missing
          .addObject()
          .put("device_id", device.enrolment().deviceId())
          .put("name", device.enrolment().name());
    }
    return json;
  }

  private static int parseMonth(String text) {
    try {
      YearMonth month = YearMonth.parse(text);
      return Math.max(0, Math.min(9999, month.getYear())) * MONTHS_PER_YEAR
          + month.getMonthValue()
          - 1;
    } catch (DateTimeParseException e) {
      throw HttpException.createBadRequest("month must be a year and a month, such as 2027-03");
    }
  }

  private static String formatMonth(int month) {
    return YearMonth.of(month / MONTHS_PER_YEAR, month % MONTHS_PER_YEAR + 1).toString();
  }
}
