package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.vikela.core.kernel.DamageLog;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** What flash damage has cost. */
final class DamageHandlers {
  private static final long MAX_ENTRY_COUNT = 1_000;

  private DamageHandlers() {}

  static Response listDamage(Request request) {
    Fields query = request.parseQuery();
    long after = query.findInteger("after", 0).orElse(0L);
    int limit =
        (int) Math.min(MAX_ENTRY_COUNT, query.findInteger("limit", 1).orElse(MAX_ENTRY_COUNT));
    return Response.fromJson(
        Status.OK,
        request
            .getDevice()
            .query(services -> encodeEntries(services.status().getDamageLog(), after, limit)));
  }

  static ObjectNode encodeTotals(DamageLog log) {
    DamageLog.Totals totals = log.readTotals();
    return Json.createObject()
        .put("entry_count", totals.entryCount())
        .put("lost_item_count", totals.lostItemCount())
        .put("lost_row_count", totals.lostRowCount());
  }

  private static ObjectNode encodeEntries(DamageLog log, long after, int limit) {
    ObjectNode json = Json.createObject().put("last_index", log.readTotals().entryCount());
    ArrayNode entries = json.putArray("entries");
    for (DamageLog.Entry entry : log.readEntries(after, limit)) {
      entries
          .addObject()
          .put("index", entry.index())
          .put("detected_at", Instant.ofEpochMilli(entry.detectedWallMillis()).toString())
          .put("kind", Json.formatEnum(entry.item().kind()))
          .put("id", entry.item().id())
          .put("recoverable", entry.item().recoverable());
    }
    return json;
  }
}
