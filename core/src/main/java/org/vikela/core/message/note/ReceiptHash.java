package org.vikela.core.message.note;

import java.util.Arrays;
import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * What identifies and verifies a receipt: the note's public 32-bit {@link IdPrefix}, then 96 bits
 * of the receipt's SHA-256. The first half is the note's id.
 */
public record ReceiptHash(long messageId, long suffix) {
  /** A receipt is the id prefix, then a secret that only sender and destination can derive. */
  public static final int RECEIPT_BYTES = 16;

  public static final int SECRET_BYTES = RECEIPT_BYTES - Integer.BYTES;
  static final int DIGEST_BYTES = 12;

  public static byte[] createReceipt(int idPrefix, byte[] secret) {
    return new ByteWriter(RECEIPT_BYTES).writeInt(idPrefix).writeRaw(secret).toByteArray();
  }

  public static byte[] getSecret(byte[] receipt) {
    return Arrays.copyOfRange(receipt, Integer.BYTES, RECEIPT_BYTES);
  }

  public static ReceiptHash compute(byte[] receipt) {
    return of(new ByteReader(receipt).readInt(), Hashes.computeSha256(receipt));
  }

  /** Joins {@code idPrefix} with the first {@link #DIGEST_BYTES} of {@code digest}. */
  static ReceiptHash of(int idPrefix, byte[] digest) {
    ByteReader reader = new ByteReader(digest);
    return new ReceiptHash(
        ((long) idPrefix << Integer.SIZE) | reader.readFixed(Integer.BYTES), reader.readLong());
  }

  public static ReceiptHash read(ByteReader reader) {
    return new ReceiptHash(reader.readLong(), reader.readLong());
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeLong(messageId).writeLong(suffix);
  }

  ByteWriter writeDigest(ByteWriter writer) {
    return writer.writeInt((int) messageId).writeLong(suffix);
  }
}
