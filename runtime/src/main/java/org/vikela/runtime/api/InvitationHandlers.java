package org.vikela.runtime.api;

import java.io.IOException;
import org.vikela.core.identity.LaptopBackups;
import org.vikela.runtime.http.Fields;
import org.vikela.runtime.http.HttpException;
import org.vikela.runtime.http.Json;
import org.vikela.runtime.http.Request;
import org.vikela.runtime.http.Response;
import org.vikela.runtime.http.Status;

/** Reads and replaces the encrypted invitations that a laptop keeps on this device. */
final class InvitationHandlers {
  static final String PATH = "/v1/roster/invitations/{key_id}";

  /** Fits the largest backup in base64. */
  private static final int MAX_BODY_BYTES = LaptopBackups.MAX_BYTES / 3 * 4 + 1_024;

  private InvitationHandlers() {}

  static Response getInvitations(Request request) {
    long keyId = parseKeyId(request);
    // First, since a write between the queries makes the backup current.
    boolean isCurrent =
        request.getDevice().query(services -> services.laptopBackups().isCurrent(keyId));
    byte[] backup =
        request.getDevice().query(services -> services.laptopBackups().readBackup(keyId));
    return Response.streamJsonObject(
        json -> {
          json.writeStringField("digest", LaptopBackups.computeDigest(backup));
          json.writeBooleanField("current", isCurrent);
          json.writeBinaryField("data", backup);
        });
  }

  static Response replaceInvitations(Request request) throws IOException {
    long keyId = parseKeyId(request);
    Fields body = request.parseJsonBody(MAX_BODY_BYTES, "data", "replaces");
    byte[] backup = body.getBase64("data");
    String expectedDigest = body.getText("replaces");
    request
        .getDevice()
        .call(
            services -> {
              services.laptopBackups().replaceBackup(keyId, expectedDigest, backup);
              return true;
            });
    return Response.fromJson(
        Status.OK, Json.createObject().put("digest", LaptopBackups.computeDigest(backup)));
  }

  private static long parseKeyId(Request request) {
    String text = request.getPathParameter("key_id");
    if (!text.matches("[0-9a-f]{16}")) {
      throw HttpException.createBadRequest("key_id must be 16 hexadecimal digits");
    }
    return Long.parseUnsignedLong(text, 16);
  }
}
