package org.vikela.core.message.attachment;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.note.AttachmentSignature;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.StreamId;

/**
 * The attachments of this device's own notes: their plain text, and which fragments have a receipt.
 */
public final class SentAttachments {
  private final Transaction transaction;
  private final DeviceClock clock;
  private final Membership membership;
  private final int selfIndex;
  private final AttachmentStore store;
  private LongPredicate facilityNoteFilter = messageId -> false;

  SentAttachments(Kernel kernel, Membership membership, AttachmentStore store) {
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    this.membership = membership;
    selfIndex = membership.getSelf().index();
    this.store = store;
  }

  /** Sets the test for the ids of the notes whose attachments need a completion receipt. */
  public void setFacilityNoteFilter(LongPredicate filter) {
    facilityNoteFilter = filter;
  }

  /**
   * Appends {@code attachment} to the note with {@code header} and {@code messageId}, which is
   * {@code ageMicros} old. Returns its fragments.
   */
  public List<Fragment> saveAttachment(
      NoteHeader header, long messageId, long ageMicros, Attachment attachment) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    if (set == null) {
      set =
          new AttachmentSet(
              AttachmentSet.encodeKey(selfIndex, messageId), header.stream().destination());
      set.linked = true;
      set.setRemainingMicros(clock, header.getLifetimeSeconds() * Micros.SECOND - ageMicros);
    }
    int position = set.slots.isEmpty() ? 0 : set.slots.lastKey() + 1;
    // A reply can be shared although its sender is in no facility now.
    AttachmentSignature signature =
        AttachmentSignature.signAttachment(
            membership, Fragment.of(messageId, header.ttlSeconds(), position, attachment, 0));
    List<Fragment> fragments = new ArrayList<>();
    for (int index = 0; index < Fragment.countFragments(attachment.getDescriptor()); index++) {
      fragments.add(
          Fragment.of(messageId, header.ttlSeconds(), position, attachment, index)
              .withSignature(signature));
      store.saveFragment(set, fragments.get(index));
    }
    store.saveSet(set);
    return fragments;
  }

  public List<AttachmentDescriptor> listDescriptors(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    return set == null
        ? Collections.emptyList()
        : set.slots.values().stream().map(slot -> slot.descriptor).collect(Collectors.toList());
  }

  /** Returns whether the file with an encrypted ODK submission's answers has no receipt. */
  public boolean hasUnconfirmedAnswers(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    return set != null
        && set.slots.values().stream()
            .anyMatch(
                slot -> slot.descriptor.name().equals("submission.xml.enc") && !slot.isConfirmed());
  }

  /**
   * Returns the attachments of a note, for its resend.
   *
   * @throws RequestRejectedException if flash damage destroyed one
   */
  public List<Attachment> readAttachments(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    if (set == null) {
      return Collections.emptyList();
    }
    List<Attachment> attachments = new ArrayList<>();
    for (Slot slot : set.slots.values()) {
      Attachment attachment = store.readAttachment(set, slot);
      if (attachment == null) {
        throw new RequestRejectedException(
            RequestRejectedException.Reason.CONFLICT,
            "attachment '"
                + slot.descriptor.name()
                + "' of resend_of "
                + MessageIds.format(messageId)
                + " is damaged; attach the files again, or send a new note");
      }
      attachments.add(attachment);
    }
    return Collections.unmodifiableList(attachments);
  }

  /**
   * Makes the attachments of an unexpired note deliverable to the {@code incarnation} that issued
   * {@code request}, whose mask replaces their receipts. Returns false if it changed nothing.
   */
  public boolean acceptRequest(AttachmentRequest request, long incarnation) {
    AttachmentSet set = store.findSet(selfIndex, request.messageId());
    if (set == null
        || set.erased
        || set.requestedIncarnation >= incarnation
        || set.getRemainingMicros(clock) <= 0) {
      return false;
    }
    set.requestedIncarnation = incarnation;
    set.undeliverable = false;
    for (Slot slot : set.slots.values()) {
      boolean complete = (request.completeMask() & (1 << slot.position)) != 0;
      slot.confirmed.set(0, Fragment.countFragments(slot.descriptor), complete);
    }
    store.saveSet(set);
    return true;
  }

  /** Returns {@code noteStream} with the incarnation that the note's fragments are sealed for. */
  public StreamId findFragmentStream(long messageId, StreamId noteStream) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    return new StreamId(
        noteStream.sender(),
        noteStream.senderIncarnation(),
        noteStream.destination(),
        Math.max(noteStream.destinationIncarnation(), set == null ? 0 : set.requestedIncarnation));
  }

  /** Fails the unconfirmed attachments of a note, whether or not they have sealed forms. */
  public void markUndeliverable(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    if (set != null) {
      set.undeliverable = true;
      store.saveSet(set);
    }
  }

  /**
   * Forgets a note's receipts, and passes the fragments of each attachment to {@code sealer}. After
   * {@link #acceptRequest}, it skips the attachments that the destination has.
   */
  public void restartDelivery(long messageId, Consumer<List<Fragment>> sealer) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    if (set == null) {
      return;
    }
    for (Slot slot : set.slots.values()) {
      if (set.requestedIncarnation != 0 && slot.isConfirmed()) {
        continue;
      }
      slot.confirmed.clear();
      sealer.accept(
          slot.stored.stream()
              .mapToObj(index -> store.findFragment(set, slot.position, index))
              .filter(Objects::nonNull)
              .collect(Collectors.toList()));
    }
    store.saveSet(set);
  }

  /** Records that the receipt with {@code hash} confirms {@code fragment}. */
  public void addSealedForm(Fragment fragment, ReceiptHash hash) {
    SentFragment sent =
        new SentFragment(hash, fragment.messageId(), fragment.position(), fragment.index(), false);
    transaction.put(MessageTables.SENT_FRAGMENT, sent.encodeKey(), sent.encode());
  }

  /** Returns the id of the note that the unconfirmed fragment with {@code hash} belongs to. */
  public @Nullable Long findMessageId(ReceiptHash hash) {
    SentFragment sent = findSealedForm(hash);
    return sent == null || sent.confirmed() ? null : sent.messageId();
  }

  /**
   * Does nothing unless {@code hash} is that of the receipt for an own fragment. If {@code
   * secondReceiptRequired}, only {@link #reportReplicated} confirms the fragment.
   */
  public void reportDelivered(ReceiptHash hash, boolean secondReceiptRequired) {
    removeSealedForm(
        hash,
        (set, sent) -> {
          transaction.put(
              MessageTables.SENT_FRAGMENT, sent.encodeKey(), sent.withReceipt().encode());
          Slot slot = set.slots.get(sent.position());
          if (slot != null && !secondReceiptRequired && !needsCompletionReceipt(set, slot)) {
            slot.confirmed.set(sent.index());
          }
        });
  }

  /**
   * A facility's fragment receipts can be from different disks, so they never confirm the last of
   * several fragments.
   */
  private boolean needsCompletionReceipt(AttachmentSet set, Slot slot) {
    int fragmentCount = Fragment.countFragments(slot.descriptor);
    return fragmentCount > 1
        && slot.confirmed.cardinality() == fragmentCount - 1
        && facilityNoteFilter.test(set.messageId);
  }

  /** Records that one member has had a whole attachment, which confirms each of its fragments. */
  public void reportComplete(long messageId, int position) {
    confirmAttachment(messageId, position, false);
  }

  /** Deletes the row of a sealed form that has no copy, unless its receipt may still arrive. */
  public void deleteConfirmedForm(ReceiptHash hash) {
    SentFragment sent = findSealedForm(hash);
    if (sent != null && sent.confirmed()) {
      transaction.delete(MessageTables.SENT_FRAGMENT, sent.encodeKey());
    }
  }

  /** Records that two members have an attachment, which also confirms each of its fragments. */
  public void reportReplicated(long messageId, int position) {
    confirmAttachment(messageId, position, true);
  }

  /** Returns the positions of a note's attachments that have a second receipt. */
  public List<Integer> listReplicatedPositions(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    return set == null
        ? Collections.emptyList()
        : set.slots.values().stream()
            .filter(slot -> slot.replicated)
            .map(slot -> slot.position)
            .collect(Collectors.toList());
  }

  /** Records the second receipt of a text that cannot apply before those of its attachments. */
  public void markTextReplicated(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    if (set != null && !set.textReplicated) {
      set.textReplicated = true;
      store.saveSet(set);
    }
  }

  public boolean isTextReplicated(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    return set != null && set.textReplicated;
  }

  private void confirmAttachment(long messageId, int position, boolean replicated) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    Slot slot = set == null ? null : set.slots.get(position);
    if (set != null && slot != null && !(replicated ? slot.replicated : slot.isConfirmed())) {
      slot.replicated |= replicated;
      slot.confirmed.set(0, Fragment.countFragments(slot.descriptor));
      store.saveSet(set);
    }
  }

  /**
   * Returns whether an attachment lacks its second receipt, unless its own state already reports a
   * failure. Of a {@code recalled} note, only delivered attachments count.
   */
  public boolean lacksSecondReceipt(long messageId, boolean recalled) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    if (set == null) {
      return false;
    }
    boolean live = !recalled && !set.undeliverable && set.getRemainingMicros(clock) > 0;
    return set.slots.values().stream()
        .anyMatch(
            slot ->
                !slot.replicated && !slot.descriptor.isOmitted() && (live || slot.isConfirmed()));
  }

  /** Ends the wait for the attachments of the note whose fragment has {@code hash}. */
  public void reportUnconfirmed(ReceiptHash hash) {
    SentFragment sent = findSealedForm(hash);
    AttachmentSet set = sent == null ? null : store.findSet(selfIndex, sent.messageId());
    if (set != null && set.getRemainingMicros(clock) > 0) {
      set.setRemainingMicros(clock, 0);
      store.saveSet(set);
    }
  }

  /**
   * Forgets a sealed form that cannot arrive. Unless it is {@code replaced}, its attachments fail.
   */
  public void reportUndeliverable(ReceiptHash hash, boolean replaced) {
    removeSealedForm(hash, (set, sent) -> set.undeliverable |= !replaced);
    // A fragment with a receipt can belong to an attachment that lacks its completion receipt.
    SentFragment receipted = replaced ? null : findSealedForm(hash);
    AttachmentSet set = receipted == null ? null : store.findSet(selfIndex, receipted.messageId());
    Slot slot = set == null || receipted == null ? null : set.slots.get(receipted.position());
    if (set != null && slot != null && !slot.isConfirmed()) {
      markUndeliverable(set.messageId);
    }
  }

  /**
   * Passes each live fragment whose sealed form {@code isLost} selects to {@code sealer}, with that
   * form's hash. Reads the row of every fragment that awaits a receipt.
   */
  public void replaceLostForms(
      Predicate<ReceiptHash> isLost, BiConsumer<Fragment, ReceiptHash> sealer) {
    List<SentFragment> lostForms = new ArrayList<>();
    transaction
        .getCommitted()
        .scan(
            MessageTables.SENT_FRAGMENT,
            (key, row) -> {
              SentFragment sent = SentFragment.decode(key, row);
              if (isLost.test(sent.hash())) {
                lostForms.add(sent);
              }
            });
    for (SentFragment sent : lostForms) {
      AttachmentSet set = store.findSet(selfIndex, sent.messageId());
      Fragment fragment =
          set == null || set.undeliverable || set.getRemainingMicros(clock) <= 0
              ? null
              : store.findFragment(set, sent.position(), sent.index());
      if (fragment != null) {
        transaction.delete(MessageTables.SENT_FRAGMENT, sent.encodeKey());
        sealer.accept(fragment, sent.hash());
      } else {
        deleteConfirmedForm(sent.hash());
      }
    }
  }

  private void removeSealedForm(ReceiptHash hash, BiConsumer<AttachmentSet, SentFragment> update) {
    SentFragment sent = findSealedForm(hash);
    if (sent == null || sent.confirmed()) {
      return;
    }
    transaction.delete(MessageTables.SENT_FRAGMENT, sent.encodeKey());
    AttachmentSet set = store.findSet(selfIndex, sent.messageId());
    if (set != null) {
      update.accept(set, sent);
      store.saveSet(set);
    }
  }

  public @Nullable SentFragment findSealedForm(ReceiptHash hash) {
    byte[] key = MessageTables.encodeKey(hash.messageId());
    byte[] row = transaction.get(MessageTables.SENT_FRAGMENT, key);
    SentFragment sent = row == null ? null : SentFragment.decode(key, row);
    return sent != null && sent.hash().equals(hash) ? sent : null;
  }
}
