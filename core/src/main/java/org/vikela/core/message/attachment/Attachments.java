package org.vikela.core.message.attachment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.message.api.Attachment;
import org.vikela.core.message.api.AttachmentDescriptor;
import org.vikela.core.message.api.AttachmentId;
import org.vikela.core.message.api.AttachmentList;
import org.vikela.core.message.api.AttachmentState;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.note.GracePeriod;

/** The attachments of sent and received notes, and what an app sees of them. */
public final class Attachments {
  private final DeviceClock clock;
  private final int selfIndex;
  private final AttachmentStore store;
  private final SentAttachments sent;
  private final MemberSyncTimes syncTimes;

  public Attachments(Kernel kernel, Membership membership) {
    clock = kernel.getClock();
    selfIndex = membership.getSelf().index();
    store = new AttachmentStore(kernel.getTransaction(), membership.getOwnIndexes());
    sent = new SentAttachments(kernel, membership, store);
    syncTimes = new MemberSyncTimes(kernel, membership);
    new AttachmentRepair(kernel.getTransaction(), clock, store).repairDamage();
  }

  AttachmentStore getStore() {
    return store;
  }

  /**
   * Passes the sender and the id of each note whose stored attachments change to {@code listener}.
   */
  public void setChangeListener(BiConsumer<Integer, Long> listener) {
    store.setChangeListener(listener);
  }

  public SentAttachments getSent() {
    return sent;
  }

  /** Lists the attachments of an outbox note, whose envelope has {@code descriptors}. */
  public AttachmentList listSent(long messageId, List<AttachmentDescriptor> descriptors) {
    return listAttachments(store.findKey(selfIndex, messageId), descriptors, true);
  }

  /** Lists the attachments of an inbox note, whose envelope has {@code descriptors}. */
  public AttachmentList listReceived(
      int sender, long messageId, List<AttachmentDescriptor> descriptors) {
    return listAttachments(AttachmentSet.encodeKey(sender, messageId), descriptors, false);
  }

  /**
   * Returns a lower bound on the time since the last fragment of an inbox note arrived: 0 while any
   * is on its way, and {@link Long#MAX_VALUE} if the note has none. Another member may have got a
   * missing one until the end of the grace period.
   */
  public long getSettledMicros(int sender, long messageId) {
    AttachmentSet set = store.findSet(sender, messageId);
    if (set == null) {
      return Long.MAX_VALUE;
    }
    if (listReceived(sender, messageId, List.of()).pending()) {
      return 0;
    }
    long settledMicros = clock.getAgeSince(set.arrivedMicros).minimumMicros();
    long afterGraceMicros = Math.max(0, -set.getRemainingMicros(clock) - GracePeriod.MAX_MICROS);
    return set.destination != selfIndex && lacksFragments(sender, messageId)
        ? Math.min(settledMicros, afterGraceMicros)
        : settledMicros;
  }

  /**
   * Returns a request for each note to this device with unexpired attachments, as whole ones may
   * lack their receipts. Those with pending ones come first. Reads every set.
   *
   * @param isInInbox tests a sender's index and a message id
   */
  public List<AttachmentRequest> listRequests(BiPredicate<Integer, Long> isInInbox) {
    Deque<AttachmentRequest> requests = new ArrayDeque<>();
    for (AttachmentSet set :
        store.listSets(
            stored -> stored.destination == selfIndex && stored.getRemainingMicros(clock) > 0)) {
      if (isInInbox.test(set.sender, set.messageId)) {
        AttachmentRequest request =
            new AttachmentRequest(set.sender, set.messageId, set.computeCompleteMask());
        if (listReceived(set.sender, set.messageId, List.of()).pending()) {
          requests.addFirst(request);
        } else {
          requests.addLast(request);
        }
      }
    }
    return new ArrayList<>(requests);
  }

  /** Returns the verified attachment, or null unless this device has all of it. */
  public @Nullable Attachment readAttachment(AttachmentId id) {
    AttachmentSet set = store.findSet(id.senderIndex(), id.messageId());
    Slot slot = set == null ? null : set.slots.get(id.position());
    return set == null || slot == null || slot.descriptor.isOmitted()
        ? null
        : store.readAttachment(set, slot);
  }

  /** Erases the attachments of an inbox {@code entry} that is being deleted. */
  public void eraseReceived(InboxEntry entry) {
    int sender = entry.sender().index();
    long messageId = Objects.requireNonNull(entry.messageId());
    if (entry.kind() == InboxEntry.Kind.DELETED) {
      // Another member's tombstone does not say whether fragments are still on their way.
      refuseAttachments(sender, messageId);
    } else {
      eraseAttachments(sender, messageId);
    }
  }

