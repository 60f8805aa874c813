package org.vikela.core.message.inbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.message.api.NoteContent;
import org.vikela.core.message.note.MessageTables;
import org.vikela.core.message.note.NoteEnvelope;
import org.vikela.core.message.note.PackedTable;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.message.note.SendOrder;
import org.vikela.core.message.note.StreamId;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The receipt and envelope of each received note, written once, on arrival, under the note's
 * position in its stream. Erasure keeps the position and the receipt.
 */
final class InboxContents {
  /** The row of a note whose content was damaged. A repeated note restores it. */
  private static final byte[] LOST_CONTENT = {};

  private final Transaction transaction;
  private final PackedTable erasedReceipts;

  InboxContents(Transaction transaction) {
    this.transaction = transaction;
    erasedReceipts =
        new PackedTable(transaction, MessageTables.ERASED_RECEIPT, InboxContents::getPageKey);
  }

  static NoteEnvelope decodeEnvelope(byte[] content) {
    ByteReader reader = new ByteReader(content);
    reader.skipBytes(ReceiptHash.RECEIPT_BYTES);
    return NoteEnvelope.decode(reader);
  }

  void saveContent(byte[] key, byte[] content) {
    transaction.put(MessageTables.INBOX_CONTENT, key, content);
  }

  void markLost(byte[] key) {
    saveContent(key, LOST_CONTENT);
  }

  boolean containsKey(byte[] key) {
    return transaction.get(MessageTables.INBOX_CONTENT, key) != null
        || erasedReceipts.findRow(key) != null;
  }

  boolean isLost(InboxReplica entry) {
    return entry.isNote() && findContent(entry.encodeContentKey()) == null;
  }

  byte @Nullable [] findContent(byte[] key) {
    byte[] row = transaction.get(MessageTables.INBOX_CONTENT, key);
    return Arrays.equals(row, LOST_CONTENT) ? null : row;
  }

  @Nullable NoteEnvelope findEnvelope(byte[] key) {
    byte[] content = findContent(key);
    return content == null ? null : decodeEnvelope(content);
  }

  /** Returns null if there is no receipt, and an empty array if the content should be restored. */
  byte @Nullable [] findReceipt(byte[] key) {
    byte[] row = transaction.get(MessageTables.INBOX_CONTENT, key);
    if (row != null) {
      return Arrays.copyOf(row, Math.min(row.length, ReceiptHash.RECEIPT_BYTES));
    }
    byte[] receipt = erasedReceipts.findRow(key);
    return Arrays.equals(receipt, LOST_CONTENT) ? null : receipt;
  }

  /**
   * Deletes the content of {@code note}. Its request digest and retraction stay, for a repeat's
   * mark.
   */
  void eraseContent(InboxReplica note) {
    keepOnlyReceipt(note.encodeContentKey());
  }

  void keepOnlyReceipt(byte[] key) {
    erasedReceipts.putRow(key, Objects.requireNonNullElse(findReceipt(key), LOST_CONTENT));
    transaction.delete(MessageTables.INBOX_CONTENT, key);
  }

  /**
   * Records the note at {@code index}. It stays unmarked if a restore has quarantined its original.
   */
  void recordRequest(InboxReplica note, long index, boolean forFacility, InboxRows rows) {
    NoteEnvelope envelope = findEnvelope(note.encodeContentKey());
    if (envelope == null) {
      return;
    }
    RequestRow request = findRequest(note, envelope);
    if (request == null) {
      saveRequest(
          note, envelope, new RequestRow(note.messageId(), envelope.sentWallMillis(), List.of()));
    } else if (isRetractedElsewhere(note, request.messageId(), rows)) {
      // chooseFacilityOriginal gives a second facility its own row.
      if (!forFacility) {
        replaceOriginal(request, note, envelope, index, rows);
      }
    } else if (!note.isQuarantined() && request.repeatIndexes().isEmpty()) {
      InboxRow original = rows.findByIdentity(MessageTables.encodeKey(request.messageId()));
      if (original != null && original.entry().isQuarantinedByRestore()) {
        saveRequest(
            note,
            envelope,
            new RequestRow(request.messageId(), request.sentWallMillis(), List.of(index)));
      }
    }
  }

