package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;

/**
 * Stores the records by position, and indexes them by identity and by the notes that they refer to.
 * The rows of an erased record are packed. Each lookup returns a new {@link StoredRecord}.
 */
public final class RecordTable implements NoteResolver.Records {
  /** The row before the first position holds the number of positions. */
  private static final byte[] COUNT_KEY = MessageTables.encodeKey(0);

  /** Bounds the reads for one status. Only a faulty sender exceeds it. */
  private static final int MAX_LINK_COUNT = 256;

  /** Sender and the digest of an {@code instanceID}: the notes that have it. */
  private static final Table FORM_INSTANCE = new Table(1059, "form_instance");

  /** Sender and the digest of a {@code deprecatedID}: the edits, also held-back ones, with it. */
  private static final Table FORM_EDIT = new Table(1054, "form_edit");

  private final Transaction transaction;
  private final TieredTable rows;
  private final TieredTable identities;
  private long count;

  /** {@code minCount} is a lower bound on the number of positions, in case of damage. */
  public RecordTable(Transaction transaction, long minCount) {
    this.transaction = transaction;
    rows = TieredTable.forLog(transaction, MessageTables.INBOX, MessageTables.INBOX_TOMBSTONE);
    identities =
        TieredTable.forIndex(
            transaction, MessageTables.INBOX_INDEX, MessageTables.PACKED_INBOX_INDEX);
    count = Math.max(minCount, MessageTables.loadEntryCount(transaction, MessageTables.INBOX));
  }

  public long getCount() {
    return count;
  }

  long allocateIndex() {
    transaction.put(MessageTables.INBOX, COUNT_KEY, MessageTables.encodeKey(++count));
    return count;
  }

  /** Returns the record at position {@code index}, unless damage has destroyed it. */
  @Nullable StoredRecord findAt(long index) {
    byte[] row = index < 1 || index > count ? null : rows.findRow(MessageTables.encodeKey(index));
    if (row == null) {
      return null;
    }
    FieldReader fields = new FieldReader(row);
    long firstIndex = StoredRecord.readFirstIndex(index, fields);
    StoredRecord stored =
        firstIndex == index ? StoredRecord.decode(index, fields) : findAt(firstIndex);
    return stored == null || stored.findOffset(index) < 0 ? null : stored;
  }

