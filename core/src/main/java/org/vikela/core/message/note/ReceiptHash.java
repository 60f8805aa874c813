package org.vikela.core.message.note;

import org.vikela.core.identity.Hashes;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** The first 128 bits of the SHA-256 of a receipt. Its first half is the note's id. */
public record ReceiptHash(long messageId, long suffix) {
  /** The size of a receipt: a secret that only the sender and the destination can derive. */
  public static final int RECEIPT_BYTES = 16;

  public static ReceiptHash compute(byte[] receipt) {
    return read(new ByteReader(Hashes.computeSha256(receipt)));
  }

  public static ReceiptHash read(ByteReader reader) {
    return new ReceiptHash(reader.readLong(), reader.readLong());
  }

  public ByteWriter write(ByteWriter writer) {
    return writer.writeLong(messageId).writeLong(suffix);
  }
}
