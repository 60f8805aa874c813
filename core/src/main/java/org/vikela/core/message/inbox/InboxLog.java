package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.kernel.Age;
import org.vikela.core.kernel.DamagedItem;
import org.vikela.core.kernel.Epochs;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Micros;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.InboxEntry;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.api.NoteEvent;
import org.vikela.core.message.api.Priority;
import org.vikela.core.message.api.SenderStatus;
import org.vikela.core.message.note.Correspondents;
import org.vikela.core.message.note.EpochStream;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteCipher;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.NoteHeader;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The append-only inbox, read from flash on demand. Receipt and content are written once, on
 * arrival, under the note's position in its stream.
 */
public final class InboxLog {
  /** The row before the first entry holds the number of entries. */
  static final byte[] COUNT_KEY = MessageTables.encodeKey(0);

  /** The content row of an entry whose content was damaged. A repeated note restores it. */
  private static final byte[] LOST_CONTENT = {};

  /** The sender's wall clock is reported if it is this close to the time that the age implies. */
  private static final long WALL_TOLERANCE_MILLIS = 10 * Micros.MINUTE / Micros.MILLISECOND;

  private final Kernel kernel;
  private final Transaction transaction;
  private final Membership membership;
  private long entryCount;

  InboxLog(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    transaction = kernel.getTransaction();
    membership.addListener(
        member -> {
          if (member.revoked()) {
            kernel.recordRevocation(member.version());
          }
        });
    entryCount = MessageTables.loadEntryCount(transaction, MessageTables.INBOX);
    if (transaction.getLostRows().affectsAny(MessageTables.INBOX, MessageTables.INBOX_CONTENT)) {
      reportDamage(transaction.getLostRows());
    }
  }

  public long getEntryCount() {
    return entryCount;
  }

  /** Returns the entries with the {@code limit} indexes after {@code afterIndex}, but lost ones. */
  public List<InboxEntry> readEntries(long afterIndex, int limit) {
    List<InboxEntry> entries = new ArrayList<>();
    long startIndex = Math.max(0, afterIndex);
    for (long index = startIndex; index < entryCount && index - startIndex < limit; ) {
      InboxRow row = findRow(++index);
      if (row != null) {
        entries.add(createEntry(index, row));
      }
    }
    return entries;
  }

  /** Returns the epoch in which entry {@code index} was appended, or {@link Epochs#NONE}. */
  public long findEpoch(long index) {
    InboxRow row = findRow(index);
    return row == null ? Epochs.NONE : row.appended().epoch();
  }

