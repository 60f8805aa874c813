package org.vikela.core.migration;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.facility.Feed;
import org.vikela.core.message.facility.SharedItems;
import org.vikela.core.message.inbox.Fact;
import org.vikela.core.message.inbox.Facts;
import org.vikela.core.message.inbox.InboxRecord;
import org.vikela.core.message.inbox.NotePayloads;
import org.vikela.core.message.inbox.RecordTable;
import org.vikela.core.message.inbox.Release050Fields;
import org.vikela.core.message.inbox.SenderNames;
import org.vikela.core.message.inbox.StoredRecord;
import org.vikela.core.message.inbox.StoredRecord.Withholding;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.message.note.TieredTable;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.FieldReader;

/**
 * Turns each chain of format 2 inbox rows into one record, at the same indexes. The payloads stay.
 * A record gets the marks and decisions of people, and none of the verdicts that format 2 drew from
 * dates, since every member would take those for a person's.
 */
final class InboxConverter {
  private static final int ROWS_PER_FLUSH = 1_024;
  private static final int SUMMARIES_PER_PAGE = 64;
  private static final int SUMMARIES_TAG = 1;

  private static final int DEVICE_INCARNATION_TAG = 5;
  private static final int DEVICE_EPOCH_TAG = 6;
  private static final int WALL_TAG = 7;
  private static final int AGE_TAG = 26;
  private static final int OUT_OF_ORDER_TAG = 27;
  private static final int ACCEPTED_FROM_TAG = 28;
  private static final int SUCCESSOR_TAG = 29;
  private static final int CHANGED_TAG = 30;
  private static final int LISTED_AS_DAMAGED_TAG = 31;
  private static final int REPAIRED_IN_PLACE_TAG = 32;
  private static final int GAP_MARKS_TAG = 33;

  private final Conversion conversion;
  private final Transaction transaction;
  private final Membership membership;
  private final TieredTable oldRows;
  private final RecordTable records;
  private final NotePayloads payloads;

  /** The indexes of the later rows of the converted chains, which are now pointers. */
  private final BitSet pointerIndexes = new BitSet();

  private InboxConverter(Conversion conversion) {
    this.conversion = conversion;
    transaction = conversion.getTransaction();
    membership = conversion.getMembership();
    oldRows = TieredTable.forLog(transaction, MessageTables.INBOX, MessageTables.INBOX_TOMBSTONE);
    payloads = new NotePayloads(transaction);
    AtomicLong summaryCount = new AtomicLong();
    conversion.scanOldRows(
        MessageTables.INBOX_SUMMARY,
        (key, row) -> summaryCount.accumulateAndGet(findLastSummaryIndex(key, row), Math::max));
    records = new RecordTable(transaction, summaryCount.get());
  }

  static void convertRows(Conversion conversion) {
    new InboxConverter(conversion).convertInbox();
  }

  private static long findLastSummaryIndex(byte[] key, byte[] page) {
    long index = new ByteReader(key).readLong() * SUMMARIES_PER_PAGE;
    for (ByteReader reader = new FieldReader(page).getSection(SUMMARIES_TAG);
        reader.hasRemaining();
        index++) {
      reader.readVarint();
    }
    return index;
  }

  private void convertInbox() {
    if (records.getCount() > 0) {
      transaction.put(
          MessageTables.INBOX,
          MessageTables.encodeKey(0),
          MessageTables.encodeKey(records.getCount()));
    }
    conversion.scanOldRows(MessageTables.SYNC_CHECKPOINT, (key, row) -> dropEntryCheckpoint(key));
    // The first load computes the summaries, and the records supply the other indexes.
    conversion.dropTable(MessageTables.INBOX_SUMMARY);
    conversion.dropTable(MessageTables.INBOX_INDEX);
    conversion.dropTable(MessageTables.SHOWN_REQUEST);
    conversion.dropTable(MessageTables.RETRACTION);
    for (long index = 1; index <= records.getCount(); index++) {
      FieldReader row = findOldRow(index);
      if (row != null) {
        StoredRecord stored = convertChain(index, row);
        records.saveRecord(stored);
        records.indexRecord(stored);
      }
      if (index % ROWS_PER_FLUSH == 0) {
        conversion.flushWrites();
      }
    }
    conversion.scanOldRows(MessageTables.SHOWN_REQUEST, this::convertRequest);
    conversion.scanOldRows(MessageTables.RETRACTION, this::convertRetraction);
    addUnappliedRetractions();
  }

  /** Release 0.5.0 has skipped the facts of the records that it read from upgraded members. */
  private void dropEntryCheckpoint(byte[] key) {
    if (Feed.read(new ByteReader(key)).itemCode() == SharedItems.ENTRY_CODE) {
      transaction.delete(MessageTables.SYNC_CHECKPOINT, key);
    }
  }

  private @Nullable FieldReader findOldRow(long index) {
    byte[] row =
        index < 1 || index > records.getCount() || pointerIndexes.get((int) index)
            ? null
            : oldRows.findRow(MessageTables.encodeKey(index));
    return row == null ? null : new FieldReader(row);
  }

  private StoredRecord convertChain(long firstIndex, FieldReader firstRow) {
    List<StoredRecord.Position> positions = new ArrayList<>();
    long repairedIndex = 0;
    long index = firstIndex;
    FieldReader row = firstRow;
    while (true) {
      long nextIndex = row.getVarint(SUCCESSOR_TAG, 0);
      FieldReader next = nextIndex > index ? findOldRow(nextIndex) : null;
      boolean superseded = next != null && next.getVarint(ACCEPTED_FROM_TAG, 0) == index;
      positions.add(
          new StoredRecord.Position(
              index,
              row.getVarint(DEVICE_INCARNATION_TAG),
              row.getVarint(DEVICE_EPOCH_TAG),
              readWithholding(row, superseded)));
      repairedIndex = row.getBoolean(REPAIRED_IN_PLACE_TAG) ? index : repairedIndex;
      if (next == null || !superseded) {
        break;
      }
      pointerIndexes.set((int) nextIndex);
      index = nextIndex;
      row = next;
    }
    StoredRecord stored = convertLatestRow(row);
    stored.positions.addAll(positions);
    stored.repairedIndex = repairedIndex;
    return stored;
  }

