package org.vikela.core.message.attachment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.OwnIndexes;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;

/** The plain text and state of sent and received attachments, read from flash on demand. */
final class AttachmentStore {
  private final Transaction transaction;
  private final TieredTable sets;
  private final OwnIndexes ownIndexes;
  private BiConsumer<Integer, Long> changeListener = (sender, messageId) -> {};

  AttachmentStore(Transaction transaction, OwnIndexes ownIndexes) {
    this.ownIndexes = ownIndexes;
    this.transaction = transaction;
    sets =
        TieredTable.forIndex(
            transaction, MessageTables.ATTACHMENT_SET, MessageTables.PACKED_ATTACHMENT_SET);
  }

  void setChangeListener(BiConsumer<Integer, Long> listener) {
    changeListener = listener;
  }

  @Nullable AttachmentSet findSet(int sender, long messageId) {
    return findSet(findKey(sender, messageId));
  }

  /** An own note's set has the index that this device had when it sent the note. */
  byte[] findKey(int sender, long messageId) {
    for (int former : ownIndexes.former()) {
      byte[] key = AttachmentSet.encodeKey(former, messageId);
      if (sender == ownIndexes.current() && findSet(key) != null) {
        return key;
      }
    }
    return AttachmentSet.encodeKey(sender, messageId);
  }

  /** Finds a set by its own key or by that of one of its fragments. */
  @Nullable AttachmentSet findSet(byte[] key) {
    byte[] row = sets.findRow(Arrays.copyOf(key, AttachmentSet.KEY_BYTES));
    return row == null ? null : AttachmentSet.decode(key, row);
  }

  /**
   * Returns the committed sets that satisfy {@code filter}, except packed ones, which are erased.
   */
  List<AttachmentSet> listSets(Predicate<AttachmentSet> filter) {
    List<AttachmentSet> matches = new ArrayList<>();
    transaction
        .getCommitted()
        .scan(
            MessageTables.ATTACHMENT_SET,
            (key, row) -> {
              AttachmentSet set = AttachmentSet.decode(key, row);
              if (filter.test(set)) {
                matches.add(set);
              }
            });
    return matches;
  }

  void saveSet(AttachmentSet set) {
    transaction.put(MessageTables.ATTACHMENT_SET, set.getKey(), set.encode());
    if (set.erased) {
      sets.packRow(set.getKey());
    }
    changeListener.accept(set.sender, set.messageId);
  }

  /** Makes the sweep delete {@code set} unless its note arrives. */
  void markOrphan(AttachmentSet set) {
    transaction.put(MessageTables.ORPHAN_ATTACHMENT_SET, set.getKey(), new byte[0]);
  }

  @Nullable Fragment findFragment(AttachmentSet set, int position, int index) {
    byte[] row =
        transaction.get(MessageTables.ATTACHMENT_FRAGMENT, set.encodeFragmentKey(position, index));
    return row == null ? null : Fragment.decode(new FieldReader(row));
  }

  /** Stores {@code fragment} and records it in {@code set}, which the caller saves. */
  void saveFragment(AttachmentSet set, Fragment fragment) {
    set.ensureSlot(fragment).stored.set(fragment.index());
    transaction.put(
        MessageTables.ATTACHMENT_FRAGMENT,
        set.encodeFragmentKey(fragment.position(), fragment.index()),
        fragment.encode().toByteArray());
  }

  void deleteSet(AttachmentSet set) {
    set.slots.values().forEach(slot -> deleteFragments(set, slot));
    transaction.delete(MessageTables.ATTACHMENT_SET, set.getKey());
  }

  void deleteFragments(AttachmentSet set, Slot slot) {
    slot.stored.stream()
        .forEach(
            index ->
                transaction.delete(
                    MessageTables.ATTACHMENT_FRAGMENT,
                    set.encodeFragmentKey(slot.position, index)));
    slot.stored.clear();
  }

  /** Like {@link #deleteFragments}, but the store's key cannot recover them. */
  void eraseFragments(AttachmentSet set, Slot slot) {
    if (!slot.stored.isEmpty()) {
      transaction.requireErasure();
    }
    deleteFragments(set, slot);
  }

  /** Returns null unless all fragments are stored and together have the descriptor's hash. */
  @Nullable Attachment readAttachment(AttachmentSet set, Slot slot) {
    AttachmentDescriptor descriptor = slot.descriptor;
    if (descriptor.isOmitted()) {
      return Attachment.ofOmitted(
          descriptor.name(), descriptor.contentType(), descriptor.sizeBytes());
    }
    ByteWriter content = new ByteWriter(descriptor.getSentBytes());
    for (int index = 0; index < Fragment.countFragments(descriptor); index++) {
      Fragment fragment = findFragment(set, slot.position, index);
      if (fragment == null) {
        return null;
      }
      content.writeRaw(fragment.content());
    }
    Attachment attachment =
        Attachment.of(descriptor.name(), descriptor.contentType(), content.toByteArray());
    return attachment.getDescriptor().sha256().equals(descriptor.sha256()) ? attachment : null;
  }
}
