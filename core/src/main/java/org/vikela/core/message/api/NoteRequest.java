package org.vikela.core.message.api;

import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Micros;

/**
 * A note that an app asks to send.
 *
 * @param destination a device id of the roster
 * @param ttlMicros positive and at most {@link #MAX_TTL_MICROS}; rounded up to whole seconds
 * @param contentType a media type in printable ASCII, or empty; encrypted with the body
 * @param idempotencyKey if not null, a repeated request returns the first answer and saves nothing
 */
public record NoteRequest(
    String destination,
    byte[] body,
    Priority priority,
    long ttlMicros,
    String contentType,
    @Nullable String idempotencyKey) {
  public static final int MAX_BODY_BYTES = 64 << 10;
  public static final long MAX_TTL_MICROS = 365 * Micros.DAY;
  public static final int MAX_CONTENT_TYPE_LENGTH = 2_560;
  public static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  public NoteContent getContent() {
    return new NoteContent(contentType, body);
  }

  /** Returns this request with a longer time to live, of at most {@link #MAX_TTL_MICROS}. */
  public NoteRequest extendTtl(long extensionMicros) {
    long extendedMicros = Math.min(MAX_TTL_MICROS, ttlMicros + extensionMicros);
    return new NoteRequest(
        destination, body, priority, extendedMicros, contentType, idempotencyKey);
  }

  /** Returns a request with the default time to live, no content type and no idempotency key. */
  public static NoteRequest of(String destination, byte[] body, Priority priority) {
    return new NoteRequest(destination, body, priority, priority.getDefaultTtlMicros(), "", null);
  }
}