  /** A row that has a successor, and was neither quarantined nor retried, was repaired. */
  private static Withholding readWithholding(FieldReader row, boolean superseded) {
    if (row.getBoolean(Release050Fields.QUARANTINED_TAG)) {
      return Withholding.QUARANTINED;
    }
    Facts facts = InboxRecord.readFields(row).facts();
    boolean retried = facts.getVersion(Fact.RETRIED) > 0 || facts.isSet(Fact.DECIDED);
    return row.getBoolean(LISTED_AS_DAMAGED_TAG) || (superseded && !retried)
        ? Withholding.DAMAGED
        : Withholding.NONE;
  }

  private StoredRecord convertLatestRow(FieldReader row) {
    StoredRecord stored = new StoredRecord(InboxRecord.readFields(row));
    stored.wallMillis = row.getLong(WALL_TAG);
    stored.arrivedMicros = row.getVarint(AGE_TAG, 0);
    stored.changedMicros = row.getVarint(CHANGED_TAG, 0);
    stored.outOfOrder = row.getBoolean(OUT_OF_ORDER_TAG);
    stored.deletedLocally = Release050Fields.isDeletedLocally(row);
    if (row.hasField(GAP_MARKS_TAG)) {
      stored.gapMarks = Release050Fields.readMarks(row.getFields(GAP_MARKS_TAG));
    }
    if (stored.record.note() == null) {
      stored.replacementIndex = stored.record.erased() ? row.getVarint(SUCCESSOR_TAG, 0) : 0;
    } else {
      convertNote(stored, row.getBoolean(Release050Fields.QUARANTINED_TAG));
    }
    return stored;
  }

  private void convertNote(StoredRecord stored, boolean quarantined) {
    InboxRecord record = stored.record;
    NoteEnvelope envelope = payloads.findEnvelope(record);
    Facts facts = SenderNames.addEntry(record.facts(), membership, record.stream(), envelope);
    if (envelope != null) {
      record = record.withNote(record.requireNote().withReferences(envelope));
    } else if (record.isNote()) {
      // Release 0.4.0 also shared the marks that a person set on the gap of a damaged note.
      for (Fact mark : List.of(Fact.READ, Fact.ANSWERED)) {
        stored.gapMarks = facts.isSet(mark) ? stored.gapMarks.with(mark) : stored.gapMarks;
        facts = facts.without(mark);
      }
    }
    StreamId stream = record.stream();
    Standing standing = membership.getStanding(stream.sender(), stream.senderIncarnation());
    // Format 2 took a retirement for a revocation. Only a person or a colleague ends any other
    // quarantine.
    if (quarantined && standing != Standing.RETIRED) {
      facts = facts.without(standing == Standing.REVOKED ? Fact.DECIDED : Fact.RECEIVED);
    }
    stored.record = record.withFacts(facts);
  }

  /** Only this row has the digest of an original that is erased or damaged. */
  private void convertRequest(byte[] key, byte[] row) {
    ByteReader reader = new ByteReader(key);
    StoredRecord original =
        records.findNote((int) reader.readVarint(), new ByteReader(row).readLong());
    if (original != null && original.record.requireNote().requestDigest() == null) {
      addReferences(original, null, reader.readLong());
    }
  }

  /** The row names a retraction that applied, which may be erased, damaged or on another member. */
  private void convertRetraction(byte[] key, byte[] row) {
    ByteReader reader = new ByteReader(key);
    int sender = (int) reader.readVarint();
    long retractedId = reader.readLong();
    long retractionId = new ByteReader(row).readLong();
    StoredRecord retraction = records.findNote(sender, retractionId);
    StoredRecord retracted = records.findNote(sender, retractedId);
    StoredRecord signed = retraction == null ? retracted : retraction;
    boolean accepted = retraction != null && retraction.record.facts().isSet(Fact.DECIDED);
    if (retraction != null) {
      addReferences(retraction, retractedId, null);
    }
    if (retracted != null && signed != null) {
      addRetraction(retracted, retractionId, signed.record.stream(), accepted);
    }
  }

  /** Names each quarantined or superseded retraction in the facts of its note. */
  private void addUnappliedRetractions() {
    records.scanRecords(
        stored -> {
          InboxRecord record = stored.record;
          Long retractedId = record.findRetractedId();
          StoredRecord retracted =
              retractedId == null ? null : records.findNote(record.stream().sender(), retractedId);
          if (retracted != null) {
            addRetraction(retracted, record.requireNote().messageId(), record.stream(), false);
            conversion.flushWrites();
          }
        });
  }

  private void addRetraction(
      StoredRecord retracted, long retractionId, StreamId stream, boolean accepted) {
    retracted.record =
        retracted.record.withFacts(
            retracted
                .record
                .facts()
                .withVersion(Fact.RETRACTED_BY, retractionId, stream.senderIncarnation())
                .withVersion(Fact.DECIDED, retractionId, accepted ? 1 : 0));
    records.saveRecord(retracted);
  }

  private void addReferences(
      StoredRecord stored, @Nullable Long retractedId, @Nullable Long digest) {
    stored.record =
        stored.record.withNote(
            stored.record.requireNote().withMissingReferences(retractedId, List.of(), digest));
    records.saveRecord(stored);
    records.indexRecord(stored);
  }
}
