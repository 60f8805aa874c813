package org.vikela.core.message;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.MessageIds;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteRef;
import org.vikela.core.message.api.OutboxEntry;
import org.vikela.core.message.inbox.InboxLog;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.message.outbox.OutboxLog;
import org.vikela.core.message.relay.SharedReplies;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Indexes replies by conversation, so that listing one costs only its length. A note that answers
 * nothing costs no row.
 *
 * <p>A conversation is identified by the id of its first note and by that note's other party. A
 * reply from any other device therefore starts a separate one. The table maps the id of a reply to
 * its conversation, a conversation to its reply count, and a conversation and a position to a
 * reply.
 */
public final class Conversations {
  private record Key(long rootId, int party) {
    ByteWriter encode() {
      return new ByteWriter().writeLong(rootId).writeInt(party);
    }

    byte[] encodePosition(int position) {
      return encode().writeInt(position).toByteArray();
    }
  }

  /** A note on this device; {@code party} is its sender or, if it was sent, its destination. */
  private record LocalNote(NoteRef ref, int party) {}

  private final Transaction transaction;
  private final TieredTable table;
  private final Membership membership;
  private final InboxLog inbox;
  private final OutboxLog outbox;
  private final SharedReplies sharedReplies;
  private final OnwardParties onwardParties;

  Conversations(
      Transaction transaction,
      Membership membership,
      InboxLog inbox,
      OutboxLog outbox,
      SharedReplies sharedReplies,
      OnwardParties onwardParties) {
    this.onwardParties = onwardParties;
    this.transaction = transaction;
    this.membership = membership;
    this.inbox = inbox;
    this.outbox = outbox;
    this.sharedReplies = sharedReplies;
    table =
        TieredTable.forIndex(
            transaction, MessageTables.CONVERSATION, MessageTables.PACKED_CONVERSATION);
  }

  /**
   * Returns the notes in the conversation of {@code messageId}, deleted ones included, or none if
   * this device has no such note. Replies follow the first note in the order in which they were
   * stored.
   */
  public List<NoteRef> listNotes(long messageId) {
    Key key = findKey(messageId);
    if (key == null) {
      return List.of();
    }
    // The destination of an onward note lacks the first note, so its conversation starts there.
    List<Long> firstIds = new ArrayList<>(List.of(key.rootId));
    firstIds.addAll(onwardParties.received().listNoteIds(key.rootId));
    for (long firstId : firstIds) {
      Key firstKey = findKey(firstId);
      Set<Key> keys = new HashSet<>();
      List<NoteRef> notes = firstKey == null ? List.of() : listJoinedNotes(firstKey, keys);
      if (keys.contains(key)) {
        return notes;
      }
    }
    return listJoinedNotes(key, new HashSet<>());
  }

  /**
   * A colleague may have referred a note onward. The replies of her recipients are indexed apart,
   * as they can arrive before the copy of her referral, and are joined here.
   *
   * @param keys receives the keys of the joined conversations
   */
  private List<NoteRef> listJoinedNotes(Key key, Set<Key> keys) {
    keys.add(key);
    List<NoteRef> notes = listReplies(key);
    LocalNote root = findLocalNote(key.rootId);
    if (root != null && root.party == key.party) {
      notes.add(0, preferUndeleted(root.ref));
    }
    for (Deque<NoteRef> pending = new ArrayDeque<>(notes); !pending.isEmpty(); ) {
      for (int recipient : listOnwardRecipients(pending.remove())) {
        Key joined = new Key(key.rootId, recipient);
        if (keys.add(joined)) {
          List<NoteRef> replies = listReplies(joined);
          insertByArrival(notes, replies);
          pending.addAll(replies);
        }
      }
    }
    return notes;
  }

  private List<Integer> listOnwardRecipients(NoteRef note) {
    Long noteId = note.incoming() ? inbox.findMessageId(note.index()) : null;
    List<Integer> recipients = new ArrayList<>();
    onwardParties
        .listAddresses(note)
        .forEach(address -> recipients.addAll(membership.listRecipients(address)));
    if (noteId != null) {
      sharedReplies
          .listDestinations(noteId)
          .forEach(destination -> recipients.addAll(membership.listRecipients(destination)));
    }
    return recipients;
  }

  /** Inserts each received reply before the notes that came later, and a sent one after its own. */
  private static void insertByArrival(List<NoteRef> notes, List<NoteRef> replies) {
    int offset = Math.min(1, notes.size());
    for (NoteRef reply : replies) {
      while (reply.incoming()
          && offset < notes.size()
          && !(notes.get(offset).incoming() && notes.get(offset).index() > reply.index())) {
        offset++;
      }
      notes.add(offset++, reply);
    }
  }

