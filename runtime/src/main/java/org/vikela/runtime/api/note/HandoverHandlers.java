package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.function.Consumer;
import org.vikela.core.Services;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.Handovers;
import org.vikela.core.message.api.HandoverStatus;
import org.vikela.runtime.api.common.RosterJson;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/**
 * The manual handover, and the takers of a sent note. Every call answers with the handover's
 * status.
 */
final class HandoverHandlers {
  private HandoverHandlers() {}

  static Response getHandover(Request request) {
    return Response.fromJson(Status.OK, request.getDevice().query(HandoverHandlers::encodeStatus));
  }

  static Response startHandover(Request request) throws IOException {
    String takerId = request.parseJsonBody("device_id").findText("device_id").orElse(null);
    return changeHandover(
        request,
        takerId == null ? Handovers::startScan : handovers -> handovers.startHandover(takerId));
  }

  static Response cancelHandover(Request request) {
    return changeHandover(request, Handovers::cancelHandover);
  }

  private static Response changeHandover(Request request, Consumer<Handovers> change) {
    return Response.fromJson(
        Status.OK,
        request
            .getDevice()
            .call(
                services -> {
                  change.accept(services.messages().getHandovers());
                  return encodeStatus(services);
                }));
  }

  private static ObjectNode encodeStatus(Services services) {
    Handovers handovers = services.messages().getHandovers();
    HandoverStatus status = handovers.findStatus();
    ObjectNode json =
        Json.createObject()
            .put("state", status == null ? "idle" : Json.formatEnum(status.state()))
            .put("urgent_count", handovers.countUrgentNotes())
            .put("scan_remaining_s", Micros.roundUpToSeconds(handovers.getRemainingScanMicros()));
    ArrayNode neighbors = json.putArray("neighbors");
    services
        .status()
        .listNeighbors()
        .forEach(member -> neighbors.add(RosterJson.encodeMember(member)));
    if (status == null) {
      return json;
    }
    json.put("note_count", status.noteCount())
        .put("confirmed_count", status.confirmedCount())
        .put("delivered_count", status.deliveredCount())
        .put("attachment_bytes", status.attachmentBytes())
        .put("pending_attachment_bytes", status.pendingAttachmentBytes())
        .set("taker", RosterJson.encodeMember(status.taker()));
    return status.failure() == null ? json : json.put("reason", Json.formatEnum(status.failure()));
  }
}
