package org.vikela.core.message.inbox;

import java.util.Arrays;
import java.util.List;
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

  @Override
  public List<Table> listReplacedTables() {
    return List.of(MessageTables.INBOX, MessageTables.HELD_BACK);
  }

  @Override
  public void convertRows(StoreReader source, RowWriter target) {
    source.scan(
        MessageTables.INBOX,
        (key, row) ->
            target.put(
                MessageTables.INBOX,
                key,
                Arrays.equals(key, InboxLog.COUNT_KEY)
                    ? MessageTables.encodeKey(new ByteReader(row).readLong())
                    : readEntry(new ByteReader(row)).encode()));
    source.scan(
        MessageTables.HELD_BACK,
        (key, row) ->
            target.put(MessageTables.HELD_BACK, key, readHeldBack(new ByteReader(row)).encode()));
  }

  /** Indexes were unique within an incarnation, so that becomes the entry's epoch. */
  private static InboxRow readEntry(ByteReader reader) {
    StreamId stream = StreamId.read(reader);
    long incarnation = stream.destinationIncarnation();
    return new InboxRow(
        new EpochStream(stream, Epochs.NONE),
        reader.readVarint(),
        reader.readVarint(),
        new InboxRow.Stamp(incarnation, incarnation, reader.readLong()),
        reader.hasRemaining()
            ? new InboxRow.Note(
                reader.readLong(),
                reader.readByte() == URGENT_CODE,
                NoteRequest.MAX_TTL_MICROS / Micros.SECOND,
                Age.ofExact(reader.readVarint()),
                false,
                0)
            : null);
  }

  private static ArrivedNote readHeldBack(ByteReader reader) {
    long messageId = reader.readLong();
    NoteHeader header = NoteHeader.read(reader);
    long createdMicros = reader.readLong();
    long stampMicros = Math.max(0, createdMicros);
    return new ArrivedNote(
        messageId,
        messageId,
        header,
        stampMicros,
        Age.ofExact(stampMicros - createdMicros),
        reader.readLong());
  }
}