  private List<NoteRef> listReplies(Key key) {
    return IntStream.rangeClosed(1, readReplyCount(key))
        .mapToObj(position -> findReply(key, position))
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private @Nullable NoteRef findReply(Key key, int position) {
    ByteReader row = findRow(key.encodePosition(position));
    return row == null ? null : preferUndeleted(new NoteRef(row.readBoolean(), row.readVarint()));
  }

  /** Returns whether the notes with both ids have positions in one conversation. */
  public boolean isInSameConversation(long firstId, long secondId) {
    Key key = findKey(firstId);
    return key != null && key.equals(findKey(secondId));
  }

  /** A member's note to her own facility stays in her inbox when she deletes the sent note. */
  private NoteRef preferUndeleted(NoteRef ref) {
    OutboxEntry sent = ref.incoming() ? null : outbox.findEntryByIndex(ref.index());
    InboxEntry received =
        sent != null && sent.deleted() ? inbox.findEntryById(sent.messageId()) : null;
    return received != null && received.sender().index() == membership.getSelf().index()
        ? new NoteRef(true, received.index())
        : ref;
  }

  /** Returns the id of the first note in the conversation of the note that an app answers. */
  long requireRootId(long answeredId) {
    Key key = findKey(answeredId);
    if (key == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.INVALID,
          "answered_note_missing",
          "in_reply_to "
              + MessageIds.format(answeredId)
              + " is not in this device's inbox or outbox");
    }
    return key.rootId;
  }

  /** Indexes a note that was just saved or appended, if it is a reply. A repeat changes nothing. */
  void addNote(NoteRef ref, long messageId, NoteContent content) {
    Long answeredId = content.inReplyTo();
    LocalNote note = answeredId == null ? null : findLocalNote(messageId);
    // A sender chooses its note's id, and may have taken that of another note.
    if (answeredId == null
        || note == null
        || !note.ref.equals(ref)
        || findRow(MessageTables.encodeKey(messageId)) != null) {
      return;
    }
    long rootId = Objects.requireNonNullElse(content.rootId(), answeredId);
    Key key =
        Stream.of(answeredId, rootId)
            .map(earlierId -> findJoinableKey(note, earlierId))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(new Key(rootId, note.party));
    if (key.rootId == messageId) {
      return;
    }
    int position = readReplyCount(key) + 1;
    putRow(MessageTables.encodeKey(messageId), key.encode().writeInt(position));
    putRow(key.encode().toByteArray(), new ByteWriter().writeInt(position));
    putRow(
        key.encodePosition(position),
        new ByteWriter().writeBoolean(ref.incoming()).writeVarint(ref.index()));
  }

  /**
   * Returns the conversation of {@code earlierId}, if the writer of {@code reply} is a party to it.
   */
  private @Nullable Key findJoinableKey(LocalNote reply, long earlierId) {
    Key key = findKey(earlierId);
    LocalNote earlier = findLocalNote(earlierId);
    return key != null
            && (!reply.ref.incoming()
                || membership.isRecipient(reply.party, key.party)
                || (earlier != null && membership.isRecipient(reply.party, earlier.party))
                || outbox.wasFacilityMember(earlierId, reply.party))
        ? key
        : null;
  }

  /** Packs the rows of an erased note, if it is a reply. */
  void packNote(long messageId) {
    ByteReader row = findRow(MessageTables.encodeKey(messageId));
    if (row != null) {
      Key key = new Key(row.readLong(), row.readInt());
      table.packRow(key.encodePosition(row.readInt()));
      table.packRow(key.encode().toByteArray());
      table.packRow(MessageTables.encodeKey(messageId));
    }
  }

  private @Nullable Key findKey(long messageId) {
    ByteReader row = findRow(MessageTables.encodeKey(messageId));
    if (row != null) {
      return new Key(row.readLong(), row.readInt());
    }
    LocalNote note = findLocalNote(messageId);
    return note == null ? null : new Key(messageId, note.party);
  }

  private @Nullable LocalNote findLocalNote(long messageId) {
    OutboxEntry sent = outbox.findEntry(messageId);
    if (sent != null) {
      return new LocalNote(new NoteRef(false, sent.index()), sent.destination().index());
    }
    InboxEntry received = inbox.findEntryOrTombstone(messageId);
    return received == null
        ? null
        : new LocalNote(new NoteRef(true, received.index()), received.sender().index());
  }

  /** Also probes for further replies, in case damage has destroyed the count. */
  private int readReplyCount(Key key) {
    ByteReader row = findRow(key.encode().toByteArray());
    int count = row == null ? 0 : row.readInt();
    while (findRow(key.encodePosition(count + 1)) != null) {
      count++;
    }
    return count;
  }

  private @Nullable ByteReader findRow(byte[] key) {
    byte[] row = table.findRow(key);
    return row == null ? null : new ByteReader(row);
  }

  private void putRow(byte[] key, ByteWriter row) {
    transaction.put(MessageTables.CONVERSATION, key, row.toByteArray());
  }
}
