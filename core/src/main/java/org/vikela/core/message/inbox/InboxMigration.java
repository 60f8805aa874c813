package org.vikela.core.message.inbox;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Micros;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;

/** Converts the inbox entries and held-back notes of storage format 1. Content and cursors stay. */
public final class InboxMigration implements TableMigration {
  private static final int URGENT_CODE = 0;

  /** Format 1 has no read marks, so entries this close to the newest one start as unread. */
  private static final long UNREAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  private static final long URGENT_UNREAD_MILLIS = TimeUnit.DAYS.toMillis(7);

  /** Bounds the heap of the migration. */
  private static final int MAX_UNREAD_COUNT = 10_000;

  @Override
  public List<Table> listReplacedTables() {
    return List.of(MessageTables.INBOX, MessageTables.HELD_BACK);
  }

  @Override
  public void convertRows(StoreReader source, RowWriter target) {
    Deque<InboxRow> recentRows = new ArrayDeque<>();
    source.scan(
        MessageTables.INBOX,
        (key, value) -> {
          ByteReader reader = new ByteReader(value);
          if (Arrays.equals(key, InboxRows.COUNT_KEY)) {
            target.put(MessageTables.INBOX, key, MessageTables.encodeKey(reader.readLong()));
            return;
          }
          recentRows.add(readEntry(new ByteReader(key).readLong(), reader));
          if (recentRows.size() > MAX_UNREAD_COUNT) {
            saveRow(recentRows.remove(), MarkState.READ, target);
          }
        });
    Deque<Long> agesMillis = computeAges(recentRows);
    for (InboxRow row : recentRows) {
      long ageMillis = agesMillis.remove();
      boolean unread = ageMillis <= (row.entry().isUrgent() ? URGENT_UNREAD_MILLIS : UNREAD_MILLIS);
      saveRow(row, unread ? MarkState.NONE : MarkState.READ, target);
    }
    source.scan(
        MessageTables.HELD_BACK,
        (key, row) ->
            target.put(MessageTables.HELD_BACK, key, readHeldBack(new ByteReader(row)).encode()));
  }

  /**
   * Returns each row's time before the last. An interval over {@link #URGENT_UNREAD_MILLIS} may be
   * a correction of the date, and does not count.
   */
  private static Deque<Long> computeAges(Deque<InboxRow> rows) {
    Deque<Long> agesMillis = new ArrayDeque<>();
    long ageMillis = 0;
    long nextMillis = rows.isEmpty() ? 0 : rows.getLast().origin().wallMillis();
    for (Iterator<InboxRow> iterator = rows.descendingIterator(); iterator.hasNext(); ) {
      long wallMillis = iterator.next().origin().wallMillis();
      if (Math.abs(nextMillis - wallMillis) <= URGENT_UNREAD_MILLIS) {
        ageMillis += nextMillis - wallMillis;
      }
      agesMillis.addFirst(ageMillis);
      nextMillis = wallMillis;
    }
    return agesMillis;
  }

  private static void saveRow(InboxRow row, MarkState marks, RowWriter target) {
    target.put(
        MessageTables.INBOX,
        MessageTables.encodeKey(row.index()),
        new InboxRow(
                row.index(),
                row.entry().withMarks(marks),
                row.origin(),
                0,
                row.changedMicros(),
                false,
                false,
                MarkState.NONE)
            .encode());
    InboxRows.saveIdentity(row, target);
  }

  /**
   * Indexes were unique within an incarnation, so that becomes the entry's epoch. Its retention
   * period starts with the first sweep, because only a wall clock has dated it.
   */
  private static InboxRow readEntry(long index, ByteReader reader) {
    EpochStream source = new EpochStream(StreamId.read(reader), Epochs.NONE);
    long incarnation = source.stream().destinationIncarnation();
    long sequence = reader.readVarint();
    long lastSequence = reader.readVarint();
    InboxRow.Origin origin =
        new InboxRow.Origin(incarnation, incarnation, reader.readLong(), 0, false, 0);
    InboxReplica entry =
        reader.hasRemaining()
            ? InboxReplica.ofNote(
                source,
                sequence,
                new InboxReplica.Note(
                    reader.readLong(),
                    reader.readByte() == URGENT_CODE,
                    NoteRequest.MAX_TTL_MICROS / Micros.SECOND,
                    Age.ofExact(reader.readVarint()),
                    false))
            : InboxReplica.ofGap(source, sequence, lastSequence);
    return new InboxRow(index, entry, origin, 0, InboxRow.UNDATED, false, false, MarkState.NONE);
  }

  private static ArrivedNote readHeldBack(ByteReader reader) {
    long messageId = reader.readLong();
    NoteHeader header = NoteHeader.read(reader);
    long createdMicros = reader.readLong();
    long stampMicros = Math.max(0, createdMicros);
    return new ArrivedNote(
        messageId, messageId, header, stampMicros, Age.ofExact(stampMicros - createdMicros));
  }
}
