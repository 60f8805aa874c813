package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.note.Coverage;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The notes that this inbox lacks in each stream, from which a receipt's {@link Coverage} follows.
 * It is derived from the inbox's records on demand, and saved without causing a commit.
 */
public final class CoverageIndex {
  private static final Table TABLE = new Table(1071, "coverage_index");

  /** The row with the count of indexed entries. Every other key is a {@link #computeKey}. */
  private static final byte[] PROGRESS_KEY = {0};

  private static final int MAX_RECORDS_PER_CALL = 2_048;

  /** A start reads at most this many records again. */
  private static final int SAVE_INTERVAL = 256;

  private final Transaction transaction;
  private final InboxLog log;
  private final BiPredicate<Integer, Long> lacksAttachment;

  /** The loaded rows, by {@link #computeKey}. */
  private final Map<Long, NavigableMap<StreamId, MissingSequences>> rows = new HashMap<>();

  private final Set<Long> changedKeys = new TreeSet<>();
  private long indexedCount;
  private long savedCount;
  private byte[] memberships = {};

  /** {@code lacksAttachment} tests a sender's index and a message id. */
  public CoverageIndex(
      Transaction transaction, InboxLog log, BiPredicate<Integer, Long> lacksAttachment) {
    this.transaction = transaction;
    this.log = log;
    this.lacksAttachment = lacksAttachment;
    byte[] progress = transaction.get(TABLE, PROGRESS_KEY);
    if (transaction
        .getLostRows()
        .affectsAny(
            TABLE,
            MessageTables.INBOX,
            MessageTables.INBOX_CONTENT,
            MessageTables.ATTACHMENT_SET,
            MessageTables.ATTACHMENT_FRAGMENT)) {
      clearIndex();
    } else if (progress != null) {
      ByteReader reader = new ByteReader(progress);
      indexedCount = reader.readVarint();
      savedCount = indexedCount;
      memberships = reader.readBytes();
    }
  }

  /**
   * Returns the coverage for the receipt of the appended note with {@code header}. It is empty
   * while the index is far behind the inbox.
   *
   * @param presentMemberships identifies this device's memberships. The index starts again when
   *     they change, as a former member deletes notes only for herself.
   */
  public List<Coverage> listCoverages(NoteHeader header, byte[] presentMemberships) {
    if (!Arrays.equals(memberships, presentMemberships)) {
      clearIndex();
      memberships = presentMemberships;
    }
    long endCount = Math.min(log.getEntryCount(), indexedCount + MAX_RECORDS_PER_CALL);
    while (indexedCount < endCount) {
      indexRecord(++indexedCount);
    }
    List<Coverage> coverages = new ArrayList<>();
    if (indexedCount == log.getEntryCount()) {
      StreamId own = header.stream();
      for (Map.Entry<StreamId, MissingSequences> entry : getRow(own).entrySet()) {
        StreamId stream = entry.getKey();
        MissingSequences missing = entry.getValue();
        if (missing.removeCompleted(index -> isHeld(log.getRecords().findAt(index)))) {
          changedKeys.add(computeKey(own));
        }
        if (stream.equals(own)) {
          coverages.add(
              Coverage.create(null, header.sequence(), missing.toRanges(), header.sequence()));
        } else if (Member.getGenerationOf(stream.senderIncarnation())
            == Member.getGenerationOf(own.senderIncarnation())) {
          missing
              .findCoverage(stream.destinationIncarnation(), header.sequence())
              .ifPresent(coverages::add);
        }
      }
    }
    if (indexedCount - savedCount >= SAVE_INTERVAL) {
      saveIndex();
    }
    return coverages;
  }

  private void indexRecord(long index) {
    StoredRecord stored = log.getRecords().findAt(index);
    if (stored == null || stored.getFirstIndex() != index) {
      return;
    }
    InboxRecord record = stored.record;
    NavigableMap<StreamId, MissingSequences> row = getRow(record.stream());
    MissingSequences missing = row.computeIfAbsent(record.stream(), key -> new MissingSequences());
    if (record.note() == null) {
      missing.addGap(record);
    } else {
      missing.addNote(record, isHeld(stored) ? 0 : index);
    }
    if (row.size() > Coverage.MAX_STREAM_COUNT) {
      row.pollFirstEntry();
    }
    changedKeys.add(computeKey(record.stream()));
  }

  private boolean isHeld(@Nullable StoredRecord stored) {
    return stored != null
        && !stored.isUnshared()
        && !log.getPayloads().isLost(stored.record)
        && !lacksAttachment.test(stored.record.stream().sender(), stored.record.messageId());
  }

  private NavigableMap<StreamId, MissingSequences> getRow(StreamId stream) {
    return rows.computeIfAbsent(computeKey(stream), this::readRow);
  }

  private NavigableMap<StreamId, MissingSequences> readRow(long key) {
    NavigableMap<StreamId, MissingSequences> streams = new TreeMap<>();
    byte[] row = savedCount == 0 ? null : transaction.get(TABLE, MessageTables.encodeKey(key));
    for (ByteReader reader = new ByteReader(row == null ? new byte[0] : row);
        reader.hasRemaining(); ) {
      streams.put(StreamId.read(reader), MissingSequences.read(reader));
    }
    return streams;
  }

  private void saveIndex() {
    for (long key : changedKeys) {
      ByteWriter writer = new ByteWriter();
      Objects.requireNonNull(rows.get(key))
          .forEach((stream, missing) -> missing.write(stream.write(writer)));
      transaction.writeDeferred(TABLE, MessageTables.encodeKey(key), writer.toByteArray());
    }
    changedKeys.clear();
    savedCount = indexedCount;
    transaction.writeDeferred(
        TABLE,
        PROGRESS_KEY,
        new ByteWriter().writeVarint(savedCount).writeBytes(memberships).toByteArray());
  }

  private void clearIndex() {
    transaction
        .getCommitted()
        .scan(TABLE, (key, row) -> transaction.writeDeferred(TABLE, key, null));
    if (savedCount > 0) {
      // The last save may not be committed yet.
      rows.keySet()
          .forEach(key -> transaction.writeDeferred(TABLE, MessageTables.encodeKey(key), null));
      transaction.writeDeferred(TABLE, PROGRESS_KEY, null);
    }
    rows.clear();
    changedKeys.clear();
    indexedCount = 0;
    savedCount = 0;
  }

  private static long computeKey(StreamId stream) {
    return (long) stream.destination() << Integer.SIZE | stream.sender();
  }
}
