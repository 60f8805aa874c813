package org.vikela.runtime.api.library;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.vikela.core.file.Alerts;
import org.vikela.core.file.model.Alert;
import org.vikela.core.file.model.Audience;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.MessageIds;
import org.vikela.runtime.api.common.LongPoll;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** Publishers' alerts, and the notices about withdrawn titles. */
final class AlertHandlers {
  private AlertHandlers() {}

  static Response listAlerts(Request request) {
    Function<Alerts, List<Alert>> selector =
        request.parseQuery().getFlag("unopened") ? Alerts::listUnopenedAlerts : Alerts::listAlerts;
    ObjectNode json = Json.createObject();
    ArrayNode array = json.putArray("alerts");
    LongPoll.waitUntil(
            request,
            services -> selector.apply(services.files().getAlerts()),
            alerts -> !alerts.isEmpty())
        .forEach(alert -> array.add(encodeAlert(alert)));
    return Response.fromJson(Status.OK, json);
  }

  static Response sendAlert(Request request) throws IOException {
    Fields body = request.parseJsonBody("text", AudienceJson.FIELD_NAME, "ttl_s");
    String text = body.getText("text");
    Audience audience = AudienceJson.findAudience(body).orElse(Audience.NOBODY);
    long ttlMicros = body.findMicros("ttl_s").orElse(Alert.DEFAULT_TTL_MICROS);
    String key = request.findHeader("Idempotency-Key").orElse(null);
    return changeAlert(
        request,
        Status.CREATED,
        alerts ->
            alerts.sendAlert(text, audience, ttlMicros, request.getDevice().getLagMicros(), key));
  }

  static Response markOpened(Request request) {
    long id = parseAlertId(request);
    return changeAlert(request, Status.OK, alerts -> alerts.markOpened(id));
  }

  static Response markRung(Request request) {
    return Response.fromJson(Status.OK, encodeAlert(saveRungMark(request)));
  }

  /** The locked app may call this, so the response has no text, publisher or audience. */
  static Response listRings(Request request) {
    List<Alert> alerts =
        request.getDevice().query(services -> services.files().getAlerts().listUnopenedAlerts());
    ObjectNode json = Json.createObject().put("unopened_count", alerts.size());
    List<Long> unseenIndexes =
        request
            .getDevice()
            .query(
                services ->
                    services.messages().getLock().isLocked()
                        ? List.<Long>of()
                        : services.messages().getInbox().listUnseenIndexes());
    json.put("unseen_count", unseenIndexes.size())
        .put("last_unseen_index", unseenIndexes.stream().reduce(0L, Math::max));
    ArrayNode array = json.putArray("due");
    for (Alert alert : alerts) {
      if (!alert.rung()) {
        array
            .addObject()
            .put("alert_id", MessageIds.format(alert.id()))
            .put("state", Json.formatEnum(alert.state()));
      }
    }
    return Response.fromJson(Status.OK, json);
  }

  /** The locked app may call this, so the response is empty. */
  static Response recordRing(Request request) {
    saveRungMark(request);
    return Response.fromStatus(Status.NO_CONTENT);
  }

  private static Alert saveRungMark(Request request) {
    long id = parseAlertId(request);
    return request
        .getDevice()
        .applyBackoff("rung mark", 0)
        .call(services -> services.files().getAlerts().markRung(id));
  }

  static Response withdrawAlert(Request request) {
    long id = parseAlertId(request);
    String reason = request.parseQuery().findText("reason").orElse("");
    return changeAlert(request, Status.OK, alerts -> alerts.withdrawAlert(id, reason));
  }

  private static Response changeAlert(
      Request request, Status status, Function<Alerts, Alert> change) {
    Alert alert = request.getDevice().call(services -> change.apply(services.files().getAlerts()));
    return Response.fromJson(status, encodeAlert(alert));
  }

  private static long parseAlertId(Request request) {
    Long id = MessageIds.parse(request.getPathParameter("alert_id"));
    if (id == null) {
      throw HttpException.createBadRequest("alert_id must be 16 hexadecimal digits");
    }
    return id;
  }

  private static ObjectNode encodeAlert(Alert alert) {
    ObjectNode json =
        Json.createObject()
            .put("alert_id", MessageIds.format(alert.id()))
            .put("state", Json.formatEnum(alert.state()))
            .put("text", alert.text())
            .put("reason", alert.reason())
            .put("publisher", alert.publisher().deviceId())
            .put("publisher_name", alert.publisher().name())
            .put("age_s", alert.ageMicros() / Micros.SECOND)
            .put("addressed", alert.addressed())
            .put("unconfirmed", alert.unconfirmed())
            .put("suspended", alert.suspended())
            .put("rung", alert.rung())
            .put("opened", alert.opened());
    if (alert.sentWallMillis() > 0) {
      json.put("sent_at", Instant.ofEpochMilli(alert.sentWallMillis()).toString());
    }
    Optional.ofNullable(alert.fileId()).ifPresent(id -> json.put("sha256", id.toHex()));
    Optional.ofNullable(alert.currentFileId())
        .ifPresent(id -> json.put("current_sha256", id.toHex()));
    return AudienceJson.putAudience(json, alert.assignedTo());
  }
}
