package org.vikela.core.message.outbox;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.attachment.SentAttachments;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.MessageTables;

/** Saves own attachments, and keeps their fragments in the buffer until they are discarded. */
final class AttachmentSender {
  /** Bounds the heap of own copies. It allows 256 MiB of unconfirmed attachments. */
  private static final int MAX_OWN_FRAGMENTS = 32_768;

  private final Kernel kernel;
  private final CopyBuffer buffer;
  private final PendingNotes pending;
  private final SentAttachments sent;
  private final FragmentSealer sealer;

  AttachmentSender(
      Kernel kernel,
      CopyBuffer buffer,
      PendingNotes pending,
      SentAttachments sent,
      FragmentSealer sealer) {
    this.kernel = kernel;
    this.buffer = buffer;
    this.pending = pending;
    this.sent = sent;
    this.sealer = sealer;
    pending.setDiscardListener(sent::deleteConfirmedForm);
  }

  void requireSpace(List<Attachment> attachments) {
    if (!attachments.isEmpty() && buffer.getOwnFragmentCount() >= MAX_OWN_FRAGMENTS) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NO_SPACE,
          "the outbox has reached its limit of unconfirmed attachments; a note without attachments can still be sent");
    }
  }

  /** Saves {@code attachments} after those that {@code note} has. They expire with it. */
  void sendAttachments(SentNote note, List<Attachment> attachments) {
    for (Attachment attachment : attachments) {
      long ageMicros = kernel.getClock().getAgeSince(note.getSavedMicros()).minimumMicros();
      sealer.sealFragments(
          sent.saveAttachment(note.header(), note.getMessageId(), ageMicros, attachment));
    }
  }

  /** The attachments of a withdrawn handset get no more receipts, but may still arrive. */
  void reportUndeliverable(Copy fragment, UndeliverableReason reason) {
    if (reason == UndeliverableReason.SENDER_REVOKED) {
      sent.reportUnconfirmed(fragment.getHash());
    } else {
      sent.reportUndeliverable(fragment.getHash(), false);
    }
  }

  /** Returns whether a fragment of the own note with {@code noteCopy} has been read or is gone. */
  boolean mayHaveLeft(Copy noteCopy) {
    long messageId = noteCopy.getMessageId();
    int fragmentCount =
        sent.listDescriptors(messageId).stream().mapToInt(Fragment::countFragments).sum();
    // Fragments expire with their note, which rules out most others without reading their rows.
    return fragmentCount > 0
        && fragmentCount
            != buffer.getOwnFragments(noteCopy.getDestination()).stream()
                .filter(
                    copy ->
                        !copy.mayHaveLeft() && copy.getExpiryMicros() == noteCopy.getExpiryMicros())
                .filter(copy -> Objects.equals(sent.findMessageId(copy.getHash()), messageId))
                .count();
  }

  /** Discards the own copies of the fragments of {@code note}. */
  void discardFragments(SentNote note) {
    if (sent.listDescriptors(note.getMessageId()).isEmpty()) {
      return;
    }
    for (Copy copy : pending.listFragments(note, sent).keySet()) {
      sent.reportUndeliverable(copy.getHash(), false);
      pending.discardCopy(copy.getHash());
    }
  }

  /**
   * Replaces each sealed form that damage destroyed. It gets only the tokens that are still here.
   */
  void repairDamage() {
    Transaction transaction = kernel.getTransaction();
    if (!transaction.getLostRows().affectsAny(MessageTables.COPY, MessageTables.SEALED_NOTE)) {
      return;
    }
    Predicate<byte[]> isBodyLost =
        MessageTables.createLossTest(transaction, MessageTables.SEALED_NOTE);
    sent.replaceLostForms(
        hash ->
            buffer.findCopy(hash.messageId()) == null
                || isBodyLost.test(MessageTables.encodeKey(hash.messageId())),
        (fragment, hash) -> {
          Copy copy = buffer.findCopy(hash.messageId());
          sealer.sealFragments(List.of(fragment), lost -> copy == null ? 1 : copy.getTokenCount());
          pending.discardCopy(hash);
          // The lost form may have left, so its note must not be cancelled.
          Copy noteCopy = buffer.findCopy(fragment.messageId());
          if (noteCopy != null) {
            buffer.markRead(noteCopy);
          }
        });
  }
}
