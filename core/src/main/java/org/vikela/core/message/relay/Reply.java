package org.vikela.core.message.relay;

import org.jspecify.annotations.Nullable;
import org.vikela.core.message.buffer.Copy;
import org.vikela.core.message.gossip.Rumor;
import org.vikela.core.message.note.Holding;
import org.vikela.core.message.note.ReceiptHash;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * A device's answer to the offer, the body or the tokens of one note.
 *
 * <p>A giver takes back the tokens of a refused note. After {@code INCOMPLETE} it sends the note in
 * full, and after {@code OVER_QUOTA} it skips the stream. It deletes its copy after a receipt that
 * it has verified, and after {@code NOT_NEEDED}, which leaves the note's sender one token. It
 * treats {@code COVERED} as an acceptance if the report does not cover its copy.
 *
 * @param tokenCount for {@code ACCEPTED}, the tokens that the device already holds
 * @param urgent whether the copy with those tokens is urgent
 * @param secret for the two receipt kinds, the receipt without its id prefix; otherwise empty
 * @param holding that of a receipt; it travels in the record's trailer
 */
public record Reply(
    Kind kind, int tokenCount, boolean urgent, byte[] secret, @Nullable Holding holding) {
  private static final byte[] NO_RECEIPT = {};
  private static final Kind[] KINDS = Kind.values();

  public static final Reply REFUSED = of(Kind.REFUSED);
  static final Reply NOT_NEEDED = of(Kind.NOT_NEEDED);
  static final Reply TOKEN_NEEDED = of(Kind.TOKEN_NEEDED);
  public static final Reply COVERED = of(Kind.COVERED);
  public static final Reply KEY_KNOWN = of(Kind.KEY_KNOWN);
  public static final Reply INCOMPLETE = of(Kind.INCOMPLETE);
  public static final Reply OVER_QUOTA = of(Kind.OVER_QUOTA);
  public static final Reply ACCEPTED = of(Kind.ACCEPTED);

  /** The unassigned codes below that of {@code ACCEPTED} are read as {@code REFUSED}. */
  public enum Kind {
    /** There is no space or energy, or the note has expired or is undeliverable. */
    REFUSED(0),
    /** The destination holds the note back, released its gap, or found this copy altered. */
    NOT_NEEDED(1),
    /** The note must wait at its destination, which needs a token to store it. */
    TOKEN_NEEDED(2),
    /** A cursor report that was sent in this session seems to cover the offered note. */
    COVERED(3),
    /** The receipt's secret follows the code. */
    RECEIPT(4),
    /** A receipt that the note's sender is known to have. */
    RETURNED_RECEIPT(5),
    /** An offer is accepted by a device that has no token but has the encapsulated key. */
    KEY_KNOWN(6),
    /** Refused, as the device lacks the key or the body that the giver left out. */
    INCOMPLETE(7),
    /** Refused, as the note's stream has used its share of the relay buffer. */
    OVER_QUOTA(8),
    /** The code is this one, plus twice the token count, plus 1 if the copy is urgent. */
    ACCEPTED(16);

    private final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  private static Reply of(Kind kind) {
    return new Reply(kind, 0, false, NO_RECEIPT, null);
  }

  static Reply ofCopy(Copy copy) {
    return new Reply(Kind.ACCEPTED, copy.getTokenCount(), copy.isUrgent(), NO_RECEIPT, null);
  }

  static Reply ofReceipt(Rumor receipt) {
    return new Reply(
        receipt.hasArrived() ? Kind.RETURNED_RECEIPT : Kind.RECEIPT,
        0,
        false,
        ReceiptHash.getSecret(receipt.getContent()),
        receipt.getHolding());
  }

  public static Reply read(ByteReader reader) {
    long code = reader.readVarint();
    long holding = code - Kind.ACCEPTED.code;
    if (holding >= 0) {
      return new Reply(
          Kind.ACCEPTED, Copy.limitTokenCount(holding >>> 1), (holding & 1) != 0, NO_RECEIPT, null);
    }
    for (Kind kind : KINDS) {
      if (kind.code == code) {
        return kind == Kind.RECEIPT || kind == Kind.RETURNED_RECEIPT
            ? new Reply(kind, 0, false, reader.readRaw(ReceiptHash.SECRET_BYTES), null)
            : of(kind);
      }
    }
    return REFUSED;
  }

  /** Returns this reply if it is no receipt. */
  public Reply withHolding(Holding named) {
    return secret.length == 0 ? this : new Reply(kind, tokenCount, urgent, secret, named);
  }

  public boolean isAcceptance() {
    return kind == Kind.ACCEPTED || kind == Kind.KEY_KNOWN;
  }

  /** Returns whether the device stored nothing, so that the giver may take its tokens back. */
  public boolean isRefusal() {
    return kind == Kind.REFUSED || kind == Kind.INCOMPLETE || kind == Kind.OVER_QUOTA;
  }

  /** Returns whether the device keeps the body that this answers in memory, to await tokens. */
  public boolean isStaged() {
    return kind == Kind.ACCEPTED || kind == Kind.TOKEN_NEEDED;
  }

  public void write(ByteWriter writer) {
    writer.writeVarint(kind.code + 2L * tokenCount + (urgent ? 1 : 0)).writeRaw(secret);
  }
}
