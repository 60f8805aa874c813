package org.vikela.core.migration;

import java.util.ArrayDeque;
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
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/** Converts the inbox entries and held-back notes of format 1. Content and cursors stay. */
final class Format1Inbox implements TableMigration {
  static final int MARKS_TAG = 16;
  static final int READ_VERSION_TAG = 1;

  private static final int STREAM_TAG = 1;
  private static final int EPOCH_TAG = 2;
  private static final int SEQUENCE_TAG = 3;
  private static final int LAST_SEQUENCE_TAG = 4;
  private static final int DEVICE_INCARNATION_TAG = 5;
  private static final int DEVICE_EPOCH_TAG = 6;
  private static final int WALL_TAG = 7;
  private static final int MESSAGE_ID_TAG = 8;
  private static final int URGENT_TAG = 9;
  private static final int TTL_TAG = 10;
  private static final int DELAY_TAG = 11;

  private static final int HELD_SEALED_ID_TAG = 1;
  private static final int HELD_MESSAGE_ID_TAG = 2;
  private static final int HELD_HEADER_TAG = 3;
  private static final int HELD_ARRIVED_TAG = 4;
  private static final int HELD_AGE_TAG = 5;

  private static final int URGENT_CODE = 0;

  /** Format 1 has no read marks, so entries this close to the newest one start as unread. */
  private static final long UNREAD_MILLIS = TimeUnit.DAYS.toMillis(1);

  private static final long URGENT_UNREAD_MILLIS = TimeUnit.DAYS.toMillis(7);

  /** Bounds the heap of the migration. */
  private static final int MAX_UNREAD_COUNT = 10_000;

  /** A format 2 entry, whose {@code fields} lack only the marks. */
  private record Entry(
      byte[] key, byte[] identityKey, FieldWriter fields, long wallMillis, boolean urgent) {}

  @Override
  public List<Table> listReplacedTables() {
    return List.of(Format1Tables.INBOX, Format1Tables.HELD_BACK);
  }

  @Override
  public void convertRows(StoreReader source, RowWriter target) {
    Deque<Entry> recentEntries = new ArrayDeque<>();
    source.scan(
        Format1Tables.INBOX,
        (key, row) -> {
          ByteReader reader = new ByteReader(row);
          if (new ByteReader(key).readLong() == 0) {
            target.put(Format1Tables.INBOX, key, MessageTables.encodeKey(reader.readLong()));
            return;
          }
          recentEntries.add(readEntry(key, reader));
          if (recentEntries.size() > MAX_UNREAD_COUNT) {
            saveEntry(recentEntries.remove(), true, target);
          }
        });
    Deque<Long> agesMillis = computeAges(recentEntries);
    for (Entry entry : recentEntries) {
      long ageMillis = agesMillis.remove();
      saveEntry(entry, ageMillis > (entry.urgent ? URGENT_UNREAD_MILLIS : UNREAD_MILLIS), target);
    }
    source.scan(
        Format1Tables.HELD_BACK,
        (key, row) ->
            target.put(Format1Tables.HELD_BACK, key, convertHeldBack(new ByteReader(row))));
  }

  /**
   * Returns each entry's time before the last. An interval over {@link #URGENT_UNREAD_MILLIS} may
   * be a correction of the date, and does not count.
   */
  private static Deque<Long> computeAges(Deque<Entry> entries) {
    Deque<Long> agesMillis = new ArrayDeque<>();
    long ageMillis = 0;
    long nextMillis = entries.isEmpty() ? 0 : entries.getLast().wallMillis;
    for (Iterator<Entry> iterator = entries.descendingIterator(); iterator.hasNext(); ) {
      long wallMillis = iterator.next().wallMillis;
      if (Math.abs(nextMillis - wallMillis) <= URGENT_UNREAD_MILLIS) {
        ageMillis += nextMillis - wallMillis;
      }
      agesMillis.addFirst(ageMillis);
      nextMillis = wallMillis;
    }
    return agesMillis;
  }

  private static void saveEntry(Entry entry, boolean read, RowWriter target) {
    FieldWriter marks = new FieldWriter().writeNonZero(READ_VERSION_TAG, read ? 1 : 0);
    target.put(
        Format1Tables.INBOX, entry.key, entry.fields.writeFields(MARKS_TAG, marks).toByteArray());
    target.put(Format1Tables.INBOX_INDEX, entry.identityKey, entry.key);
  }

  /**
   * Indexes were unique within an incarnation, so that becomes the entry's epoch. It has no age
   * stamp, so its retention period starts with the first sweep.
   */
  private static Entry readEntry(byte[] key, ByteReader reader) {
    StreamId stream = StreamId.read(reader);
    long sequence = reader.readVarint();
    long lastSequence = reader.readVarint();
    long wallMillis = reader.readLong();
    FieldWriter fields =
        new FieldWriter()
            .writeBytes(STREAM_TAG, stream.write(new ByteWriter()).toByteArray())
            .writeVarint(EPOCH_TAG, Epochs.NONE)
            .writeVarint(SEQUENCE_TAG, sequence)
            .writeVarint(DEVICE_INCARNATION_TAG, stream.destinationIncarnation())
            .writeVarint(DEVICE_EPOCH_TAG, stream.destinationIncarnation())
            .writeLong(WALL_TAG, wallMillis);
    if (!reader.hasRemaining()) {
      byte[] position = new EpochStream(stream, Epochs.NONE).encodeNoteKey(sequence);
      byte[] gapKey = new ByteWriter().writeRaw(position).writeVarint(lastSequence).toByteArray();
      fields.writeVarint(LAST_SEQUENCE_TAG, lastSequence);
      return new Entry(key, gapKey, fields, wallMillis, false);
    }
    long messageId = reader.readLong();
    boolean urgent = reader.readByte() == URGENT_CODE;
    fields
        .writeLong(MESSAGE_ID_TAG, messageId)
        .writeBoolean(URGENT_TAG, urgent)
        .writeVarint(TTL_TAG, NoteRequest.MAX_TTL_MICROS / Micros.SECOND)
        .writeBytes(DELAY_TAG, encodeAge(reader.readVarint()));
    return new Entry(key, MessageTables.encodeKey(messageId), fields, wallMillis, urgent);
  }

  private static byte[] convertHeldBack(ByteReader reader) {
    long messageId = reader.readLong();
    NoteHeader header = NoteHeader.read(reader);
    long createdMicros = reader.readLong();
    long stampMicros = Math.max(0, createdMicros);
    return new FieldWriter()
        .writeLong(HELD_SEALED_ID_TAG, messageId)
        .writeLong(HELD_MESSAGE_ID_TAG, messageId)
        .writeBytes(HELD_HEADER_TAG, header.write(new ByteWriter()).toByteArray())
        .writeVarint(HELD_ARRIVED_TAG, stampMicros)
        .writeBytes(HELD_AGE_TAG, encodeAge(stampMicros - createdMicros))
        .toByteArray();
  }

  private static byte[] encodeAge(long micros) {
    return Age.ofExact(micros).write(new ByteWriter()).toByteArray();
  }
}
