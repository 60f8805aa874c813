package org.vikela.runtime.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import org.vikela.core.file.FileLibrary;
import org.vikela.core.file.model.CatalogChange;
import org.vikela.core.file.model.FileId;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Micros;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** Lists the catalog entries from which a coordinator chooses a former publisher's cut. */
final class CatalogChangeHandlers {
  private CatalogChangeHandlers() {}

  static Response listChanges(Request request) throws IOException {
    Optional<String> publisher = request.parseQuery().findText("publisher");
    return Response.fromJson(
        Status.OK,
        request.getDevice().query(services -> encodeChanges(services.files(), publisher)));
  }

  private static ObjectNode encodeChanges(FileLibrary files, Optional<String> publisher) {
    ObjectNode json =
        Json.createObject()
            .put("catalog_confirmed", files.isCatalogConfirmed())
            .put("catalog_empty", files.isCatalogEmpty());
    ArrayNode changes = json.putArray("changes");
    publisher
        .map(files::listChanges)
        .orElseGet(files::listSuspendedChanges)
        .forEach(change -> changes.add(encodeChange(change)));
    return json;
  }

  private static ObjectNode encodeChange(CatalogChange change) {
    FileId fileId = change.fileId();
    Age age = change.arrivalAge();
    return Json.createObject()
        .put("publisher", change.publisher())
        .put("handset", change.generation() + 1)
        .put("hash", String.format(Locale.ROOT, "%016x", change.hash()))
        .put("kind", Json.formatEnum(change.kind()))
        .put("label", change.label())
        .put("sha256", fileId == null ? null : fileId.toHex())
        .put("age_s", age == null ? null : age.estimateMicros() / Micros.SECOND)
        .put("min_age_ms", age == null ? null : age.minimumMicros() / Micros.MILLISECOND)
        .put("suspended", change.suspended());
  }
}
