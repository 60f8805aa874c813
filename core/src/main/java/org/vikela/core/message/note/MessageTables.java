package org.vikela.core.message.note;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.vikela.core.kernel.LostRows;
import org.vikela.core.kernel.Transaction;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The tables of the message feature. Start-up scans none that holds a body. */
public final class MessageTables {
  public static final Table COPY = new Table(10, "note_copy");
  public static final Table SEALED_NOTE = new Table(11, "sealed_note");
  public static final Table OUTBOX = new Table(12, "outbox");
  public static final Table OUTBOX_INDEX = new Table(13, "outbox_index");
  public static final Table OUTBOX_CONTENT = new Table(14, "outbox_content");
  public static final Table OUTBOUND_STREAM = new Table(15, "outbound_stream");
  public static final Table INBOX = new Table(16, "inbox");
  public static final Table INBOX_CONTENT = new Table(17, "inbox_content");
  public static final Table INBOUND_STREAM = new Table(18, "inbound_stream");
  public static final Table HELD_BACK = new Table(19, "held_back_note");
  public static final Table IDEMPOTENCY_KEY = new Table(20, "idempotency_key");
  public static final Table RECEIPT = new Table(21, "receipt");
  public static final Table ANNOUNCEMENT = new Table(22, "announcement");
  public static final Table RESET_NOTICE = new Table(23, "reset_notice");

  /** Sender and request digest: the ids of the notes in the inbox that have them. */
  public static final Table SHOWN_REQUEST = new Table(24, "shown_request");

  /**
   * Stream: the positions that its sender has cancelled. With suffix 1, corrections of its expiry
   * bounds; with 2, its gaps at a facility.
   */
  public static final Table CANCELLED_RANGES = new Table(76, "cancelled_ranges");

  /** Sealed id: a {@link Placeholder} with a successor in the buffer. */
  public static final Table PLACEHOLDER = new Table(66, "placeholder");

  /** Sender and message id: the ids of the retractions of that note. */
  public static final Table RETRACTION = new Table(67, "retraction");

  /** Sender and message id: the ids of the received corrections of that note. */
  public static final Table CORRECTION = new Table(1001, "received_correction");

  /** Sender: the standings of its handsets when the inbox last examined its notes. */
  public static final Table SEEN_STANDING = new Table(1002, "seen_standing");

  /**
   * The sealed id of an own copy: the devices that confirmed a copy, and the time of its export.
   */
  public static final Table NOTE_TAKER = new Table(25, "note_taker");

  public static final Table SECOND_RECEIPT = new Table(26, "second_receipt");

  /** The receipts of the facility fragments that this member itself has stored. */
  public static final Table STORED_FRAGMENT_RECEIPT = new Table(27, "stored_fragment_receipt");

  public static final Table REPAIR_REQUEST = new Table(29, "repair_request");

  /** The id of a received note, or the position of a gap: the index of its first entry. */
  public static final Table INBOX_INDEX = new Table(80, "inbox_index");

  public static final Table PACKED_INBOX_INDEX = new Table(1000, "packed_inbox_index");
  public static final Table INBOX_SUMMARY = new Table(81, "inbox_summary");
  public static final Table SEARCH_INDEX = new Table(69, "search_index");
  public static final Table INBOX_TOMBSTONE = new Table(82, "inbox_tombstone");
  public static final Table ERASED_RECEIPT = new Table(83, "erased_receipt");

  /**
   * Key 0: the forwarders. 1: the date of undated entries. 2: present while an erasure is due. 3:
   * the age clock when the content of a received note was last found lost.
   */
  public static final Table RETENTION = new Table(84, "retention");

  public static final Table OUTBOX_TOMBSTONE = new Table(85, "outbox_tombstone");
  public static final Table PACKED_INBOUND_STREAM = new Table(65, "packed_inbound_stream");
  public static final Table PACKED_OUTBOX_INDEX = new Table(86, "packed_outbox_index");
  public static final Table PACKED_IDEMPOTENCY_KEY = new Table(87, "packed_idempotency_key");
  public static final Table PACKED_ATTACHMENT_SET = new Table(88, "packed_attachment_set");
  public static final Table PACKED_CONVERSATION = new Table(89, "packed_conversation");
  public static final Table PACKED_FACILITY_NOTE = new Table(77, "packed_facility_note");
  public static final Table PACKED_FACILITY_CHANGE = new Table(78, "packed_facility_change");
  public static final Table PACKED_REPLICATION = new Table(79, "packed_replication");

  public static final Table CONVERSATION = new Table(90, "conversation");
  public static final Table ATTACHMENT_SET = new Table(91, "attachment_set");
  public static final Table ATTACHMENT_FRAGMENT = new Table(92, "attachment_fragment");
  public static final Table SENT_FRAGMENT = new Table(93, "sent_fragment");

  /** The keys of the attachment sets whose note has not arrived. */
  public static final Table ORPHAN_ATTACHMENT_SET = new Table(28, "orphan_attachment_set");

  /** Message id: what a member needs to pass a facility's note on, besides its inbox entry. */
  public static final Table FACILITY_NOTE = new Table(94, "facility_note");

  /** Facility and sender: the latest note in this member's inbox. */
  public static final Table FACILITY_SENDER = new Table(95, "facility_sender");

  public static final Table FACILITY_CHANGE = new Table(96, "facility_change");
  public static final Table SYNC_CHECKPOINT = new Table(97, "sync_checkpoint");
  public static final Table FACILITY_OUTBOUND = new Table(98, "facility_outbound");
  public static final Table REPLICATION = new Table(99, "replication");
  public static final Table MEMBER_REPLY = new Table(68, "member_reply");

  /** The limit on the notes that one commit ends or seals again, which bounds its heap. */
  public static final int MAX_NOTES_PER_COMMIT = 4_096;

  private MessageTables() {}

  /** Returns the count in row 0 of a log, or its highest index if damage may have hit that row. */
  public static long loadEntryCount(Transaction transaction, Table log) {
    byte[] row = transaction.get(log, encodeKey(0));
    AtomicLong count = new AtomicLong(row == null ? 0 : new ByteReader(row).readLong());
    if (transaction.getLostRows().affectsAny(log)) {
      transaction
          .getCommitted()
          .scan(
              log,
              (key, value) -> count.accumulateAndGet(new ByteReader(key).readLong(), Math::max));
      transaction.put(log, encodeKey(0), encodeKey(count.get()));
    }
    return count.get();
  }

  /**
   * Returns a test of whether damage removed a row that {@code table} should have. It reads only
   * suspects.
   */
  public static Predicate<byte[]> createLossTest(Transaction transaction, Table table) {
    LostRows lostRows = transaction.getLostRows();
    Set<ByteBuffer> lostKeys =
        lostRows.listKeys(table).stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    return key ->
        (lostRows.hasUnknownRows() || lostKeys.contains(ByteBuffer.wrap(key)))
            && transaction.get(table, key) == null;
  }

  /** Returns a key that sorts non-negative values in numeric order. */
  public static byte[] encodeKey(long value) {
    return new ByteWriter(Long.BYTES).writeLong(value).toByteArray();
  }
}
