package org.vikela.core.message.note;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * The plain text of a sealed note, as tagged fields.
 *
 * <p>The bytes 1 and 0 precede the fields. Version 1 is a length-prefixed content type and the
 * body.
 *
 * @param content null if damage at the sender destroyed it; the note then only fills its position
 * @param sentWallMillis the sender's wall clock, kept to the second, or {@link #UNKNOWN_TIME}
 * @param messageId the note's id in the API if it was sealed again, and otherwise null
 * @param requestDigest identifies a request with an idempotency key, which a restored sender
 *     forgets
 */
public record NoteEnvelope(
    @Nullable NoteContent content,
    long sentWallMillis,
    @Nullable Long messageId,
    @Nullable Long requestDigest) {
  public static final long UNKNOWN_TIME = 0;

  /** The usual size of an envelope without its body and content type. */
  static final int TYPICAL_OVERHEAD_BYTES = 11;

  /** Leaves room for the fields of later versions. */
  static final int MAX_BYTES = NoteRequest.MAX_BODY_BYTES + (4 << 10);

  /** Version 1 starts with a content type of printable characters, which this is not. */
  private static final String VERSION_2_MARKER = "\0";

  private static final int BODY_TAG = 1;
  private static final int CONTENT_TYPE_TAG = 2;
  private static final int SENT_SECONDS_TAG = 3;
  private static final int MESSAGE_ID_TAG = 4;
  private static final int REQUEST_DIGEST_TAG = 5;

  /** The end of the year 9999. */
  private static final long MAX_SENT_SECONDS = 253_402_300_799L;

  public static NoteEnvelope decode(ByteReader reader) {
    String prefix = reader.readString();
    if (!prefix.equals(VERSION_2_MARKER)) {
      return new NoteEnvelope(
          createContent(prefix, reader.readRaw(reader.getRemainingBytes())),
          UNKNOWN_TIME,
          null,
          null);
    }
    FieldReader fields = new FieldReader(reader);
    return new NoteEnvelope(
        fields.hasField(BODY_TAG)
            ? createContent(fields.getString(CONTENT_TYPE_TAG, ""), fields.getBytes(BODY_TAG))
            : null,
        TimeUnit.SECONDS.toMillis(
            Math.min(MAX_SENT_SECONDS, fields.getVarint(SENT_SECONDS_TAG, UNKNOWN_TIME))),
        fields.hasField(MESSAGE_ID_TAG) ? fields.getLong(MESSAGE_ID_TAG) : null,
        fields.hasField(REQUEST_DIGEST_TAG) ? fields.getLong(REQUEST_DIGEST_TAG) : null);
  }

  public byte[] encode() {
    FieldWriter fields = new FieldWriter(new ByteWriter().writeString(VERSION_2_MARKER));
    if (sentWallMillis > UNKNOWN_TIME) {
      fields.writeVarint(SENT_SECONDS_TAG, TimeUnit.MILLISECONDS.toSeconds(sentWallMillis));
    }
    if (messageId != null) {
      fields.writeLong(MESSAGE_ID_TAG, messageId);
    }
    if (requestDigest != null) {
      fields.writeLong(REQUEST_DIGEST_TAG, requestDigest);
    }
    if (content != null) {
      if (!content.contentType().isEmpty()) {
        fields.writeString(CONTENT_TYPE_TAG, content.contentType());
      }
      fields.writeBytes(BODY_TAG, content.body());
    }
    return fields.toByteArray();
  }

  private static NoteContent createContent(String contentType, byte[] body) {
    if (contentType.length() > NoteRequest.MAX_CONTENT_TYPE_LENGTH) {
      throw new MalformedDataException(
          "content_type has "
              + contentType.length()
              + " characters, over the limit of "
              + NoteRequest.MAX_CONTENT_TYPE_LENGTH);
    }
    return new NoteContent(contentType, body);
  }
}
