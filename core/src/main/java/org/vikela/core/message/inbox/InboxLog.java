package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The append-only inbox, read from flash on demand. Content and receipt are written once, on
 * arrival, under the note's stream and sequence.
 */
public final class InboxLog {
  /** The row before the first entry holds the number of entries. */
  private static final byte[] COUNT_KEY = MessageTables.encodeKey(0);

  private final Kernel kernel;
  private final Transaction transaction;
  private final Membership membership;
  private long entryCount;

  InboxLog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    transaction = kernel.getTransaction();
    byte[] row = transaction.get(MessageTables.INBOX, COUNT_KEY);
    entryCount = row == null ? 0 : new ByteReader(row).readLong();
  }

  static byte[] encodeNoteKey(StreamId stream, long sequence) {
    return stream.write(new ByteWriter()).writeInt((int) sequence).toByteArray();
  }

  public long getEntryCount() {
    return entryCount;
  }

  public List<InboxEntry> readEntries(long afterIndex, int limit) {
    List<InboxEntry> entries = new ArrayList<>();
    for (long index = Math.max(0, afterIndex); index < entryCount && entries.size() < limit; ) {
      entries.add(readEntry(++index));
    }
    return entries;
  }

  void saveContent(NoteHeader header, NoteCipher.Plaintext plaintext) {
    ByteWriter row = new ByteWriter(ReceiptHash.RECEIPT_BYTES + plaintext.content().length);
    transaction.put(
        MessageTables.INBOX_CONTENT,
        encodeNoteKey(header.stream(), header.sequence()),
        row.writeRaw(plaintext.receipt()).writeRaw(plaintext.content()).toByteArray());
  }

  /**
   * Returns the receipt of the note that arrived with the stream and sequence of {@code header}.
   */
  byte @Nullable [] findReceipt(NoteHeader header) {
    byte[] row = findContentRow(header.stream(), header.sequence());
    return row == null ? null : Arrays.copyOf(row, ReceiptHash.RECEIPT_BYTES);
  }

  void appendMessage(ArrivedNote note) {
    StreamId stream = note.header().stream();
    long sequence = note.header().sequence();
    ByteWriter row = createRow(stream, sequence, sequence).writeLong(note.messageId());
    row.writeByte(note.header().priority().ordinal());
    appendRow(row.writeVarint(kernel.getClock().getAgeMicros() - note.createdMicros()));
    transaction.audit(
        new NoteEvent.MessageAppended(
            entryCount,
            note.messageId(),
            stream.sender(),
            stream.senderIncarnation(),
            sequence,
            note.bodyDigest()));
  }

  /** Appends gaps from {@code firstSequence} up to, and not including, {@code endSequence}. */
  void appendGaps(StreamId stream, long firstSequence, long endSequence) {
    long missingCount = endSequence - firstSequence;
    long width = missingCount > InboxEntry.MAX_SEPARATE_GAPS ? missingCount : 1;
    for (long sequence = firstSequence; sequence < endSequence; sequence += width) {
      long lastSequence = sequence + width - 1;
      appendRow(createRow(stream, sequence, lastSequence));
      transaction.audit(
          new NoteEvent.GapAppended(
              entryCount, stream.sender(), stream.senderIncarnation(), sequence, lastSequence));
    }
  }

  private ByteWriter createRow(StreamId stream, long sequence, long lastSequence) {
    ByteWriter row = stream.write(new ByteWriter()).writeVarint(sequence).writeVarint(lastSequence);
    return row.writeLong(kernel.getClock().getReading().wallMillis());
  }

  private void appendRow(ByteWriter row) {
    byte[] key = MessageTables.encodeKey(++entryCount);
    transaction.put(MessageTables.INBOX, key, row.toByteArray());
    transaction.put(MessageTables.INBOX, COUNT_KEY, key);
  }

  private InboxEntry readEntry(long index) {
    byte[] row = transaction.get(MessageTables.INBOX, MessageTables.encodeKey(index));
    ByteReader reader = new ByteReader(Objects.requireNonNull(row));
    StreamId stream = StreamId.read(reader);
    long sequence = reader.readVarint();
    return new InboxEntry(
        index,
        Objects.requireNonNull(membership.findMember(stream.sender())),
        stream.senderIncarnation(),
        sequence,
        reader.readVarint(),
        stream.destinationIncarnation(),
        reader.readLong(),
        reader.hasRemaining() ? readMessage(reader, stream, sequence) : null);
  }

  private InboxEntry.Message readMessage(ByteReader reader, StreamId stream, long sequence) {
    byte[] row = Objects.requireNonNull(findContentRow(stream, sequence));
    return new InboxEntry.Message(
        reader.readLong(),
        Priority.values()[reader.readByte()],
        reader.readVarint(),
        NoteContent.decode(Arrays.copyOfRange(row, ReceiptHash.RECEIPT_BYTES, row.length)));
  }

  private byte @Nullable [] findContentRow(StreamId stream, long sequence) {
    return transaction.get(MessageTables.INBOX_CONTENT, encodeNoteKey(stream, sequence));
  }
}
