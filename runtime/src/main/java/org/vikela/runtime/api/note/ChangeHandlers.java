package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.vikela.core.Services;
import org.vikela.core.message.Messages;
import org.vikela.core.message.api.InboxChanges;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.runtime.api.common.LongPoll;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The inbox's change feed. One device call reads a page, so its entries are consistent. */
final class ChangeHandlers {
  private ChangeHandlers() {}

  static Response listChanges(Request request) throws IOException {
    Fields query = request.parseQuery();
    String cursor = query.findText("cursor").orElse(InboxChanges.START_CURSOR);
    long limit =
        Math.min(query.findInteger("limit", 1).orElse(Long.MAX_VALUE), RowBatch.MAX_POSITION_COUNT);
    InboxChanges head =
        LongPoll.waitUntil(
            request,
            services -> services.messages().getInbox().listChanges(cursor, 0),
            changes -> changes.hasMore() || changes.restarted());
    if (head.hasMore()) {
      request.exchange().heap().reserveBytes(LogListing.MAX_BATCH_BYTES);
    }
    return Response.fromJson(
        Status.OK,
        request.getDevice().query(services -> readPage(services, request, cursor, limit)));
  }

  private static ObjectNode readPage(
      Services services, Request request, String cursor, long limit) {
    Messages messages = services.messages();
    Map<Long, ObjectNode> entriesByIndex = new LinkedHashMap<>();
    InboxChanges changes = messages.getInbox().listChanges(cursor, 0);
    boolean restarted = changes.restarted();
    long byteCount = NoteRequest.MAX_BODY_BYTES;
    for (int count = 0;
        count < limit && changes.hasMore() && byteCount <= LogListing.MAX_BATCH_BYTES;
        count++) {
      changes = messages.getInbox().listChanges(changes.nextCursor(), 1);
      restarted |= changes.restarted();
      for (InboxEntry entry : changes.entries()) {
        byteCount +=
            RowBatch.countBodyBytes(
                entriesByIndex.computeIfAbsent(
                    entry.index(), index -> InboxJson.encodeEntry(entry, messages, request)));
      }
    }
    ObjectNode page =
        Json.createObject()
            .put("program_id", services.membership().getProgramId())
            .put("device_id", services.membership().getSelf().enrolment().deviceId())
            .put("last_index", messages.getStatistics().inboxCount())
            .put("cursor", changes.nextCursor())
            .put("restarted", restarted)
            .put("has_more", changes.hasMore());
    page.putArray("entries").addAll(entriesByIndex.values());
    return page;
  }
}
