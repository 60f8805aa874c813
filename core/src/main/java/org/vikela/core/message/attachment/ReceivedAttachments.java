package org.vikela.core.message.attachment;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.OtherOwners;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.note.AttachmentSignature;
import org.vikela.core.message.note.Fragment;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * Collects the fragments that reach their destination, before or after their note. Storing one is
 * idempotent, so fragments need no cursor.
 */
public final class ReceivedAttachments {
  /** The size of a fragment's key. */
  public static final int KEY_BYTES = AttachmentSet.KEY_BYTES + 2;

  /** A note can be held back, or wait at another member of its facility, past its expiry. */
  private static final long ORPHAN_RETENTION_MICROS = 30 * Micros.DAY;

  /** Members copy fragments at any age, so a member awaits them this long after a late note. */
  private static final long COPY_TIMEOUT_MICROS = Micros.DAY;

  private final Kernel kernel;
  private final Transaction transaction;
  private final DeviceClock clock;
  private final Membership membership;
  private final AttachmentStore store;
  private final BiPredicate<Integer, Long> isInInbox;
  private final BiPredicate<Integer, Long> isDeleted;
  private final LongPredicate isDeletedOnlyLocally;

  /**
   * {@code isInInbox} and {@code isDeleted} test a sender's index and a message id, and {@code
   * isDeletedOnlyLocally} a message id.
   */
  public ReceivedAttachments(
      Kernel kernel,
      Membership membership,
      Attachments attachments,
      BiPredicate<Integer, Long> isInInbox,
      BiPredicate<Integer, Long> isDeleted,
      LongPredicate isDeletedOnlyLocally) {
    this.kernel = kernel;
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    this.membership = membership;
    this.isInInbox = isInInbox;
    this.isDeleted = isDeleted;
    this.isDeletedOnlyLocally = isDeletedOnlyLocally;
    store = attachments.getStore();
  }

  /** Stores an authenticated {@code fragment} of {@code stream}. */
  public FragmentOutcome storeFragment(StreamId stream, Fragment fragment) {
    long incarnation = stream.senderIncarnation();
    return storeFragment(
        AttachmentSet.encodeKey(stream.sender(), fragment.messageId()),
        stream.destination(),
        false,
        fragment,
        membership.findHandset(stream.sender(), incarnation) == null
            || membership.getStanding(stream.sender(), incarnation) == Standing.REVOKED);
  }

  private FragmentOutcome storeFragment(
      byte[] key, int destination, boolean sharedCopy, Fragment fragment, boolean senderRevoked) {
    AttachmentSet set = sharedCopy ? store.findSet(key) : findSetFor(key, destination);
    if (set == null) {
      set = createSet(key, destination, sharedCopy, fragment);
    }
    Slot known = set.slots.get(fragment.position());
    if (set.erased) {
      return set.wasWhole(fragment.position())
          ? FragmentOutcome.DUPLICATE
          : FragmentOutcome.NOTE_DELETED;
    } else if (!sharedCopy
        && set.destination != destination
        && set.destination != membership.getSelf().index()
        && set.destination != AttachmentSet.UNKNOWN_DESTINATION) {
      return FragmentOutcome.REJECTED;
    } else if (known == null || known.rejected) {
      // A stolen handset must not add attachments to the notes of its owner.
      if (senderRevoked && set.linked) {
        recordRejection(set, fragment);
        return FragmentOutcome.REJECTED;
      }
      set.slots.remove(fragment.position());
    }
    Slot slot = set.ensureSlot(fragment);
    if (!slot.descriptor.equals(fragment.descriptor())) {
      return FragmentOutcome.REJECTED;
    } else if (slot.stored.get(fragment.index())) {
      return FragmentOutcome.DUPLICATE;
    }
    store.saveFragment(set, fragment);
    set.arrivedMicros = clock.getAgeMicros();
    awaitCopiedFragments(set, destination);
    if (slot.isStored() && store.readAttachment(set, slot) == null) {
      store.deleteFragments(set, slot);
      slot.damaged = true;
    }
    store.saveSet(set);
    return FragmentOutcome.STORED;
  }

  /** A note that had no attachment when it was deleted has left no set that refuses a late one. */
  private AttachmentSet createSet(
      byte[] key, int destination, boolean sharedCopy, Fragment fragment) {
    AttachmentSet set = new AttachmentSet(key, destination);
    set.setRemainingMicros(clock, fragment.ttlSeconds() * Micros.SECOND);
    set.erased = !sharedCopy && isDeleted.test(set.sender, set.messageId);
    set.linked = set.erased || isInInbox.test(set.sender, set.messageId);
    if (set.erased) {
      store.saveSet(set);
    } else {
      store.markOrphan(set);
    }
    return set;
  }

