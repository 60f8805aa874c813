package org.vikela.core.message.outbox;

import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.message.api.NoteRequest;

/** Checks a {@link NoteRequest} before anything is written. Messages name the API's fields. */
final class RequestValidator {
  private RequestValidator() {}

  static void requireWithinLimits(NoteRequest request) {
    if (request.body().length > NoteRequest.MAX_BODY_BYTES) {
      throw new RequestRejectedException(
          Reason.TOO_LARGE,
          "body has "
              + request.body().length
              + " bytes, over the limit of "
              + NoteRequest.MAX_BODY_BYTES);
    }
    if (request.ttlMicros() <= 0 || request.ttlMicros() > NoteRequest.MAX_TTL_MICROS) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "ttl_s must be positive and at most "
              + NoteRequest.MAX_TTL_MICROS / Micros.SECOND
              + ", got "
              + request.ttlMicros() / Micros.SECOND);
    }
    String contentType = request.contentType();
    if (contentType.length() > NoteRequest.MAX_CONTENT_TYPE_LENGTH
        || !contentType.chars().allMatch(character -> character >= ' ' && character <= '~')) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "content_type must be at most "
              + NoteRequest.MAX_CONTENT_TYPE_LENGTH
              + " printable ASCII characters");
    }
    String key = request.idempotencyKey();
    if (key != null && (key.isEmpty() || key.length() > NoteRequest.MAX_IDEMPOTENCY_KEY_LENGTH)) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "Idempotency-Key must have 1 to "
              + NoteRequest.MAX_IDEMPOTENCY_KEY_LENGTH
              + " characters, got "
              + key.length());
    }
  }

  /** Returns the destination, if both it and this handset are enrolled. */
  static Member resolveDestination(String deviceId, Membership membership) {
    Member self = membership.getSelf();
    if (self.revoked() || !self.equals(membership.findMember(self.index()))) {
      throw new RequestRejectedException(
          Reason.FORBIDDEN, "this handset has been revoked or replaced");
    }
    Member destination = membership.findMember(deviceId);
    if (destination == null) {
      throw membership.rejectUnknown("destination '" + deviceId + "'");
    } else if (destination.revoked()) {
      throw rejectDestination(deviceId, "has been revoked");
    } else if (destination.index() == self.index()) {
      throw rejectDestination(deviceId, "is this device");
    }
    return destination;
  }

  private static RequestRejectedException rejectDestination(String deviceId, String problem) {
    return new RequestRejectedException(
        Reason.INVALID, "destination '" + deviceId + "' " + problem);
  }
}