  /**
   * Makes the facility note at {@code index} the original of its request if the present one was
   * sent later, or is personal. Members share deletions, so none may mark the only note that her
   * colleagues have, or their first, as a repeat. A second facility gets a row of its own.
   */
  void chooseFacilityOriginal(long index, InboxRows rows) {
    InboxReplica note = rows.requireRow(index).entry();
    NoteEnvelope envelope = note.isNote() ? findEnvelope(note.encodeContentKey()) : null;
    RequestRow request = envelope == null ? null : findRequest(note, envelope);
    if (envelope == null || request == null || request.messageId() == note.messageId()) {
      return;
    }
    FacilityNotes.Note other = findFacilityNote(request.messageId(), rows);
    StreamId stream = note.source().stream();
    if (other != null && other.header().stream().destination() != stream.destination()) {
      transaction.put(
          MessageTables.SHOWN_REQUEST,
          appendDestination(Objects.requireNonNull(findRequestKey(note, envelope)), note),
          new RequestRow(note.messageId(), envelope.sentWallMillis(), List.of()).encode());
      return;
    }
    int comparison =
        other == null
            ? -1
            : SendOrder.of(stream, note.sequence()).compareTo(SendOrder.of(other.header()));
    // A sender that was restored with its counter reuses sequences.
    if (comparison < 0
        || (comparison == 0 && request.isAfter(envelope.sentWallMillis(), note.messageId()))) {
      replaceOriginal(request, note, envelope, index, rows);
    }
  }

  /** The previous original of {@code request} stays unmarked. */
  private void replaceOriginal(
      RequestRow request, InboxReplica note, NoteEnvelope envelope, long index, InboxRows rows) {
    List<Long> repeatIndexes = new ArrayList<>(request.repeatIndexes());
    repeatIndexes.remove(Long.valueOf(index));
    Long previousIndex = findIndex(request.messageId(), rows);
    if (previousIndex != null) {
      repeatIndexes.add(previousIndex);
    }
    saveRequest(
        note, envelope, new RequestRow(note.messageId(), envelope.sentWallMillis(), repeatIndexes));
  }

  /** Scans the log if the note with {@code messageId} is personal and erased. */
  private @Nullable Long findIndex(long messageId, InboxRows rows) {
    FacilityNotes.Note facilityNote = findFacilityNote(messageId, rows);
    if (facilityNote != null) {
      return facilityNote.index();
    }
    InboxRow row = rows.findByIdentity(MessageTables.encodeKey(messageId));
    for (long index = rows.getCount(); row == null && index > 0; index--) {
      InboxRow candidate = rows.findRow(index);
      if (candidate != null
          && candidate.entry().isTombstone()
          && candidate.entry().messageId() == messageId) {
        row = candidate;
      }
    }
    return row == null ? null : row.index();
  }

  /**
   * Returns whether the sender of {@code note} has retracted the note with {@code otherId}, and
   * that had another destination. Such a retraction does not cover {@code note}.
   */
  boolean isRetractedElsewhere(InboxReplica note, long otherId, InboxRows rows) {
    if (transaction.get(MessageTables.RETRACTION, encodeSenderKey(note, otherId)) == null) {
      return false;
    }
    FacilityNotes.Note other = findFacilityNote(otherId, rows);
    return other == null
        ? findFacilityNote(note.messageId(), rows) != null
        : other.header().stream().destination() != note.source().stream().destination();
  }

  private FacilityNotes.@Nullable Note findFacilityNote(long messageId, InboxRows rows) {
    return new FacilityNotes(transaction, rows).findNote(messageId);
  }

  /** Returns the row of the request that saved {@code note}, if it had an idempotency key. */
  @Nullable RequestRow findRequest(InboxReplica note, NoteEnvelope envelope) {
    byte[] key = findRequestKey(note, envelope);
    byte[] row = key == null ? null : transaction.get(MessageTables.SHOWN_REQUEST, key);
    return row == null ? null : RequestRow.decode(row);
  }

