package org.vikela.core.message.relay;

import java.util.ArrayList;
import java.util.Objects;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.InboxRecord;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.StreamId;

/**
 * Erases the copies that a member carried before she joined, and can now open, once their note is
 * deleted for all members. After a deletion on her phone alone, her colleagues still need them.
 */
record CarriedCopyEraser(
    Transaction transaction, Membership membership, CopyBuffer buffer, NoteCipher cipher) {
  void eraseCopies(InboxRecord record) {
    if (record.note() == null || !record.facts().isSet(Fact.DELETED)) {
      return;
    }
    StreamId stream = record.stream();
    if (membership.findFacility(stream.destination()) == null) {
      return;
    }
    for (Copy copy : new ArrayList<>(buffer.getCopies(stream.destination()))) {
      if (copy.getSender() == stream.sender() && !buffer.isOwn(copy) && isPartOf(copy, record)) {
        buffer.discardCopy(copy);
        transaction.requireErasure();
      }
    }
  }

  /** Only its plain text names the note of a fragment, or of a form that was sealed again. */
  private boolean isPartOf(Copy copy, InboxRecord record) {
    Member sender = membership.findHandset(copy.getSender(), copy.getStream().senderIncarnation());
    NoteCipher.Plaintext plaintext =
        sender == null || (!copy.isFragment() && copy.getSequence() != record.sequence())
            ? null
            : cipher.open(buffer.readNote(copy), sender);
    NoteEnvelope envelope = plaintext == null ? null : plaintext.envelope();
    long messageId;
    if (envelope == null) {
      messageId = copy.getMessageId();
    } else if (envelope.fragment() != null) {
      messageId = envelope.fragment().messageId();
    } else {
      messageId = Objects.requireNonNullElse(envelope.messageId(), copy.getMessageId());
    }
    return messageId == record.requireNote().messageId();
  }
}
