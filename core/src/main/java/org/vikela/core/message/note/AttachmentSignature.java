package org.vikela.core.message.note;

import java.util.function.Predicate;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.OtherOwners;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A sender's signature of one attachment of a facility's note or a member's reply. It authenticates
 * an attachment that one member copies from another, which the note's own signature does not cover
 * if it was added later.
 */
public record AttachmentSignature(long senderIncarnation, byte[] signature) {
  private static final String PURPOSE = "vikela facility attachment";

  /** Signs the attachment of {@code fragment}. The result is valid for all of its fragments. */
  public static AttachmentSignature signAttachment(Membership membership, Fragment fragment) {
    return new AttachmentSignature(
        membership.getSelf().getFirstIncarnation(),
        membership.getPrivateKeys().sign(PURPOSE, encodeClaim(fragment)));
  }

  static AttachmentSignature read(ByteReader reader) {
    return new AttachmentSignature(reader.readVarint(), reader.readRaw(PublicKeys.SIGNATURE_BYTES));
  }

  byte[] encode() {
    return new ByteWriter().writeVarint(senderIncarnation).writeRaw(signature).toByteArray();
  }

  /** Returns whether {@code sender} sent the attachment of {@code fragment}. */
  public boolean isValidFor(Membership membership, int sender, Fragment fragment) {
    Member handset = membership.findHandset(sender, senderIncarnation);
    Predicate<PublicKeys> verifier = keys -> keys.verify(PURPOSE, encodeClaim(fragment), signature);
    return (handset != null && membership.verifyHandset(handset, verifier))
        || new OtherOwners(membership.getRoster()).findSigner(sender, senderIncarnation, verifier)
            != null;
  }

  /** Leaves out the descriptor's tagged encoding, which a later version may extend. */
  private static byte[] encodeClaim(Fragment fragment) {
    AttachmentDescriptor descriptor = fragment.descriptor();
    return new ByteWriter()
        .writeLong(fragment.messageId())
        .writeVarint(fragment.position())
        .writeString(descriptor.name())
        .writeString(descriptor.contentType())
        .writeVarint(descriptor.sizeBytes())
        .writeString(descriptor.sha256())
        .writeBoolean(descriptor.hasSuccessor())
        .toByteArray();
  }
}
