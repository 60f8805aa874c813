package org.vikela.core.message.relay;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.NameStamps;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.inbox.SenderNames;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * A member's reply as the members store and exchange it.
 *
 * @param noteId the facility's note that the reply belongs to, and is erased with
 * @param body the signed fields; empty in a summary and once the reply or its note is erased
 * @param storedMicros the age clock when this device first stored the body, or 0 if release 0.4.0
 *     did; a peer ignores it
 * @param reference what the reply answers; null in a summary or tombstone of release 0.4.0
 */
record ReplyCopy(
    long messageId,
    long noteId,
    int facility,
    int sender,
    boolean hasAttachments,
    OutboxState state,
    boolean deleted,
    byte[] body,
    byte[] signature,
    long storedMicros,
    @Nullable Reference reference) {
  /** The part of a reply's content that outlives its erasure. */
  record Reference(long inReplyTo, boolean retraction) {
    static @Nullable Reference readFrom(@Nullable NoteContent content) {
      return content == null || content.inReplyTo() == null
          ? null
          : new Reference(content.inReplyTo(), content.retraction());
    }
  }

  /** The index is the stored code. A merge keeps the later state. */
  private static final List<OutboxState> STATES =
      List.of(
          OutboxState.SAVED,
          OutboxState.EXPIRED_UNCONFIRMED,
          OutboxState.UNDELIVERABLE,
          OutboxState.DELIVERED);

  private static final String SIGNATURE_PURPOSE = "vikela member reply";
  private static final byte[] ABSENT = {};
  private static final int MESSAGE_ID_TAG = 1;
  private static final int NOTE_ID_TAG = 2;
  private static final int FACILITY_TAG = 3;
  private static final int SENDER_TAG = 4;
  private static final int ATTACHMENTS_TAG = 5;
  private static final int STATE_TAG = 6;
  private static final int DELETED_TAG = 7;
  private static final int BODY_TAG = 8;
  private static final int SIGNATURE_TAG = 9;
  private static final int STORED_TAG = 10;
  private static final int IN_REPLY_TO_TAG = 11;
  private static final int RETRACTION_TAG = 12;

  // The fields of the body.
  private static final int INCARNATION_TAG = 1;
  private static final int DESTINATION_TAG = 2;
  private static final int URGENT_TAG = 3;
  private static final int ENVELOPE_TAG = 4;
  private static final int TTL_TAG = 5;

  static ReplyCopy signReply(
      Membership membership, InboxEntry note, OutboxEntry reply, NoteContent content) {
    byte[] body =
        new FieldWriter()
            .writeVarint(INCARNATION_TAG, reply.incarnation())
            .writeVarint(DESTINATION_TAG, reply.destination().index())
            .writeVarint(TTL_TAG, reply.ttlMicros())
            .writeBoolean(URGENT_TAG, reply.priority() == Priority.URGENT)
            .writeBytes(
                ENVELOPE_TAG,
                new NoteEnvelope(
                        content,
                        reply.savedWallMillis(),
                        null,
                        null,
                        new NameStamps(membership.getRoster()).createStamp(membership.getSelf()))
                    .encode())
            .toByteArray();
    long noteId = Objects.requireNonNull(note.messageId());
    return new ReplyCopy(
        reply.messageId(),
        noteId,
        note.destination().index(),
        membership.getSelf().index(),
        !content.attachments().isEmpty(),
        reply.state(),
        false,
        body,
        membership
            .getPrivateKeys()
            .sign(SIGNATURE_PURPOSE, computeDigest(reply.messageId(), noteId, body)),
        0,
        Reference.readFrom(content));
  }

  static ReplyCopy decode(byte[] encoded) {
    FieldReader fields = new FieldReader(encoded);
    return new ReplyCopy(
        fields.getLong(MESSAGE_ID_TAG),
        fields.getLong(NOTE_ID_TAG),
        fields.getBounded(FACILITY_TAG, Member.MAX_VERSION),
        fields.getBounded(SENDER_TAG, Member.MAX_VERSION),
        fields.getBoolean(ATTACHMENTS_TAG),
        STATES.get(fields.getBounded(STATE_TAG, STATES.size() - 1)),
        fields.getBoolean(DELETED_TAG),
        fields.getBytes(BODY_TAG),
        fields.getBytes(SIGNATURE_TAG),
        fields.getVarint(STORED_TAG, 0),
        decodeReference(fields));
  }

  private static @Nullable Reference decodeReference(FieldReader fields) {
    byte[] body = fields.getBytes(BODY_TAG);
    if (body.length > 0) {
      return Reference.readFrom(
          NoteEnvelope.decode(new FieldReader(body).getSection(ENVELOPE_TAG)).content());
    }
    Long inReplyTo = fields.findLong(IN_REPLY_TO_TAG);
    return inReplyTo == null ? null : new Reference(inReplyTo, fields.getBoolean(RETRACTION_TAG));
  }

  byte[] encode() {
    return new FieldWriter()
        .writeLong(MESSAGE_ID_TAG, messageId)
        .writeLong(NOTE_ID_TAG, noteId)
        .writeVarint(FACILITY_TAG, facility)
        .writeVarint(SENDER_TAG, sender)
        .writeBoolean(ATTACHMENTS_TAG, hasAttachments)
        .writeVarint(STATE_TAG, STATES.indexOf(state))
        .writeBoolean(DELETED_TAG, deleted)
        .writeBytes(BODY_TAG, body)
        .writeBytes(SIGNATURE_TAG, signature)
        .writeVarint(STORED_TAG, storedMicros)
        .writeOptionalLong(IN_REPLY_TO_TAG, reference == null ? null : reference.inReplyTo)
        .writeBoolean(RETRACTION_TAG, reference != null && reference.retraction)
        .toByteArray();
  }

  boolean hasBody() {
    return body.length > 0;
  }

  ReplyCopy toSummary() {
    return withoutBody(deleted);
  }

  ReplyCopy toTombstone() {
    return withoutBody(true);
  }

  ReplyCopy mergeState(OutboxState other) {
    OutboxState later = STATES.indexOf(other) > STATES.indexOf(state) ? other : state;
    return new ReplyCopy(
        messageId,
        noteId,
        facility,
        sender,
        hasAttachments,
        later,
        deleted,
        body,
        signature,
        storedMicros,
        reference);
  }

  ReplyCopy withStoredMicros(long ageMicros) {
    return new ReplyCopy(
        messageId,
        noteId,
        facility,
        sender,
        hasAttachments,
        state,
        deleted,
        body,
        signature,
        ageMicros,
        reference);
  }

  /** Ends a saved reply after its time to live, as its sender may have lost it with its disk. */
  ReplyCopy applyExpiry(DeviceClock clock) {
    long ttlMicros = new FieldReader(body).getVarint(TTL_TAG, Long.MAX_VALUE);
    return storedMicros != 0 && clock.getAgeSince(storedMicros).minimumMicros() > ttlMicros
        ? mergeState(OutboxState.EXPIRED_UNCONFIRMED)
        : this;
  }

  @Nullable Member findSigner(Membership membership) {
    return membership.findHandset(sender, new FieldReader(body).getVarint(INCARNATION_TAG));
  }

  int readDestination() {
    return new FieldReader(body).getBounded(DESTINATION_TAG, Member.MAX_VERSION);
  }

  boolean isSignedBy(PublicKeys keys) {
    return keys.verify(SIGNATURE_PURPOSE, computeDigest(messageId, noteId, body), signature);
  }

  MemberReply decodeBody(Membership membership, @Nullable Long retractionId) {
    FieldReader fields = new FieldReader(body);
    NoteEnvelope envelope = NoteEnvelope.decode(fields.getSection(ENVELOPE_TAG));
    if (envelope.content() == null) {
      throw new MalformedDataException("reply " + MessageIds.format(messageId) + " has no content");
    }
    return new MemberReply(
        messageId,
        SenderNames.describeSender(membership, sender, envelope.senderStamp()),
        membership.getStanding(sender, fields.getVarint(INCARNATION_TAG)),
        Correspondents.describeMember(membership, readDestination()),
        fields.getBoolean(URGENT_TAG) ? Priority.URGENT : Priority.ROUTINE,
        envelope.sentWallMillis(),
        state,
        envelope.content(),
        retractionId);
  }

  private ReplyCopy withoutBody(boolean nextDeleted) {
    return new ReplyCopy(
        messageId,
        noteId,
        facility,
        sender,
        hasAttachments,
        state,
        nextDeleted,
        ABSENT,
        ABSENT,
        0,
        reference);
  }

  private static byte[] computeDigest(long messageId, long noteId, byte[] body) {
    return Hashes.computeSha256(
        new ByteWriter().writeLong(messageId).writeLong(noteId).writeRaw(body).toByteArray());
  }
}