  /**
   * Indexes {@code note} if it is a retraction that applies, or the tombstone of one. The retracted
   * note may come later.
   */
  void recordRetraction(InboxReplica note) {
    Long retractedId = findRetractedId(note);
    if (retractedId != null) {
      transaction.put(
          MessageTables.RETRACTION,
          encodeSenderKey(note, retractedId),
          MessageTables.encodeKey(note.messageId()));
    }
  }

  /** Removes the mark of {@code retractedId}, and returns true, if it names {@code retraction}. */
  boolean deleteRetraction(InboxReplica retraction, long retractedId) {
    byte[] key = encodeSenderKey(retraction, retractedId);
    boolean named =
        Arrays.equals(
            transaction.get(MessageTables.RETRACTION, key),
            MessageTables.encodeKey(retraction.messageId()));
    if (named) {
      transaction.delete(MessageTables.RETRACTION, key);
    }
    return named;
  }

  void markRetracted(InboxReplica note, long retractionId) {
    transaction.put(
        MessageTables.RETRACTION,
        encodeSenderKey(note, note.messageId()),
        MessageTables.encodeKey(retractionId));
  }

  /** Returns the id of the note that {@code note} retracts, unless {@code note} is quarantined. */
  @Nullable Long findRetractedId(InboxReplica note) {
    if (note.isTombstone()) {
      return Objects.requireNonNull(note.note()).retractedId();
    }
    NoteEnvelope envelope = note.isQuarantined() ? null : findEnvelope(note.encodeContentKey());
    if (envelope == null) {
      return note.isNote() && !note.isQuarantined() ? findIndexedRetractedId(note) : null;
    }
    NoteContent content = envelope.content();
    return content == null ? null : content.getRetractedId();
  }

  /** Scans the index of retractions for a {@code note} whose content is lost. */
  private @Nullable Long findIndexedRetractedId(InboxReplica note) {
    byte[] retractionId = MessageTables.encodeKey(note.messageId());
    List<Long> retractedIds = new ArrayList<>();
    transaction
        .getCommitted()
        .scan(
            MessageTables.RETRACTION,
            (key, row) -> {
              ByteReader reader = new ByteReader(key);
              if (Arrays.equals(row, retractionId)
                  && reader.readVarint() == note.source().stream().sender()) {
                retractedIds.add(reader.readLong());
              }
            });
    return retractedIds.isEmpty() ? null : retractedIds.get(0);
  }

  /** Returns the id of a retraction of {@code note} by its own sender. */
  @Nullable Long findRetractionId(InboxReplica note) {
    byte[] row = transaction.get(MessageTables.RETRACTION, encodeSenderKey(note, note.messageId()));
    return row == null ? null : new ByteReader(row).readLong();
  }

  private void saveRequest(InboxReplica note, NoteEnvelope envelope, RequestRow request) {
    byte[] key = findRequestKey(note, envelope);
    if (key != null) {
      transaction.put(MessageTables.SHOWN_REQUEST, key, request.encode());
    }
  }

  /** Prefers the key of a row that only the facility of {@code note} uses. */
  private byte @Nullable [] findRequestKey(InboxReplica note, NoteEnvelope envelope) {
    Long digest = envelope.requestDigest();
    if (digest == null) {
      return null;
    }
    byte[] key = encodeSenderKey(note, digest);
    byte[] facilityKey = appendDestination(key, note);
    return transaction.get(MessageTables.SHOWN_REQUEST, facilityKey) == null ? key : facilityKey;
  }

  private static byte[] appendDestination(byte[] key, InboxReplica note) {
    return new ByteWriter()
        .writeRaw(key)
        .writeVarint(note.source().stream().destination())
        .toByteArray();
  }

  private static byte[] encodeSenderKey(InboxReplica note, long value) {
    return new ByteWriter()
        .writeVarint(note.source().stream().sender())
        .writeLong(value)
        .toByteArray();
  }

  /** A page holds 256 sequences of a stream, whatever their epochs. */
  private static byte[] getPageKey(byte[] key) {
    return StreamId.read(new ByteReader(key))
        .write(new ByteWriter())
        .writeRaw(key, key.length - Integer.BYTES, Integer.BYTES - 1)
        .toByteArray();
  }
}
