package org.vikela.core.message.outbox;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.message.api.OutboxState;
import org.vikela.core.message.api.UndeliverableReason;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.platform.StoreReader;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;

/** Converts the outbox of storage format 1. Content and idempotency keys stay. */
public final class OutboxMigration implements TableMigration {
  @Override
  public List<Table> listReplacedTables() {
    return List.of(MessageTables.OUTBOX, MessageTables.OUTBOX_INDEX, MessageTables.OUTBOUND_STREAM);
  }

  @Override
  public boolean aggregatesRows() {
    return true;
  }

  @Override
  public void convertRows(StoreReader source, RowWriter target) {
    Map<Integer, OutboundStream> streams = new TreeMap<>();
    source.scan(
        MessageTables.OUTBOX,
        (key, row) -> {
          long index = new ByteReader(key).readLong();
          if (index == 0) {
            target.put(
                MessageTables.OUTBOX, key, MessageTables.encodeKey(new ByteReader(row).readLong()));
          } else {
            SentNote note = readNote(index, new ByteReader(row));
            note.saveWithIndex(target);
            OutboundStream.replayNote(streams, note);
          }
        });
    streams.values().forEach(stream -> stream.save(target));
  }

  private static SentNote readNote(long index, ByteReader reader) {
    OutboxState state = SentNote.STATES.get(reader.readByte());
    UndeliverableReason reason =
        state == OutboxState.UNDELIVERABLE ? SentNote.REASONS.get(reader.readByte()) : null;
    ReceiptHash hash = ReceiptHash.read(reader);
    NoteHeader header = NoteHeader.read(reader);
    SentNote.Submission submission =
        new SentNote.Submission(
            hash.messageId(),
            header.sequence(),
            reader.readBounded(NoteRequest.MAX_BODY_BYTES),
            reader.readLong(),
            reader.readLong(),
            reader.readVarint(),
            "",
            false,
            false,
            0,
            0,
            0,
            PartDigests.NONE,
            null,
            null);
    return new SentNote(index, submission, hash, header, state, reason);
  }
}
