package org.vikela.core.message.note;

import org.vikela.core.identity.PublicKeys;
import org.vikela.core.message.api.NoteRequest;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.MalformedDataException;

/**
 * A note as every carrier stores and sends it.
 *
 * @param bytes the receipt hash, the header, HPKE's encapsulated key and the ciphertext
 * @param associatedBytes the size of the first two
 */
public record SealedNote(ReceiptHash hash, NoteHeader header, byte[] bytes, int associatedBytes) {
  private static final int CIPHER_OVERHEAD_BYTES = PublicKeys.KEY_BYTES + HpkeContext.TAG_BYTES;
  private static final int MAX_CONTENT_BYTES =
      Short.BYTES + NoteRequest.MAX_CONTENT_TYPE_LENGTH + NoteRequest.MAX_BODY_BYTES;

  public static SealedNote decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    ReceiptHash hash = ReceiptHash.read(reader);
    NoteHeader header = NoteHeader.read(reader);
    int contentBytes = reader.getRemainingBytes() - CIPHER_OVERHEAD_BYTES;
    if (contentBytes < 1 || contentBytes > MAX_CONTENT_BYTES) {
      throw new MalformedDataException(
          "a note's content must have 1 to " + MAX_CONTENT_BYTES + " bytes, got " + contentBytes);
    }
    return new SealedNote(hash, header, bytes, bytes.length - reader.getRemainingBytes());
  }

  public long getMessageId() {
    return hash.messageId();
  }

  /** Returns the size of the app's data; header, key and tag count as control traffic. */
  public int getPayloadBytes() {
    return bytes.length - associatedBytes - CIPHER_OVERHEAD_BYTES - 1;
  }
}