  /**
   * Lists the attachment of {@code fragment} without its content, if its note has announced more.
   */
  private void recordRejection(AttachmentSet set, Fragment fragment) {
    if (set.expectsMoreSlots() && !set.slots.containsKey(fragment.position())) {
      set.ensureSlot(fragment).rejected = true;
      store.saveSet(set);
    }
  }

  /**
   * Finds the set for a note or fragment to {@code destination}. A reply to this device or to its
   * facility takes over the set of its shared copy, and ignores that copy's erasure.
   */
  private @Nullable AttachmentSet findSetFor(byte[] key, int destination) {
    AttachmentSet set = store.findSet(key);
    if (set == null || set.sharedCopy) {
      return null;
    } else if (!set.erased
        && set.destination != destination
        && set.destination != membership.getSelf().index()) {
      set.destination = destination;
      store.saveSet(set);
    }
    return set;
  }

  public static byte[] encodeKey(StreamId stream, Fragment fragment) {
    return new AttachmentSet(
            AttachmentSet.encodeKey(stream.sender(), fragment.messageId()), stream.destination())
        .encodeFragmentKey(fragment.position(), fragment.index());
  }

  /** Returns the keys of all fragments of a note with {@code descriptors}. */
  public static List<byte[]> listKeys(
      int sender, long messageId, List<AttachmentDescriptor> descriptors) {
    AttachmentSet set =
        new AttachmentSet(
            AttachmentSet.encodeKey(sender, messageId), AttachmentSet.UNKNOWN_DESTINATION);
    List<byte[]> keys = new ArrayList<>();
    for (int position = 0; position < descriptors.size(); position++) {
      for (int index = 0; index < Fragment.countFragments(descriptors.get(position)); index++) {
        keys.add(set.encodeFragmentKey(position, index));
      }
    }
    return keys;
  }

  /** Returns the keys of the fragments of this device's own inbox notes to {@code facility}. */
  public List<byte[]> listOwnKeys(int facility) {
    int selfIndex = membership.getSelf().index();
    List<byte[]> keys = new ArrayList<>();
    for (AttachmentSet set :
        store.listSets(stored -> stored.sender == selfIndex && stored.destination == facility)) {
      if (isInInbox.test(selfIndex, set.messageId)) {
        for (Slot slot : set.slots.values()) {
          slot.stored.stream()
              .forEach(index -> keys.add(set.encodeFragmentKey(slot.position, index)));
        }
      }
    }
    return keys;
  }

  /**
   * Returns whether the fragment with {@code key} is absent, and its note was not deleted. An
   * erased shared copy counts as deleted only for a fragment of that {@code sharedCopy}.
   */
  public boolean isNeeded(byte[] key, boolean sharedCopy) {
    AttachmentSet set = store.findSet(key);
    return set == null
        || (set.sharedCopy && !sharedCopy)
        || (!set.erased && exportFragment(key) == null);
  }

  /** Returns whether the fragment with {@code key} is stored, and of a note to {@code facility}. */
  public boolean isStoredFor(int facility, byte[] key) {
    AttachmentSet set = store.findSet(key);
    return set != null && set.destination == facility && exportFragment(key) != null;
  }

  /** Returns the stored fragment with {@code key}, for another member of its facility. */
  public byte @Nullable [] exportFragment(byte[] key) {
    return transaction.get(MessageTables.ATTACHMENT_FRAGMENT, key);
  }

  /** Returns the attachment of the fragment with {@code key}. */
  public static AttachmentId decodeKey(byte[] key) {
    ByteReader reader = new ByteReader(key);
    int sender = reader.readInt();
    if (sender < 0 || sender > Member.MAX_VERSION) {
      throw new MalformedDataException(
          "a fragment's sender must be 0 to " + Member.MAX_VERSION + ", got " + sender);
    }
    return new AttachmentId(sender, reader.readLong(), reader.readByte());
  }

  /** Returns whether the attachment with {@code id} is whole, or its note deleted for all. */
  public boolean isComplete(AttachmentId id) {
    AttachmentSet set = store.findSet(id.senderIndex(), id.messageId());
    Slot slot = set == null ? null : set.slots.get(id.position());
    return slot == null
        ? set != null && set.erased && !set.sharedCopy && !isDeletedOnlyLocally.test(id.messageId())
        : slot.isStored();
  }

  /** Returns whether the attachment with {@code id} is whole, or was when its note was deleted. */
  public boolean wasWhole(AttachmentId id) {
    AttachmentSet set = store.findSet(id.senderIndex(), id.messageId());
    return set != null && set.wasWhole(id.position());
  }

  /** Returns whether this member counts as a holder of the whole attachment with {@code id}. */
  public boolean isHolderOf(AttachmentId id) {
    return wasWhole(id) && isComplete(id);
  }

