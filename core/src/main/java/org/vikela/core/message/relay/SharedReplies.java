package org.vikela.core.message.relay;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.DeviceClock;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MemberReply;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.attachment.Attachments;
import org.vikela.core.message.attachment.ReceivedAttachments;
import org.vikela.core.message.facility.ChangeLog;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.inbox.AppendedNote;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * The replies to a facility's notes, as its members copy them. A key is a reply's id. A copy is no
 * inbox entry, so it is never counted or forwarded (journal/member-replies.md).
 */
public final class SharedReplies implements SharedItems {
  private final Transaction transaction;
  private final DeviceClock clock;
  private final Membership membership;
  private final InboxLog inbox;
  private final OutboxLog outbox;
  private final Attachments attachments;
  private final ReceivedAttachments fragments;
  private final ChangeLog changeLog;
  private final ReplyRows rows;
  private BiConsumer<Long, Long> orphanListener = (noteId, replyId) -> {};
  private LongConsumer importListener = noteId -> {};

  SharedReplies(
      Kernel kernel,
      Membership membership,
      InboxLog inbox,
      OutboxLog outbox,
      Attachments attachments,
      ReceivedAttachments fragments,
      ChangeLog changeLog) {
    transaction = kernel.getTransaction();
    clock = kernel.getClock();
    this.membership = membership;
    this.fragments = fragments;
    this.changeLog = changeLog;
    this.inbox = inbox;
    this.outbox = outbox;
    this.attachments = attachments;
    rows = new ReplyRows(transaction);
    rows.repairDamage();
    inbox.addDeletionListener(this::eraseReplies);
    inbox.addDeletionListener(this::eraseLocalCopy);
    inbox.addAppendListener(this::shareCopiedFragments);
    outbox.addStateListener(this::mergeState);
  }

  /**
   * {@code listener} gets the id of each erased facility note with that of each own reply to it.
   */
  public void setOrphanListener(BiConsumer<Long, Long> listener) {
    orphanListener = listener;
  }

  /** {@code listener} gets the id of the facility note to which each copied reply belongs. */
  public void setImportListener(LongConsumer listener) {
    importListener = listener;
  }

  /** Shares a sent note if it answers a facility's note, or a shared reply. A repeat is ignored. */
  public void shareReply(OutboxEntry sent, NoteContent content) {
    InboxEntry note = findAnsweredNote(Objects.requireNonNull(content.inReplyTo()));
    if (note == null
        || !note.destination().isFacility()
        || note.destination().index() == sent.destination().index()
        || rows.findReply(sent.messageId()) != null) {
      return;
    }
    ReplyCopy reply = ReplyCopy.signReply(membership, note, sent, content);
    saveReply(reply.withStoredMicros(clock.getAgeMicros()));
    shareFragments(reply, reply.facility(), content);
  }

  /**
   * Returns the inbox note that a reply to {@code answeredId} belongs to. Colleagues may still have
   * a note that retention has erased here, with the copies of this device's replies to it.
   */
  private @Nullable InboxEntry findAnsweredNote(long answeredId) {
    Long id = answeredId;
    while (id != null) {
      ReplyCopy answered = rows.findReply(id);
      long noteId = answered == null || isReceivedFacilityNote(answered) ? id : answered.noteId();
      InboxEntry note = inbox.findEntryOrTombstone(noteId);
      if (note != null) {
        return (id == answeredId || note.deleted()) && !inbox.isDeletedForAll(noteId) ? note : null;
      }
      id = outbox.findInReplyTo(id);
    }
    return null;
  }

  /** Returns whether another member addressed {@code reply} to a second facility of this device. */
  private boolean isReceivedFacilityNote(ReplyCopy reply) {
    InboxEntry entry = inbox.findEntryById(reply.messageId());
    return reply.sender() != membership.getSelf().index()
        && (entry == null
            ? inbox.isFacilityNoteErased(reply.messageId())
            : entry.destination().isFacility());
  }