  StoredRecord requireAt(long index) {
    StoredRecord stored = findAt(index);
    if (stored == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND, "the inbox has no entry with index " + index);
    }
    return stored;
  }

  /** Returns the note or tombstone with {@code messageId}. */
  @Nullable StoredRecord findNote(long messageId) {
    return findByIndexRow(identities.findRow(MessageTables.encodeKey(messageId)));
  }

  /** Returns the note or tombstone with {@code messageId}, if {@code sender} wrote it. */
  public @Nullable StoredRecord findNote(int sender, long messageId) {
    StoredRecord stored = findNote(messageId);
    return stored != null && stored.record.stream().sender() == sender ? stored : null;
  }

  /** Returns the listed gap or {@code elsewhere} entry with exactly this range. */
  @Nullable StoredRecord findRange(EpochStream source, long sequence, long lastSequence) {
    byte[] key = InboxRecord.ofGap(source, sequence, lastSequence).encodeIdentityKey();
    return findByIndexRow(transaction.get(MessageTables.INBOX_INDEX, key));
  }

  @Override
  public @Nullable InboxRecord findRecord(int sender, long messageId) {
    StoredRecord stored = findNote(sender, messageId);
    return stored == null ? null : stored.record;
  }

  @Override
  public @Nullable InboxRecord findRecord(long messageId) {
    StoredRecord stored = findNote(messageId);
    return stored == null ? null : stored.record;
  }

  @Override
  public List<Long> listLinks(NoteResolver.Link link, int sender, long subject) {
    List<Long> ids = new ArrayList<>();
    byte[] row = transaction.get(getTable(link), encodeLinkKey(sender, subject));
    for (ByteReader reader = new ByteReader(row == null ? new byte[0] : row);
        reader.hasRemaining(); ) {
      ids.add(reader.readLong());
    }
    return ids;
  }

  /** Visits each record that damage has left once, in the order of their first positions. */
  public void scanRecords(Consumer<StoredRecord> visitor) {
    for (long index = 1; index <= count; index++) {
      StoredRecord stored = findAt(index);
      if (stored != null && stored.getFirstIndex() == index) {
        visitor.accept(stored);
      }
    }
  }

  public void saveRecord(StoredRecord stored) {
    for (StoredRecord.Position position : stored.positions) {
      byte[] key = MessageTables.encodeKey(position.index());
      byte[] row =
          position.index() == stored.getFirstIndex() ? stored.encode() : stored.encodePointer();
      if (stored.record.erased()) {
        rows.putPacked(key, row);
      } else {
        transaction.put(MessageTables.INBOX, key, row);
      }
    }
  }

  /** Adds the identity and the links of a record that is new or erased, or has new references. */
  public void indexRecord(StoredRecord stored) {
    InboxRecord record = stored.record;
    NoteMetadata note = record.note();
    byte[] key = record.encodeIdentityKey();
    byte[] value = MessageTables.encodeKey(stored.getFirstIndex());
    if (note == null) {
      if (!record.erased()) {
        transaction.put(MessageTables.INBOX_INDEX, key, value);
      } else if (Arrays.equals(transaction.get(MessageTables.INBOX_INDEX, key), value)) {
        transaction.delete(MessageTables.INBOX_INDEX, key);
      }
      return;
    }
    int sender = record.stream().sender();
    StoredRecord owner = findNote(note.messageId());
    // A sender chooses its note's id, and must not take over that of another sender's note.
    if (owner != null
        && (owner.record.stream().sender() != sender
            || owner.getFirstIndex() > stored.getFirstIndex())) {
      return;
    } else if (record.erased()) {
      identities.putPacked(key, value);
    } else {
      transaction.put(MessageTables.INBOX_INDEX, key, value);
    }
    addLink(NoteResolver.Link.RETRACTS, sender, note.retractedId(), note.messageId());
    addLink(NoteResolver.Link.SHARES_REQUEST, sender, note.requestDigest(), note.messageId());
    addLink(
        NoteResolver.Link.SHARES_INSTANCE,
        sender,
        note.formIds().instanceDigest(),
        note.messageId());
    addLink(
        NoteResolver.Link.DEPRECATES, sender, note.formIds().deprecatedDigest(), note.messageId());
    record
        .listCorrectedIds()
        .forEach(id -> addLink(NoteResolver.Link.CORRECTS, sender, id, note.messageId()));
  }

  /** Restores the index rows that damage has destroyed. */
  void repairIndexes() {
    if (transaction
        .getLostRows()
        .affectsAny(
            MessageTables.INBOX_INDEX,
            MessageTables.PACKED_INBOX_INDEX,
            MessageTables.RETRACTION,
            MessageTables.CORRECTION,
            MessageTables.SHOWN_REQUEST,
            FORM_INSTANCE,
            FORM_EDIT)) {
      scanRecords(
          stored -> {
            if (!isIndexed(stored.record)) {
              indexRecord(stored);
            }
          });
    }
  }

  private boolean isIndexed(InboxRecord record) {
    NoteMetadata note = record.note();
    int sender = record.stream().sender();
    return identities.findRow(record.encodeIdentityKey()) != null
        && (note == null
            || (note.retractedId() == null
                && record.listCorrectedIds().isEmpty()
                && note.formIds().deprecatedDigest() == null
                && hasLink(
                    NoteResolver.Link.SHARES_INSTANCE,
                    sender,
                    note.formIds().instanceDigest(),
                    note.messageId())
                && hasLink(
                    NoteResolver.Link.SHARES_REQUEST,
                    sender,
                    note.requestDigest(),
                    note.messageId())));
  }

  private boolean hasLink(
      NoteResolver.Link link, int sender, @Nullable Long subject, long messageId) {
    return subject == null || listLinks(link, sender, subject).contains(messageId);
  }

  void addLink(NoteResolver.Link link, int sender, @Nullable Long subject, long messageId) {
    if (subject != null) {
      List<Long> ids = listLinks(link, sender, subject);
      if (!ids.contains(messageId) && ids.size() < MAX_LINK_COUNT) {
        ids.add(messageId);
        if (ids.size() > 1) {
          ids.sort(Comparator.comparingLong(this::findFirstIndex));
        }
        ByteWriter row = new ByteWriter();
        ids.forEach(row::writeLong);
        transaction.put(getTable(link), encodeLinkKey(sender, subject), row.toByteArray());
      }
    }
  }

  private long findFirstIndex(long messageId) {
    byte[] row = identities.findRow(MessageTables.encodeKey(messageId));
    return row == null ? 0 : new ByteReader(row).readLong();
  }

  private @Nullable StoredRecord findByIndexRow(byte @Nullable [] row) {
    return row == null ? null : findAt(new ByteReader(row).readLong());
  }

  private static Table getTable(NoteResolver.Link link) {
    return switch (link) {
      case RETRACTS -> MessageTables.RETRACTION;
      case CORRECTS -> MessageTables.CORRECTION;
      case SHARES_REQUEST -> MessageTables.SHOWN_REQUEST;
      case SHARES_INSTANCE -> FORM_INSTANCE;
      case DEPRECATES -> FORM_EDIT;
    };
  }

  private static byte[] encodeLinkKey(int sender, long subject) {
    return new ByteWriter().writeVarint(sender).writeLong(subject).toByteArray();
  }
}
