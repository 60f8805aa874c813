package org.vikela.core.message.exchange;

import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.inbox.Inbox;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A sender's signed statement that a note is its oldest pending one for that destination, so that
 * it need not wait for a predecessor. A direct session states that in {@link
 * MessageType#OLDEST_PENDING}; this form accompanies a body in transit.
 *
 * @param receipted for a facility, the last note that is delivered
 */
@SuppressWarnings("ArrayRecordComponent")
record OldestPendingClaim(SendOrder receipted, byte[] signature) {
  private static final String PURPOSE = "vikela oldest pending note";

  static OldestPendingClaim sign(SealedNote note, SendOrder receipted, PrivateKeys keys) {
    return new OldestPendingClaim(receipted, keys.sign(PURPOSE, encodeStatement(note, receipted)));
  }

  static OldestPendingClaim read(ByteReader reader) {
    return new OldestPendingClaim(
        SendOrder.read(reader), reader.readRaw(PublicKeys.SIGNATURE_BYTES));
  }

  void write(ByteWriter writer) {
    receipted.write(writer).writeRaw(signature);
  }

  /**
   * Passes the claim to {@code inbox} if an unwithdrawn handset signed it for its own {@code note}.
   */
  void applyIfValid(SealedNote note, Membership membership, Inbox inbox) {
    StreamId stream = note.header().stream();
    Member sender = membership.findHandset(stream.sender(), stream.senderIncarnation());
    if (sender != null
        && membership.findWithdrawal(sender) == null
        && membership
            .getKeys(sender)
            .verify(PURPOSE, encodeStatement(note, receipted), signature)) {
      inbox.acceptOldestPending(sender.index(), note.getMessageId(), receipted);
    }
  }

  private static byte[] encodeStatement(SealedNote note, SendOrder receipted) {
    return receipted
        .write(new ByteWriter().writeRaw(Hashes.computeSha256(note.bytes())))
        .toByteArray();
  }
}
