package org.vikela.core.migration;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/** Converts the outbox of format 1. Content and idempotency keys stay. */
final class Format1Outbox implements TableMigration {
  private static final int DELIVERED_CODE = 1;
  private static final int UNDELIVERABLE_CODE = 3;
  private static final int MAX_REASON_CODE = 4;

  private static final int MESSAGE_ID_TAG = 1;
  private static final int SEQUENCE_TAG = 2;
  private static final int SIZE_TAG = 3;
  private static final int DIGEST_TAG = 4;
  private static final int WALL_TAG = 5;
  private static final int SAVED_TAG = 6;
  private static final int HASH_TAG = 7;
  private static final int HEADER_TAG = 8;
  private static final int STATE_TAG = 9;
  private static final int REASON_TAG = 10;

  @Override
  public List<Table> listReplacedTables() {
    return List.of(Format1Tables.OUTBOX, Format1Tables.OUTBOX_INDEX, Format1Tables.OUTBOUND_STREAM);
  }

  @Override
  public boolean aggregatesRows() {
    return true;
  }

  @Override
  public void convertRows(StoreReader source, RowWriter target) {
    Map<Integer, Format1Stream> streams = new TreeMap<>();
    source.scan(
        Format1Tables.OUTBOX,
        (key, row) -> {
          ByteReader reader = new ByteReader(row);
          long index = new ByteReader(key).readLong();
          if (index == 0) {
            target.put(Format1Tables.OUTBOX, key, MessageTables.encodeKey(reader.readLong()));
          } else {
            convertNote(index, reader, streams, target);
          }
        });
    streams.forEach(
        (destination, stream) ->
            target.put(
                Format1Tables.OUTBOUND_STREAM,
                MessageTables.encodeKey(destination),
                stream.encode()));
  }

  private static void convertNote(
      long index, ByteReader reader, Map<Integer, Format1Stream> streams, RowWriter target) {
    int stateCode = reader.readBounded(UNDELIVERABLE_CODE);
    FieldWriter fields = new FieldWriter().writeVarint(STATE_TAG, stateCode);
    if (stateCode == UNDELIVERABLE_CODE) {
      fields.writeVarint(REASON_TAG, reader.readBounded(MAX_REASON_CODE));
    }
    ReceiptHash hash = ReceiptHash.read(reader);
    NoteHeader header = NoteHeader.read(reader);
    fields
        .writeLong(MESSAGE_ID_TAG, hash.messageId())
        .writeVarint(SEQUENCE_TAG, header.sequence())
        .writeBytes(HASH_TAG, hash.write(new ByteWriter()).toByteArray())
        .writeBytes(HEADER_TAG, header.write(new ByteWriter()).toByteArray())
        .writeVarint(SIZE_TAG, reader.readBounded(NoteRequest.MAX_BODY_BYTES))
        .writeLong(DIGEST_TAG, reader.readLong())
        .writeLong(WALL_TAG, reader.readLong());
    long savedMicros = reader.readVarint();
    target.put(
        Format1Tables.OUTBOX,
        MessageTables.encodeKey(index),
        fields.writeVarint(SAVED_TAG, savedMicros).toByteArray());
    target.put(
        Format1Tables.OUTBOX_INDEX,
        MessageTables.encodeKey(hash.messageId()),
        new ByteWriter().writeLong(index).writeLong(hash.suffix()).toByteArray());
    streams
        .computeIfAbsent(header.stream().destination(), destination -> new Format1Stream())
        .addNote(header, savedMicros, stateCode == DELIVERED_CODE);
  }
}