  /**
   * Erases the attachments of a reply's shared copy, and refuses them from other members. Fragments
   * that are addressed to this device, or to a facility other than {@code facility}, stay, and wait
   * for the reply itself.
   */
  public void eraseSharedCopy(int sender, long messageId, int facility) {
    AttachmentSet set = store.findSet(sender, messageId);
    if (set == null
        || (!set.erased
            && (set.destination == facility
                || set.destination == AttachmentSet.UNKNOWN_DESTINATION))) {
      refuseAttachments(sender, messageId);
      AttachmentSet tombstone = Objects.requireNonNull(store.findSet(sender, messageId));
      tombstone.sharedCopy = true;
      store.saveSet(tombstone);
    } else if (!set.erased) {
      set.linked = false;
      store.saveSet(set);
      store.markOrphan(set);
    }
  }

  /** Like {@link #eraseAttachments}, also for a note of which no fragment has arrived yet. */
  private void refuseAttachments(int sender, long messageId) {
    if (store.findSet(sender, messageId) == null) {
      store.saveSet(
          new AttachmentSet(
              AttachmentSet.encodeKey(sender, messageId), AttachmentSet.UNKNOWN_DESTINATION));
    }
    eraseAttachments(sender, messageId);
  }

  /** Deletes the content and names of a note's attachments, and refuses their late fragments. */
  public void eraseAttachments(int sender, long messageId) {
    AttachmentSet set = store.findSet(sender, messageId);
    if (set != null) {
      set.erasedCompleteMask |= set.computeCompleteMask();
      set.slots.values().forEach(slot -> store.eraseFragments(set, slot));
      set.slots.clear();
      set.linked = true;
      set.erased = true;
      set.sharedCopy = false;
      store.saveSet(set);
    }
  }

  /**
   * Deletes the attachments of an own note, but accepts them again if this device joins the note's
   * facility.
   */
  public void removeSent(long messageId) {
    AttachmentSet set = store.findSet(selfIndex, messageId);
    if (set != null) {
      store.deleteSet(set);
    }
  }

  private AttachmentList listAttachments(
      byte[] key, List<AttachmentDescriptor> descriptors, boolean outgoing) {
    AttachmentSet stored = store.findSet(key);
    AttachmentSet set =
        stored == null ? new AttachmentSet(key, AttachmentSet.UNKNOWN_DESTINATION) : stored;
    for (int position = 0; position < descriptors.size(); position++) {
      Slot slot = set.slots.get(position);
      if (slot == null || !slot.descriptor.equals(descriptors.get(position))) {
        Slot lost = new Slot(position, descriptors.get(position));
        lost.damaged = true;
        set.slots.put(position, lost);
      }
    }
    boolean live = !set.undeliverable && set.getRemainingMicros(clock) > 0;
    boolean pending = live && set.expectsMoreSlots();
    List<AttachmentList.Item> items = new ArrayList<>();
    for (Slot slot : set.slots.values()) {
      AttachmentState state =
          outgoing ? getSentState(set, slot, live) : getReceivedState(slot, live);
      pending |= state == AttachmentState.SAVED || state == AttachmentState.PENDING;
      items.add(
          new AttachmentList.Item(
              new AttachmentId(set.sender, set.messageId, slot.position),
              slot.descriptor,
              state,
              slot.countBytes(outgoing ? slot.confirmed : slot.stored),
              slot.isStored() && !slot.descriptor.isOmitted()));
    }
    return new AttachmentList(items, pending);
  }

  /** Returns whether another member of {@code facility} had no sync in {@code windowMicros}. */
  public boolean lacksSyncWithin(int facility, long windowMicros) {
    return syncTimes.lacksSyncWithin(facility, windowMicros);
  }

  /** Returns whether a part of an attachment of an undeleted note is not on this device. */
  public boolean lacksFragments(int sender, long messageId) {
    AttachmentSet set = store.findSet(sender, messageId);
    return set != null
        && !set.erased
        && (set.expectsMoreSlots()
            || set.slots.values().stream()
                .anyMatch(slot -> !slot.descriptor.isOmitted() && !slot.isStored()));
  }

  private static AttachmentState getSentState(AttachmentSet set, Slot slot, boolean live) {
    if (slot.descriptor.isOmitted()) {
      return AttachmentState.TOO_LARGE;
    } else if (slot.isConfirmed()) {
      return AttachmentState.DELIVERED;
    } else if (set.undeliverable) {
      return AttachmentState.UNDELIVERABLE;
    }
    return live ? AttachmentState.SAVED : AttachmentState.EXPIRED_UNCONFIRMED;
  }

  private static AttachmentState getReceivedState(Slot slot, boolean live) {
    if (slot.descriptor.isOmitted()) {
      return AttachmentState.TOO_LARGE;
    } else if (slot.isStored()) {
      return AttachmentState.COMPLETE;
    } else if (slot.rejected) {
      return AttachmentState.UNDELIVERABLE;
    } else if (slot.damaged) {
      return AttachmentState.DAMAGED;
    }
    return live ? AttachmentState.PENDING : AttachmentState.MISSING;
  }
}
