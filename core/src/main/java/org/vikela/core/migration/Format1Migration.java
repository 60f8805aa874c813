package org.vikela.core.migration;

import static org.vikela.core.platform.TableMigration.copyDecodableRows;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.incarnation.Announcement;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SealedNote;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.platform.Table;
import org.vikela.core.platform.TableMigration;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * Converts the rows of format 1 to format 2. Format 1 has no checksums, so a row that keeps its
 * encoding is decoded too, and is reported as lost if that fails. It shares only the protocol's
 * encodings with live code.
 */
public final class Format1Migration {
  private static final Set<String> REQUEST_STATES =
      Set.of("NONE", "OPEN", "COMPLETE", "EXPIRED", "UNDELIVERABLE", "CANCELLED");

  private Format1Migration() {}

  public static List<TableMigration> listMigrations() {
    return List.of(
        new Format1Inbox(),
        new Format1Outbox(),
        new Format1FileCopies(),
        TableMigration.dropTables(
            Format1Tables.PEER,
            Format1Tables.CACHE_KNOWLEDGE,
            Format1Tables.LISTENING,
            Format1Tables.PEER_HISTORY,
            Format1Tables.FOREIGN_SENDERS),
        copyDecodableRows(Format1Tables.ROSTER_UPDATE, (key, row) -> RosterEntry.decode(row)),
        copyDecodableRows(Format1Tables.SEALED_NOTE, (key, row) -> SealedNote.decode(row)),
        copyRows(Format1Tables.COMMIT_HEADER, Format1Migration::readCommitHeader),
        copyRows(Format1Tables.NOTE_COPY, Format1Migration::readNoteCopy),
        copyRows(Format1Tables.RECEIPT, Format1Migration::readRumors),
        copyRows(Format1Tables.RESET_NOTICE, Format1Migration::readRumors),
        copyRows(Format1Tables.OUTBOX_CONTENT, NoteEnvelope::decode),
        copyRows(Format1Tables.INBOUND_STREAM, ByteReader::readLong),
        copyRows(Format1Tables.INBOX_CONTENT, Format1Migration::readInboxContent),
        copyRows(Format1Tables.IDEMPOTENCY_KEY, Format1Migration::readIdempotencyKey),
        copyRows(Format1Tables.ANNOUNCEMENT, Announcement::read),
        copyRows(Format1Tables.FILE_UPLOAD, ByteReader::readInt),
        copyRows(Format1Tables.FILE_REQUEST, Format1Migration::readFileRequest));
  }

  /** Later formats append tagged fields, so the rest of a row must decode as such. */
  private static TableMigration copyRows(Table table, Consumer<ByteReader> decoder) {
    return copyDecodableRows(
        table,
        (key, row) -> {
          ByteReader reader = new ByteReader(row);
          decoder.accept(reader);
          new FieldReader(reader);
        });
  }

  private static void readCommitHeader(ByteReader reader) {
    reader.readBounded(1);
    for (int varintCount = 0; varintCount < 4; varintCount++) {
      reader.readVarint();
    }
    reader.readLong();
  }

  private static void readNoteCopy(ByteReader reader) {
    reader.readLong();
    StreamId.read(reader);
    for (int varintCount = 0; varintCount < 3; varintCount++) {
      reader.readBounded(Integer.MAX_VALUE);
    }
    reader.readLong();
    reader.readVarint();
    reader.readBoolean();
    reader.readBoolean();
    reader.readBounded(Integer.MAX_VALUE);
  }

  private static void readRumors(ByteReader reader) {
    reader.readBounded(Integer.MAX_VALUE);
    while (reader.hasRemaining()) {
      Rumor.read(reader);
    }
  }

  private static void readInboxContent(ByteReader reader) {
    reader.readSlice(ReceiptHash.RECEIPT_BYTES);
    NoteEnvelope.decode(reader);
  }

  private static void readIdempotencyKey(ByteReader reader) {
    reader.readLong();
    reader.readVarint();
  }

  private static void readFileRequest(ByteReader reader) {
    String state = reader.readString();
    if (!REQUEST_STATES.contains(state)) {
      throw new MalformedDataException("unknown request state " + state);
    }
    reader.readVarint();
    reader.readVarint();
  }
}