  /** A member of two facilities may have a note's fragments from the other one's copy of it. */
  private void shareCopiedFragments(AppendedNote note) {
    int destination = note.stream().destination();
    ReplyCopy reply =
        note.content().attachments().isEmpty() ? null : rows.findReply(note.messageId());
    if (reply != null
        && reply.sender() == note.stream().sender()
        && reply.sender() != membership.getSelf().index()
        && !membership.getOwnIndexes().contains(destination)) {
      shareFragments(reply, destination, note.content());
    }
  }

  /**
   * Offers the fragments that this device has as the sender or the destination of {@code reply}.
   */
  private void shareFragments(ReplyCopy reply, int facility, NoteContent content) {
    for (byte[] key :
        ReceivedAttachments.listKeys(reply.sender(), reply.messageId(), content.attachments())) {
      if (fragments.exportFragment(key) != null) {
        changeLog.appendChange(new Feed(facility, FRAGMENT_CODE), key);
      }
    }
  }

  /** Returns whether the own note with {@code messageId} is offered to other members. */
  public boolean isShared(long messageId) {
    return rows.findReply(messageId) != null;
  }

  /** Erases the copies of the reply with {@code messageId} on every member. */
  public void deleteReply(long messageId) {
    ReplyCopy reply = rows.findReply(messageId);
    if (reply != null) {
      eraseAttachments(reply);
      saveReply(reply.toTombstone());
    }
  }

  /** Returns the ids of the replies to the note with {@code noteId}, in their order of arrival. */
  public List<Long> listReplyIds(long noteId) {
    return rows.listReplyIds(noteId);
  }

  /** Returns the destinations of the undeleted replies to the note with {@code noteId}. */
  public List<Integer> listDestinations(long noteId) {
    return rows.listReplyIds(noteId).stream()
        .map(rows::findReply)
        .filter(reply -> reply != null && reply.hasBody())
        .map(ReplyCopy::readDestination)
        .collect(Collectors.toList());
  }

  /** Returns a reply, unless it is deleted or in this device's outbox. */
  public @Nullable MemberReply findReply(long messageId) {
    ReplyCopy reply = rows.findReply(messageId);
    return reply == null || !reply.hasBody() || outbox.findEntry(messageId) != null
        ? null
        : reply.applyExpiry(clock).decodeBody(membership, findRetractionId(reply));
  }

