package org.vikela.core.message.relay;

import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A device's answer to an offer or a transfer of one note.
 *
 * @param tokenCount for {@code ACCEPTED} offers, the tokens that the device already holds
 * @param secret for the two receipt kinds, the receipt without its id prefix; otherwise empty
 */
public record Reply(Kind kind, int tokenCount, byte[] secret) {
  private static final byte[] NO_RECEIPT = {};
  private static final Kind[] KINDS = Kind.values();

  public static final Reply REFUSED = new Reply(Kind.REFUSED, 0, NO_RECEIPT);
  public static final Reply NOT_NEEDED = new Reply(Kind.NOT_NEEDED, 0, NO_RECEIPT);
  public static final Reply TOKEN_NEEDED = new Reply(Kind.TOKEN_NEEDED, 0, NO_RECEIPT);
  public static final Reply COVERED = new Reply(Kind.COVERED, 0, NO_RECEIPT);
  public static final Reply KEY_KNOWN = new Reply(Kind.KEY_KNOWN, 0, NO_RECEIPT);
  public static final Reply ACCEPTED = ofTokenCount(0);

  /** The wire code is the ordinal, plus the token count for the last kind. */
  public enum Kind {
    /** Nothing was stored, so the giver takes its tokens back. */
    REFUSED,
    /** The destination holds the note back, released its gap, or found this copy altered. */
    NOT_NEEDED,
    /** The destination stored nothing, as the note must wait and came without a token. */
    TOKEN_NEEDED,
    /** A cursor report that was sent in this session seems to cover the offered note. */
    COVERED,
    RECEIPT,
    /** A receipt that the note's sender is known to have. */
    RETURNED_RECEIPT,
    /** An offer is accepted by a device that has no token but has the encapsulated key. */
    KEY_KNOWN,
    ACCEPTED
  }

  static Reply ofTokenCount(int tokenCount) {
    return new Reply(Kind.ACCEPTED, tokenCount, NO_RECEIPT);
  }

  static Reply ofReceipt(Rumor receipt) {
    return new Reply(
        receipt.hasArrived() ? Kind.RETURNED_RECEIPT : Kind.RECEIPT,
        0,
        ReceiptHash.getSecret(receipt.getContent()));
  }

  public static Reply read(ByteReader reader) {
    int code = reader.readBounded(Integer.MAX_VALUE);
    Kind kind = KINDS[Math.min(code, Kind.ACCEPTED.ordinal())];
    return switch (kind) {
      case REFUSED -> REFUSED;
      case NOT_NEEDED -> NOT_NEEDED;
      case TOKEN_NEEDED -> TOKEN_NEEDED;
      case RECEIPT, RETURNED_RECEIPT ->
          new Reply(kind, 0, reader.readRaw(ReceiptHash.SECRET_BYTES));
      case COVERED -> COVERED;
      case KEY_KNOWN -> KEY_KNOWN;
      case ACCEPTED -> ofTokenCount(code - kind.ordinal());
    };
  }

  public boolean isAcceptance() {
    return kind == Kind.ACCEPTED || kind == Kind.KEY_KNOWN;
  }

  public void write(ByteWriter writer) {
    writer.writeVarint((long) kind.ordinal() + tokenCount).writeRaw(secret);
  }
}
