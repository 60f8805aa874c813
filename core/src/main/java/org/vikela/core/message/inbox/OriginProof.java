package org.vikela.core.message.inbox;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.OtherOwners;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteOrigin;
import org.vikela.core.message.api.Onward;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.NoteSignature;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;
import org.vikela.core.wire.MalformedDataException;

/**
 * Encodes and verifies {@link Onward#origin}. It holds all that the first sender signed except the
 * body, which the onward note has anyway. A note to a single device has no signature.
 */
public final class OriginProof {
  /** Keeps an onward note within the limit on an envelope. */
  private static final int MAX_ENVELOPE_PREFIX_BYTES = 4 << 10;

  private static final int SENDER_TAG = 1;
  private static final int INCARNATION_TAG = 2;
  private static final int ENVELOPE_PREFIX_TAG = 3;
  private static final int SIGNATURE_TAG = 4;
  private static final int HEADER_TAG = 5;
  private static final int RECEIPT_TAG = 6;

  private OriginProof() {}

  /**
   * {@code payload} is the receipt and the envelope; {@code header} is null unless it is signed.
   */
  static byte[] encodeOrigin(StreamId stream, @Nullable NoteHeader header, byte[] payload) {
    byte[] encoded = Arrays.copyOfRange(payload, ReceiptHash.RECEIPT_BYTES, payload.length);
    NoteEnvelope envelope = NoteEnvelope.decode(new ByteReader(encoded));
    NoteContent content = Objects.requireNonNull(envelope.content());
    byte[] body = content.body();
    FieldWriter fields =
        new FieldWriter()
            .writeVarint(SENDER_TAG, stream.sender())
            .writeVarint(INCARNATION_TAG, stream.senderIncarnation());
    int bodyEnd = encoded.length - (header == null ? 0 : NoteSignature.FIELD_BYTES);
    int bodyStart = bodyEnd - body.length;
    if (bodyStart < 0
        || bodyStart > MAX_ENVELOPE_PREFIX_BYTES
        || !Arrays.equals(body, Arrays.copyOfRange(encoded, bodyStart, bodyEnd))) {
      NoteContent reduced =
          new NoteContent(
              content.contentType(),
              body,
              null,
              null,
              List.of(),
              content.author(),
              false,
              List.of(),
              null);
      byte[] unsigned =
          new NoteEnvelope(reduced, envelope.sentWallMillis(), null, null, envelope.senderStamp())
              .encode();
      return fields
          .writeBytes(ENVELOPE_PREFIX_TAG, Arrays.copyOf(unsigned, unsigned.length - body.length))
          .toByteArray();
    }
    fields.writeBytes(ENVELOPE_PREFIX_TAG, Arrays.copyOf(encoded, bodyStart));
    if (header != null) {
      fields
          .writeBytes(SIGNATURE_TAG, Arrays.copyOfRange(encoded, bodyEnd, encoded.length))
          .writeBytes(HEADER_TAG, header.write(new ByteWriter()).toByteArray())
          .writeBytes(RECEIPT_TAG, Arrays.copyOf(payload, ReceiptHash.RECEIPT_BYTES));
    }
    return fields.toByteArray();
  }

  /** Returns null unless {@code content} has a well-formed origin. It verifies one signature. */
  public static @Nullable NoteOrigin findOrigin(Membership membership, NoteContent content) {
    Onward onward = content.onward();
    try {
      return onward == null || onward.kind() != Onward.Kind.REFERRAL
          ? null
          : decodeOrigin(membership, new FieldReader(onward.origin()), content);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static @Nullable NoteOrigin decodeOrigin(
      Membership membership, FieldReader fields, NoteContent content) {
    int sender = fields.getBounded(SENDER_TAG, Member.MAX_VERSION);
    long incarnation = fields.getVarint(INCARNATION_TAG);
    byte[] encoded =
        new ByteWriter()
            .writeRaw(fields.getBytes(ENVELOPE_PREFIX_TAG))
            .writeRaw(content.body())
            .writeRaw(fields.hasField(SIGNATURE_TAG) ? fields.getBytes(SIGNATURE_TAG) : new byte[0])
            .toByteArray();
    NoteEnvelope envelope = NoteEnvelope.decode(new ByteReader(encoded));
    NoteContent original = envelope.content();
    if (original == null) {
      return null;
    }
    Member handset = membership.findHandset(sender, incarnation);
    Predicate<PublicKeys> verifier =
        keys ->
            fields.hasField(HEADER_TAG)
                && Arrays.equals(original.body(), content.body())
                && original.contentType().equals(content.contentType())
                && NoteSignature.isSignedBy(
                    keys,
                    NoteHeader.read(fields.getSection(HEADER_TAG)),
                    fields.getBytes(RECEIPT_TAG),
                    encoded);
    OtherOwners others = new OtherOwners(membership.getRoster());
    Member owner = others.findSigner(sender, incarnation, verifier);
    boolean verified =
        owner != null || (handset != null && membership.verifyHandset(handset, verifier));
    return new NoteOrigin(
        owner != null
            ? owner
            : SenderNames.describeSender(membership, sender, envelope.senderStamp()),
        owner != null
            ? others.getStanding(owner, incarnation)
            : membership.getStanding(sender, incarnation),
        envelope.sentWallMillis() == NoteEnvelope.UNKNOWN_TIME ? null : envelope.sentWallMillis(),
        original.author(),
        original.attachments(),
        verified);
  }
}