  /** Appends a quarantined note as a message, unless that has been done, and returns that entry. */
  public InboxEntry acceptQuarantined(long index) {
    InboxRow row = findRow(index);
    if (row == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.NOT_FOUND, "the inbox has no entry with index " + index);
    }
    InboxRow.Note note = row.note();
    if (note == null || createEntry(index, row).kind() != InboxEntry.Kind.QUARANTINED) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT, "inbox entry " + index + " is not quarantined");
    }
    InboxRow accepted = findRow(note.linkedIndex());
    if (accepted != null) {
      return createEntry(note.linkedIndex(), accepted);
    }
    InboxRow.Stamp stamp =
        new InboxRow.Stamp(kernel.getIncarnation(), kernel.getEpoch(), row.appended().wallMillis());
    accepted = row.withNote(stamp, note.withLink(false, index));
    appendRow(accepted);
    transaction.put(
        MessageTables.INBOX,
        MessageTables.encodeKey(index),
        row.withNote(row.appended(), note.withLink(true, entryCount)).encode());
    return createEntry(entryCount, accepted);
  }

  void saveContent(NoteHeader header, NoteCipher.Plaintext plaintext) {
    ByteWriter row = new ByteWriter(ReceiptHash.RECEIPT_BYTES + plaintext.encoded().length);
    transaction.put(
        MessageTables.INBOX_CONTENT,
        header.getSource().encodeNoteKey(header.sequence()),
        row.writeRaw(plaintext.receipt()).writeRaw(plaintext.encoded()).toByteArray());
  }

  /**
   * Returns the receipt of the note that arrived in the position of {@code header}: null if none
   * did, and empty if damage destroyed it.
   */
  byte @Nullable [] findReceipt(NoteHeader header) {
    byte[] row =
        transaction.get(
            MessageTables.INBOX_CONTENT, header.getSource().encodeNoteKey(header.sequence()));
    return row == null ? null : Arrays.copyOf(row, Math.min(row.length, ReceiptHash.RECEIPT_BYTES));
  }

  void appendMessage(ArrivedNote note) {
    NoteHeader header = note.header();
    StreamId stream = header.stream();
    Age delay = note.getAge(kernel.getClock());
    SenderStatus status = getSenderStatus(stream);
    boolean revocationForgotten = membership.getVersion() < kernel.getRevocationVersion();
    boolean quarantined =
        status == SenderStatus.REVOKED
            || (status == SenderStatus.UNVERIFIED && revocationForgotten);
    appendRow(
        new InboxRow(
            header.getSource(),
            header.sequence(),
            header.sequence(),
            createStamp(),
            new InboxRow.Note(
                note.messageId(),
                header.priority() == Priority.URGENT,
                header.ttlSeconds(),
                delay,
                quarantined,
                0)));
    recordRequest(note);
    transaction.audit(
        new NoteEvent.MessageAppended(
            entryCount,
            note.messageId(),
            stream.sender(),
            stream.senderIncarnation(),
            header.sequence(),
            note.bodyDigest(),
            delay));
  }

  void appendGap(EpochStream source, long sequence, long lastSequence) {
    appendRow(new InboxRow(source, sequence, lastSequence, createStamp(), null));
    transaction.audit(
        new NoteEvent.GapAppended(
            entryCount,
            source.stream().sender(),
            source.stream().senderIncarnation(),
            sequence,
            lastSequence));
  }

  private void recordRequest(ArrivedNote note) {
    NoteHeader header = note.header();
    NoteEnvelope envelope = findEnvelope(header.getSource().encodeNoteKey(header.sequence()));
    byte[] key = envelope == null ? null : encodeRequestKey(header.stream(), envelope);
    if (key != null && transaction.get(MessageTables.SHOWN_REQUEST, key) == null) {
      transaction.put(MessageTables.SHOWN_REQUEST, key, MessageTables.encodeKey(note.messageId()));
    }
  }

  private @Nullable Long findRepeatedId(StreamId stream, NoteEnvelope envelope, long messageId) {
    byte[] key = encodeRequestKey(stream, envelope);
    byte[] row = key == null ? null : transaction.get(MessageTables.SHOWN_REQUEST, key);
    long firstId = row == null ? messageId : new ByteReader(row).readLong();
    return firstId == messageId ? null : firstId;
  }

  private static byte @Nullable [] encodeRequestKey(StreamId stream, NoteEnvelope envelope) {
    Long digest = envelope.requestDigest();
    return digest == null
        ? null
        : new ByteWriter().writeVarint(stream.sender()).writeLong(digest).toByteArray();
  }

  private @Nullable NoteEnvelope findEnvelope(byte[] contentKey) {
    byte[] stored = transaction.get(MessageTables.INBOX_CONTENT, contentKey);
    if (stored == null || Arrays.equals(stored, LOST_CONTENT)) {
      return null;
    }
    ByteReader reader = new ByteReader(stored);
    reader.readSlice(ReceiptHash.RECEIPT_BYTES);
    return NoteEnvelope.decode(reader);
  }

  private InboxRow.Stamp createStamp() {
    return new InboxRow.Stamp(
        kernel.getIncarnation(), kernel.getEpoch(), kernel.getClock().getReading().wallMillis());
  }

  private void appendRow(InboxRow row) {
    byte[] key = MessageTables.encodeKey(++entryCount);
    transaction.put(MessageTables.INBOX, key, row.encode());
    transaction.put(MessageTables.INBOX, COUNT_KEY, key);
  }

  private @Nullable InboxRow findRow(long index) {
    byte[] row =
        index < 1 ? null : transaction.get(MessageTables.INBOX, MessageTables.encodeKey(index));
    return row == null ? null : InboxRow.decode(row);
  }

  private InboxEntry createEntry(long index, InboxRow row) {
    StreamId stream = row.source().stream();
    InboxRow.Note note = row.note();
    InboxEntry.Message message = note == null ? null : readMessage(row, note);
    InboxEntry.Kind kind;
    if (note == null) {
      kind = InboxEntry.Kind.GAP;
    } else if (message == null) {
      kind = InboxEntry.Kind.DAMAGED;
    } else {
      kind = note.quarantined() ? InboxEntry.Kind.QUARANTINED : InboxEntry.Kind.MESSAGE;
    }
    InboxRow.Stamp appended = row.appended();
    return new InboxEntry(
        index,
        kind,
        Correspondents.describeMember(membership, stream.sender()),
        getSenderStatus(stream),
        stream.senderIncarnation(),
        row.source().epoch(),
        row.sequence(),
        row.lastSequence(),
        appended.incarnation(),
        appended.epoch(),
        appended.incarnation() != kernel.getIncarnation(),
        appended.wallMillis(),
        message);
  }

  private InboxEntry.@Nullable Message readMessage(InboxRow row, InboxRow.Note note) {
    NoteEnvelope envelope = findEnvelope(row.encodeContentKey());
    NoteContent content = envelope == null ? null : envelope.content();
    if (envelope == null || content == null) {
      return null;
    }
    long receivedMillis = row.appended().wallMillis();
    long statedMillis = envelope.sentWallMillis();
    Age delay =
        statedMillis == NoteEnvelope.UNKNOWN_TIME
            ? note.delay()
            : note.delay().raiseEstimate(statedMillis, receivedMillis);
    long impliedMillis = receivedMillis - delay.estimateMicros() / Micros.MILLISECOND;
    boolean clocksAgree =
        statedMillis <= receivedMillis
            && Math.abs(statedMillis - impliedMillis) <= WALL_TOLERANCE_MILLIS;
    return new InboxEntry.Message(
        note.messageId(),
        note.urgent() ? Priority.URGENT : Priority.ROUTINE,
        delay,
        clocksAgree ? statedMillis : impliedMillis,
        delay.estimateMicros() > note.ttlSeconds() * Micros.SECOND,
        note.linkedIndex(),
        findRepeatedId(row.source().stream(), envelope, note.messageId()),
        content);
  }

  private SenderStatus getSenderStatus(StreamId stream) {
    Member handset = membership.findHandset(stream.sender(), stream.senderIncarnation());
    Member latest = membership.findMember(stream.sender());
    if (handset != null && handset.revoked()) {
      return SenderStatus.REVOKED;
    } else if (handset == null || latest == null || !membership.isStandingKnown(stream.sender())) {
      return SenderStatus.UNVERIFIED;
    }
    return handset.generation() < latest.generation()
        ? SenderStatus.REPLACED
        : SenderStatus.ENROLLED;
  }

  /**
   * Returns the highest sequence of {@code stream} that has an entry, or 0. Reads the whole log.
   */
  long findLastSequence(StreamId stream) {
    AtomicLong lastSequence = new AtomicLong();
    scanRows(
        row -> {
          if (row.source().stream().equals(stream)) {
            lastSequence.accumulateAndGet(row.lastSequence(), Math::max);
          }
        });
    return lastSequence.get();
  }

  /** Visits every entry that damage has left. */
  void scanRows(Consumer<InboxRow> visitor) {
    for (long index = 1; index <= entryCount; index++) {
      InboxRow row = findRow(index);
      if (row != null) {
        visitor.accept(row);
      }
    }
  }

  private void reportDamage(LostRows lostRows) {
    Predicate<byte[]> isContentLost =
        MessageTables.createLossTest(transaction, MessageTables.INBOX_CONTENT);
    for (long index = 1; index <= entryCount; index++) {
      InboxRow row = findRow(index);
      if (row == null || (row.note() != null && isContentLost.test(row.encodeContentKey()))) {
        lostRows.reportItem(DamagedItem.Kind.INBOX_ENTRY, Long.toString(index), false);
        if (row != null) {
          transaction.put(MessageTables.INBOX_CONTENT, row.encodeContentKey(), LOST_CONTENT);
        }
      }
    }
  }
}