  private @Nullable Long findRetractionId(ReplyCopy reply) {
    return listReplies(reply.noteId(), new ReplyCopy.Reference(reply.messageId(), true)).stream()
        .filter(retraction -> retraction.sender() == reply.sender())
        .map(ReplyCopy::messageId)
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  private List<ReplyCopy> listReplies(long noteId, ReplyCopy.Reference reference) {
    return rows.listReplyIds(noteId).stream()
        .map(rows::findReply)
        .filter(Objects::nonNull)
        .filter(reply -> reference.equals(reply.reference()))
        .collect(Collectors.toList());
  }

  @Override
  public int getCode() {
    return REPLY_CODE;
  }

  @Override
  public byte @Nullable [] summarizeItem(byte[] key) {
    ReplyCopy reply = rows.findReply(new ByteReader(key).readLong());
    return reply == null ? null : reply.toSummary().encode();
  }

  @Override
  public boolean mergeSummary(int facility, byte[] summary) {
    return mergeReply(facility, ReplyCopy.decode(summary));
  }

  @Override
  public byte @Nullable [] exportItem(byte[] key) {
    ReplyCopy reply = rows.findReply(new ByteReader(key).readLong());
    return reply == null || !reply.hasBody() ? null : reply.applyExpiry(clock).encode();
  }

  @Override
  public boolean importItem(int facility, byte[] item) {
    ReplyCopy reply = ReplyCopy.decode(item);
    if (!mergeReply(facility, reply)) {
      return true;
    }
    Member signer = reply.findSigner(membership);
    if (signer != null && reply.isSignedBy(membership.getKeys(signer))) {
      NoteContent content = reply.decodeBody(membership, null).content();
      fragments.linkSharedCopy(
          new StreamId(reply.sender(), 0, facility, 0),
          reply.messageId(),
          content.attachments(),
          Priority.ROUTINE.getDefaultTtlMicros());
      saveReply(reply.withStoredMicros(clock.getAgeMicros()));
      shareFragments(reply, facility, content);
      importListener.accept(reply.noteId());
    }
    return signer != null;
  }

  /** Applies the state and deletion of {@code received}, and returns whether its body is needed. */
  private boolean mergeReply(int facility, ReplyCopy received) {
    if (received.facility() != facility) {
      throw new MalformedDataException(
          "a reply of facility " + received.facility() + " is in the feed of facility " + facility);
    }
    ReplyCopy stored = rows.findReply(received.messageId());
    if (stored == null) {
      boolean noteErased = inbox.isFacilityNoteErased(received.noteId());
      if (!noteErased && !received.deleted()) {
        return !rows.isDeletedFromInbox(received.messageId());
      }
      eraseAttachments(received);
      if (!noteErased) {
        saveReply(received.toTombstone());
      }
    } else if (stored.facility() == facility && !stored.deleted()) {
      mergeState(received.messageId(), received.state());
      if (received.deleted()) {
        deleteReply(received.messageId());
        transaction.requireErasure();
      }
    }
    return false;
  }

  private void mergeState(long messageId, OutboxState state) {
    ReplyCopy stored = rows.findReply(messageId);
    if (stored != null && stored.mergeState(state).state() != stored.state()) {
      saveReply(stored.mergeState(state));
    }
  }

  private void saveReply(ReplyCopy reply) {
    rows.saveReply(reply);
    changeLog.appendChange(
        new Feed(reply.facility(), REPLY_CODE), MessageTables.encodeKey(reply.messageId()));
  }

  private void eraseReplies(InboxEntry note) {
    if (note.destination().isFacility()) {
      long noteId = Objects.requireNonNull(note.messageId());
      for (long messageId : rows.listReplyIds(noteId)) {
        ReplyCopy reply = rows.findReply(messageId);
        requireErasureIfOrphaned(reply, note);
        if (outbox.findEntry(messageId) != null) {
          orphanListener.accept(noteId, messageId);
        }
        if (reply != null && reply.hasAttachments()) {
          // Its sender still offers the fragments, which the summary makes other members refuse.
          eraseAttachments(reply);
          rows.saveReply(reply.toSummary());
        } else {
          rows.deleteReply(messageId);
        }
      }
      rows.unlinkReplies(noteId);
    }
  }

  /**
   * A member that deletes a reply from its inbox also drops the shared copy, which may arrive
   * later. The sender of a reply to a second facility keeps it, for the members of the first.
   */
  private void eraseLocalCopy(InboxEntry note) {
    long messageId = Objects.requireNonNull(note.messageId());
    ReplyCopy reply = rows.findReply(messageId);
    int selfIndex = membership.getSelf().index();
    boolean forFacility = note.destination().isFacility();
    boolean mayBeShared =
        membership.listFacilities(selfIndex).size() > (forFacility ? 1 : 0)
            && (note.message() == null || note.message().content().inReplyTo() != null);
    if (!(forFacility && note.sender().index() == selfIndex) && (reply != null || mayBeShared)) {
      rows.markDeletedFromInbox(messageId);
      requireErasureIfOrphaned(reply, note);
      if (reply != null) {
        rows.saveReply(reply.toSummary());
      }
    }
  }

  /** The tombstone of a {@code note} whose content never arrived requires no erasure by itself. */
  private void requireErasureIfOrphaned(@Nullable ReplyCopy reply, InboxEntry note) {
    if (reply != null && reply.hasBody() && note.message() == null) {
      transaction.requireErasure();
    }
  }

  /** The outbox of its sender and the inbox of its destination use the same stored attachments. */
  private void eraseAttachments(ReplyCopy reply) {
    if (reply.hasAttachments()
        && outbox.findContent(reply.messageId()) == null
        && !inbox.hasNote(reply.sender(), reply.messageId())) {
      attachments.eraseSharedCopy(reply.sender(), reply.messageId(), reply.facility());
    }
  }
}
