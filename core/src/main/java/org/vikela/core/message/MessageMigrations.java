package org.vikela.core.message;

import static org.vikela.core.platform.TableMigration.copyDecodableRows;

import java.util.List;
import org.vikela.core.message.buffer.CopyBuffer;
import org.vikela.core.message.gossip.RumorLog;
import org.vikela.core.message.inbox.InboxMigration;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.outbox.OutboxMigration;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.FieldReader;

/** The migrations of the message tables of format 1. */
public final class MessageMigrations {
  private MessageMigrations() {}

  public static List<TableMigration> listMigrations() {
    return List.of(
        new InboxMigration(),
        new OutboxMigration(),
        CopyBuffer.createMigration(),
        RumorLog.createMigration(MessageTables.RECEIPT),
        RumorLog.createMigration(MessageTables.RESET_NOTICE),
        copyDecodableRows(MessageTables.SEALED_NOTE, (key, row) -> SealedNote.decode(row)),
        copyDecodableRows(
            MessageTables.OUTBOX_CONTENT, (key, row) -> NoteEnvelope.decode(new ByteReader(row))),
        copyDecodableRows(
            MessageTables.INBOUND_STREAM, (key, row) -> new ByteReader(row).readLong()),
        copyDecodableRows(MessageTables.INBOX_CONTENT, (key, row) -> decodeInboxContent(row)),
        copyDecodableRows(MessageTables.IDEMPOTENCY_KEY, (key, row) -> decodeRequestedTtl(row)),
        copyDecodableRows(MessageTables.ANNOUNCEMENT, (key, row) -> decodeAnnouncementFields(row)));
  }

  private static NoteEnvelope decodeInboxContent(byte[] row) {
    ByteReader reader = new ByteReader(row);
    reader.readSlice(ReceiptHash.RECEIPT_BYTES);
    return NoteEnvelope.decode(reader);
  }

  private static long decodeRequestedTtl(byte[] row) {
    ByteReader reader = new ByteReader(row);
    reader.readLong();
    return reader.readVarint();
  }

  private static FieldReader decodeAnnouncementFields(byte[] row) {
    ByteReader reader = new ByteReader(row);
    Announcement.read(reader);
    return new FieldReader(reader);
  }
}
