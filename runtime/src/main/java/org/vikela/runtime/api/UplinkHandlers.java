package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.uplink.UplinkStatus;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The state of the uplinks, and the user's limit on mobile data. */
final class UplinkHandlers {
  private UplinkHandlers() {}

  static Response setDataBudget(Request request) throws IOException {
    long megabytes =
        request
            .parseJsonBody("megabytes")
            .findInteger("megabytes", 0)
            .orElseThrow(
                () ->
                    new RequestRejectedException(
                        RequestRejectedException.Reason.INVALID, "megabytes is required"));
    return changeDataBudget(request, megabytes);
  }

  static Response resetDataBudget(Request request) {
    return changeDataBudget(request, null);
  }

  static ObjectNode encodeStatus(UplinkStatus status) {
    ObjectNode json =
        Json.createObject()
            .put("configured", status.configured())
            .put("network", status.networkAvailable())
            .put("billed", status.billed())
            .put("session_count", status.sessionCount())
            .put("used_bytes", status.usedBytes())
            .put("budget_bytes", status.limitBytes())
            .put("program_budget_bytes", status.programLimitBytes())
            .put("budget_overridden", status.limitOverridden())
            .put("state", Json.formatEnum(status.allowance()));
    ArrayNode peers = json.putArray("connected_to");
    status.upstreamPeers().forEach(peer -> peers.add(peer.enrolment().deviceId()));
    return json;
  }

  private static Response changeDataBudget(Request request, @Nullable Long megabytes) {
    return Response.fromJson(
        Status.OK,
        request
            .getDevice()
            .call(
                services -> {
                  services.uplinks().setDataBudget(megabytes);
                  return encodeStatus(services.uplinks().getStatus());
                }));
  }
}
