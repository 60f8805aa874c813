package org.vikela.runtime.api.note;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.vikela.core.app.Drafts;
import org.vikela.runtime.driver.DeviceAccess;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** The calls that keep an app's unsent input in the encrypted store. */
final class DraftHandlers {
  private DraftHandlers() {}

  static Response listDrafts(Request request) {
    List<String> keys = request.getDevice().query(services -> services.drafts().listKeys());
    ObjectNode json = Json.createObject();
    keys.forEach(json.putArray("keys")::add);
    return Response.fromJson(Status.OK, json);
  }

  static Response getDraft(Request request) {
    String key = request.getPathParameter("key");
    if (hasWriter(request)) {
      return Response.fromJson(
          Status.OK,
          request
              .getDevice()
              .query(services -> openNoteDrafts(request, services.drafts()).getDraft(key)));
    }
    byte[] content = request.getDevice().query(services -> services.drafts().getDraft(key));
    return Response.fromBytes(Status.OK, Json.MEDIA_TYPE, content);
  }

  static Response saveDraft(Request request) throws IOException {
    String key = request.getPathParameter("key");
    byte[] content = request.readBody(Drafts.MAX_DRAFT_BYTES);
    Fields.requireJsonObject(content);
    DeviceAccess device = request.getDevice().applyBackoff("draft " + key, content.length);
    if (hasWriter(request)) {
      String conflictKey = request.parseQuery().getText("conflict_key");
      ObjectNode draft = NoteDrafts.parseDraft(content);
      return Response.fromJson(
          Status.OK,
          device.call(
              services ->
                  openNoteDrafts(request, services.drafts()).saveDraft(key, conflictKey, draft)));
    }
    device.run(services -> services.drafts().saveDraft(key, content));
    return Response.fromJson(Status.OK, Json.createObject());
  }

  static Response deleteDraft(Request request) {
    String key = request.getPathParameter("key");
    boolean sent = request.parseQuery().getFlag("sent");
    DeviceAccess device = request.getDevice().applyBackoff("draft deletion " + key, 0);
    if (hasWriter(request)) {
      device.run(services -> openNoteDrafts(request, services.drafts()).deleteDraft(key, sent));
    } else {
      device.run(services -> services.drafts().deleteDraft(key, sent));
    }
    if (!sent) {
      Erasures.requireFinishedErasure(request);
    }
    return Response.fromJson(Status.OK, Json.createObject());
  }

  private static boolean hasWriter(Request request) {
    return request.parseQuery().findText("writer").isPresent();
  }

  private static NoteDrafts openNoteDrafts(Request request, Drafts drafts) {
    Fields query = request.parseQuery();
    return new NoteDrafts(
        drafts, query.getText("writer"), query.findText("base_revision").orElse(""));
  }
}
