package org.vikela.core.message.outbox;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.RequestRejectedException.Reason;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;

/** Checks a {@link NoteRequest} before anything is written. Messages name the API's fields. */
final class RequestValidator {
  private RequestValidator() {}

  static void requireWithinLimits(NoteRequest request) {
    requireSize("body", request.body().length, NoteRequest.MAX_BODY_BYTES);
    if (request.ttlMicros() <= 0 || request.ttlMicros() > NoteRequest.MAX_TTL_MICROS) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "ttl_s must be positive and at most "
              + NoteRequest.MAX_TTL_MICROS / Micros.SECOND
              + ", got "
              + request.ttlMicros() / Micros.SECOND);
    }
    requireMediaType("content_type", request.contentType(), NoteRequest.MAX_CONTENT_TYPE_LENGTH);
    requireValidAttachments(request.getContent().attachments());
    requireValidAuthor(request.author());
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

  /** A destination applies a retraction or correction only to a note from the same index. */
  static void requireSameSenderIndex(NoteRequest request, OutboxLog log) {
    Long resendOf = request.resendOf();
    List<Long> ids = new ArrayList<>(request.correctedIds());
    if (request.retraction()) {
      ids.add(request.inReplyTo());
    } else if (resendOf != null && log.isRetraction(resendOf)) {
      ids.add(log.findInReplyTo(resendOf));
    }
    for (Long id : ids) {
      if (id != null && !log.hasPresentSenderIndex(id)) {
        throw new RequestRejectedException(
            Reason.CONFLICT,
            "this handset's number in the roster has changed since that note, so it cannot retract or correct it; send a new note that says so");
      }
    }
  }

  /** Checks a {@code request} that sends a retraction to {@code destination} again. */
  static void requireSameRetraction(
      NoteRequest request, Member destination, Membership membership) {
    if (request.inReplyTo() != null
        || !Objects.equals(
            membership.findDestination(request.destination()),
            membership.findDestination(destination.enrolment().deviceId()))) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "resend_of is a retraction, so destination and in_reply_to cannot change");
    }
  }

  private static void requireValidAuthor(String author) {
    if (author.length() > NoteContent.MAX_AUTHOR_LENGTH
        || author.chars().anyMatch(Character::isISOControl)) {
      throw new RequestRejectedException(
          Reason.INVALID,
          "author_invalid",
          "author must have at most "
              + NoteContent.MAX_AUTHOR_LENGTH
              + " characters, and no control character");
    }
  }

  /** Checks all attachments of one note. */
  static void requireValidAttachments(List<AttachmentDescriptor> attachments) {
    if (attachments.size() > Attachment.MAX_COUNT_PER_NOTE) {
      throw new RequestRejectedException(
          Reason.TOO_LARGE,
          "a note may have "
              + Attachment.MAX_COUNT_PER_NOTE
              + " attachments, got "
              + attachments.size());
    }
    Set<String> names = new HashSet<>();
    long totalBytes = 0;
    for (AttachmentDescriptor attachment : attachments) {
      String name = attachment.name();
      if (name.isEmpty()
          || name.length() > AttachmentDescriptor.MAX_NAME_LENGTH
          || name.chars().anyMatch(Character::isISOControl)) {
        throw new RequestRejectedException(
            Reason.INVALID,
            "an attachment's name must have 1 to "
                + AttachmentDescriptor.MAX_NAME_LENGTH
                + " characters, and no control character");
      } else if (!names.add(name)) {
        throw new RequestRejectedException(
            Reason.INVALID, "two attachments are named '" + name + "'");
      }
      requireMediaType(
          "content_type of attachment '" + name + "'",
          attachment.contentType(),
          AttachmentDescriptor.MAX_CONTENT_TYPE_LENGTH);
      requireSize("attachment '" + name + "'", attachment.getSentBytes(), Attachment.MAX_BYTES);
      totalBytes += attachment.getSentBytes();
    }
    requireSize("the content of all attachments", totalBytes, Attachment.MAX_BYTES_PER_NOTE);
  }

  private static void requireSize(String subject, long sizeBytes, int maxBytes) {
    if (sizeBytes > maxBytes) {
      throw new RequestRejectedException(
          Reason.TOO_LARGE,
          subject + " has " + sizeBytes + " bytes, over the limit of " + maxBytes);
    }
  }

  private static void requireMediaType(String field, String value, int maxLength) {
    if (value.length() > maxLength
        || !value.chars().allMatch(character -> character >= ' ' && character <= '~')) {
      throw new RequestRejectedException(
          Reason.INVALID, field + " must be at most " + maxLength + " printable ASCII characters");
    }
  }

  /**
   * Returns what {@code finder} maps {@code deviceId} to, if that and this handset are enrolled.
   */
  static Member resolveDestination(
      String deviceId, Function<String, @Nullable Member> finder, Membership membership) {
    Member self = membership.getSelf();
    if (membership.isWithdrawn()) {
      throw new RequestRejectedException(
          Reason.FORBIDDEN, "sender_revoked", "this handset has been revoked or replaced");
    }
    Member destination = finder.apply(deviceId);
    if (destination == null) {
      throw membership.rejectUnknown("destination '" + deviceId + "'");
    } else if (destination.revoked()) {
      throw rejectDestination(deviceId, "destination_revoked", "has been revoked");
    } else if (destination.index() == self.index()) {
      throw rejectDestination(deviceId, "", "is this device");
    }
    membership.getIdClaims().requireUnambiguousId(deviceId);
    return destination;
  }

  private static RequestRejectedException rejectDestination(
      String deviceId, String code, String problem) {
    return new RequestRejectedException(
        Reason.INVALID, code, "destination '" + deviceId + "' " + problem);
  }
}
