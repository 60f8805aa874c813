package org.vikela.core.message.exchange;

import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The first byte of each record on the message channel. A reader skips unknown codes, unknown
 * topics and bytes after the known content.
 *
 * <p>Integers are varints unless a size is given. A device is a roster index, an age is whole
 * seconds, and a list starts with its count. More than {@link OfferSender#MAX_PAGE_SIZE} notes or
 * rumors in a list close the link.
 */
enum MessageType {
  /** A {@link Start}. Each end sends one, and the two directions then run independently. */
  START(0),
  /**
   * A whole-ids flag and a list of groups. A group is twice its class (0 urgent, 1 routine, 2
   * backlog, 3 attachment), plus 1 if its notes are for the peer and 64 more if they are for its
   * facility, then a list of ids. Without the flag, a note to relay has only its {@code IdPrefix}.
   */
  OFFER(1),
  /** A {@code Reply} for each id of the oldest unanswered offer, then a {@code Holder} trailer. */
  ANSWER(2),
  /**
   * A list of notes with no tokens: for each, an {@code Age}, then its {@link NoteDeltaCodec} form.
   */
  BODIES(3),
  /**
   * For the oldest unanswered {@link #BODIES} or {@link #TOKENS}, a list of index and reply. Plain
   * acceptances are omitted. A {@code Holder} trailer follows.
   */
  RESULT(4),
  /**
   * Device, incarnation, Ed25519 signature and the fence's age. A fenced device sends its own to a
   * peer whose {@link #START} has an older incarnation, and any device sends one when it refuses a
   * stale note.
   */
  ANNOUNCEMENT(5),
  /** Topic, and a list of 4-byte id prefix and token count. */
  RUMOR_OFFER(6),
  /** Topic, and a length-prefixed little-endian bitmap of the offered rumors that are missing. */
  RUMOR_REQUEST(7),
  /**
   * Topic, and a list of length-prefixed content, target, flags (1 urgent, 2 arrived, 4 times the
   * hops), token count and, for a reset notice, the fence's age. A {@code Holder} trailer follows.
   */
  RUMORS(8),
  /** A {@code CursorReport}. */
  CURSORS(9),
  /**
   * A list of grants for the oldest staged bodies, then a list of 8-byte id and grant for notes
   * that the peer holds. A grant is twice the token count, plus 1 if the age of an inherited
   * urgency follows. A grant of 0 drops a staged body.
   */
  TOKENS(10),
  /** A closed session's 8-byte id. */
  SETTLEMENT_QUERY(11),
  /**
   * That id, and the number of {@link #TOKENS} records read in that session; {@link Long#MAX_VALUE}
   * if it is unknown.
   */
  SETTLEMENT(12),
  /**
   * A list of device and {@link LivePaths} metric, which is one byte of seconds. In a metered
   * session, see {@link TransitExchange}.
   */
  PATHS(13),
  /**
   * The id of the giver's own oldest pending note for the peer, which need not wait for any
   * predecessor.
   */
  OLDEST_PENDING(14),
  /**
   * A note to forward along a live path with no token: its timeout in milliseconds, an urgency
   * flag, an {@code Age} and the length-prefixed {@code SealedNote}. After release 0.5.0, a flag
   * follows, and with it an {@link OldestPendingClaim}. A device that has its receipt answers with
   * {@link #RUMORS}.
   */
  TRANSIT(15),
  /**
   * As {@link #OLDEST_PENDING} for a facility of the peer, then the last receipted {@code
   * SendOrder}.
   */
  FACILITY_OLDEST_PENDING(16),
  /** A {@code Feed} that a member asks another for, and its length-prefixed last checkpoint. */
  SYNC_REQUEST(17),
  /** A feed, and a list of length-prefixed summaries of changed items. */
  SYNC_OFFER(18),
  /** A feed, and a length-prefixed little-endian bitmap of the offered items that are needed. */
  SYNC_ANSWER(19),
  /** A feed and a length-prefixed item. */
  SYNC_ITEM(20),
  /** A feed and a length-prefixed checkpoint, which only its sender interprets. */
  SYNC_CHECKPOINT(21),
  /**
   * A list of destinations. The receiver pins the giver's own notes for them: those that it holds,
   * and those that it gets in this session.
   */
  PIN(22),
  /**
   * A length-prefixed sealed {@code Placeholder} and its last sequence. It precedes the session's
   * first body of a successor.
   */
  PLACEHOLDER(23),
  /** No content. The urgent bodies that the peer leaves the link free for will not come. */
  RELEASE(24),
  /**
   * A list of ascending ranges of a {@link CopySnapshot}. A range is the distance of its first key
   * from the previous range's last, that of its last key from its first, and a 4-byte digest.
   */
  RANGES(30),
  /** For each of the unanswered ranges: 0 if its digest is equal, or else 1 plus its copy count. */
  RANGE_ANSWER(31),
  /**
   * In a local session, the {@link LinkArbiter} levels of the next urgent and routine bodies: a
   * byte each, which is 6 ln(1 + cost), or 255 for none.
   */
  COSTS(32),
  /** A record of a later version, which is skipped. */
  UNKNOWN(-1);

  private static final MessageType[] VALUES = values();

  private final int code;

  MessageType(int code) {
    this.code = code;
  }

  static MessageType read(ByteReader reader) {
    int code = reader.readByte();
    for (MessageType type : VALUES) {
      if (type.code == code) {
        return type;
      }
    }
    return UNKNOWN;
  }

  ByteWriter createMessage() {
    return new ByteWriter().writeByte(code);
  }

  ByteWriter createMessage(int capacity) {
    return new ByteWriter(capacity).writeByte(code);
  }
}