  /** Records that this member has copied all fragments of {@code facility} from another. */
  public void recordSync(int facility, int memberIndex) {
    new MemberSyncTimes(kernel, membership).recordSync(facility, memberIndex);
  }

  /** Returns whether the fragment with {@code key} expires later than {@code graceMicros} ago. */
  public boolean isLiveWithin(byte[] key, long graceMicros) {
    AttachmentSet set = store.findSet(key);
    return set != null && set.getRemainingMicros(clock) > -graceMicros;
  }

  /**
   * Returns whether {@code fragment} names a handset of {@code sender} that this device's roster
   * lacks.
   */
  public boolean isSignerUnknown(int sender, Fragment fragment) {
    AttachmentSignature signature = fragment.signature();
    return signature != null
        && membership.findHandset(sender, signature.senderIncarnation()) == null
        && !new OtherOwners(membership.getRoster())
            .hasHandset(sender, signature.senderIncarnation());
  }

  /**
   * Stores another member's {@code fragment} and returns its key, if it is new and {@code sender}
   * signed it.
   */
  public byte @Nullable [] importFragment(
      int sender, int facility, boolean sharedCopy, Fragment fragment) {
    AttachmentSignature signature = fragment.signature();
    return signature != null
            && signature.isValidFor(membership, sender, fragment)
            && storeFragment(
                    AttachmentSet.encodeKey(sender, fragment.messageId()),
                    facility,
                    sharedCopy,
                    fragment,
                    false)
                == FragmentOutcome.STORED
        ? encodeKey(new StreamId(sender, 0, facility, 0), fragment)
        : null;
  }

  /**
   * Binds attachments to a note that has entered the inbox and expires in {@code remainingMicros}.
   * Fragments that contradict its {@code descriptors} are deleted.
   */
  public void linkNote(
      StreamId stream,
      long messageId,
      List<AttachmentDescriptor> descriptors,
      long remainingMicros) {
    byte[] key = AttachmentSet.encodeKey(stream.sender(), messageId);
    linkSet(key, findSetFor(key, stream.destination()), stream, descriptors, remainingMicros);
  }

  /** Like {@link #linkNote}, for the copy of a reply that the facility of {@code stream} shares. */
  public void linkSharedCopy(
      StreamId stream,
      long messageId,
      List<AttachmentDescriptor> descriptors,
      long remainingMicros) {
    byte[] key = AttachmentSet.encodeKey(stream.sender(), messageId);
    linkSet(key, store.findSet(key), stream, descriptors, remainingMicros);
  }

  private void linkSet(
      byte[] key,
      @Nullable AttachmentSet stored,
      StreamId stream,
      List<AttachmentDescriptor> descriptors,
      long remainingMicros) {
    if (stored == null ? descriptors.isEmpty() : stored.linked) {
      return;
    }
    AttachmentSet set = stored == null ? new AttachmentSet(key, stream.destination()) : stored;
    for (int position = 0; position < descriptors.size(); position++) {
      Slot slot = set.slots.get(position);
      if (slot != null && !slot.descriptor.equals(descriptors.get(position))) {
        store.deleteFragments(set, slot);
        set.slots.remove(position);
      }
      set.slots.putIfAbsent(position, new Slot(position, descriptors.get(position)));
    }
    set.setRemainingMicros(clock, remainingMicros);
    awaitCopiedFragments(set, stream.destination());
    set.linked = true;
    store.saveSet(set);
  }

  /** Keeps the attachments of an expired facility note pending while another member supplies it. */
  private void awaitCopiedFragments(AttachmentSet set, int destination) {
    int selfIndex = membership.getSelf().index();
    // The set of an own note also gives the outbox its states.
    if (destination != selfIndex && set.sender != selfIndex && set.getRemainingMicros(clock) <= 0) {
      set.setRemainingMicros(clock, COPY_TIMEOUT_MICROS);
    }
  }

  /**
   * Deletes the fragments whose note can no longer arrive, and cannot be among {@code heldBack}.
   */
  public void dropOrphans(List<NoteHeader> heldBack) {
    Set<Integer> waitingSenders =
        heldBack.stream().map(header -> header.stream().sender()).collect(Collectors.toSet());
    List<byte[]> keys = new ArrayList<>();
    transaction
        .getCommitted()
        .scan(MessageTables.ORPHAN_ATTACHMENT_SET, (key, row) -> keys.add(key));
    for (byte[] key : keys) {
      AttachmentSet set = store.findSet(key);
      if (set != null && !set.linked) {
        if (set.getRemainingMicros(clock) > -ORPHAN_RETENTION_MICROS
            || waitingSenders.contains(set.sender)) {
          continue;
        }
        store.deleteSet(set);
      }
      transaction.writeDeferred(MessageTables.ORPHAN_ATTACHMENT_SET, key, null);
    }
  }
}
