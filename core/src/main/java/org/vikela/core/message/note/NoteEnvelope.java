package org.vikela.core.message.note;

import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.NameStamps;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.Onward;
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
 * @param senderStamp its sender's name and village as in {@link NameStamps}, or 0 if not stated
 * @param fragment set, with no {@code content}, if the sealed note is a part of an attachment
 */
public record NoteEnvelope(
    @Nullable NoteContent content,
    long sentWallMillis,
    @Nullable Long messageId,
    @Nullable Long requestDigest,
    long senderStamp,
    @Nullable Fragment fragment) {
  public static final long UNKNOWN_TIME = 0;

  /** The usual size of an envelope without its body and content type. */
  static final int TYPICAL_OVERHEAD_BYTES = 11;

  /** Leaves room for the descriptors of attachments, and for the fields of later versions. */
  static final int MAX_BYTES = NoteRequest.MAX_BODY_BYTES + (36 << 10);

  /** Version 1 starts with a content type of printable characters, which this is not. */
  private static final String VERSION_2_MARKER = "\0";

  private static final int BODY_TAG = 1;
  private static final int CONTENT_TYPE_TAG = 2;
  private static final int SENT_SECONDS_TAG = 3;
  private static final int MESSAGE_ID_TAG = 4;
  private static final int REQUEST_DIGEST_TAG = 5;
  private static final int IN_REPLY_TO_TAG = 6;
  private static final int ROOT_ID_TAG = 7;
  private static final int ATTACHMENT_TAG = 8;
  private static final int FRAGMENT_TAG = 9;
  private static final int AUTHOR_TAG = 13;
  private static final int RETRACTION_TAG = 14;
  private static final int CORRECTED_ID_TAG = 15;
  private static final int SENDER_STAMP_TAG = 16;
  private static final int STATUS_TAG = 20;
  private static final int ONWARD_TAG = 21;
  private static final int GRANT_TAG = 22;
  private static final int RESTATEMENT_TAG = 23;

  /** The end of the year 9999. */
  private static final long MAX_SENT_SECONDS = 253_402_300_799L;

  public NoteEnvelope(
      @Nullable NoteContent content,
      long sentWallMillis,
      @Nullable Long messageId,
      @Nullable Long requestDigest) {
    this(content, sentWallMillis, messageId, requestDigest, 0);
  }

  public NoteEnvelope(
      @Nullable NoteContent content,
      long sentWallMillis,
      @Nullable Long messageId,
      @Nullable Long requestDigest,
      long senderStamp) {
    this(content, sentWallMillis, messageId, requestDigest, senderStamp, null);
  }

  public static NoteEnvelope ofFragment(Fragment fragment) {
    return new NoteEnvelope(null, UNKNOWN_TIME, null, null, 0, fragment);
  }

  /** Returns an envelope with the encoded {@code facts} about the note with {@code messageId}. */
  public static byte[] encodeStatus(long messageId, byte[] facts) {
    byte[] envelope = new NoteEnvelope(null, UNKNOWN_TIME, messageId, null).encode();
    return new FieldWriter(new ByteWriter().writeRaw(envelope))
        .writeBytes(STATUS_TAG, facts)
        .toByteArray();
  }

  /** Adds the {@link Onward#grant} of the note that a result of {@link #encodeStatus} is about. */
  public static byte[] addGrant(byte[] envelope, byte[] grant) {
    return new FieldWriter(new ByteWriter().writeRaw(envelope))
        .writeBytes(GRANT_TAG, grant)
        .toByteArray();
  }

  /** Returns the envelope of a status that only has encoded {@link Revision}s. */
  public static byte[] encodeRestatement(byte[] revisions) {
    byte[] envelope = new NoteEnvelope(null, UNKNOWN_TIME, null, null).encode();
    return new FieldWriter(new ByteWriter().writeRaw(envelope))
        .writeBytes(RESTATEMENT_TAG, revisions)
        .toByteArray();
  }

  /** Returns the revisions in a result of {@link #encodeRestatement}. */
  public static ByteReader readRestatement(byte[] envelope) {
    return readStatusFields(envelope).getSection(RESTATEMENT_TAG);
  }

  /** Returns the facts in a result of {@link #encodeStatus}. */
  public static ByteReader readStatus(byte[] envelope) {
    return readStatusFields(envelope).getSection(STATUS_TAG);
  }

  /** Returns the argument of {@link #addGrant}, or no bytes. */
  public static byte[] readGrant(byte[] envelope) {
    FieldReader fields = readStatusFields(envelope);
    return fields.hasField(GRANT_TAG) ? fields.getBytes(GRANT_TAG) : new byte[0];
  }

  private static FieldReader readStatusFields(byte[] envelope) {
    ByteReader reader = new ByteReader(envelope);
    reader.readString();
    return new FieldReader(reader);
  }

  public static NoteEnvelope decode(ByteReader reader) {
    String prefix = reader.readString();
    if (!prefix.equals(VERSION_2_MARKER)) {
      return new NoteEnvelope(
          new NoteContent(requireContentType(prefix), reader.readRaw(reader.getRemainingBytes())),
          UNKNOWN_TIME,
          null,
          null);
    }
    FieldReader fields = new FieldReader(reader);
    return new NoteEnvelope(
        fields.hasField(BODY_TAG) ? readContent(fields) : null,
        TimeUnit.SECONDS.toMillis(
            Math.min(MAX_SENT_SECONDS, fields.getVarint(SENT_SECONDS_TAG, UNKNOWN_TIME))),
        fields.findLong(MESSAGE_ID_TAG),
        fields.findLong(REQUEST_DIGEST_TAG),
        Math.min(NameStamps.MAX_STAMP, fields.getVarint(SENDER_STAMP_TAG, 0)),
        fields.hasField(FRAGMENT_TAG) ? Fragment.decode(fields.getFields(FRAGMENT_TAG)) : null);
  }

  public byte[] encode() {
    FieldWriter fields = new FieldWriter(new ByteWriter().writeString(VERSION_2_MARKER));
    if (sentWallMillis > UNKNOWN_TIME) {
      fields.writeVarint(SENT_SECONDS_TAG, TimeUnit.MILLISECONDS.toSeconds(sentWallMillis));
    }
    fields.writeOptionalLong(MESSAGE_ID_TAG, messageId);
    fields.writeOptionalLong(REQUEST_DIGEST_TAG, requestDigest);
    fields.writeNonZero(SENDER_STAMP_TAG, senderStamp);
    if (fragment != null) {
      fields.writeFields(FRAGMENT_TAG, fragment.encode());
    }
    if (content != null) {
      if (!content.contentType().isEmpty()) {
        fields.writeString(CONTENT_TYPE_TAG, content.contentType());
      }
      if (!content.author().isEmpty()) {
        fields.writeString(AUTHOR_TAG, content.author());
      }
      fields.writeBoolean(RETRACTION_TAG, content.retraction());
      fields.writeOptionalLong(IN_REPLY_TO_TAG, content.inReplyTo());
      fields.writeOptionalLong(ROOT_ID_TAG, content.rootId());
      content.correctedIds().forEach(id -> fields.writeLong(CORRECTED_ID_TAG, id));
      content
          .attachments()
          .forEach(attachment -> fields.writeFields(ATTACHMENT_TAG, attachment.encode()));
      if (content.onward() != null) {
        fields.writeFields(ONWARD_TAG, content.onward().encode());
      }
      fields.writeBytes(BODY_TAG, content.body());
    }
    return fields.toByteArray();
  }

  private static NoteContent readContent(FieldReader fields) {
    return new NoteContent(
        requireContentType(fields.getString(CONTENT_TYPE_TAG, "")),
        fields.getBytes(BODY_TAG),
        fields.findLong(IN_REPLY_TO_TAG),
        fields.findLong(ROOT_ID_TAG),
        fields.listFields(ATTACHMENT_TAG).stream()
            .limit(Attachment.MAX_COUNT_PER_NOTE)
            .map(AttachmentDescriptor::decode)
            .collect(Collectors.toList()),
        requireLength("author", fields.getString(AUTHOR_TAG, ""), NoteContent.MAX_AUTHOR_LENGTH),
        fields.getBoolean(RETRACTION_TAG) && fields.hasField(IN_REPLY_TO_TAG),
        fields.listLongs(CORRECTED_ID_TAG).stream()
            .limit(NoteContent.MAX_CORRECTED_IDS)
            .collect(Collectors.toList()),
        fields.hasField(ONWARD_TAG) && fields.hasField(IN_REPLY_TO_TAG)
            ? Onward.decode(fields.getFields(ONWARD_TAG))
            : null);
  }

  private static String requireContentType(String contentType) {
    return requireLength("content_type", contentType, NoteRequest.MAX_CONTENT_TYPE_LENGTH);
  }

  private static String requireLength(String field, String value, int maxLength) {
    if (value.length() > maxLength) {
      throw new MalformedDataException(
          field + " has " + value.length() + " characters, over the limit of " + maxLength);
    }
    return value;
  }
}
