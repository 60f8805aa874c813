package org.vikela.core.message.api;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;

/**
 * A note that an app asks to send.
 *
 * @param destination a device id of the roster
 * @param ttlMicros positive and at most {@link #MAX_TTL_MICROS}; rounded up to whole seconds
 * @param contentType a media type in printable ASCII, or empty; encrypted with the body
 * @param idempotencyKey if not null, a repeated request returns the first answer and saves nothing
 * @param inReplyTo the id of a note in this device's inbox or outbox
 * @param resendOf the id of a sent note that this one replaces. That note's {@code inReplyTo} and
 *     {@code attachments} apply unless the request has its own, and so does its {@code author}.
 * @param author see {@link NoteContent}
 * @param retraction set only by {@link org.vikela.core.message.NoteRecalls}
 * @param correctedIds empty, or the id of the sent note that this one corrects. The device adds
 *     that note's other versions.
 * @param onward set only by the device, for a note that it sends onward
 */
public record NoteRequest(
    String destination,
    byte[] body,
    Priority priority,
    long ttlMicros,
    String contentType,
    @Nullable String idempotencyKey,
    @Nullable Long inReplyTo,
    @Nullable Long resendOf,
    List<Attachment> attachments,
    String author,
    boolean retraction,
    List<Long> correctedIds,
    @Nullable Onward onward) {
  public static final int MAX_BODY_BYTES = 64 << 10;
  public static final long MAX_TTL_MICROS = 365 * Micros.DAY;
  public static final int MAX_CONTENT_TYPE_LENGTH = 2_560;
  public static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  /** Creates a request that refers to no other note and has no attachment. */
  public NoteRequest(
      String destination,
      byte[] body,
      Priority priority,
      long ttlMicros,
      String contentType,
      @Nullable String idempotencyKey) {
    this(
        destination,
        body,
        priority,
        ttlMicros,
        contentType,
        idempotencyKey,
        null,
        null,
        Collections.emptyList(),
        "",
        false,
        Collections.emptyList(),
        null);
  }

  public NoteContent getContent() {
    return createContent(null);
  }

  /** Returns the content of this note in the conversation that starts with {@code rootId}. */
  public NoteContent createContent(@Nullable Long rootId) {
    return new NoteContent(
        contentType,
        body,
        inReplyTo,
        rootId,
        attachments.stream().map(Attachment::getDescriptor).collect(Collectors.toList()),
        author,
        retraction,
        correctedIds,
        onward);
  }

  public NoteRequest withReferences(@Nullable Long nextInReplyTo, @Nullable Long nextResendOf) {
    return new NoteRequest(
        destination,
        body,
        priority,
        ttlMicros,
        contentType,
        idempotencyKey,
        nextInReplyTo,
        nextResendOf,
        attachments,
        author,
        retraction,
        correctedIds,
        onward);
  }

  public NoteRequest withAttachments(List<Attachment> nextAttachments) {
    return new NoteRequest(
        destination,
        body,
        priority,
        ttlMicros,
        contentType,
        idempotencyKey,
        inReplyTo,
        resendOf,
        nextAttachments,
        author,
        retraction,
        correctedIds,
        onward);
  }

  public NoteRequest withPriority(Priority nextPriority) {
    return new NoteRequest(
        destination,
        body,
        nextPriority,
        ttlMicros,
        contentType,
        idempotencyKey,
        inReplyTo,
        resendOf,
        attachments,
        author,
        retraction,
        correctedIds,
        onward);
  }

  public NoteRequest withAuthor(String nextAuthor) {
    return new NoteRequest(
        destination,
        body,
        priority,
        ttlMicros,
        contentType,
        idempotencyKey,
        inReplyTo,
        resendOf,
        attachments,
        nextAuthor,
        retraction,
        correctedIds,
        onward);
  }

  public NoteRequest withCorrectedIds(List<Long> nextCorrectedIds) {
    return new NoteRequest(
        destination,
        body,
        priority,
        ttlMicros,
        contentType,
        idempotencyKey,
        inReplyTo,
        resendOf,
        attachments,
        author,
        retraction,
        nextCorrectedIds,
        onward);
  }

  public NoteRequest withOnward(Onward nextOnward) {
    return new NoteRequest(
        destination,
        body,
        priority,
        ttlMicros,
        contentType,
        idempotencyKey,
        inReplyTo,
        resendOf,
        attachments,
        author,
        retraction,
        correctedIds,
        nextOnward);
  }

  public NoteRequest toRetraction(long retractedId) {
    return new NoteRequest(
        destination,
        body,
        priority,
        ttlMicros,
        contentType,
        idempotencyKey,
        retractedId,
        resendOf,
        attachments,
        author,
        true,
        correctedIds,
        onward);
  }

  /** Returns this request with a longer time to live, of at most {@link #MAX_TTL_MICROS}. */
  public NoteRequest extendTtl(long extensionMicros) {
    long extendedMicros = Math.min(MAX_TTL_MICROS, ttlMicros + extensionMicros);
    return new NoteRequest(
        destination,
        body,
        priority,
        extendedMicros,
        contentType,
        idempotencyKey,
        inReplyTo,
        resendOf,
        attachments,
        author,
        retraction,
        correctedIds,
        onward);
  }

  /** Returns a request with the default time to live, no content type and no idempotency key. */
  public static NoteRequest of(String destination, byte[] body, Priority priority) {
    return new NoteRequest(destination, body, priority, priority.getDefaultTtlMicros(), "", null);
  }
}
